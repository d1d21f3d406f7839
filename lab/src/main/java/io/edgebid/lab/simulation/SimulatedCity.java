package io.edgebid.lab.simulation;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.model.Directory;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.lab.emulation.SiteHardware;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.record.RunMetadata;
import io.edgebid.lab.record.RunMetadata.QuorumOutage;
import io.edgebid.lab.record.RunMetadata.Redeclaration;
import io.edgebid.lab.record.RunRecord;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.node.platform.EventQueue;
import io.edgebid.node.runtime.NodeSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Every node of a city, their network and one client per site. The nodes boot as soon as time advances. */
public final class SimulatedCity implements RequestSender {
    private static final long BOOT_TIMEOUT_NANOS = Timing.fromMillis(60_000);

    private final City city;
    private final Directory directory;
    private final EventQueue events = new EventQueue();
    private final List<SimulationListener> listeners = new ArrayList<>();
    private final RecordCollector collector = new RecordCollector(listeners);
    private final Map<NodeId, SimulatedNode> nodesById = new LinkedHashMap<>();
    private final Map<String, SimulatedClient> clientsBySite = new HashMap<>();
    private final Map<String, Redeclaration> redeclarationsBySite = new LinkedHashMap<>();
    private final Set<String> largeCheckpointTasks = new TreeSet<>();
    private final SimulatedNetwork network;
    private Conditions conditions = Conditions.DEFAULT;
    private Predicate<RuntimeException> expectedErrors = _ -> false;

    public SimulatedCity(City city, SimulationSettings settings) {
        this(city, settings, _ -> true);
    }

    /** See {@link SimulatedNode#setStateStoreEnabled}. */
    public SimulatedCity(City city, SimulationSettings settings, Predicate<NodeId> hasStateStore) {
        SplittableRandom random = new SplittableRandom(settings.seed());
        this.city = city;
        this.directory = city.toDirectory(settings.processesPerSite());
        this.network = new SimulatedNetwork(this, city.createLinkModel(), random.split());
        for (CitySite citySite : city.sites()) {
            Site site = directory.getSite(citySite.id());
            SiteHardware hardware = citySite.toHardware();
            if (hardware.bandwidthMbps() != null) {
                network.setBandwidth(site.id(), hardware.bandwidthMbps());
            }
            for (int index : site.listNodes()) {
                NodeSettings nodeSettings = new NodeSettings(
                        new NodeId(site.id(), index), directory, settings.policy(), settings.snapshotInterval());
                nodesById.put(
                        nodeSettings.id(),
                        new SimulatedNode(
                                this, nodeSettings, hardware, hasStateStore.test(nodeSettings.id()), random.split()));
            }
            clientsBySite.put(site.id(), new SimulatedClient(events, listNodes(site.id())));
        }
    }

    public EventQueue getEvents() {
        return events;
    }

    public Directory getDirectory() {
        return directory;
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public Conditions getConditions() {
        return conditions;
    }

    public void setConditions(Conditions conditions) {
        reportEvent(conditions::toString);
        this.conditions = conditions;
    }

    /** Lets nodes survive these recoverable errors, as real ones do. Any other fails the simulation. */
    public void setExpectedErrors(Predicate<RuntimeException> expectedErrors) {
        this.expectedErrors = expectedErrors;
    }

    public void addListener(SimulationListener listener) {
        listeners.add(listener);
    }

    public boolean containsNode(NodeId id) {
        return nodesById.containsKey(id);
    }

    public SimulatedNode getNode(NodeId id) {
        return requireNonNull(nodesById.get(id), () -> "unknown node " + id);
    }

    public List<SimulatedNode> listNodes() {
        return List.copyOf(nodesById.values());
    }

    public List<SimulatedNode> listNodes(String site) {
        return directory.getSite(site).listNodes().stream()
                .map(index -> getNode(new NodeId(site, index)))
                .toList();
    }

    /** Changes the capacity of a site, at most once. Each node of the city reloads after its own {@code delayNanos}. */
    public void redeclareSite(CitySite site, LongSupplier delayNanos) {
        Map<String, List<Long>> reloadTimesUs = new LinkedHashMap<>();
        if (redeclarationsBySite.putIfAbsent(site.id(), new Redeclaration(site, events.getNowUs(), reloadTimesUs))
                != null) {
            throw new IllegalStateException("site " + site.id() + " was already redeclared");
        }
        reportEvent(() -> "redeclare " + site);
        Site declaration = site.toSite(directory.getSite(site.id()).listNodes().size());
        nodesById.forEach((id, node) -> {
            List<Long> timesUs = reloadTimesUs.computeIfAbsent(id.site(), _ -> new ArrayList<>());
            events.schedule(
                    delayNanos.getAsLong(), () -> node.replaceSite(declaration, () -> timesUs.add(events.getNowUs())));
        });
    }

    /** Returns a running node that believes that it leads. */
    public Optional<SimulatedNode> findLeader(String site) {
        return listNodes(site).stream()
                .filter(node -> node.isRunning() && node.getStatus().leader())
                .findFirst();
    }

    /** Advances time until every node has been ready. */
    public void runUntilReady() {
        for (SimulatedNode node : nodesById.values()) {
            if (!events.runUntil(() -> node.getStatus().ready(), BOOT_TIMEOUT_NANOS)) {
                throw new IllegalStateException(
                        "node " + node.getId() + " is not ready after " + Timing.toMillis(BOOT_TIMEOUT_NANOS) + " ms");
            }
        }
    }

    @Override
    public void sendRequest(String site, ClientRequest request, Consumer<ClientReply> onReply) {
        requireNonNull(clientsBySite.get(site), () -> "unknown site " + site).sendRequest(request, onReply);
    }

    /** Sends a request, and advances time until the client returns. */
    public ClientReply callSite(String site, ClientRequest request) {
        return events.runUntilResult(onReply -> sendRequest(site, request, onReply));
    }

    /** Returns the record of a run that ends now. */
    public RunRecord createRecord(List<HistoryLine> history) {
        return createRecord(history, null);
    }

    /** See {@link RunMetadata#quorumOutages}. */
    public RunRecord createRecord(List<HistoryLine> history, @Nullable List<QuorumOutage> quorumOutages) {
        long maxStopNanos = nodesById.values().stream()
                .mapToLong(node -> node.getProcessModel().getMaxStopNanos())
                .reduce(0, Math::max);
        Map<String, Long> stopUsByTask = new TreeMap<>();
        nodesById
                .values()
                .forEach(node -> node.getProcessModel()
                        .getStopNanosByTask()
                        .forEach((task, stopNanos) -> stopUsByTask.merge(task, Timing.toMicros(stopNanos), Math::max)));
        RunMetadata metadata = new RunMetadata(
                nodesById.size(),
                0,
                events.getNowUs(),
                null,
                quorumOutages,
                redeclarationsBySite.isEmpty() ? null : List.copyOf(redeclarationsBySite.values()),
                maxStopNanos == 0 ? null : Timing.toMicros(maxStopNanos),
                maxStopNanos == 0 ? null : stopUsByTask,
                largeCheckpointTasks.isEmpty() ? null : List.copyOf(largeCheckpointTasks),
                nodesById.values().stream()
                        .noneMatch(node -> node.getProcessModel().runsProcesses()));
        return collector.createRecord(city, metadata, history);
    }

    void recordLargeCheckpoint(String taskId) {
        largeCheckpointTasks.add(taskId);
    }

    /** See {@link SimulationListener#onExternalEvent}. */
    public void reportEvent(Supplier<String> description) {
        notifyListeners(listener -> listener.onExternalEvent(description));
    }

    void notifyListeners(Consumer<SimulationListener> notification) {
        listeners.forEach(notification);
    }

    boolean isErrorExpected(RuntimeException error) {
        return expectedErrors.test(error);
    }

    RecordCollector getCollector() {
        return collector;
    }
}
