package io.edgebid.dashboard.monitor;

import io.edgebid.dashboard.view.Activity;
import io.edgebid.dashboard.view.ActivityRecorder;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The statistics of each period that the page offers. */
final class PeriodStatistics {
    private static final int BUCKET_COUNT = 120;

    private final NavigableMap<Integer, ActivityRecorder> recordersByPeriodS = new TreeMap<>();

    /** Apart from the buckets, whose width would make the peak depend on the period. */
    private final NavigableMap<Long, Integer> placedCountsBySecond = new TreeMap<>();

    PeriodStatistics() {
        for (int periodS : List.of(120, 1_200, 7_200)) {
            recordersByPeriodS.put(periodS, new ActivityRecorder(periodS * 1_000L / BUCKET_COUNT, BUCKET_COUNT));
        }
    }

    void recordAnswer(long timeMs, double waitMs, @Nullable String refusalReason) {
        recordersByPeriodS.values().forEach(recorder -> recorder.recordAnswer(timeMs, waitMs, refusalReason));
        if (refusalReason == null) {
            placedCountsBySecond.merge(timeMs / 1_000, 1, Integer::sum);
            placedCountsBySecond
                    .headMap(placedCountsBySecond.lastKey() - recordersByPeriodS.lastKey())
                    .clear();
        }
    }

    void recordServiceGap(long timeMs, long gapMs) {
        recordersByPeriodS.values().forEach(recorder -> recorder.recordServiceGap(timeMs, gapMs));
    }

    Activity summarizeActivity(int periodS, long nowMs) {
        ActivityRecorder recorder = recordersByPeriodS.get(periodS);
        if (recorder == null) {
            throw new IllegalArgumentException(
                    "period_s must be one of " + recordersByPeriodS.keySet() + ", got " + periodS);
        }
        return recorder.summarizeActivity(nowMs);
    }

    int findPeakPlacedCount(long startMs) {
        return placedCountsBySecond.tailMap(startMs / 1_000).values().stream().reduce(0, Math::max);
    }
}
