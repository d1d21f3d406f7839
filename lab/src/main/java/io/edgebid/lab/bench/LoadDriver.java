package io.edgebid.lab.bench;

import static java.util.Objects.requireNonNull;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.edgebid.api.ApiException;
import io.edgebid.api.NodeHealth;
import io.edgebid.api.TaskStatus;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteClient;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.lab.cluster.ClusterManifest;
import io.edgebid.lab.cluster.FaultControl;
import io.edgebid.lab.emulation.LinkFaults;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.replay.ReplayTarget;
import io.edgebid.lab.replay.ReplayTarget.ProcessFault;
import io.edgebid.lab.replay.ReplayTarget.Roles;
import io.edgebid.lab.replay.ReplayTiming;
import io.edgebid.lab.replay.ScenarioReplay;
import io.edgebid.lab.replay.SiteReply;
import io.edgebid.lab.report.Percentiles;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.scenario.WorkloadEvent;
import io.edgebid.lab.scenario.WorkloadEvent.Request;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Replays a scenario on real time through the client library. Faults run on their own threads. */
final class LoadDriver implements ReplayTarget {
    /** A saturated host gives each thread only a small share of a core, so a few would limit the request rate. */
    private static final int MAX_TRANSPORT_THREAD_COUNT = 16;

    private static final long HEALTH_TIMEOUT_MS = 500;

    /** A node answers before its sampler has started, and that start would compete with a short burst. */
    private static final long SAMPLER_START_US = 500_000;

    private final Scenario scenario;
    private final ReplayTiming timing;
    private final ClusterManifest manifest;
    private final FaultControl faultControl;
    private final Consumer<String> progress;
    private final boolean connectsAhead;
    private final ClientTransport transport;
    private final ScheduledExecutorService replayExecutor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("replay").daemon().factory());
    private final ExecutorService faultExecutor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("fault").daemon().factory());
    private final Map<String, SiteClient> siteClients = new HashMap<>();
    private final Map<NodeId, SiteClient> nodeClients;
    private final UsageControl usageControl;
    private final Set<NodeId> stoppedNodes = new HashSet<>();
    private final List<Long> sendLagsUs = new ArrayList<>();
    private final CompletableFuture<List<HistoryLine>> result = new CompletableFuture<>();
    private long initialGcTimeMs;

    private LoadDriver(
            Scenario scenario,
            ReplayTiming timing,
            ClusterManifest manifest,
            FaultControl faultControl,
            Consumer<String> progress,
            boolean connectsAhead,
            ClientTransport transport) {
        this.scenario = scenario;
        this.timing = timing;
        this.manifest = manifest;
        this.faultControl = faultControl;
        this.progress = progress;
        this.nodeClients = manifest.createNodeClients(transport);
        this.usageControl = new UsageControl(manifest, nodeClients);
        this.connectsAhead = connectsAhead;
        this.transport = transport;
        createSiteClients();
    }

    private void createSiteClients() {
        for (String site : manifest.listSites()) {
            siteClients.put(site, new SiteClient(transport, manifest.getSiteAccess(site)));
        }
    }

    /**
     * Replays {@code scenario} on the ready cluster that {@code manifest} describes.
     *
     * @param runWriter receives the run, or the part before the failure if the replay throws
     */
    static DriverRun replayScenario(
            Scenario scenario,
            ReplayTiming timing,
            ClusterManifest manifest,
            FaultControl faultControl,
            Consumer<String> progress,
            boolean connectsAhead,
            Consumer<DriverRun> runWriter) {
        int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_TRANSPORT_THREAD_COUNT);
        try (ClientTransport transport = ClientTransport.createWithoutWarmUp(threadCount)) {
            LoadDriver driver =
                    new LoadDriver(scenario, timing, manifest, faultControl, progress, connectsAhead, transport);
            try {
                return driver.runReplay(run -> {
                    // After an overload, the connections may hold every file descriptor.
                    transport.close();
                    runWriter.accept(run);
                });
            } finally {
                driver.replayExecutor.shutdownNow();
                driver.faultExecutor.shutdownNow();
            }
        }
    }

    private DriverRun runReplay(Consumer<DriverRun> runWriter) {
        progress.accept("preloading " + scenario.preload().size() + " tasks");
        int processesPerSite = manifest.countProcessesPerSite();
        ScenarioReplay replay =
                new ScenarioReplay(scenario, timing, scenario.city().toDirectory(processesPerSite), this);
        scheduleAt(getTimeUs(), () -> replay.start(result::complete));
        DriverRun run = result.exceptionallyAsync(_ -> replay.listHistory(), replayExecutor)
                .thenApplyAsync(history -> createRun(history, processesPerSite), replayExecutor)
                .join();
        runWriter.accept(run);
        var _ = result.join();
        progress.accept(run.summary().overhead().formatSummary());
        return run;
    }

    private DriverRun createRun(List<HistoryLine> history, int processesPerSite) {
        var summary = new DriverRun.Summary(
                processesPerSite, getTimeUs(), measureOverhead(), List.of(), usageControl.listJvmOptions());
        return new DriverRun(scenario.city(), history, summary);
    }

    @Override
    public long getTimeUs() {
        return HostClock.readLocalTimeUs();
    }

    @Override
    public void scheduleAt(long timeUs, Runnable task) {
        Runnable guardedTask = () -> {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                result.completeExceptionally(e);
            }
        };
        var _ = replayExecutor.schedule(guardedTask, timeUs - getTimeUs(), TimeUnit.MICROSECONDS);
    }

    @Override
    public void sendRequest(Request request, String idempotencyKey, ObjLongConsumer<SiteReply> onReply) {
        SiteClient client = requireNonNull(siteClients.get(request.site()));
        // On a saturated host the one replay thread falls behind, so the client's threads time the replies.
        deliverResult(
                startCall(client, request, idempotencyKey)
                        .exceptionally(LoadDriver::toFailureReply)
                        .thenApply(reply -> Map.entry(reply, getTimeUs())),
                timed -> onReply.accept(timed.getKey(), timed.getValue()));
    }

    private static CompletableFuture<SiteReply> startCall(SiteClient client, Request request, String idempotencyKey) {
        // Only the preload repeats a request. A timed one leaves its key to the client, which may then throttle it.
        return switch (request) {
            case WorkloadEvent.Submit submit
            when submit.atMs() != null ->
                client.submitTask(submit.toSubmission()).thenApply(SiteReply.Placement::new);
            case WorkloadEvent.Submit submit ->
                client.submitTask(submit.toSubmission(), idempotencyKey).thenApply(SiteReply.Placement::new);
            case WorkloadEvent.Offload offload ->
                client.offloadTask(offload.task()).thenApply(SiteReply.Placement::new);
            case WorkloadEvent.Recall recall ->
                client.recallTask(recall.task(), idempotencyKey).thenApply(SiteReply.Placement::new);
            case WorkloadEvent.DrainChange change ->
                client.setDraining(change.machine(), change instanceof WorkloadEvent.Drain, idempotencyKey)
                        .thenApply(_ -> new SiteReply.Acknowledgement());
            case WorkloadEvent.Shed shed ->
                client.shedTasks(shed.taskCount(), idempotencyKey).thenApply(SiteReply.Shed::new);
            case WorkloadEvent.Cancel cancel ->
                client.cancelTask(cancel.task(), idempotencyKey).thenApply(SiteReply.Cancellation::new);
        };
    }

    private static SiteReply toFailureReply(Throwable failure) {
        if (failure.getCause() instanceof ApiException cause) {
            return new SiteReply.Failure(cause.getProblem());
        }
        throw new CompletionException(failure);
    }

    @Override
    public void listTasks(String site, Consumer<List<TaskStatus>> onTasks) {
        deliverResult(requireNonNull(siteClients.get(site)).listTasks().exceptionally(_ -> List.of()), onTasks);
    }

    /** Asks each running node about itself, since a query of the leader would block while the site has none. */
    @Override
    public void findRoles(String site, Consumer<Roles> onRoles) {
        Map<Integer, NodeHealth> healthByNode = new ConcurrentHashMap<>();
        Stream<CompletableFuture<?>> polls = nodeClients.entrySet().stream()
                .filter(node -> node.getKey().site().equals(site) && !stoppedNodes.contains(node.getKey()))
                .map(node -> node.getValue()
                        .getHealth()
                        .orTimeout(HEALTH_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                        .thenAccept(health -> healthByNode.put(node.getKey().index(), health))
                        .exceptionally(_ -> null));
        deliverResult(
                combineAll(polls),
                _ -> onRoles.accept(new Roles(
                        filterNodes(healthByNode, NodeHealth::leader)
                                .findFirst()
                                .orElse(null),
                        filterNodes(healthByNode, NodeHealth::voter).toList())));
    }

    private static Stream<Integer> filterNodes(Map<Integer, NodeHealth> healthByNode, Predicate<NodeHealth> hasRole) {
        return healthByNode.entrySet().stream()
                .filter(node -> hasRole.test(node.getValue()))
                .map(Map.Entry::getKey)
                .sorted();
    }

    @Override
    public void saveDisks(List<NodeId> nodes, Runnable onSaved) {
        runBlocking(() -> faultControl.saveDisks(nodes), () -> {
            if (timing.idleS() > 0) {
                progress.accept("idling for " + timing.idleS() + " s");
            }
            onSaved.run();
        });
    }

    @Override
    public void applyProcessFault(ProcessFault fault, List<NodeId> nodes, Runnable onApplied) {
        nodes.forEach(
                fault == ProcessFault.KILL || fault == ProcessFault.PAUSE ? stoppedNodes::add : stoppedNodes::remove);
        runBlocking(() -> faultControl.applyProcessFault(fault, nodes), onApplied);
    }

    @Override
    public void applyLinkFaults(LinkFaults faults, Runnable onApplied) {
        runBlocking(() -> faultControl.applyLinkFaults(faults), onApplied);
    }

    /** Hundreds of cold JVMs that are all busy on one host starve each other until their leases lapse. */
    @Override
    public int getPreloadParallelism() {
        long hostCount = manifest.nodes().stream()
                .map(node -> node.apiUrl().getHost())
                .distinct()
                .count();
        return Math.toIntExact(
                Math.ceilDiv(hostCount * Runtime.getRuntime().availableProcessors(), Site.MIN_VOTER_COUNT));
    }

    /** The preload has warmed the driver's request path; this keeps GC, and by default connection set-up, out of the waits. */
    @Override
    public void prepareTimedEvents(Runnable onPrepared) {
        if (!connectsAhead) {
            // New clients have none of the preload's connections and TLS sessions.
            createSiteClients();
        }
        Stream<CompletableFuture<?>> connections = scenario.timedEvents().stream()
                .flatMap(event -> event instanceof Request request ? Stream.of(request.site()) : Stream.empty())
                .filter(_ -> connectsAhead)
                .distinct()
                .map(site -> requireNonNull(siteClients.get(site)).openConnections(1));
        // A fault waits for these answers, whose code is otherwise cold.
        scenario.timedEvents().stream()
                .flatMap(event ->
                        event instanceof WorkloadEvent.MachineFault fault ? Stream.of(fault.site()) : Stream.empty())
                .distinct()
                .forEach(site -> findRoles(site, _ -> {}));
        // The first call opens the connections and loads the samplers' code, which can take longer than a burst.
        deliverResult(
                combineAll(connections)
                        .thenCompose(_ -> CompletableFuture.runAsync(this::prepareFaults, faultExecutor)
                                // A scenario can restart that host first. Otherwise its fault fails, in the history.
                                .exceptionally(_ -> null))
                        .thenCompose(_ -> usageControl.startSampling(scenario, timing)),
                _ -> {
                    // Otherwise the full collection shrinks the heap, and the burst needs young collections.
                    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                            .setVMOption("MaxHeapFreeRatio", "100");
                    System.gc();
                    initialGcTimeMs = readGcTimeMs();
                    progress.accept(
                            "replaying " + scenario.timedEvents().size() + " timed events, then waiting at least 10 s");
                    deliverResult(
                            usageControl.startSampling(scenario, timing),
                            _ -> scheduleAt(getTimeUs() + SAMPLER_START_US, onPrepared));
                });
    }

    /** Otherwise the first fault waits for a handshake with each host and for its cold code, which took 250 ms. */
    private void prepareFaults() {
        if (scenario.timedEvents().stream().anyMatch(WorkloadEvent.Fault.class::isInstance)) {
            faultControl.applyLinkFaults(LinkFaults.NONE);
            try {
                faultControl.applyProcessFault(ProcessFault.KILL, List.of());
            } catch (IOException | InterruptedException e) {
                throw new CompletionException(e);
            }
        }
    }

    @Override
    public void recordSendLag(long lagUs) {
        sendLagsUs.add(lagUs);
    }

    private DriverRun.Overhead measureOverhead() {
        return new DriverRun.Overhead(
                Percentiles.of(sendLagsUs.stream().mapToDouble(lagUs -> lagUs / 1e3)),
                readGcTimeMs() - initialGcTimeMs);
    }

    private static long readGcTimeMs() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
    }

    private void runBlocking(BlockingAction action, Runnable onCompleted) {
        CompletableFuture<Void> completion = CompletableFuture.runAsync(
                () -> {
                    try {
                        action.run();
                    } catch (IOException | InterruptedException e) {
                        throw new CompletionException(e);
                    }
                },
                faultExecutor);
        deliverResult(completion, _ -> onCompleted.run());
    }

    /** Runs {@code callback} on the replay thread. A failure ends the run. */
    private <T extends @Nullable Object> void deliverResult(CompletableFuture<T> future, Consumer<T> callback) {
        var _ = future.thenAcceptAsync(callback, replayExecutor).exceptionally(failure -> {
            result.completeExceptionally(failure);
            return null;
        });
    }

    private static CompletableFuture<Void> combineAll(Stream<CompletableFuture<?>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
    }

    private interface BlockingAction {
        void run() throws IOException, InterruptedException;
    }
}
