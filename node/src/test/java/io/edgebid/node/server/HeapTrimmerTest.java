package io.edgebid.node.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.node.platform.ManualEventLoop;
import org.junit.jupiter.api.Test;

class HeapTrimmerTest {
    private static final long LIVE_BYTES = 100;

    private final ManualEventLoop loop = new ManualEventLoop();
    private long heapBytes = 300;

    private long checkHeap(long newHeapBytes) {
        heapBytes = newHeapBytes;
        loop.advanceMillis(HeapTrimmer.CHECK_INTERVAL / 1_000_000);
        return heapBytes;
    }

    @Test
    void allowsMoreGrowthWhileTheProcessorIsBusy() {
        new HeapTrimmer(loop, () -> heapBytes, () -> heapBytes = LIVE_BYTES, () -> true).start();

        assertThat(checkHeap(100 << 20)).isEqualTo(100 << 20);
        assertThat(checkHeap(100 << 20)).isEqualTo(100 << 20);
        assertThat(checkHeap(150 << 20)).isEqualTo(150 << 20);
        assertThat(checkHeap(150 << 20)).isEqualTo(LIVE_BYTES);
    }

    @Test
    void collectsAHeapThatNeverStopsGrowing() {
        new HeapTrimmer(loop, () -> heapBytes, () -> heapBytes = LIVE_BYTES, () -> false).start();

        assertThat(checkHeap(20 << 20)).isEqualTo(20 << 20);
        assertThat(checkHeap(40 << 20)).isEqualTo(40 << 20);
        assertThat(checkHeap(60 << 20)).isEqualTo(LIVE_BYTES);
        assertThat(checkHeap(200 << 20)).isEqualTo(200 << 20);
    }

    @Test
    void collectsModerateGrowthOnceItHasStopped() {
        new HeapTrimmer(loop, () -> heapBytes, () -> heapBytes = LIVE_BYTES, () -> false).start();

        assertThat(heapBytes).isEqualTo(LIVE_BYTES);
        assertThat(checkHeap(105)).isEqualTo(105);
        assertThat(checkHeap(105)).isEqualTo(105);
        assertThat(checkHeap(150)).isEqualTo(150);
        assertThat(checkHeap(200)).isEqualTo(200);
        assertThat(checkHeap(200)).isEqualTo(LIVE_BYTES);
    }
}
