package io.edgebid.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class OverlapLimitTest {
    private static final long SYNC_NANOS = 10_000_000;

    private final OverlapLimit limit = new OverlapLimit();

    /** Each round starts as many syncs as the limit allows. Returns the mean limit of the later rounds. */
    private double runRounds(IntToLongFunction durationNanosByIndex) {
        double countSum = 0;
        for (int round = 0; round < 200; round++) {
            int count = limit.getCount();
            countSum += round < 100 ? 0 : count;
            for (int index = 0; index < count; index++) {
                limit.recordSync(durationNanosByIndex.applyAsLong(index), index > 0);
            }
        }
        return countSum / 100;
    }

    @Test
    void followsADiskBetweenSerialAndParallelSyncs() {
        assertThat(runRounds(_ -> SYNC_NANOS)).isEqualTo(ReplicatedLog.MAX_IN_FLIGHT_COUNT);
        assertThat(runRounds(index -> (index + 1) * SYNC_NANOS)).isLessThan(1.1);
        assertThat(runRounds(_ -> 4 * SYNC_NANOS)).isEqualTo(ReplicatedLog.MAX_IN_FLIGHT_COUNT);
    }
}
