package io.edgebid.lab.record;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.json.Json;
import io.edgebid.lab.scenario.WorkloadEvent;
import io.edgebid.lab.scenario.WorkloadEvent.Fault;
import io.edgebid.lab.scenario.WorkloadEvent.Request;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One line of {@code history.jsonl}, where the keys of all components share one object.
 *
 * @param scheduledUs when the event was due
 * @param answer {@link Answer#NONE} for a fault or an unanswered request
 * @param appliedFault {@link AppliedFault#NONE} for a request
 */
public record HistoryLine(WorkloadEvent event, long scheduledUs, Answer answer, AppliedFault appliedFault) {
    public static HistoryLine ofRequest(Request request, long scheduledUs, Answer answer) {
        return new HistoryLine(request, scheduledUs, answer, AppliedFault.NONE);
    }

    public static HistoryLine ofFault(Fault fault, long scheduledUs, AppliedFault appliedFault) {
        return new HistoryLine(fault, scheduledUs, Answer.NONE, appliedFault);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static HistoryLine parseJson(ObjectNode object) {
        return new HistoryLine(
                Json.extractObject(object, WorkloadEvent.class),
                Json.extractObject(object, Schedule.class).scheduledUs(),
                Json.extractObject(object, Answer.class),
                Json.extractObject(object, AppliedFault.class));
    }

    @JsonValue
    ObjectNode toJson() {
        return Json.mergeObjects(
                Json.mergeObjects(event, new Schedule(scheduledUs)), event instanceof Request ? answer : appliedFault);
    }

    private record Schedule(long scheduledUs) {}

    /** The answer to a request. */
    @JsonInclude(JsonInclude.Include.ALWAYS)
    public record Answer(
            @Nullable Long answeredUs,
            @Nullable RequestOutcome outcome,
            @Nullable String host,
            @Nullable Boolean started,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String delay,

            @Nullable String reason,
            @Nullable Integer hostMachine,
            @Nullable Long fencingToken,
            @Nullable Integer roundCount,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            List<PlacementAnswer.Candidate> candidates,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Double cutoverInS) {
        public static final Answer NONE = new Answer(null, null, null, null, null, null, null, null, null, null, null);

        /** The reason of an unknown outcome whose request did not leave the client. */
        public static final String UNSENT_REASON = "not_sent";

        public static Answer of(long answeredUs, RequestOutcome outcome, @Nullable String reason) {
            return new Answer(answeredUs, outcome, null, null, null, reason, null, null, null, null, null);
        }

        public static Answer of(long answeredUs, PlacementAnswer answer) {
            return new Answer(
                    answeredUs,
                    RequestOutcome.valueOf(answer.outcome().name()),
                    answer.site(),
                    answer.started(),
                    answer.delay(),
                    isUnsent(answer.detail()) ? UNSENT_REASON : answer.reason(),
                    answer.machine(),
                    answer.fencingToken(),
                    answer.roundCount(),
                    answer.candidates(),
                    answer.cutoverInS());
        }

        public static boolean isUnsent(@Nullable String detail) {
            return detail != null && detail.endsWith(PlacementAnswer.UNSENT_DETAIL_SUFFIX);
        }

        /** Returns whether the client knows if the request took effect. */
        public boolean isDefinite() {
            return answeredUs != null && outcome != RequestOutcome.UNKNOWN;
        }

        public boolean isPlaced() {
            return answeredUs != null && outcome == RequestOutcome.PLACED;
        }

        public boolean isPreparing() {
            return PlacementAnswer.DELAY_PREPARING.equals(delay);
        }

        public boolean isRefused() {
            return answeredUs != null && outcome == RequestOutcome.REFUSED;
        }
    }

    /** Returns the time from which {@code at_ms} counts. */
    public static OptionalLong findTimeOriginUs(List<HistoryLine> history) {
        return history.stream()
                .flatMapToLong(line -> Stream.ofNullable(line.event().atMs())
                        .mapToLong(atMs -> line.scheduledUs() - Math.round(atMs * 1000)))
                .min();
    }

    /**
     * How a fault was applied.
     *
     * @param machines every machine of the processes that it hit
     * @param wasVoter whether any of those processes was a voter
     * @param voters for a fault on a rack, the lowest machine of each of those processes that was a voter; else null
     * @param graceful true for a kill by SIGTERM, which only a random run has; else null
     */
    public record AppliedFault(
            @Nullable Long appliedUs,
            @Nullable List<Integer> machines,
            @Nullable Boolean wasVoter,
            @Nullable List<Integer> voters,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Boolean graceful) {
        public static final AppliedFault NONE = new AppliedFault(null, null, null);

        public AppliedFault(@Nullable Long appliedUs, @Nullable List<Integer> machines, @Nullable Boolean wasVoter) {
            this(appliedUs, machines, wasVoter, null, null);
        }

        /** For a change to links between sites, which hits no machine. */
        public static AppliedFault ofLinks(long appliedUs) {
            return new AppliedFault(appliedUs, List.of(), false);
        }
    }
}
