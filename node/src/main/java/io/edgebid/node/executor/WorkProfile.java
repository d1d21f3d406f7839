package io.edgebid.node.executor;

import io.edgebid.core.model.Models;
import io.edgebid.core.proto.ModelSpec;
import io.edgebid.core.proto.TaskKind;
import io.edgebid.core.proto.TaskSpec;

/**
 * The timing of one task as a repeating cycle: prefill a prompt, produce results, then idle. A chat's cycle is one
 * turn and its results are tokens. A camera's cycle is one frame, with no prompt and one result.
 */
record WorkProfile(
        long loadNanos,
        long promptTokenCount,
        long prefillNanosPerToken,
        long resultsPerCycle,
        long nanosPerResult,
        long idleNanos) {
    private static final long MILLISECOND = 1_000_000;
    private static final long SECOND = 1_000 * MILLISECOND;
    private static final long FRAME_INTERVAL_NANOS = SECOND / 30;
    private static final long CONTEXT_TOKEN_COUNT = 8_192;

    static WorkProfile of(TaskSpec spec) {
        return of(Models.toModelSpec(spec));
    }

    /** Takes the task's memory as the size of its model, so that every model name has a profile. */
    static WorkProfile of(ModelSpec spec) {
        return spec.getKind() == TaskKind.TASK_KIND_CHAT ? createChatProfile(spec) : createCameraProfile(spec);
    }

    /** YOLO detectors take 1.7 to 11.8 ms per 640-pixel frame on a T4. Start-up is assumed to take 1 to 5 s. */
    private static WorkProfile createCameraProfile(ModelSpec spec) {
        double size = Math.min(1, spec.getMemoryMib() / 24_576.0);
        long frameNanos = Math.round((1.7 + 10.1 * size) * MILLISECOND);
        return new WorkProfile(
                Math.round((1 + 4 * size) * SECOND), 0, 0, 1, frameNanos, FRAME_INTERVAL_NANOS - frameNanos);
    }

    /**
     * Scales Llama 3 8B in FP16 on a 24 GiB accelerator: 25 s to load, 6,000 tokens/s to prefill, 50 tokens/s to
     * decode. A turn has the median lengths of the Azure 2023 conversation trace, then an assumed 30 s of idling.
     */
    private static WorkProfile createChatProfile(ModelSpec spec) {
        double size = Math.clamp(spec.getMemoryMib() / 24_576.0, 0.1, 20);
        return new WorkProfile(
                Math.round(size * 25 * SECOND),
                1_020,
                Math.round(size * SECOND / 6_000),
                129,
                Math.round(size * SECOND / 50),
                30 * SECOND);
    }

    /** Returns the number of results after {@code workNanos} of uninterrupted work. */
    long countResults(long workNanos) {
        long resultsInCycle = (workNanos % getCycleNanos() - getPrefillNanos()) / nanosPerResult;
        return workNanos / getCycleNanos() * resultsPerCycle + Math.clamp(resultsInCycle, 0, resultsPerCycle);
    }

    /** Returns the least work that produces {@code resultCount} results. */
    long computeWorkNanos(long resultCount) {
        if (resultCount == 0) {
            return 0;
        }
        long cycleIndex = (resultCount - 1) / resultsPerCycle;
        long resultsInCycle = resultCount - cycleIndex * resultsPerCycle;
        return cycleIndex * getCycleNanos() + getPrefillNanos() + resultsInCycle * nanosPerResult;
    }

    /**
     * Returns the length of the transcript between two counts of results. Prefilling it again is faster than
     * transferring its key-value cache.
     */
    long countPrefillTokens(long fromResultCount, long toResultCount) {
        return prefillNanosPerToken == 0
                ? 0
                : Math.min(countTokens(toResultCount) - countTokens(fromResultCount), CONTEXT_TOKEN_COUNT);
    }

    private long countTokens(long resultCount) {
        return Math.ceilDiv(resultCount, resultsPerCycle) * promptTokenCount + resultCount;
    }

    private long getPrefillNanos() {
        return promptTokenCount * prefillNanosPerToken;
    }

    private long getCycleNanos() {
        return getPrefillNanos() + resultsPerCycle * nanosPerResult + idleNanos;
    }
}
