package io.edgebid.lab.scenario.generator;

import io.edgebid.api.TaskKind;
import io.edgebid.node.executor.DeclaredWork;
import java.util.Random;

/** Draws the state of a task, and the context of a chat. */
record WorkGenerator(GeneratorSettings settings, Random random) {
    /** The other cameras keep a gallery of embeddings, and these only their tracks. */
    private static final double SMALL_CAMERA_FRACTION = 0.6;

    private static final int TRACK_BYTES = 2048;
    private static final int TRACK_CHANGED_BYTES_PER_S = 200;
    private static final int MEDIAN_GALLERY_BYTES = 500_000;
    private static final int MAX_GALLERY_BYTES = 16 << 20;
    private static final double GALLERY_CHANGED_FRACTION_PER_S = 0.02;
    /** About the median of the Azure 2023 conversation trace. */
    private static final int MEDIAN_CONTEXT_TOKENS = 1100;

    private static final int MAX_CONTEXT_TOKENS = 32_768;
    private static final int BYTES_PER_TOKEN = 4;
    private static final int TOKENS_PER_S = 30;

    DeclaredWork drawWork(TaskKind kind) {
        if (kind == TaskKind.CHAT) {
            if (settings.contextScale == 0) {
                return DeclaredWork.NONE;
            }
            int tokenCount = drawLogNormal(MEDIAN_CONTEXT_TOKENS, MAX_CONTEXT_TOKENS, settings.contextScale);
            return new DeclaredWork(BYTES_PER_TOKEN * tokenCount, BYTES_PER_TOKEN * TOKENS_PER_S, tokenCount);
        }
        if (settings.stateScale == 0) {
            return DeclaredWork.NONE;
        }
        if (random.nextDouble() < SMALL_CAMERA_FRACTION) {
            return new DeclaredWork(TRACK_BYTES, TRACK_CHANGED_BYTES_PER_S, 0);
        }
        int stateBytes = drawLogNormal(MEDIAN_GALLERY_BYTES, MAX_GALLERY_BYTES, settings.stateScale);
        return new DeclaredWork(stateBytes, (int) (GALLERY_CHANGED_FRACTION_PER_S * stateBytes), 0);
    }

    /** The 99th percentile is ten times the median. */
    private int drawLogNormal(int median, int maximum, double scale) {
        return (int) Math.ceil(scale * Math.min(maximum, median * StrictMath.exp(random.nextGaussian())));
    }
}
