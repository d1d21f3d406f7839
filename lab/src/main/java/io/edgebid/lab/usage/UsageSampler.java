package io.edgebid.lab.usage;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.management.OperatingSystemMXBean;
import io.edgebid.core.model.NodeId;
import io.edgebid.node.platform.Disk;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.runtime.NodeStatus;
import io.edgebid.node.transport.SchedulerCounters;
import io.edgebid.node.transport.SendCounters;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Writes one node's {@link Counter}s to the run record. It has a thread only while a plan lasts, and samples there, so that
 * a busy event loop neither delays a sample nor pays for it. Without Linux's /proc it writes nothing.
 */
public final class UsageSampler {
    private final EventLoop loop;
    private final LongSupplier unixMicros;
    private final Path file;
    private final DiskCounters diskCounters = new DiskCounters(System::nanoTime);
    private @Nullable Thread thread;
    private volatile @Nullable NodeStatus status;
    private long previousTimeUs;
    private long leaderUs;
    private long voterUs;

    /** The answer to {@code POST /v1/usage}. */
    public record Reply(List<String> jvmOptions) {}

    public UsageSampler(Path recordDirectory, NodeId node, EventLoop loop, LongSupplier unixMicros) {
        this.loop = loop;
        this.unixMicros = unixMicros;
        previousTimeUs = unixMicros.getAsLong();
        file = recordDirectory.resolve(
                RunUsage.DIRECTORY, node.site() + "." + node.index() + "." + previousTimeUs + ".jsonl");
    }

    public Disk wrapDisk(Disk disk) {
        return new MeteredDisk(disk, diskCounters);
    }

    /** Must be called on the API's thread. {@code statusReader} is called on the event loop. */
    public Reply startSampling(SamplingPlan plan, SendCounters sendCounters, Supplier<NodeStatus> statusReader) {
        if (SchedulerCounters.isSupported()) {
            Path apiFile = findThreadFile();
            Thread previous = thread;
            thread = Thread.ofPlatform().daemon().name("usage").start(() -> {
                try {
                    if (previous != null) {
                        previous.interrupt();
                        previous.join();
                    }
                    List<Path> loopFiles = loop.listThreads().stream()
                            .map(loopThread -> CompletableFuture.supplyAsync(UsageSampler::findThreadFile, loopThread)
                                    .join())
                            .toList();
                    try (var api = new RandomAccessFile(apiFile.toFile(), "r");
                            var events = new LoopThreadTimes(loopFiles)) {
                        new Sampling(plan, sendCounters, statusReader, api, events).writeSamples();
                    }
                } catch (InterruptedException _) {
                    // A later plan has replaced this one.
                } catch (IOException e) {
                    LoggerFactory.getLogger(UsageSampler.class).warn("stopped writing {}: {}", file, e.toString());
                }
            });
        }
        return new Reply(ManagementFactory.getRuntimeMXBean().getInputArguments());
    }

    private static Path findThreadFile() {
        try {
            return SchedulerCounters.findThreadFile();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Looked up once, since a plan is replaced just before the burst. */
    private static final class Sources {
        static final BitSet CORES = readAllowedCores();
        static final OperatingSystemMXBean SYSTEM = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        static final CompilationMXBean COMPILER = ManagementFactory.getCompilationMXBean();
        /** Concurrent collectors report their cycles, which pause nothing, in beans of their own. */
        static final List<GarbageCollectorMXBean> COLLECTORS = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> !collector.getName().endsWith("Cycles"))
                .toList();

        private static BitSet readAllowedCores() {
            try {
                return SchedulerCounters.readAllowedCores();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private final class Sampling {
        private final SamplingPlan plan;
        private final SendCounters sendCounters;
        private final Supplier<NodeStatus> statusReader;
        private final RandomAccessFile apiFile;
        private final LoopThreadTimes loopThreads;

        Sampling(
                SamplingPlan plan,
                SendCounters sendCounters,
                Supplier<NodeStatus> statusReader,
                RandomAccessFile apiFile,
                LoopThreadTimes loopThreads) {
            this.plan = plan;
            this.sendCounters = sendCounters;
            this.statusReader = statusReader;
            this.apiFile = apiFile;
            this.loopThreads = loopThreads;
        }

        void writeSamples() throws IOException, InterruptedException {
            Files.createDirectories(requireNonNull(file.getParent()));
            long startUs = unixMicros.getAsLong();
            try (OutputStream output = new FileOutputStream(file.toFile(), /* append= */ true)) {
                for (long elapsedMs = 0;
                        elapsedMs <= plan.totalMs();
                        elapsedMs = (unixMicros.getAsLong() - startUs) / 1_000) {
                    loop.execute(() -> status = statusReader.get());
                    output.write(formatLine(takeSample()));
                    NodeStatus current = status;
                    Thread.sleep(plan.computeIntervalMs(elapsedMs, current == null || current.leader()));
                }
            }
        }

        private Map<Counter, Long> takeSample() throws IOException {
            Map<Counter, Long> sample = new EnumMap<>(Counter.class);
            addRoleTimes(sample);
            SchedulerCounters.ThreadTimes loopTimes = loopThreads.readTimes();
            sample.put(Counter.LOOP_RUNNING_NS, loopTimes.runningNanos());
            sample.put(Counter.LOOP_RUNNABLE_NS, loopTimes.runnableNanos());
            sample.put(
                    Counter.API_RUNNING_NS,
                    SchedulerCounters.readThreadTimes(apiFile).runningNanos());
            sample.put(Counter.PROCESS_RUNNING_NS, Sources.SYSTEM.getProcessCpuTime());
            for (GarbageCollectorMXBean collector : Sources.COLLECTORS) {
                sample.merge(Counter.GC_PAUSE_NS, MILLISECONDS.toNanos(collector.getCollectionTime()), Long::sum);
            }
            sample.put(Counter.COMPILER_NS, MILLISECONDS.toNanos(Sources.COMPILER.getTotalCompilationTime()));
            sample.put(Counter.SEND_NS, sendCounters.getSendNanos());
            sample.put(Counter.WAN_SENT_BYTES, sendCounters.getWanByteCount());
            sample.put(Counter.LAN_SENT_BYTES, sendCounters.getLanByteCount());
            diskCounters.copyTo(sample);
            if (plan.includesHost()) {
                KernelCounters.readHostTicks(Sources.CORES, sample);
            }
            return sample;
        }
    }

    private void addRoleTimes(Map<Counter, Long> sample) {
        long nowUs = unixMicros.getAsLong();
        NodeStatus current = status;
        if (current != null) {
            leaderUs += current.leader() ? nowUs - previousTimeUs : 0;
            voterUs += current.voter() ? nowUs - previousTimeUs : 0;
        }
        previousTimeUs = nowUs;
        sample.put(Counter.TIME_US, nowUs);
        sample.put(Counter.LEADER_US, leaderUs);
        sample.put(Counter.VOTER_US, voterUs);
    }

    /** Without the JSON library, much of which every node would otherwise compile during the burst. */
    private static byte[] formatLine(Map<Counter, Long> sample) {
        StringBuilder line = new StringBuilder();
        sample.forEach((counter, value) -> line.append(line.isEmpty() ? "{\"" : ",\"")
                .append(counter.getKey())
                .append("\":")
                .append(value.longValue()));
        return line.append("}\n").toString().getBytes(US_ASCII);
    }
}
