package io.edgebid.node.blob;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.core.proto.BlobReport;
import io.edgebid.core.proto.Frame;
import io.edgebid.node.platform.Disk;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.EventQueue;
import io.edgebid.node.storage.FileDisk;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On a frozen file system, reads block too. Nodes 0 and 1 are voters that have a stored state, and node 2 lacks it. */
class FrozenDiskTest {
    private static final String SITE = "a";
    private static final ByteString STORED_STATE = ByteString.copyFromUtf8("stored".repeat(2000));
    private static final BlobReference STORED_BLOB = BlobFiles.computeReference(STORED_STATE);

    private final EventQueue events = new EventQueue();
    private final List<TestNode> nodes = new ArrayList<>();

    @BeforeEach
    void startNodes(@TempDir Path directory) throws IOException {
        for (int index = 0; index < 3; index++) {
            Disk disk = new FileDisk(directory.resolve("node-" + index));
            if (index < 2) {
                new BlobFiles(disk).writeBlob(STORED_BLOB, STORED_STATE);
            }
            nodes.add(new TestNode(new NodeId(SITE, index), disk));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void everyNodeLoadsAStateWhileOneDiskIsFrozen(int frozenIndex) {
        nodes.get(frozenIndex).frozen = true;

        assertThat(nodes)
                .allSatisfy(node -> assertThat(node.loadState(STORED_BLOB)).containsExactly(STORED_STATE));
    }

    @Test
    void workersStateDoesNotWaitBehindAReadThatBlocks() {
        nodes.get(0).frozen = true;
        nodes.get(1).frozen = true;
        assertThat(nodes.get(2).loadState(STORED_BLOB)).doesNotContain(STORED_STATE);
        ByteString state = ByteString.copyFromUtf8("new".repeat(2000));

        nodes.get(0)
                .service
                .storeState(state, (blob, _) -> nodes.get(0).workerBlobs.add(blob));
        events.advanceTime(Timing.fromMillis(10_000));

        assertThat(nodes.get(2).loadState(BlobFiles.computeReference(state))).containsExactly(state);
    }

    /** Ends a background job that would never return. */
    private static final class BlockedException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final class TestNode implements EventLoop, BlobService.Owner {
        final NodeId id;
        final BlobService service;
        final List<BlobReference> workerBlobs = new ArrayList<>();
        boolean frozen;

        TestNode(NodeId id, Disk disk) {
            this.id = id;
            Disk freezable = (Disk) Proxy.newProxyInstance(
                    Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                        if (frozen) {
                            throw new BlockedException();
                        }
                        return method.invoke(disk, arguments);
                    });
            service = new BlobService(id, this, freezable, this::sendFrame, this);
            service.start();
            tickService();
        }

        /** Returns the results of one load within 2 s. */
        List<ByteString> loadState(BlobReference blob) {
            List<ByteString> states = new ArrayList<>();
            service.loadState(blob, (state, _) -> states.add(state));
            events.advanceTime(Timing.fromMillis(2000));
            return states;
        }

        private void tickService() {
            service.tick();
            schedule(Timing.TICK_INTERVAL, this::tickService);
        }

        private void sendFrame(NodeId receiver, Frame frame) {
            execute(() -> nodes.get(receiver.index()).service.handleTransfer(id, frame.getBlobTransfer()));
        }

        @Override
        public long nanoTime() {
            return events.getNowNanos();
        }

        @Override
        public void execute(Runnable task) {
            schedule(0, task);
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
            events.schedule(delayNanos, task);
        }

        @Override
        public <T> void executeInBackground(Supplier<T> work, Consumer<T> onFinished) {
            try {
                T result = work.get();
                execute(() -> onFinished.accept(result));
            } catch (BlockedException _) {
                // The job never finishes.
            }
        }

        @Override
        public Set<BlobReference> viewLedgerBlobs() {
            return Set.of();
        }

        @Override
        public List<BlobReference> listWorkerBlobs() {
            return workerBlobs;
        }

        @Override
        public List<Integer> listVoters() {
            return List.of(0, 1);
        }

        @Override
        public List<Integer> listNodes(String site) {
            return List.of(0, 1, 2);
        }

        @Override
        public Site getSite() {
            return new Site(SITE, "", 10, List.of(new Machine(0, 1, 1)));
        }

        @Override
        public void sendToLeader(BlobReport.Builder report) {}
    }
}
