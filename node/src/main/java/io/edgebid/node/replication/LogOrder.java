package io.edgebid.node.replication;

import io.edgebid.node.proto.GroupId;
import io.edgebid.node.proto.LogPosition;
import io.microraft.model.log.BaseLogEntry;
import java.util.Comparator;

/** Raft's comparison of logs, extended across groups. A newer log has every committed entry of an older one. */
final class LogOrder {
    private static final Comparator<GroupId> GROUP_ORDER =
            Comparator.comparingLong(GroupId::getEpoch).thenComparingLong(GroupId::getNonce);
    private static final Comparator<LogPosition> POSITION_ORDER = Comparator.comparing(
                    LogPosition::getGroup, GROUP_ORDER)
            .thenComparingInt(LogPosition::getTerm)
            .thenComparingLong(LogPosition::getIndex);

    private LogOrder() {}

    static boolean isNewer(GroupId group, GroupId other) {
        return GROUP_ORDER.compare(group, other) > 0;
    }

    static boolean isNewer(LogPosition position, LogPosition other) {
        return POSITION_ORDER.compare(position, other) > 0;
    }

    static LogPosition createPosition(GroupId group, BaseLogEntry entry) {
        return LogPosition.newBuilder()
                .setGroup(group)
                .setTerm(entry.getTerm())
                .setIndex(entry.getIndex())
                .build();
    }
}
