package io.edgebid.node.metrics;

import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.ErrorCode;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.node.http.ApiConversions;
import io.edgebid.node.http.ApiObserver;
import io.edgebid.node.platform.JitWarmUp;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;

/** Counts the answers that this node gives to its own clients. */
final class RequestMetrics implements ApiObserver {
    private final DistributionDataPoint placedDurations;
    private final DistributionDataPoint refusedDurations;
    private final DistributionDataPoint unknownDurations;
    private final Counter responses;
    private final Map<Integer, CounterDataPoint> responsesByStatus = new HashMap<>();
    private final Map<RefusalReason, CounterDataPoint> refusalsByReason = new EnumMap<>(RefusalReason.class);

    /** Creates the series at zero, since Prometheus sees no increase in the first sample of a series. */
    RequestMetrics(MetricRegistry registry) {
        Histogram durations = registry.addMetric(
                "request_duration_seconds",
                "Time from a placement request's first attempt to its answer. A shed counts once per task.",
                Histogram.builder()
                        .withoutExemplars()
                        .classicOnly()
                        .classicUpperBounds(0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 1.5, 2)
                        .labelNames("outcome"));
        placedDurations = durations.labelValues("placed");
        refusedDurations = durations.labelValues("refused");
        unknownDurations = durations.labelValues("unknown");
        responses = registry.addMetric(
                "http_responses_total",
                "API responses.",
                Counter.builder().withoutExemplars().labelNames("status"));
        Counter refusals = registry.addMetric(
                "refusals_total",
                "Refused placement requests.",
                Counter.builder().withoutExemplars().labelNames("reason"));
        ApiConversions.REFUSAL_CODES.forEach((reason, code) -> {
            if (reason != RefusalReason.UNRECOGNIZED && reason != RefusalReason.REFUSAL_REASON_UNSPECIFIED) {
                refusalsByReason.put(reason, refusals.labelValues(code));
            }
        });
    }

    /** Counts made-up answers, so that the first real one loads no class. The registry must then be discarded. */
    void exerciseCounting() {
        ClientReply reply =
                ClientReply.newBuilder().setAnswer(Answer.getDefaultInstance()).build();
        for (int round = 0; round < JitWarmUp.ROUND_COUNT; round++) {
            onLeaderReply(ClientRequest.getDefaultInstance(), reply, /* ageNanos= */ round);
            onResponse(HttpResponseStatus.OK.code());
        }
    }

    @Override
    public void onResponse(int status) {
        responsesByStatus
                .computeIfAbsent(status, code -> responses.labelValues(code.toString()))
                .inc();
    }

    @Override
    public void onLeaderReply(ClientRequest request, ClientReply reply, long ageNanos) {
        double ageSeconds = ageNanos / 1e9;
        if (reply.hasAnswer()) {
            countAnswer(reply.getAnswer(), ageSeconds);
        } else if (reply.hasShed()) {
            reply.getShed().getResultsList().forEach(answer -> countAnswer(answer, ageSeconds));
        } else if (reply.hasError()
                && reply.getError().getCode() == ErrorCode.ERROR_CODE_UNAVAILABLE
                && isPlacement(request)) {
            unknownDurations.observe(ageSeconds);
        }
    }

    private void countAnswer(Answer answer, double ageSeconds) {
        switch (answer.getOutcome()) {
            case OUTCOME_PLACED -> placedDurations.observe(ageSeconds);
            case OUTCOME_REFUSED -> refusedDurations.observe(ageSeconds);
            case OUTCOME_UNKNOWN, UNRECOGNIZED -> unknownDurations.observe(ageSeconds);
        }
        CounterDataPoint refusals = refusalsByReason.get(answer.getReason());
        if (refusals != null) {
            refusals.inc();
        }
    }

    private static boolean isPlacement(ClientRequest request) {
        return request.hasSubmit()
                || request.hasPutTask()
                || request.hasRevertTaskId()
                || request.hasOffloadTaskId()
                || request.hasShedTaskCount()
                || request.hasRecallTaskId();
    }
}
