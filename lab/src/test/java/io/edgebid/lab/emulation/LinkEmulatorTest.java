package io.edgebid.lab.emulation;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.Frame;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.EventQueue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkEmulatorTest implements EventLoop {
    private final EventQueue events = new EventQueue();

    @ParameterizedTest
    @CsvSource({"0, 10", "4, 8", "30, 0"})
    void subtractsHalfOfTheNetworksRoundTripFromTheDelay(
            double networkRttMs, long expectedDelayMs, @TempDir Path directory) throws IOException {
        EmulationFiles.create(directory, List.of(new Link("a", "b", 20, 0)));
        EmulationFiles.writeNetworkRtt(directory, networkRttMs);
        EmulationFiles files = new EmulationFiles(directory);
        LinkEmulator emulator = new LinkEmulator(
                new NodeId("a", 0), this, files, /* sharedClock= */ false, _ -> files.readNetworkDelayNanos());
        List<Long> arrivalsNanos = new ArrayList<>();

        emulator.deliverFrame(
                new NodeId("b", 0),
                Frame.getDefaultInstance(),
                0,
                nanoTime(),
                (_, _, arrivalNanos) -> arrivalsNanos.add(arrivalNanos));
        events.runUntil(() -> false, HOURS.toNanos(1));

        assertThat(arrivalsNanos).containsExactly(MILLISECONDS.toNanos(expectedDelayMs));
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
}
