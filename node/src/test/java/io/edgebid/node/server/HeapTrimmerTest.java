package io.edgebid.node.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.node.platform.ManualEventLoop;
import io.edgebid.node.runtime.PausableNode;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class HeapTrimmerTest implements PausableNode {
    private static final RandomGenerator NO_JITTER = new RandomGenerator() {
        @Override
        public long nextLong() {
            return 0;
        }

        @Override
        public long nextLong(long origin, long bound) {
            return 0;
        }
    };

    private final ManualEventLoop loop = new ManualEventLoop();
    private final List<String> actions = new ArrayList<>();
    private long liveMib = 20;
    private long heapMib = 40;
    private long rowMib;
    private boolean busy;

    @Override
    public long getLiveRowBytes() {
        return rowMib << 20;
    }

    @Override
    public boolean isBusy() {
        return busy;
    }

    @Override
    public void transferLeadership(Runnable onFinished) {
        actions.add("transfer");
        onFinished.run();
    }

    private void startTrimmer() {
        Runnable fullCollection = () -> {
            actions.add("collect");
            heapMib = liveMib;
        };
        new HeapTrimmer(loop, NO_JITTER, () -> heapMib << 20, 2048L << 20, fullCollection, this).start();
        assertThat(heapMib).isEqualTo(liveMib);
        actions.clear();
        // Each check is then in the middle of a call of checkHeap.
        loop.advanceMillis(HeapTrimmer.CHECK_INTERVAL / 2_000_000);
    }

    private long checkHeap(long newHeapMib) {
        heapMib = newHeapMib;
        loop.advanceMillis(HeapTrimmer.CHECK_INTERVAL / 1_000_000);
        return heapMib;
    }

    @Test
    void postponesWhileTheNodeIsBusyAndThenTransfersLeadershipFirst() {
        busy = true;
        startTrimmer();

        assertThat(checkHeap(100)).isEqualTo(100);
        assertThat(checkHeap(100)).isEqualTo(100);
        assertThat(checkHeap(200)).isEqualTo(liveMib);
        assertThat(actions).containsExactly("transfer", "collect");
    }

    @Test
    void keepsLeadershipDuringAnOverloadUntilTheHeapNearsItsLimit() {
        busy = true;
        startTrimmer();

        assertThat(checkHeap(400)).isEqualTo(400);
        assertThat(checkHeap(800)).isEqualTo(800);
        assertThat(actions).isEmpty();
        assertThat(checkHeap(1200)).isEqualTo(liveMib);
    }

    @Test
    void neverPausesAnIdleLeaderWithALargeHeap() {
        liveMib = 200;
        heapMib = 300;
        startTrimmer();

        assertThat(checkHeap(700)).isEqualTo(700);
        assertThat(checkHeap(700)).isEqualTo(700);
        assertThat(checkHeap(750)).isEqualTo(liveMib);
        assertThat(actions).containsExactly("transfer", "collect");
    }

    @Test
    void keepsLeadershipWhileNewTasksExplainTheGrowth() {
        startTrimmer();
        rowMib = 70;

        assertThat(checkHeap(600)).isEqualTo(600);
        assertThat(actions).isEmpty();
    }

    @Test
    void collectsBeforeTheHeapReachesItsLimit() {
        liveMib = 900;
        heapMib = 900;
        startTrimmer();

        assertThat(checkHeap(1500)).isEqualTo(liveMib);
    }

    @Test
    void collectsAHeapThatNeverStopsGrowing() {
        startTrimmer();

        assertThat(checkHeap(40)).isEqualTo(40);
        assertThat(checkHeap(60)).isEqualTo(60);
        assertThat(checkHeap(80)).isEqualTo(liveMib);
        assertThat(checkHeap(140)).isEqualTo(140);
    }

    @Test
    void collectsModerateGrowthOnceItHasStopped() {
        startTrimmer();

        assertThat(checkHeap(21)).isEqualTo(21);
        assertThat(checkHeap(21)).isEqualTo(21);
        assertThat(checkHeap(30)).isEqualTo(30);
        assertThat(checkHeap(40)).isEqualTo(40);
        assertThat(checkHeap(40)).isEqualTo(liveMib);
        assertThat(actions).containsExactly("collect");
    }
}
