package io.edgebid.node.executor.image;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.Sha256;
import io.edgebid.api.json.Json;
import io.edgebid.core.proto.NodeCall;
import io.edgebid.node.config.Artifact;
import io.edgebid.node.config.ProcessExecutorConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ten nodes in one process, whose source is a counter. */
class SiteFetcherTest {
    private static final int NODE_COUNT = 10;

    @TempDir
    Path directory;

    private final byte[] data = new byte[(1 << 20) + 7];
    private final List<SiteFetcher> fetchers = new ArrayList<>();
    private final AtomicInteger sourceFetchCount = new AtomicInteger();
    private String sha256;

    @BeforeEach
    void createNodes() {
        new Random(1).nextBytes(data);
        sha256 = HexFormat.of().formatHex(Sha256.createDigest().digest(data));
        IntStream.range(0, NODE_COUNT).forEach(node -> fetchers.add(new SiteFetcher(getBlobs(node))));
    }

    @Test
    void siteFetchesOnceAlthoughItsFirstAttemptFails() throws Exception {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Future<Boolean>> results = fetchOnAllNodes(threads, /* failingFetchCount= */ 1);

            assertThat(results)
                    .filteredOn(result -> result.state() == Future.State.SUCCESS)
                    .hasSize(NODE_COUNT - 1);
        }
        assertThat(sourceFetchCount).hasValue(2);
    }

    @Test
    void siteFetchesWrongContentOnceAndAcceptsItsCorrection() throws Exception {
        data[0]++;
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Future<Boolean>> results = fetchOnAllNodes(threads, /* failingFetchCount= */ 0);

            assertThat(results)
                    .allSatisfy(result ->
                            assertThat(result.exceptionNow()).hasMessageContainingAll("SHA-256 digest", sha256));
            assertThat(sourceFetchCount).hasValue(1);

            data[0]--;
            // The node that got the wrong content may retry after all others.
            for (int round = 0; round < 2; round++) {
                results = fetchOnAllNodes(threads, /* failingFetchCount= */ 0);
            }
            assertThat(results).allMatch(result -> result.state() == Future.State.SUCCESS);
        }
        assertThat(sourceFetchCount).hasValue(2);
    }

    @Test
    void corruptCopyOfAPeerIsNotUsed() throws Exception {
        fetchContent(0, 0);
        Files.delete(getBlobs(0).getBlob(sha256));
        Files.write(getBlobs(0).getBlob(sha256), new byte[data.length]);

        fetchContent(1, 0);

        assertThat(sourceFetchCount).hasValue(2);
    }

    @Test
    void collectionKeepsOnlyWhatAModelNames() throws Exception {
        fetchContent(0, 0);
        ContentStore store = new ContentStore(directory.resolve("0"));
        Path unusedImage = Files.createDirectories(directory.resolve("0/images/unused/rootfs"));
        Map<String, ?> definition = Map.of(
                "command", List.of("true"), "artifacts", List.of(new Artifact("http://127.0.0.1/w", sha256, "/w")));

        store.collectGarbage(
                () -> List.of(Json.parse(Json.toBytes(definition), ProcessExecutorConfig.Model.class, "model")));
        assertThat(unusedImage).doesNotExist();
        assertThat(getBlobs(0).getBlob(sha256)).exists();

        store.collectGarbage(List::of);
        assertThat(getBlobs(0).getBlob(sha256)).doesNotExist();
    }

    private List<Future<Boolean>> fetchOnAllNodes(ExecutorService threads, int failingFetchCount)
            throws InterruptedException {
        return threads.invokeAll(IntStream.range(0, NODE_COUNT)
                .<Callable<Boolean>>mapToObj(node -> () -> fetchContent(node, failingFetchCount))
                .toList());
    }

    private BlobDirectory getBlobs(int node) {
        return new BlobDirectory(directory.resolve(Integer.toString(node)));
    }

    private boolean fetchContent(int node, int failingFetchCount) throws Exception {
        Content content = new Content() {
            @Override
            public String getId() {
                return sha256;
            }

            @Override
            public void visitBlobs(BlobDirectory blobs, BlobSource visitor) throws IOException, InterruptedException {
                visitor.fetchBlob(sha256);
            }

            @Override
            public void fetchFromSource(BlobDirectory blobs, Path temporaryDirectory) throws IOException {
                if (sourceFetchCount.incrementAndGet() <= failingFetchCount) {
                    throw new IOException("the source is down");
                }
                blobs.addBlob(Files.write(temporaryDirectory.resolve("blob"), data), sha256);
            }
        };
        fetchers.get(node).fetchContent(content, new Peers(node, fetchers));
        assertThat(getBlobs(node).getBlob(sha256)).hasBinaryContent(data);
        return true;
    }

    private record Peers(int ownIndex, List<SiteFetcher> fetchers) implements SitePeers {
        @Override
        public int getOwnIndex() {
            return ownIndex;
        }

        @Override
        public List<Integer> listPeers() {
            return IntStream.range(0, NODE_COUNT)
                    .filter(node -> node != ownIndex)
                    .boxed()
                    .toList();
        }

        @Override
        public CompletableFuture<NodeCall> sendCall(int node, NodeCall.Builder query) {
            try {
                return CompletableFuture.completedFuture(fetchers.get(node)
                        .answerQuery(node, ownIndex, query.build())
                        .build());
            } catch (IOException _) {
                return CompletableFuture.completedFuture(NodeCall.getDefaultInstance());
            }
        }
    }
}
