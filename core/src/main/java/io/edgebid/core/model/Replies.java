package io.edgebid.core.model;

import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.CandidateView;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ErrorCode;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.RequestError;
import io.edgebid.core.proto.TaskSpec;
import java.util.List;

/** Builds the replies that several parts give. */
public final class Replies {
    private Replies() {}

    public static ClientReply createError(ErrorCode code, String detail) {
        return ClientReply.newBuilder()
                .setError(RequestError.newBuilder().setCode(code).setDetail(detail))
                .build();
    }

    /** Returns whether the refusal says nothing about the room for the task, so that a later try is likely to succeed. */
    public static boolean isTransient(RefusalReason reason) {
        return reason == RefusalReason.REFUSAL_REASON_TASK_BUSY
                || reason == RefusalReason.REFUSAL_REASON_OVERLOADED
                || reason == RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED;
    }

    public static ClientReply createRefusal(
            TaskSpec spec, RefusalReason reason, int roundCount, List<CandidateView> candidates) {
        return ClientReply.newBuilder()
                .setAnswer(Answer.newBuilder()
                        .setTaskId(spec.getId())
                        .setModel(reason == RefusalReason.REFUSAL_REASON_UNKNOWN_MODEL ? spec.getModel() : "")
                        .setOutcome(Outcome.OUTCOME_REFUSED)
                        .setReason(reason)
                        .setRoundCount(roundCount)
                        .addAllCandidates(candidates))
                .build();
    }
}
