package io.edgebid.node.executor.control;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.worker.TaskExecutor.Progress;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProcessOutputTest {
    private final List<String> log = new ArrayList<>();
    private final ProcessOutput output = new ProcessOutput(new SecretReferences(null), log::add);
    private final TaskReports reports =
            new TaskReports(Assignment.getDefaultInstance(), List.of(), "host:7500", output::logLine);

    @Test
    void keepsTheLastCheckpointThatIsWholeAndWithinTheLimit() {
        String largest = "é".repeat(Checkpoints.MAX_STATE_BYTES / 2);
        readReports("edgebid:checkpoint " + largest + "\nedgebid:checkpoint x" + largest + "\nedgebid:checkpoint torn");

        assertThat(getProgress().state().toStringUtf8()).isEqualTo(largest);
        assertThat(log.getFirst()).isEqualTo(Checkpoints.TOO_LARGE_ERROR);
        assertThat(getProgress().checkpointError()).contains("no line terminator");
    }

    @Test
    void dropsACheckpointThatIsNotUtf8() {
        output.readLines(
                ByteString.copyFrom("edgebid:checkpoint old\nedgebid:checkpoint é\n", ISO_8859_1)
                        .newInput(),
                reports::handleReport);

        assertThat(getProgress().state().toStringUtf8()).isEqualTo("old");
        assertThat(getProgress().checkpointError()).contains("not valid UTF-8");
    }

    @Test
    void takesTheLatestValidEndpoint() {
        output.readLines(
                ByteString.copyFromUtf8("edgebid:ready standard-error\n").newInput(), null);
        readReports("edgebid:ready two words\n");
        assertThat(getProgress().endpoint()).isEqualTo("host:7500");

        readReports("edgebid:ready\nedgebid:ready rtsp://host/first\r\n");
        assertThat(getProgress().endpoint()).isEqualTo("rtsp://host/first");

        readReports("edgebid:ready rtsp://host/second\nedgebid:ready\nedgebid:ready two words\n");
        assertThat(getProgress().endpoint()).isEqualTo("rtsp://host/second");
    }

    @Test
    void boundsTheLogAndStillReadsReports() {
        readReports(("x".repeat(20_000) + "\n").repeat(200) + "edgebid:completed\n");

        assertThat(log).hasSize(101).allMatch(line -> line.length() <= 1000);
        assertThat(reports.describeEnd("").phase()).isEqualTo(ExecutionPhase.EXECUTION_PHASE_COMPLETED);
    }

    @Test
    void logsTheLastLinesOfAProcessThatExceededTheLimit() {
        readReports(
                IntStream.rangeClosed(1, 150)
                                .mapToObj(number -> "line " + number + "\n")
                                .collect(Collectors.joining()) + "out of memory");
        output.logEnd("exited");

        assertThat(log)
                .hasSize(122)
                .containsSequence("line 132", "line 133")
                .endsWith("line 150", "out of memory", "exited");
        assertThat(output.getLastLine()).isEqualTo("out of memory");
    }

    private Progress getProgress() {
        return reports.describeProgress(true, "");
    }

    private void readReports(String text) {
        output.readLines(ByteString.copyFromUtf8(text).newInput(), reports::handleReport);
    }

    @Test
    void restOfALargeCheckpointDoesNotWaitForAnotherTasksLog() throws Exception {
        CompletableFuture<Boolean> logging = new CompletableFuture<>();
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        ProcessOutput noisy = new ProcessOutput(new SecretReferences(null), _ -> {
            logging.complete(true);
            released.join();
        });
        String half = "x".repeat(500_000);
        PipedOutputStream writer = new PipedOutputStream();
        PipedInputStream stream = new PipedInputStream(writer, 65_536);
        Thread.ofPlatform().start(() -> output.readLines(stream, reports::handleReport));
        try (writer) {
            writer.write(("edgebid:checkpoint " + half).getBytes(ISO_8859_1));
            Thread.ofPlatform()
                    .start(() ->
                            noisy.readLines(ByteString.copyFromUtf8("line\n").newInput(), null));
            logging.join();

            assertTimeoutPreemptively(Duration.ofSeconds(30), () -> {
                writer.write((half + "\n").getBytes(ISO_8859_1));
                writer.flush();
                while (getProgress().state().size() != 2 * half.length()) {
                    Thread.sleep(10);
                }
            });
        } finally {
            released.complete(true);
        }
    }

    @Test
    void oneThreadParsesAtATime() throws InterruptedException {
        AtomicInteger activeCount = new AtomicInteger();
        Queue<Integer> activeCounts = new ConcurrentLinkedQueue<>();
        List<Thread> readers = new ArrayList<>();
        for (int index = 0; index < 8; index++) {
            ProcessOutput reader = new ProcessOutput(new SecretReferences(null), _ -> {});
            readers.add(Thread.ofPlatform()
                    .start(() -> reader.readLines(
                            ByteString.copyFromUtf8("edgebid:heartbeat\n").newInput(), _ -> {
                                activeCounts.add(activeCount.incrementAndGet());
                                LockSupport.parkNanos(50_000_000);
                                activeCount.decrementAndGet();
                            })));
        }
        for (Thread reader : readers) {
            reader.join();
        }

        assertThat(activeCounts).hasSize(8).containsOnly(1);
    }
}
