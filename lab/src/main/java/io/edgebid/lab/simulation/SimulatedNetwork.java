package io.edgebid.lab.simulation;

import io.edgebid.core.model.NodeId;
import io.edgebid.lab.emulation.Backlog;
import io.edgebid.lab.emulation.LinkFaults;
import io.edgebid.lab.emulation.LinkModel;
import io.edgebid.lab.emulation.Uplink;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Carries frames with the delays and cuts of a {@link LinkModel}, the queue of each {@link Uplink} and the frame faults of the {@link Conditions}. */
public final class SimulatedNetwork {
    private record Connection(SimulatedNode sender, SimulatedNode receiver) {}

    private final SimulatedCity city;
    private final LinkModel links;
    private final RandomGenerator random;
    /** For each connection with frames in flight. It delivers in order, so the next frame arrives no earlier. */
    private final Map<Connection, Long> lastArrivalNanos = new HashMap<>();

    private final Map<String, Uplink> uplinksBySite = new HashMap<>();

    private LinkFaults linkFaults = LinkFaults.NONE;
    private Predicate<Transmission> filter = _ -> true;

    SimulatedNetwork(SimulatedCity city, LinkModel links, RandomGenerator random) {
        this.city = city;
        this.links = links;
        this.random = random;
    }

    public LinkFaults getLinkFaults() {
        return linkFaults;
    }

    /** Frames already in flight still arrive. */
    public void setLinkFaults(LinkFaults linkFaults) {
        this.linkFaults = linkFaults;
        links.setFaults(linkFaults);
    }

    /** Makes all that {@code site} sends to other sites share one queue of this rate. */
    public void setBandwidth(String site, double bandwidthMbps) {
        uplinksBySite.put(site, new Uplink(bandwidthMbps, Backlog.createLocal()));
    }

    /** Frames for which {@code filter} returns false are lost. */
    public void setFilter(Predicate<Transmission> filter) {
        this.filter = filter;
    }

    /** Hands the frame to its receiver now, regardless of cuts and the filter. */
    public void deliverFrame(Transmission transmission) {
        SimulatedNode receiver = city.getNode(transmission.receiver());
        reportEnd(transmission, receiver.isAlive());
        receiver.receiveFrame(transmission);
    }

    void sendFrame(SimulatedNode senderNode, Transmission transmission) {
        NodeId sender = transmission.sender();
        NodeId receiver = transmission.receiver();
        Conditions conditions = city.getConditions();
        boolean unreliable = conditions.localFrameFaults() || !transmission.isLocal();
        long nowNanos = city.getEvents().getNowNanos();
        Uplink uplink = transmission.isLocal() ? null : uplinksBySite.get(sender.site());
        OptionalLong uplinkNanos =
                uplink == null ? OptionalLong.of(0) : uplink.enqueueFrame(transmission.frame(), nowNanos);
        // A peer may name a node that does not exist. The real transport drops a frame to it too.
        if (!city.containsNode(receiver)
                || uplinkNanos.isEmpty()
                || !filter.test(transmission)
                || links.isDropped(sender, receiver)
                || (unreliable && random.nextDouble() < conditions.lossProbability())) {
            reportEnd(transmission, false);
            return;
        }
        long arrivalNanos = nowNanos
                + uplinkNanos.getAsLong()
                + (transmission.isLocal()
                        ? conditions.drawLocalDelayNanos(random)
                        : links.drawDelayNanos(sender.site(), receiver.site(), random));
        if (unreliable && random.nextDouble() < conditions.duplicationProbability()) {
            deliverAt(arrivalNanos + conditions.drawReorderDelayNanos(random), transmission);
        }
        if (unreliable && random.nextDouble() < conditions.reorderProbability()) {
            deliverAt(arrivalNanos + conditions.drawReorderDelayNanos(random), transmission);
        } else {
            deliverInOrder(
                    new Connection(senderNode, city.getNode(receiver)), arrivalNanos, () -> deliverFrame(transmission));
        }
    }

    /** Tells the nodes of its site that it can reach that the process of {@code closed} has ended. */
    void closeConnections(SimulatedNode closed) {
        for (SimulatedNode peer : city.listNodes(closed.getId().site())) {
            if (!peer.equals(closed) && !links.isDropped(closed.getId(), peer.getId())) {
                deliverInOrder(
                        new Connection(closed, peer),
                        city.getEvents().getNowNanos() + city.getConditions().drawLocalDelayNanos(random),
                        () -> peer.handleDisconnection(closed.getId(), /* redialFails= */ true));
            }
        }
    }

    private void deliverInOrder(Connection connection, long earliestNanos, Runnable delivery) {
        Long arrivalNanos = lastArrivalNanos.merge(connection, earliestNanos, Math::max);
        city.getEvents().scheduleAt(arrivalNanos, () -> {
            lastArrivalNanos.remove(connection, arrivalNanos);
            delivery.run();
        });
    }

    private void deliverAt(long arrivalNanos, Transmission transmission) {
        city.getEvents().scheduleAt(arrivalNanos, () -> deliverFrame(transmission));
    }

    private void reportEnd(Transmission transmission, boolean delivered) {
        city.notifyListeners(listener -> listener.onTransmissionEnded(transmission, delivered));
    }
}
