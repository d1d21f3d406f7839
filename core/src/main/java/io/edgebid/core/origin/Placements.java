package io.edgebid.core.origin;

import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.OwedMove;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.Release;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.Suspend;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskRecordOrBuilder;

/** Messages and views derived from a task's placement. */
public final class Placements {
    private Placements() {}

    static Attempt toAttempt(String taskId, Placement placement) {
        return Attempt.newBuilder()
                .setTaskId(taskId)
                .setId(placement.getAttemptId())
                .setHoldId(placement.getHoldId())
                .build();
    }

    public static boolean matches(Placement placement, String site, Attempt attempt) {
        return placement.getSite().equals(site)
                && placement.getAttemptId() == attempt.getId()
                && placement.getHoldId() == attempt.getHoldId();
    }

    /** Returns whether a start at {@code site} completes the move. */
    public static boolean completesMove(OwedMove move, String site, String origin) {
        return move.getCause() == MoveCause.MOVE_CAUSE_RECALL
                ? site.equals(origin)
                : !site.equals(move.getSourceSite());
    }

    static SiteMessage.Builder createSuspend(TaskRecord task) {
        return SiteMessage.newBuilder()
                .setSuspend(Suspend.newBuilder()
                        .setAttempt(toAttempt(task.getSpec().getId(), task.getPlacement()))
                        .setEpoch(task.getEpoch()));
    }

    /** For an attempt that cannot be running. If the message is lost, a hold expires and a commitment is reported again. */
    static SiteMessage.Builder createRelease(Attempt attempt) {
        return SiteMessage.newBuilder().setRelease(Release.newBuilder().setAttempt(attempt));
    }

    static ClientReply createPlacedReply(TaskRecordOrBuilder task, boolean started) {
        Placement placement = task.getPlacement();
        return ClientReply.newBuilder()
                .setAnswer(Answer.newBuilder()
                        .setTaskId(task.getSpec().getId())
                        .setOutcome(Outcome.OUTCOME_PLACED)
                        .setStarted(started)
                        .setSite(placement.getSite())
                        .setMachine(placement.getMachine())
                        .setFencingToken(started ? placement.getFencingToken() : 0)
                        .setEndpoint(started ? placement.getEndpoint() : "")
                        .setRttMs(placement.getRttMs())
                        .setRoundCount(task.getRequest().getRoundCount()))
                .build();
    }
}
