package io.edgebid.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Timing;
import io.edgebid.core.negotiation.NegotiationPolicy;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.DrainView;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.HoldView;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.SiteView;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskView;
import io.edgebid.lab.check.Checker;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.disk.MemoryDisk;
import io.edgebid.lab.emulation.Link;
import io.edgebid.lab.emulation.LinkFaults;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.City.CityLink;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.node.replication.SnapshotInterval;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** A small simulated city for protocol tests. Every method that returns an answer advances time until it arrives. */
public final class CityFixture {
    /** How long the model of {@link #createTask} loads, which is not running time. */
    public static final int LOAD_MILLIS = 1167;

    private final SimulatedCity city;
    private final List<FrameCapture> captures = new ArrayList<>();
    private int requestCount;

    private final Map<String, Integer> ledgerFormatsBySite;

    private CityFixture(SimulatedCity city, Map<String, Integer> ledgerFormatsBySite) {
        this.city = city;
        this.ledgerFormatsBySite = ledgerFormatsBySite;
        city.getNetwork().setFilter(transmission -> {
            Integer format = ledgerFormatsBySite.get(transmission.sender().site());
            if (format != null && transmission.frame().hasReplication()) {
                deliverWithLedgerFormat(transmission, format);
                return false;
            }
            boolean passed = true;
            for (FrameCapture capture : captures) {
                passed &= capture.passFrame(transmission);
            }
            return passed;
        });
        city.runUntilReady();
    }

    private void deliverWithLedgerFormat(Transmission sent, int format) {
        Frame frame = Frame.newBuilder()
                .setReplication(sent.parseReplication().toBuilder()
                        .setMaxLedgerFormat(format)
                        .build()
                        .toByteString())
                .build();
        city.getEvents()
                .schedule(
                        0,
                        () -> city.getNetwork().deliverFrame(new Transmission(sent.sender(), sent.receiver(), frame)));
    }

    public static Builder builder() {
        return new Builder();
    }

    /** Returns a task of 1 slot, 1,024 MiB and 10 Mbit/s, with a limit of 100 ms, that runs for an hour. */
    public static TaskSpec.Builder createTask(String id) {
        return TaskSpec.newBuilder()
                .setId(id)
                .setModel("detector")
                .setAcceleratorSlots(1)
                .setMemoryMib(1024)
                .setUplinkMbps(10)
                .setLatencyLimitMs(100)
                .setDurationMs(3_600_000)
                .setPriority(5);
    }

    /** Matches the envelopes that contain a matching message, as in {@code hasMessage(SiteMessage::hasAward)}. */
    public static Predicate<Transmission> hasMessage(Predicate<SiteMessage> condition) {
        return transmission -> transmission.listSiteMessages().stream().anyMatch(condition);
    }

    public static Predicate<Transmission> isFrom(String site) {
        return transmission -> transmission.sender().site().equals(site);
    }

    public static Predicate<Transmission> isTo(String site) {
        return transmission -> transmission.receiver().site().equals(site);
    }

    public SimulatedCity getSimulation() {
        return city;
    }

    /** For debugging: prints everything that happens from now on. */
    public void printTrace() {
        city.addListener(new MessageTrace(city.getEvents(), System.out::println));
    }

    // Time.

    public double getTimeMillis() {
        return Timing.toMillis(city.getEvents().getNowNanos());
    }

    public void advanceMillis(double durationMillis) {
        city.getEvents().advanceTime(Timing.fromMillis(durationMillis));
    }

    /** Evaluates {@code condition} after every event, and fails if it is still false after {@code timeoutMillis}. */
    public void runUntil(BooleanSupplier condition, double timeoutMillis) {
        assertThat(city.getEvents().runUntil(condition, Timing.fromMillis(timeoutMillis)))
                .as("condition within %s ms", timeoutMillis)
                .isTrue();
    }

    // Requests.

    /** Sends the request through the site's client, with a new idempotency key unless it has one. */
    public CompletableFuture<ClientReply> startRequest(String site, ClientRequest.Builder request) {
        ClientRequest.Builder keyed = ClientRequest.newBuilder()
                .setIdempotencyKey("request-" + requestCount++)
                .mergeFrom(request.build());
        CompletableFuture<ClientReply> reply = new CompletableFuture<>();
        city.sendRequest(site, keyed.build(), reply::complete);
        return reply;
    }

    public CompletableFuture<ClientReply> startSubmit(String origin, TaskSpec.Builder task) {
        return startRequest(
                origin,
                ClientRequest.newBuilder().setSubmit(SubmitTask.newBuilder().setSpec(task)));
    }

    public CompletableFuture<ClientReply> startOffload(String origin, String taskId) {
        return startRequest(origin, ClientRequest.newBuilder().setOffloadTaskId(taskId));
    }

    public ClientReply awaitReply(CompletableFuture<ClientReply> reply) {
        runUntil(reply::isDone, 2000);
        return reply.resultNow();
    }

    /** Fails if the reply is an error. */
    public Answer awaitAnswer(CompletableFuture<ClientReply> reply) {
        return awaitSuccess(reply).getAnswer();
    }

    public Answer submitTask(String origin, TaskSpec.Builder task) {
        return awaitAnswer(startSubmit(origin, task));
    }

    public Answer submitPinnedTask(String origin, TaskSpec.Builder task, int machine) {
        return awaitAnswer(startRequest(
                origin,
                ClientRequest.newBuilder()
                        .setSubmit(SubmitTask.newBuilder().setSpec(task).setMachine(machine))));
    }

    public Answer offloadTask(String origin, String taskId) {
        return awaitAnswer(startOffload(origin, taskId));
    }

    public TaskView cancelTask(String origin, String taskId) {
        return callSite(origin, ClientRequest.newBuilder().setCancelTaskId(taskId))
                .getTask();
    }

    public Answer recallTask(String origin, String taskId) {
        return callSite(origin, ClientRequest.newBuilder().setRecallTaskId(taskId))
                .getAnswer();
    }

    public DrainView sendDrainRequest(String site, DrainRequest.Builder request) {
        return callSite(site, ClientRequest.newBuilder().setDrain(request)).getDrain();
    }

    // What the API reports.

    public TaskView getTask(String origin, String taskId) {
        return callSite(origin, ClientRequest.newBuilder().setGetTaskId(taskId)).getTask();
    }

    public SiteView getSite(String site) {
        return callSite(site, ClientRequest.newBuilder().setGetSite(true)).getSite();
    }

    public List<HoldView> listHolds(String site) {
        return callSite(site, ClientRequest.newBuilder().setListHolds(true))
                .getHolds()
                .getHoldsList();
    }

    // What the workers and replicas recorded.

    /** Returns every execution of the task so far, in order of start. */
    public List<Execution> listExecutions(String taskId) {
        return new RunIndex(city.createRecord(List.of())).getTask(taskId).executions();
    }

    /** Returns the sites at which the task has not stopped and did work in the last 400 ms. */
    public List<String> listRunningSites(String taskId) {
        RunIndex run = new RunIndex(city.createRecord(List.of()));
        return run.getTask(taskId).executions().stream()
                .filter(execution -> execution.stopReason() == null && run.isRunningAtEnd(execution))
                .map(Execution::site)
                .toList();
    }

    public List<LedgerLine> listLedgerLines(String site) {
        return city.createRecord(List.of()).ledgers().get(site);
    }

    /** Fails if the run so far has overcommitted, run a task twice or without capacity, or lost a ledger change. */
    public void assertSafety() {
        assertThat(Checker.findViolations(city.createRecord(List.of())))
                .filteredOn(violation -> violation.rule().isSafety())
                .isEmpty();
    }

    // Faults. Those of processes and disks are methods of SimulatedNode.

    public SimulatedNode getNode(String site, int index) {
        return city.getNode(new NodeId(site, index));
    }

    public List<SimulatedNode> listNodes(String site) {
        return city.listNodes(site);
    }

    public SimulatedNode getLeader(String site) {
        return city.findLeader(site).orElseThrow();
    }

    /** Makes each later sync of the node take {@code durationMillis}. */
    public void delaySyncs(SimulatedNode node, double durationMillis) {
        getSimulation().addListener(new SimulationListener() {
            @Override
            public void onDiskOperation(NodeId id, MemoryDisk.Operation operation, boolean completed) {
                if (id.equals(node.getId()) && !completed) {
                    node.stallDisk(Timing.fromMillis(durationMillis));
                }
            }
        });
    }

    /** Ends {@link Builder#limitLedgerFormat}, as the last step of a rolling upgrade does. */
    public void upgradeSite(String site) {
        ledgerFormatsBySite.remove(site);
    }

    /** Cuts the sites off from all others. */
    public void partitionSites(String... sites) {
        changeLinks(faults -> faults.withPartition(List.of(sites), null, false));
    }

    public void cutLink(String site, String otherSite) {
        changeLinks(faults -> faults.withPartition(List.of(site), List.of(otherSite), false));
    }

    public void isolateNode(SimulatedNode node) {
        changeLinks(faults -> faults.withIsolation(List.of(node.getId())));
    }

    public void setRoundTrip(String site, String otherSite, double rttMillis) {
        changeLinks(faults -> faults.withLink(new Link(site, otherSite, rttMillis, 0)));
    }

    public void healCuts() {
        changeLinks(LinkFaults::withoutCuts);
    }

    public void changeLinks(UnaryOperator<LinkFaults> change) {
        city.getNetwork().setLinkFaults(change.apply(city.getNetwork().getLinkFaults()));
    }

    /** Withholds the matching frames from now on. They are lost unless the test delivers them. */
    public FrameCapture interceptFrames(Predicate<Transmission> condition) {
        return new FrameCapture(condition, true);
    }

    /** Copies the matching frames from now on, and lets them pass. */
    public FrameCapture recordFrames(Predicate<Transmission> condition) {
        return new FrameCapture(condition, false);
    }

    public ClientReply callSite(String site, ClientRequest.Builder request) {
        return awaitSuccess(startRequest(site, request));
    }

    private ClientReply awaitSuccess(CompletableFuture<ClientReply> pendingReply) {
        ClientReply reply = awaitReply(pendingReply);
        assertThat(reply.hasError()).as("error in reply %s", reply).isFalse();
        return reply;
    }

    /** The frames that matched a condition when they were sent. */
    public final class FrameCapture {
        private final Predicate<Transmission> condition;
        private final boolean withheld;
        private final List<Transmission> frames = new ArrayList<>();

        private FrameCapture(Predicate<Transmission> condition, boolean withheld) {
            this.condition = condition;
            this.withheld = withheld;
            captures.add(this);
        }

        public List<Transmission> listFrames() {
            return List.copyOf(frames);
        }

        public List<SiteMessage> listMessages() {
            return frames.stream()
                    .flatMap(frame -> frame.listSiteMessages().stream())
                    .toList();
        }

        /** Advances time, by at most 30 s, until the first matching frame has been sent. */
        public Transmission awaitFrame() {
            runUntil(() -> !frames.isEmpty(), 30_000);
            return frames.getFirst();
        }

        /** Lets later frames pass unrecorded. */
        public void stopCapture() {
            captures.remove(this);
        }

        /** Stops the capture and delivers its frames now. Each further call delivers them again. */
        public void deliverFrames() {
            stopCapture();
            frames.forEach(city.getNetwork()::deliverFrame);
        }

        private boolean passFrame(Transmission transmission) {
            if (!condition.test(transmission)) {
                return true;
            }
            frames.add(transmission);
            return !withheld;
        }
    }

    /** Every pair of sites has a round trip of 10 ms unless {@link #addLink} says otherwise. */
    public static final class Builder {
        private Predicate<NodeId> hasStateStore = _ -> true;
        private final List<CitySite> sites = new ArrayList<>();
        private final Map<Set<String>, CityLink> linksByPair = new LinkedHashMap<>();
        private NegotiationPolicy policy = NegotiationPolicy.DEFAULT;
        private final Map<String, Integer> ledgerFormatsBySite = new LinkedHashMap<>();
        private long seed = 1;
        private SnapshotInterval snapshotInterval = SnapshotInterval.DEFAULT;

        /** Adds sites of 3 machines with 4 slots each. */
        public Builder addSites(String... ids) {
            List.of(ids).forEach(id -> addSite(id, 3, 4));
            return this;
        }

        /** Adds a site with 1,000 Mbit/s, and one node and 16,384 MiB per machine. */
        public Builder addSite(String id, int machineCount, int slotsPerMachine) {
            return addSite(
                    CitySite.of(id, null, 1000, List.of(new MachineGroup(machineCount, slotsPerMachine, 16_384))));
        }

        public Builder addSite(CitySite site) {
            sites.forEach(other -> addLink(other.id(), site.id(), 10));
            sites.add(site);
            return this;
        }

        /** Call it after adding both sites. */
        public Builder addLink(String site, String otherSite, double rttMillis) {
            linksByPair.put(Set.of(site, otherSite), new CityLink(site, otherSite, rttMillis, null));
            return this;
        }

        public Builder setPolicy(NegotiationPolicy policy) {
            this.policy = policy;
            return this;
        }

        /** Makes the site's voters advertise only {@code format}, as those of an earlier release do. */
        public Builder limitLedgerFormat(String site, int format) {
            ledgerFormatsBySite.put(site, format);
            return this;
        }

        public Builder setSeed(long seed) {
            this.seed = seed;
            return this;
        }

        /** The other nodes handle large states as those of release 0.5.0 do. */
        public Builder setStateStores(Predicate<NodeId> nodes) {
            hasStateStore = nodes;
            return this;
        }

        public Builder setSnapshotEntryCount(int entryCount) {
            snapshotInterval = new SnapshotInterval(entryCount, snapshotInterval.minBytes());
            return this;
        }

        /** Boots the city and advances time until it is ready. */
        public CityFixture startCity() {
            City city = new City("test", sites, List.copyOf(linksByPair.values()));
            return new CityFixture(
                    new SimulatedCity(
                            city,
                            new SimulationSettings(seed, City.PROCESS_PER_MACHINE, policy, snapshotInterval),
                            hasStateStore),
                    ledgerFormatsBySite);
        }
    }
}
