package io.edgebid.core.negotiation;

import io.edgebid.core.health.FailureHistories;
import io.edgebid.core.model.Site;
import io.edgebid.core.proto.Announcement;
import io.edgebid.core.proto.AnnouncementOrBuilder;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.FailureHistory;
import io.edgebid.core.proto.LoadReport;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.MoveTarget;
import io.edgebid.core.proto.PendingMoveRecord;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskSpec;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A task that needs another site.
 *
 * @param sourceSite the site that it runs at and must leave; null if it runs nowhere, or may stay at that site
 * @param targetSite the only site that may take it; null for any
 * @param targetMachine the only machine of {@code targetSite} that may take it; null for any
 * @param failures null if no execution of the task has failed
 * @param preferredSpec the working version, if {@code spec} may only take room that this cannot use; otherwise null
 * @param restoreMs what the task has reported as the cost of its restore, or 0
 */
public record Demand(
        TaskSpec spec,
        @Nullable String sourceSite,
        long deadlineNanos,
        MoveCause cause,
        @Nullable String targetSite,
        @Nullable Integer targetMachine,
        @Nullable FailureHistory failures,
        @Nullable TaskSpec preferredSpec,
        int restoreMs) {
    /** Higher priority first, then the tighter latency limit, which has fewer sites to choose from. */
    public static final Comparator<TaskSpec> URGENCY_ORDER =
            Comparator.comparingInt(TaskSpec::getPriority).reversed().thenComparingDouble(TaskSpec::getLatencyLimitMs);

    /** Matches no site. An empty list would allow every site, and an empty name those without a district. */
    private static final List<String> NO_DISTRICTS = List.of("\0");

    /** Returns null unless the submission is pinned. One that names a machine and no host is pinned to {@code origin}. */
    public static @Nullable MoveTarget findTarget(SubmitTask submission, String origin) {
        MoveTarget.Builder target =
                MoveTarget.newBuilder().setSite(submission.hasHost() ? submission.getHost() : origin);
        if (submission.hasMachine()) {
            return target.setMachine(submission.getMachine()).build();
        }
        return submission.hasHost() ? target.build() : null;
    }

    public static Demand ofSubmission(SubmitTask submission, String origin, long deadlineNanos) {
        MoveTarget target = findTarget(submission, origin);
        return new Demand(
                submission.getSpec(),
                null,
                deadlineNanos,
                MoveCause.MOVE_CAUSE_SUBMISSION,
                target == null ? null : target.getSite(),
                submission.hasMachine() ? submission.getMachine() : null,
                null,
                null,
                0);
    }

    /** Returns the demand of an existing task that must leave its site. A return may only go to {@code origin}. */
    public static Demand ofTask(TaskRecord task, MoveCause cause, String origin, long deadlineNanos) {
        return new Demand(
                restrictDistricts(task.getSpec(), task.getPendingMove()),
                task.hasPlacement() ? task.getPlacement().getSite() : null,
                deadlineNanos,
                cause,
                cause == MoveCause.MOVE_CAUSE_RETURN ? origin : null,
                null,
                task.hasFailures() ? task.getFailures() : null,
                null,
                0);
    }

    /** The districts of a pending update bind the old version too. */
    public static TaskSpec restrictDistricts(TaskSpec spec, PendingMoveRecord pending) {
        List<String> pendingDistricts = pending.getSpec().getAllowedDistrictsList();
        if (pendingDistricts.isEmpty()) {
            return spec;
        }
        List<String> common = spec.getAllowedDistrictsCount() == 0
                ? pendingDistricts
                : spec.getAllowedDistrictsList().stream()
                        .filter(pendingDistricts::contains)
                        .toList();
        if (common.isEmpty() && pending.getPreparationFailed()) {
            // The old version would have no site, so its recovery would start the one that has failed.
            return spec;
        }
        return spec.toBuilder()
                .clearAllowedDistricts()
                .addAllAllowedDistricts(common.isEmpty() ? NO_DISTRICTS : common)
                .build();
    }

    /** Returns whether neither a client nor a promise waits for a move with this cause. */
    public static boolean isBackground(MoveCause cause) {
        return cause == MoveCause.MOVE_CAUSE_WATERMARK
                || cause == MoveCause.MOVE_CAUSE_RETURN
                || cause == MoveCause.MOVE_CAUSE_DRAIN
                || cause == MoveCause.MOVE_CAUSE_UNSPECIFIED;
    }

    /** Returns whether the task works where it is, so that moving it to a site that sheds would gain nothing. */
    static boolean isWorking(boolean placed, MoveCause cause) {
        return placed && cause != MoveCause.MOVE_CAUSE_FAILURE;
    }

    /** Returns whether {@code site}, which declined for {@code reason}, takes the task as a last resort. */
    public static boolean allowsLastResort(String site, @Nullable DeclineReason reason, AnnouncementOrBuilder terms) {
        if (reason != DeclineReason.DECLINE_REASON_FAILED) {
            // The task of an update runs too, although it need not leave its site.
            return reason == DeclineReason.DECLINE_REASON_QUARANTINED
                    && !terms.getRunning()
                    && terms.getCause() != MoveCause.MOVE_CAUSE_UPDATE;
        }
        // A failing task would gain nothing, and a working one should not take the risk for another's sake.
        return switch (terms.getCause()) {
            case MOVE_CAUSE_FAILURE, MOVE_CAUSE_MAKE_ROOM -> false;
            // These are prepared, and another failed preparation would not stop the task.
            case MOVE_CAUSE_WATERMARK, MOVE_CAUSE_RETURN ->
                !FailureHistories.hasFailedExecution(terms.getFailures(), site);
            default -> true;
        };
    }

    public Demand withPreferredSpec(TaskSpec workingSpec) {
        return new Demand(
                spec,
                sourceSite,
                deadlineNanos,
                cause,
                targetSite,
                targetMachine,
                failures,
                workingSpec.toBuilder().clearParameters().build(),
                restoreMs);
    }

    public Demand withTarget(String site, long newDeadlineNanos) {
        return new Demand(
                spec, sourceSite, newDeadlineNanos, cause, site, targetMachine, failures, preferredSpec, restoreMs);
    }

    public boolean allowsSite(Site site) {
        return site.isInAllowedDistrict(spec) && (targetSite == null || targetSite.equals(site.id()));
    }

    /** Returns the terms on which a site, the origin included, is asked to admit the task. */
    public Announcement.Builder createAnnouncement() {
        Announcement.Builder announcement = Announcement.newBuilder()
                // Parameters may hold a camera's password, so only the winner gets them, with the confirm.
                .setSpec(
                        spec.getParameters().isEmpty() && spec.getDisconnectTimeoutS() == 0
                                ? spec
                                : spec.toBuilder()
                                        .clearParameters()
                                        .clearDisconnectTimeoutS()
                                        .build())
                .setRunning(sourceSite != null)
                .setRestoreMs(restoreMs)
                .setCause(cause);
        if (preferredSpec != null) {
            announcement.setPreferredSpec(preferredSpec);
        }
        if (failures != null) {
            announcement.setFailures(failures);
        }
        if (targetSite != null) {
            announcement.setLastResort(allowsLastResort(targetSite, DeclineReason.DECLINE_REASON_FAILED, announcement));
        }
        return targetMachine == null ? announcement : announcement.setMachine(targetMachine);
    }

    boolean isBackground() {
        return isBackground(cause);
    }

    /** Returns the quota that rules the task out by a site's report, or null if there is none. */
    @Nullable
    DeclineReason findExceededQuota(LoadReport report) {
        return Quotas.findExceeded(report.getQuotasList(), spec, cause);
    }
}
