package io.edgebid.lab.plugin;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Timing;
import io.edgebid.lab.emulation.EmulationFiles;
import io.edgebid.lab.emulation.LinkFaults;
import io.edgebid.lab.emulation.NodeEmulator;
import io.edgebid.lab.recorder.ClockReading;
import io.edgebid.lab.recorder.RecordFiles;
import io.edgebid.lab.recorder.RunRecorder;
import io.edgebid.lab.recorder.UnixClock;
import io.edgebid.lab.usage.SamplingPlan;
import io.edgebid.lab.usage.UsageSampler;
import io.edgebid.node.config.NegotiationOverrides;
import io.edgebid.node.config.NodeConfig;
import io.edgebid.node.config.ResolvedConfig;
import io.edgebid.node.executor.SimulatedExecutor;
import io.edgebid.node.executor.StateListener;
import io.edgebid.node.http.ApiServer;
import io.edgebid.node.platform.Disk;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.Network;
import io.edgebid.node.platform.NodeObserver;
import io.edgebid.node.runtime.NodeService;
import io.edgebid.node.runtime.NodeSettings;
import io.edgebid.node.runtime.NodeStatus;
import io.edgebid.node.server.NodePlugin;
import io.edgebid.node.transport.LinkInterceptor;
import io.edgebid.node.transport.Transport;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Implements the keys {@code emulation}, {@code record_directory} and {@code negotiation.addressing} of a node's configuration.
 *
 * <p>The nodes of an emulated city delay each received frame by half of the round trip and jitter. With {@code
 * shared_clock}, which needs all nodes on one host, the delay counts from the send time. {@code POST /v1/emulation}
 * takes the whole set of {@link LinkFaults}, and applies it to all nodes of that host. {@code POST /v1/clock} and
 * {@code POST /v1/connections} each take a body shaped like their answer, and ignore its values. {@code POST /v1/usage} takes a
 * {@link SamplingPlan}.
 */
public final class BenchmarkPlugin implements NodePlugin {
    private final ResolvedConfig config;
    private final NodeId id;
    private final EventLoop loop;
    private final UnixClock clock;
    private final @Nullable UsageSampler sampler;
    private final @Nullable NodeEmulator emulator;

    /** Registered in META-INF/services. */
    public static final class Provider implements NodePlugin.Factory {
        @Override
        public NodePlugin createPlugin(ResolvedConfig config, EventLoop loop) throws IOException {
            return new BenchmarkPlugin(config, loop);
        }
    }

    private BenchmarkPlugin(ResolvedConfig config, EventLoop loop) throws IOException {
        this.config = config;
        this.loop = loop;
        id = config.settings().id();
        clock = UnixClock.calibrate(loop::nanoTime);
        String directory = config.declared().recordDirectory();
        sampler = directory == null
                ? null
                : new UsageSampler(config.resolvePath(directory), id, loop, this::readUnixMicros);
        NodeConfig.Emulation emulation = config.declared().emulation();
        emulator = emulation == null
                ? null
                : new NodeEmulator(config, emulation, () -> loop.nanoTime() + clock.offsetNanos());
    }

    @Override
    public Disk wrapDisk(Disk disk) {
        Disk emulated = emulator == null ? disk : emulator.wrapDisk(disk);
        return sampler == null ? emulated : sampler.wrapDisk(emulated);
    }

    @Override
    public Network wrapNetwork(Network network, EventLoop networkLoop) throws IOException {
        return emulator == null ? network : emulator.wrapNetwork(network, networkLoop);
    }

    @Override
    public void configureExecutor(SimulatedExecutor executor, NodeObserver observer) {
        if (emulator != null) {
            emulator.applyPrefillRates(executor);
        }
        if (observer instanceof StateListener listener) {
            executor.setStateListener(listener);
        }
    }

    @Override
    public NodeSettings overrideSettings(NodeSettings settings) {
        NegotiationOverrides overrides = config.declared().negotiation();
        return overrides == null
                ? settings
                : new NodeSettings(
                        id, settings.directory(), Baseline.createPolicy(overrides), settings.snapshotInterval());
    }

    @Override
    public LinkInterceptor createInterceptor(EventLoop networkLoop, boolean forStates) {
        return emulator == null ? LinkInterceptor.NONE : emulator.createInterceptor(networkLoop, forStates);
    }

    @Override
    public NodeObserver createObserver() throws IOException {
        String directory = config.declared().recordDirectory();
        if (directory == null) {
            return NodePlugin.super.createObserver();
        }
        RecordFiles files = new RecordFiles(config.resolvePath(directory), id, readUnixMicros());
        return new RunRecorder(id.site(), loop, clock::toUnixMicros, files);
    }

    @Override
    public NodeObserver createWarmUpObserver(String site, EventLoop warmUpLoop) {
        return new RunRecorder(site, warmUpLoop, Timing::toMicros, new RecordFiles());
    }

    @Override
    public void addRoutes(
            ApiServer server, NodeService service, Supplier<NodeStatus> statusReader, Transport transport) {
        if (sampler != null) {
            server.addPostRoute(
                    "/v1/usage",
                    SamplingPlan.class,
                    plan -> sampler.startSampling(plan, transport.getSendCounters(), statusReader));
        }
        NodeConfig.Emulation emulation = config.declared().emulation();
        if (emulation != null) {
            Path directory = config.resolvePath(emulation.directory());
            server.addPostRoute("/v1/emulation", LinkFaults.class, faults -> {
                EmulationFiles.publishFaults(directory, faults);
                return faults;
            });
        }
        server.addPostRoute("/v1/clock", ClockReading.class, _ -> new ClockReading(readUnixMicros()));
        server.getRouter()
                .addRoute(
                        HttpMethod.POST,
                        "/v1/connections",
                        (_, responder) -> service.readNode(transport::getConnectionStatus, responder::sendJson));
    }

    private long readUnixMicros() {
        return clock.toUnixMicros(loop.nanoTime());
    }
}
