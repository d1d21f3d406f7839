package io.edgebid.node.server;

import static java.util.Objects.requireNonNull;

import io.edgebid.api.NodeInfo;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.LogLines;
import io.edgebid.core.proto.NodeCall;
import io.edgebid.core.worker.TaskExecutor;
import io.edgebid.node.call.NodeCalls;
import io.edgebid.node.config.ProcessExecutorConfig;
import io.edgebid.node.config.ResolvedConfig;
import io.edgebid.node.config.ShutdownTimeouts;
import io.edgebid.node.config.UnitFile;
import io.edgebid.node.executor.ProcessExecutor;
import io.edgebid.node.executor.SimulatedExecutor;
import io.edgebid.node.http.ApiServer;
import io.edgebid.node.http.ApiWarmUp;
import io.edgebid.node.http.LogRoutes;
import io.edgebid.node.metrics.NodeMetrics;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.JitWarmUp;
import io.edgebid.node.platform.Network;
import io.edgebid.node.platform.NodeObserver;
import io.edgebid.node.platform.Platform;
import io.edgebid.node.runtime.Node;
import io.edgebid.node.runtime.NodeService;
import io.edgebid.node.runtime.NodeSettings;
import io.edgebid.node.runtime.NodeStatus;
import io.edgebid.node.state.ChunkFormat;
import io.edgebid.node.state.StatePlatform;
import io.edgebid.node.state.StateService;
import io.edgebid.node.transport.MigratingEventLoop;
import io.edgebid.node.transport.NettyEventLoop;
import io.edgebid.node.transport.SystemdNotifier;
import io.edgebid.node.transport.Transport;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/**
 * A {@link Node} with real sockets, disk and clock. It lives as long as its process, which releases its files, and which
 * must exit if the constructor fails.
 */
public final class NodeServer {
    /** In the logging context while the in-memory sites of the warm-up start. Their lines concern no operator. */
    public static final String WARM_UP_LOG_KEY = "warm_up";

    /** The laboratory sets it for a city's first start, since a benchmark must not begin during the warm-up. */
    public static final String WARM_UP_FIRST_PROPERTY = "edgebid.warmUpFirst";

    private static final Logger LOG = LoggerFactory.getLogger(NodeServer.class);

    private static final int CLOSE_TIMEOUT_SECONDS = 5;

    /** The nodes to which the state store stays connected. */
    private static final int MAX_STATE_PEER_COUNT = 256;

    private static final long MAX_STATE_STORE_BYTES = 16L << 30;

    /** With fewer, a thread for the network would only run in turns with the others. */
    private static final int MIN_NETWORK_LOOP_PROCESSOR_COUNT = 3;

    private final ResolvedConfig config;
    private final NodeId id;
    private final EventLoop loop;
    private final NettyEventLoop nodeThread;
    private final NettyEventLoop networkLoop;
    private final @Nullable NetworkBridge networkBridge;
    private final NettyEventLoop apiLoop;
    private final NettyEventLoop stateLoop;

    private final NodePlugin plugin;
    private final NodeSettings settings;
    private final Transport transport;

    private final DataDirectory dataDirectory;
    private final Node node;
    private final NodeService service;
    private final ServiceBridge bridge;
    private final NodeCalls calls;
    private final @Nullable ProcessExecutor processes;
    private final ApiServer.@Nullable Tls apiTls;
    private final ApiServer apiServer;
    private final ConfigReloader reloader;
    private final SystemdNotifier systemd;
    private volatile LoadedConfig loaded;
    private Channel apiListener;

    /** Writes nothing until every input is checked and both ports are known to be free. */
    public NodeServer(ResolvedConfig config, Consumer<Throwable> fatalErrorHandler) throws IOException {
        this.config = config;
        id = config.settings().id();
        String unitDigest = UnitFile.readRunningDigest(config.file(), System.getenv());
        loaded = LoadedConfig.load(config, unitDigest);
        nodeThread = new NettyEventLoop(fatalErrorHandler);
        if (Runtime.getRuntime().availableProcessors() >= MIN_NETWORK_LOOP_PROCESSOR_COUNT) {
            networkLoop = nodeThread.createSibling("network-loop");
            MigratingEventLoop migrating = new MigratingEventLoop(networkLoop, nodeThread);
            loop = migrating;
            networkBridge = new NetworkBridge(migrating, networkLoop);
        } else {
            networkLoop = nodeThread;
            loop = nodeThread;
            networkBridge = null;
        }
        apiLoop = new NettyEventLoop("api-loop", fatalErrorHandler);
        stateLoop = new NettyEventLoop("state-loop", fatalErrorHandler);
        systemd = new SystemdNotifier(loop, nodeThread, System.getenv());
        plugin = NodePlugin.load(config, loop);
        settings = plugin.overrideSettings(config.settings());
        transport = new Transport(
                id,
                config.peers(),
                networkLoop,
                loaded.tls(),
                plugin.createInterceptor(networkLoop, /* forStates= */ false),
                new RateLimitedLog(networkLoop, LOG::warn));
        transport.acceptAppendedNodes(config.settings().directory());
        Channel peerListener = transport.bindListener(config.peerListenAddress(), (_, _, _) -> {});
        apiListener = apiLoop.bindListener(config.apiListenAddress(), this::acceptApiConnection);
        // Bound again after the warm-up. Until then clients and peers are refused, instead of waiting for a timeout.
        var _ = peerListener.close().awaitUninterruptibly();
        var _ = apiListener.close().awaitUninterruptibly();

        DataLocation location = new DataLocation(config, System.getenv());
        location.checkUnchanged(loaded.toDataOwner());
        dataDirectory = new DataDirectory(config.resolvePath(config.declared().dataDirectory()), loaded.toDataOwner());
        location.recordLocation();
        // The default seed comes from the clock, which two lifetimes of a machine without a hardware clock can share.
        SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());
        Network network = plugin.wrapNetwork(transport, networkLoop);
        Platform platform = new Platform(
                loop,
                networkBridge == null ? network : networkBridge.wrapNetwork(network),
                plugin.wrapDisk(dataDirectory.openDisk()),
                InstantSource.system(),
                random,
                fatalErrorHandler,
                new RecoverableErrorLog(loop));
        if (!dataDirectory.wasUsedBefore()) {
            // A restarted node runs the same code when it catches up.
            DiskWarmUp.exerciseLog(platform.disk());
        }
        transport.restoreAddresses(platform.disk());
        TaskExecutor executor = createExecutor();
        processes = executor instanceof ProcessExecutor created ? created : null;
        reloader = new ConfigReloader(
                config, unitDigest, dataDirectory, processes, reloaded -> loop.execute(() -> applyConfig(reloaded)));
        NodeObserver observer = plugin.createObserver();
        if (executor instanceof SimulatedExecutor simulated) {
            plugin.configureExecutor(simulated, observer);
        }
        node = new Node(settings, platform, createStatePlatform(), executor, observer);
        calls = new NodeCalls(id, loop, platform.network(), node, platform.recoverableErrorHandler());
        calls.addHandler(
                NodeCall.BodyCase.LOG_TASK_ID,
                (sender, query) -> NodeCall.newBuilder()
                        .setLogLines(
                                processes == null
                                        ? LogLines.getDefaultInstance()
                                        : processes.getLogs().readLines(sender.site(), query.getLogTaskId())));
        service = new ExpiryAwareService(node, () -> loaded.tls().hasExpired());
        bridge = new ServiceBridge(service, loop, apiLoop);
        apiTls = config.apiListenAddress().getAddress().isLoopbackAddress()
                ? null
                : new ApiServer.Tls(
                        allocator -> loaded.tls().createApiHandler(allocator),
                        allocator -> loaded.tls().createHandler(allocator, /* client= */ true));
        apiServer = new ApiServer(loaded.tokens(), bridge, apiTls);
        apiServer
                .getRouter()
                .addRoute(
                        HttpMethod.GET,
                        "/v1/node",
                        (_, responder) -> bridge.readNode(this::describeNode, responder::sendJson));
        new LogRoutes(bridge, calls, () -> loaded.config().settings().directory(), apiLoop::execute)
                .addRoutes(apiServer.getRouter());
        NodeMetrics.addRoute(apiServer, bridge, id, node, transport, this::describeNode);
        plugin.addRoutes(apiServer, bridge, node::getStatus, transport);
    }

    public List<String> listRoutes() {
        return apiServer.getRouter().listRoutes();
    }

    /**
     * Returns after the warm-up. The node serves during most of that, since its site may be waiting for it, also if its disk
     * is empty (journal/server-jvm.md).
     */
    public void start() {
        boolean servingEarly = dataDirectory.wasUsedBefore() || !Boolean.getBoolean(WARM_UP_FIRST_PROPERTY);
        var _ = ProtocolWarmUp.exerciseProtocol(settings.policy(), plugin, () -> {
            if (servingEarly) {
                startServing();
            }
            // Only now, since this starts a minute of compilation.
            if (Boolean.getBoolean("edgebid.initializeClasses")) {
                ProtocolClasses.initializeAll();
                TrainedClasses.initializeAll();
            }
            ApiWarmUp.exerciseRequestPath(apiTls);
            JitWarmUp.repeatRounds(_ -> loaded.tls().exerciseHandshake());
        });
        int burstCount = Integer.getInteger(JitWarmUp.BURST_COUNT_PROPERTY, 0);
        if (burstCount > 0) {
            var _ = BurstWarmUp.exerciseBursts(burstCount, settings.policy(), plugin);
        }
        if (!servingEarly) {
            startServing();
        }
    }

    private void startServing() {
        DiskWarmUp.exerciseLogThread(loop);
        if (Boolean.getBoolean("edgebid.trimHeap")) {
            Runtime runtime = Runtime.getRuntime();
            new HeapTrimmer(loop, new SplittableRandom(), runtime::totalMemory, runtime.maxMemory(), System::gc, node)
                    .start();
        }
        Channel peerListener = transport.bindListener(
                config.peerListenAddress(),
                networkBridge == null ? calls : networkBridge.wrapReceiver(calls, node::isValid));
        apiListener = apiLoop.bindListener(config.apiListenAddress(), this::acceptApiConnection);
        reloader.start();
        if (processes != null) {
            processes.startFetching(
                    new ContentCalls(id, calls, () -> loaded.config().settings().directory())
                            .serveContent(processes.getFetcher()));
        }
        if (config.declared().processExecutor() == null) {
            LOG.info("{} has no process_executor, so tasks are only simulated", config.file());
        }
        apiLoop.execute(() -> {
            labelLogLines();
            // Links the lambdas of a health check, which clients send in a burst. That compiles dozens of methods.
            bridge.readNode(() -> true, _ -> {});
        });
        loop.listThreads().forEach(thread -> thread.execute(this::labelLogLines));
        loop.execute(() -> {
            executeOnNetwork(() -> transport.keepConnected(List.of()));
            node.start();
            BackupRequests backups = new BackupRequests(
                    dataDirectory.getLogDirectory(),
                    stateLoop,
                    onPinned -> loop.execute(() -> node.collectStates(onPinned)));
            stateLoop.execute(backups::pollRequest);
            systemd.start(() -> node.getStatus().ready());
            peerListener.config().setAutoRead(true);
            apiListener.config().setAutoRead(true);
            LOG.info(
                    "node {} started: peers on {}, API on {}",
                    id,
                    peerListener.localAddress(),
                    apiListener.localAddress());
        });
    }

    /** Stops the node as {@link Node#stop} does, then closes its sockets. */
    public void stop() throws InterruptedException, IOException {
        ShutdownTimeouts timeouts = ShutdownTimeouts.of(config.declared());
        CountDownLatch stopped = new CountDownLatch(2);
        loop.execute(() -> {
            systemd.reportStopping();
            // Clients then send new requests to other nodes.
            var _ = apiListener.close();
            // The extra tasks run after the node's last frames have been flushed.
            node.stop(
                    timeouts.evacuation().toNanos(),
                    () -> loop.execute(() -> {
                        bridge.executeAfterReplies(stopped::countDown);
                        executeOnNetwork(() -> networkLoop.execute(stopped::countDown));
                    }));
        });

        if (stopped.await(timeouts.total().toMillis(), TimeUnit.MILLISECONDS)) {
            closeResources();
        } else {
            LOG.warn("node {} did not stop within {} s", id, timeouts.total().toSeconds());
        }
    }

    /** Closing waits for each write in progress. The exit of the process releases the data directory without that. */
    private void closeResources() throws InterruptedException, IOException {
        FutureTask<Boolean> closing = new FutureTask<>(() -> {
            networkLoop.close();
            nodeThread.close();
            apiLoop.close();
            stateLoop.close();
            dataDirectory.close();
            return true;
        });
        Thread.ofPlatform().daemon().name("close").start(closing);
        try {
            var _ = closing.get(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            LOG.info("node {} stopped", id);
        } catch (TimeoutException _) {
            LOG.warn("node {} stopped, but a write to its disk has not ended within {} s", id, CLOSE_TIMEOUT_SECONDS);
        } catch (ExecutionException e) {
            throw new IOException("cannot close the data directory: " + e.getCause(), e);
        }
    }

    private StatePlatform createStatePlatform() throws IOException {
        Network network = transport.createStateNetwork(
                stateLoop,
                plugin.createInterceptor(stateLoop, /* forStates= */ true),
                new RateLimitedLog(stateLoop, LOG::warn),
                MAX_STATE_PEER_COUNT,
                (sender, frame, arrivalNanos) -> node.receiveStateFrame(sender, frame, arrivalNanos));
        stateLoop.execute(this::labelLogLines);
        return new StatePlatform(
                stateLoop,
                plugin.wrapNetwork(network, stateLoop),
                ChunkFormat.STANDARD,
                computeStateStoreBytes(),
                new SecureRandom()::nextLong);
    }

    /** A store that filled the disk would stop the log too. */
    private long computeStateStoreBytes() throws IOException {
        Path directory = dataDirectory.getLogDirectory();
        Path file = directory.resolve(StateService.CHUNK_FILE_NAME);
        long usedBytes = Files.exists(file) ? Files.size(file) : 0;
        return Math.min(MAX_STATE_STORE_BYTES, (Files.getFileStore(directory).getUsableSpace() + usedBytes) / 2);
    }

    /** Called on the node's loop. Runs {@code task} on the transport's, in order with the node's frames. */
    private void executeOnNetwork(Runnable task) {
        if (networkBridge == null) {
            task.run();
        } else {
            networkBridge.executeAfterFrames(task);
        }
    }

    private void labelLogLines() {
        MDC.put("site", id.site());
        MDC.put("node", Integer.toString(id.index()));
    }

    private void acceptApiConnection(Channel channel) {
        channel.pipeline().addLast(apiServer);
    }

    private void applyConfig(LoadedConfig reloaded) {
        loaded = reloaded;
        executeOnNetwork(() -> {
            transport.acceptAppendedNodes(reloaded.config().settings().directory());
            transport.reconfigure(reloaded.config().peers(), reloaded.tls());
        });
        bridge.executeAfterReplies(() -> apiServer.replaceTokens(reloaded.tokens()));
        node.replaceDirectory(reloaded.config().settings().directory());
        LOG.info(
                "reloaded the directory, tokens and certificates; this node's expires at {}",
                reloaded.tls().getExpiry());
        if (reloaded.restartRequired()) {
            LOG.warn(
                    "{} or the systemd unit beside it has changed, which takes effect at the next restart",
                    config.file());
        }
    }

    private NodeInfo describeNode() {
        NodeStatus status = service.getStatus();
        return new NodeInfo(
                id.site(),
                id.index(),
                ProcessHandle.current().pid(),
                status.ready(),
                status.leader(),
                status.voter(),
                loaded.digest(),
                reloader.findError(),
                loaded.restartRequired(),
                loaded.tls().getExpiry().toString(),
                processes == null ? null : processes.findLimitsError());
    }

    private TaskExecutor createExecutor() throws IOException {
        ProcessExecutorConfig declared = config.declared().processExecutor();
        if (declared == null) {
            return new SimulatedExecutor(loop);
        }
        String host = requireNonNull(config.peers().get(id)).address().getHostString();
        List<Path> privatePaths = Stream.of(
                        config.file().getFileName().toString(),
                        config.declared().tls().privateKeyFile(),
                        config.declared().apiTokenFile(),
                        config.declared().dataDirectory())
                .map(config::resolvePath)
                .toList();
        return new ProcessExecutor(
                declared,
                config.resolvePath(""),
                config.resolvePath(config.declared().dataDirectory()).resolve("content"),
                privatePaths,
                host,
                loop);
    }
}
