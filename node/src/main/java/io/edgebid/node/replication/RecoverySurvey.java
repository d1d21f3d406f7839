package io.edgebid.node.replication;

import io.edgebid.api.RecoveryLoss;
import io.edgebid.node.proto.LogPosition;
import io.edgebid.node.proto.LogSource;
import io.edgebid.node.proto.PeerStatus;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/**
 * What a site would lose if it continued from the newest log among the nodes that answer. See journal/forced-recovery.md.
 *
 * @param position the end of that log
 * @param description of that log, for the operator
 * @param absentNodes those that do not answer, and may have a newer one
 */
record RecoverySurvey(RecoveryLoss loss, LogPosition position, String description, List<Integer> absentNodes) {
    static RecoverySurvey surveySite(LocalNode local, StatusTable peers) {
        SiteDisks disks = new SiteDisks(local, peers);
        NavigableMap<Integer, PeerStatus> statuses = disks.getStatuses();
        Map.Entry<Integer, PeerStatus> newest = statuses.firstEntry();
        for (Map.Entry<Integer, PeerStatus> entry : statuses.entrySet()) {
            if (LogOrder.isNewer(
                    entry.getValue().getPosition(), newest.getValue().getPosition())) {
                newest = entry;
            }
        }
        LogPosition position = newest.getValue().getPosition();
        String log = "the log of machine " + newest.getKey();
        List<Integer> absentNodes = disks.listAbsentNodes();
        List<Integer> absentVoters =
                local.getVoters().stream().filter(absentNodes::contains).toList();
        if (!position.hasGroup()) {
            boolean hasRun = local.getCommitPoint().hasPosition();
            return new RecoverySurvey(
                    RecoveryLoss.ALL_TASKS,
                    position,
                    hasRun ? "no log" : "no log (as in a site that has never run)",
                    hasRun ? absentVoters : absentNodes);
        }
        if (statuses.values().stream()
                .anyMatch(status -> status.getSource() == LogSource.LOG_SOURCE_RESTORED
                        && status.getPosition().equals(position))) {
            return new RecoverySurvey(RecoveryLoss.NONE, position, "the restored backup", absentVoters);
        }
        if (LogOrder.isNewer(local.getCommitPoint().getPosition(), position)) {
            return new RecoverySurvey(
                    RecoveryLoss.ROLLBACK, position, log + ", which lacks committed entries", absentVoters);
        }
        List<PeerStatus> intactVoters = local.getVoters().stream()
                .filter(statuses::containsKey)
                .map(statuses::get)
                .filter(status -> status.getSource() == LogSource.LOG_SOURCE_ORIGINAL
                        && status.getPosition().hasGroup())
                .toList();
        if (intactVoters.size() > (local.getVoters().size() - 1) / 2) {
            return new RecoverySurvey(RecoveryLoss.NONE, position, log, absentVoters);
        }
        // A standby would have replaced a voter that was silent for long, and would know of that.
        boolean hasStandby = statuses.entrySet().stream()
                .anyMatch(entry -> !local.getVoters().contains(entry.getKey())
                        && entry.getValue().getCommitPoint().hasPosition());
        return intactVoters.stream().anyMatch(status -> status.hasGroup() || hasStandby)
                ? new RecoverySurvey(
                        RecoveryLoss.NONE,
                        position,
                        log + ", without what only the other voters stored as they failed",
                        absentVoters)
                : new RecoverySurvey(
                        RecoveryLoss.ROLLBACK,
                        position,
                        log + ", whose age no other machine can confirm",
                        absentVoters);
    }

    /** Returns what is lost, and how to avoid that. */
    String describeRefusal() {
        boolean total = loss == RecoveryLoss.ALL_TASKS;
        return "Nothing has changed. The site would continue from %s. %s %s To go on regardless, repeat with %s."
                .formatted(
                        description,
                        total
                                ? "All of its tasks would be stopped and forgotten, with their checkpoints."
                                : "Tasks submitted after that log's end would be lost, and tasks that were cancelled"
                                        + " or completed after it would run again.",
                        absentNodes.isEmpty()
                                ? "If you have a newer backup, use 'edgebid site restore'."
                                : "Instead, start any of machines " + absentNodes
                                        + ", or use 'edgebid site restore' with a newer backup.",
                        total
                                ? "--accept-loss all_tasks (accept_loss in the API)"
                                : "--accept-loss rollback (accept_loss in the API)");
    }
}
