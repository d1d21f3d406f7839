package io.edgebid.lab.simulation.random;

import io.edgebid.core.model.Timing;
import io.edgebid.lab.record.RunMetadata.QuorumOutage;
import io.edgebid.lab.simulation.SimulatedCity;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.lab.simulation.SimulationListener;
import io.edgebid.lab.simulation.Transmission;
import io.edgebid.node.proto.Member;
import io.edgebid.node.proto.RaftEntry;
import io.edgebid.node.proto.RaftPacket;
import io.edgebid.node.replication.GroupSize;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Observes when faults leave a site without a quorum of healthy voters. The checker cannot infer that from the
 * history once faults overlap with membership changes.
 */
final class QuorumMonitor implements SimulationListener {
    private static final long POLL_INTERVAL_NANOS = Timing.fromMillis(50);
    /** A site that has no quorum this long after its last repair is at fault itself, and gets no excuse. */
    private static final long MAX_RECOVERY_US = 5_000_000;

    private final SimulatedCity city;
    private final String site;
    private final List<SimulatedNode> nodes;
    private final ProcessFaults faults;
    private final Consumer<QuorumOutage> onOutage;
    /** A removal takes effect when it is appended, before the removed voter can know of it. */
    private IntPredicate isMember = _ -> true;

    private long groupEpoch;
    private boolean polling;
    private long startUs;
    private long lastFaultUs;
    private long leaderEndUs;
    private List<SimulatedNode> pausedLeaders = List.of();

    QuorumMonitor(SimulatedCity city, String site, ProcessFaults faults, Consumer<QuorumOutage> onOutage) {
        this.city = city;
        this.site = site;
        this.nodes = city.listNodes(site);
        this.faults = faults;
        this.onOutage = onOutage;
    }

    /** Called after each fault, so that an outage can begin with nothing else. */
    void detectOutage() {
        if (!polling && !hasQuorum()) {
            startUs = city.getEvents().getNowUs();
            lastFaultUs = startUs;
            leaderEndUs = startUs;
            polling = true;
            pollSite();
        }
    }

    /** Also called before each fault, since a quorum can return and be lost again between two polls. */
    void detectRecovery() {
        if (polling && hasQuorum()) {
            endOutage();
        }
    }

    @Override
    public void onSend(Transmission transmission, boolean completed) {
        if (completed
                || !transmission.frame().hasReplication()
                || !transmission.sender().site().equals(site)) {
            return;
        }
        // A term can begin and end between two polls.
        if (polling && city.getNode(transmission.sender()).getStatus().leader()) {
            leaderEndUs = Math.max(leaderEndUs, city.getEvents().getNowUs());
        }
        RaftPacket packet = transmission.parseReplication().getRaft();
        if (packet.getGroup().getEpoch() > groupEpoch) {
            groupEpoch = packet.getGroup().getEpoch();
            isMember = _ -> true;
        }
        for (RaftEntry entry : packet.getEntriesList()) {
            if (entry.hasMembershipChange() && entry.getIndex() > packet.getCommitIndex()) {
                List<Member> voters = entry.getMembershipChange().getResult().getVotersList();
                isMember = node -> voters.stream().anyMatch(voter -> voter.getNode() == node);
            }
        }
    }

    private void pollSite() {
        long nowUs = city.getEvents().getNowUs();
        if (!isNetworkReliable() || !nodes.stream().allMatch(faults::isHealthy)) {
            lastFaultUs = nowUs;
        }
        detectRecovery();
        if (polling && nowUs - lastFaultUs >= MAX_RECOVERY_US) {
            endOutage();
        }
        if (!polling) {
            return;
        }
        // A leader that resumes handles its queued input before it steps down.
        if (city.findLeader(site).isPresent() || pausedLeaders.stream().anyMatch(SimulatedNode::isRunning)) {
            leaderEndUs = nowUs + POLL_INTERVAL_NANOS / 1000;
        }
        pausedLeaders = nodes.stream()
                .filter(node -> !node.isRunning() && node.getStatus().leader())
                .toList();
        city.getEvents().schedule(POLL_INTERVAL_NANOS, this::pollSite);
    }

    private void endOutage() {
        polling = false;
        pausedLeaders = List.of();
        onOutage.accept(
                new QuorumOutage(site, startUs, leaderEndUs, city.getEvents().getNowUs()));
    }

    private boolean hasQuorum() {
        return isNetworkReliable()
                && nodes.stream()
                                .filter(node -> faults.isHealthy(node)
                                        && isMember.test(node.getId().index())
                                        && node.getStatus().voter())
                                .count()
                        >= GroupSize.forNodeCount(nodes.size()).getCommitQuorum();
    }

    private boolean isNetworkReliable() {
        return !(city.getConditions().localFrameFaults() && city.getConditions().losesOrDelaysFrames());
    }
}
