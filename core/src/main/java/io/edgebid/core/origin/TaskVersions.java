package io.edgebid.core.origin;

import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.Formats;
import io.edgebid.core.model.Replies;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.ErrorCode;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskVersion;
import io.edgebid.core.proto.VersionCondition;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The versions by which a client makes a request conditional, so that a late copy of it changes nothing. */
public final class TaskVersions {
    private TaskVersions() {}

    /** Empty while a voter of release 0.5.0 may lead, which would not raise a version. */
    public static Optional<TaskVersion> findVersion(Ledger ledger, TaskRecord task) {
        return ledger.hasFormat(Formats.RELEASE_0_6)
                ? Optional.of(TaskVersion.newBuilder()
                        .setUid(task.getFirstEpoch())
                        .setNumber(task.getVersion())
                        .build())
                : Optional.empty();
    }

    /** Lost entries may have had any version up to the minimum epoch. */
    static TaskRecord raiseVersion(Ledger ledger, TaskRecord task) {
        return ledger.hasFormat(Formats.RELEASE_0_6)
                ? task.toBuilder()
                        .setVersion(
                                Math.max(task.getVersion(), ledger.getTasks().getMinimumEpoch()) + 1)
                        .build()
                : task;
    }

    /** Returns the reply to a request whose condition {@code task} does not meet, and else null. */
    public static @Nullable ClientReply findMismatch(Ledger ledger, ClientRequest request, @Nullable TaskRecord task) {
        VersionCondition condition = request.getCondition();
        if (!request.hasCondition()
                || (task != null
                        && (condition.getAnyVersion()
                                || findVersion(ledger, task)
                                        .filter(condition.getVersionsList()::contains)
                                        .isPresent()))) {
            return null;
        }
        return Replies.createError(
                ErrorCode.ERROR_CODE_VERSION_MISMATCH,
                task == null
                        ? "If-Match requires a task that exists and has not ended"
                        : "task %s does not match If-Match: a later update has changed it, or a later task has its id"
                                .formatted(task.getSpec().getId()));
    }
}
