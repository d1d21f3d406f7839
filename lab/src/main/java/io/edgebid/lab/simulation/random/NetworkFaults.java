package io.edgebid.lab.simulation.random;

import static io.edgebid.lab.simulation.random.Draws.drawElement;
import static io.edgebid.lab.simulation.random.Draws.drawLogUniform;
import static java.util.Objects.requireNonNull;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.check.ContinuityCheck;
import io.edgebid.lab.check.Rule;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.check.TaskTimeline;
import io.edgebid.lab.check.Violation;
import io.edgebid.lab.emulation.LinkFaults;
import io.edgebid.lab.record.RunRecord;
import io.edgebid.lab.scenario.City.CityLink;
import io.edgebid.lab.scenario.WorkloadEvent;
import io.edgebid.lab.simulation.Conditions;
import io.edgebid.lab.simulation.SimulatedCity;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.lab.simulation.SimulationListener;
import io.edgebid.lab.simulation.Transmission;
import io.edgebid.node.replication.GroupSize;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Cuts, slows and degrades the network, and schedules each repair. A cut returns the sites on its one side. */
final class NetworkFaults implements SimulationListener {
    private static final int REPLAYED_ENVELOPE_COUNT = 30;
    private static final int REPLAY_COUNT = 10;
    private static final double MAX_ROUND_TRIP_MS = 400;

    private final SimulatedCity city;
    private final List<CityLink> links;
    private final FaultHistory history;
    private final RandomGenerator random;
    /** Each applies one cut that is in force. */
    private final List<Runnable> cuts = new ArrayList<>();

    private final List<PartialCut> partialCuts = new ArrayList<>();
    private final Map<NodeId, Transmission> lastReplicationByReceiver = new HashMap<>();
    private final Map<String, Deque<Transmission>> recentEnvelopesBySite = new HashMap<>();
    private final Set<Replay> replays = new HashSet<>();

    private record Replay(String sender, String receiver, long timeUs) {}

    private record PartialCut(NodeId node, Predicate<Transmission> isDropped) {}

    NetworkFaults(SimulatedCity city, List<CityLink> links, FaultHistory history, RandomGenerator random) {
        this.city = city;
        this.links = links;
        this.history = history;
        this.random = random;
    }

    @Override
    public void onTransmissionEnded(Transmission transmission, boolean delivered) {
        if (delivered && transmission.frame().hasReplication()) {
            lastReplicationByReceiver.put(transmission.receiver(), transmission);
        } else if (transmission.frame().hasEnvelope()
                && transmission.listSiteMessages().stream().anyMatch(NetworkFaults::isAboutAttempt)) {
            if (delivered) {
                recordEnvelope(transmission);
            } else {
                // A loss is reported at the send. An earlier replay would be faster than the link, and falsify its
                // round trip.
                city.getEvents().schedule(Timing.fromMillis(MAX_ROUND_TRIP_MS), () -> recordEnvelope(transmission));
            }
        }
    }

    /** Delivers the site's latest negotiation and handover envelopes again, however old: now, and at random times. */
    void replayEnvelopes(String site, long durationNanos) {
        for (int index = 0; index < REPLAY_COUNT; index++) {
            city.getEvents()
                    .schedule(
                            index == 0 ? 0 : random.nextLong(durationNanos + 1),
                            () -> List.copyOf(getRecentEnvelopes(site)).forEach(this::replayEnvelope));
        }
    }

    /** An envelope of the host that is replayed across a cut restarts the origin's timeout for that host. */
    boolean explains(Violation violation, RunRecord record) {
        if (violation.rule() != Rule.RETURN_OVERDUE) {
            return false;
        }
        TaskTimeline task = new RunIndex(record).getTask(requireNonNull(violation.task()));
        long cutUs = violation.timeUs()
                - ContinuityCheck.computeMaxReturnUs(
                        city.getDirectory().getSite(violation.site()),
                        requireNonNull(task.findSubmit()).disconnectTimeoutS());
        String host = task.findExecutionBefore(cutUs + 1).orElseThrow().site();
        return replays.stream()
                .anyMatch(replay -> replay.sender().equals(host)
                        && replay.receiver().equals(violation.site())
                        && replay.timeUs() >= cutUs
                        && replay.timeUs() <= violation.timeUs());
    }

    private void replayEnvelope(Transmission transmission) {
        replays.add(new Replay(
                transmission.sender().site(),
                transmission.receiver().site(),
                city.getEvents().getNowUs()));
        city.getNetwork().deliverFrame(transmission);
    }

    /** A leader that reads a queued acknowledgement after a pause assumes a quorum for one more leader timeout. */
    void duplicateLastReplicationFrame(NodeId receiver) {
        Transmission transmission = lastReplicationByReceiver.get(receiver);
        if (transmission != null) {
            city.getEvents().schedule(0, () -> city.getNetwork().deliverFrame(transmission));
        }
    }

    boolean isCutOff(NodeId node) {
        return partialCuts.stream().anyMatch(cut -> cut.node().equals(node))
                || city.getNetwork().getLinkFaults().isolatedNodes().contains(node);
    }

    /** Drops only the node's replication frames. */
    void cutReplication(SimulatedNode node, long durationNanos) {
        NodeId id = node.getId();
        addPartialCut(
                node,
                sent -> sent.frame().hasReplication()
                        && (sent.sender().equals(id) || sent.receiver().equals(id)),
                durationNanos);
    }

    /**
     * Drops the commands to the node's worker, its reports or both, but not its lease extensions. Some frames of all these kinds
     * arrive later during the cut.
     */
    void cutRenewals(SimulatedNode node, long durationNanos) {
        Predicate<Transmission> isToNode = sent -> sent.receiver().equals(node.getId());
        Predicate<Transmission> isFromNode = sent -> sent.sender().equals(node.getId());
        Predicate<Transmission> isCommand = isToNode.and(sent -> sent.frame().hasWorkerCommand());
        Predicate<Transmission> isReport = isFromNode.and(sent -> sent.frame().hasWorkerReport());
        Predicate<Transmission> isDropped = drawElement(random, List.of(isCommand, isReport, isCommand.or(isReport)));
        Predicate<Transmission> isRepeated = isDropped
                .or(isToNode.and(sent -> sent.frame().hasExtension()))
                .or(isFromNode.and(sent -> sent.frame().hasExtensionRequest()));
        double probability = drawProbability();
        long endNanos = city.getEvents().getNowNanos() + durationNanos;
        addPartialCut(
                node,
                sent -> {
                    long nowNanos = city.getEvents().getNowNanos();
                    if (nowNanos < endNanos && isRepeated.test(sent) && random.nextDouble() < probability) {
                        city.getEvents()
                                .scheduleAt(
                                        random.nextLong(nowNanos, endNanos),
                                        () -> city.getNetwork().deliverFrame(sent));
                    }
                    return isDropped.test(sent);
                },
                durationNanos);
    }

    /** Leaves the node and one other site connected only to each other. */
    List<String> cutNodeWithOtherSite(SimulatedNode node, long durationNanos) {
        String site = drawNeighbor(node.getId().site());
        Predicate<NodeId> isInside = id -> id.equals(node.getId()) || id.site().equals(site);
        addPartialCut(node, sent -> isInside.test(sent.sender()) != isInside.test(sent.receiver()), durationNanos);
        addCut(durationNanos, () -> recordSiteCut(site));
        return List.of(site);
    }

    /** Cuts off {@code node} and some others of its site, most often just enough voters for a quorum. */
    void splitSiteRandomly(SimulatedNode node, long durationNanos) {
        List<SimulatedNode> nodes = city.listNodes(node.getId().site());
        List<SimulatedNode> voters = new ArrayList<>(
                nodes.stream().filter(other -> other.getStatus().voter()).toList());
        Collections.shuffle(voters, random);
        GroupSize size = GroupSize.forNodeCount(nodes.size());
        List<SimulatedNode> side = voters.size() == size.getVoterCount() && random.nextBoolean()
                ? voters.subList(0, size.getCommitQuorum())
                : nodes.stream()
                        .filter(other -> other.equals(node) || random.nextInt(3) == 0)
                        .toList();
        splitSite(side, random.nextInt(4) == 0, durationNanos);
    }

    /** Drops what {@code side} sends to the rest of its site and, unless {@code oneWay}, what it receives. Every node counts as isolated. */
    void splitSite(List<SimulatedNode> side, boolean oneWay, long durationNanos) {
        List<NodeId> ids = side.stream().map(SimulatedNode::getId).toList();
        String site = ids.getFirst().site();
        city.reportEvent(() -> "split of " + ids + " from their site, one way: " + oneWay);
        for (SimulatedNode node : city.listNodes(site)) {
            addPartialCut(
                    node,
                    sent -> sent.isLocal()
                            && sent.sender().equals(node.getId())
                            && ids.contains(sent.sender()) != ids.contains(sent.receiver())
                            && (!oneWay || ids.contains(sent.sender())),
                    durationNanos);
        }
    }

    List<String> cutSitePair(String site, long durationNanos) {
        return addPartition(List.of(site, drawNeighbor(site)), null, durationNanos);
    }

    void isolateNode(SimulatedNode node, long durationNanos) {
        addCut(durationNanos, () -> {
            changeLinks(faults -> faults.withIsolation(List.of(node.getId())));
            history.recordMachineFault(WorkloadEvent.Isolate::new, node);
        });
    }

    List<String> cutSite(String site, long durationNanos) {
        return addPartition(List.of(site), null, durationNanos);
    }

    List<String> cutRandomLink(String site, long durationNanos) {
        return addPartition(List.of(site), List.of(drawNeighbor(site)), durationNanos);
    }

    List<String> splitCity(String site, long durationNanos) {
        String excluded = drawNeighbor(site);
        List<String> side = city.getDirectory().getSites().stream()
                .map(Site::id)
                .filter(id -> id.equals(site) || (!id.equals(excluded) && random.nextBoolean()))
                .toList();
        return addPartition(side, null, durationNanos);
    }

    void changeRandomLink(String site, long durationNanos) {
        CityLink link = drawLink(site);
        setRoundTrip(link, Math.rint(drawLogUniform(random, 2, MAX_ROUND_TRIP_MS)));
        city.getEvents().schedule(durationNanos, () -> setRoundTrip(link, link.rttMs()));
    }

    /** The history has no event for lost or delayed frames, so they appear as a cut of whatever they can disconnect. */
    void startFrameFaults(boolean withinSites, long durationNanos) {
        Conditions reliable = city.getConditions();
        Conditions faulty = new Conditions(
                reliable.localDelayNanos(),
                reliable.syncNanos(),
                drawProbability(),
                drawProbability(),
                drawProbability(),
                Timing.fromMillis(drawLogUniform(random, 5, 6000)),
                withinSites);
        city.setConditions(faulty);
        city.getEvents().schedule(durationNanos, () -> city.setConditions(reliable));
        if (faulty.losesOrDelaysFrames()) {
            addCut(durationNanos, () -> {
                city.getDirectory().getSites().forEach(site -> recordSiteCut(site.id()));
                if (withinSites) {
                    city.listNodes().forEach(node -> history.recordMachineFault(WorkloadEvent.Isolate::new, node));
                }
            });
        }
    }

    private static boolean isAboutAttempt(SiteMessage message) {
        return switch (message.getBodyCase()) {
            case ANNOUNCEMENT,
                    BID,
                    DECLINE,
                    AWARD,
                    PREPARE,
                    CHECKPOINT_REQUEST,
                    CONFIRM,
                    SUSPEND,
                    RELEASE,
                    STATUS,
                    EVICTION,
                    MOVE_NOTICE,
                    EVICTION_REFUSAL,
                    RELAYED_RELEASE,
                    RELAYED_STATUS,
                    FAILURE_REPORT,
                    DRAIN -> true;
            case PROBE,
                    PROBE_REPLY,
                    LEASE_REQUEST,
                    LEASE_GRANT,
                    WITNESS_REQUEST,
                    WITNESS_REPLY,
                    CLAIMS,
                    CLAIM_QUOTES,
                    STATE_AUDIT,
                    PROGRESS,
                    TABLE_REQUEST,
                    TABLE_REPLY,
                    LISTING_REQUEST,
                    LISTING,
                    BODY_NOT_SET -> false;
        };
    }

    private void recordEnvelope(Transmission transmission) {
        Deque<Transmission> envelopes =
                getRecentEnvelopes(transmission.receiver().site());
        envelopes.addLast(transmission);
        if (envelopes.size() > REPLAYED_ENVELOPE_COUNT) {
            envelopes.removeFirst();
        }
    }

    private Deque<Transmission> getRecentEnvelopes(String site) {
        return recentEnvelopesBySite.computeIfAbsent(site, _ -> new ArrayDeque<>());
    }

    private double drawProbability() {
        return random.nextInt(3) == 0 ? 0 : drawLogUniform(random, 0.003, 0.3);
    }

    private CityLink drawLink(String site) {
        return drawElement(
                random,
                links.stream()
                        .filter(link -> link.from().equals(site) || link.to().equals(site))
                        .toList());
    }

    private String drawNeighbor(String site) {
        CityLink link = drawLink(site);
        return link.from().equals(site) ? link.to() : link.from();
    }

    private List<String> addPartition(List<String> sites, @Nullable List<String> others, long durationNanos) {
        boolean oneWay = random.nextInt(4) == 0;
        addCut(durationNanos, () -> {
            WorkloadEvent.Partition partition = new WorkloadEvent.Partition(history.getNowMs(), sites, others, oneWay);
            changeLinks(partition::applyTo);
            history.recordLinkFault(partition);
        });
        return sites;
    }

    /** The history records it as an isolation of {@code node}. */
    private void addPartialCut(SimulatedNode node, Predicate<Transmission> isDropped, long durationNanos) {
        PartialCut cut = new PartialCut(node.getId(), isDropped);
        partialCuts.add(cut);
        city.getNetwork()
                .setFilter(sent -> partialCuts.stream()
                        .noneMatch(other -> other.isDropped().test(sent)));
        city.getEvents().schedule(durationNanos, () -> partialCuts.remove(cut));
        addCut(durationNanos, () -> history.recordMachineFault(WorkloadEvent.Isolate::new, node));
    }

    private void recordSiteCut(String site) {
        history.recordLinkFault(new WorkloadEvent.Partition(history.getNowMs(), List.of(site), null, false));
    }

    /** The history can only end all cuts together, so a repair does that and applies the others again. */
    private void addCut(long durationNanos, Runnable cut) {
        cuts.add(cut);
        cut.run();
        city.getEvents().schedule(durationNanos, () -> {
            cuts.remove(cut);
            changeLinks(LinkFaults::withoutCuts);
            history.recordLinkFault(new WorkloadEvent.Heal(history.getNowMs()));
            cuts.forEach(Runnable::run);
        });
    }

    private void setRoundTrip(CityLink link, double rttMs) {
        WorkloadEvent.SetLink change =
                new WorkloadEvent.SetLink(history.getNowMs(), link.from(), link.to(), rttMs, link.jitterMs());
        changeLinks(faults -> faults.withLink(change.toLink()));
        history.recordLinkFault(change);
    }

    private void changeLinks(UnaryOperator<LinkFaults> change) {
        city.getNetwork().setLinkFaults(change.apply(city.getNetwork().getLinkFaults()));
    }
}
