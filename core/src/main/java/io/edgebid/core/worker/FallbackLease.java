package io.edgebid.core.worker;

import io.edgebid.core.model.Committees;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Committee;
import io.edgebid.core.proto.CommitteeMember;
import io.edgebid.core.proto.CommitteeMessage;
import io.edgebid.core.proto.CommitteeStatus;
import io.edgebid.core.proto.FallbackGrant;
import io.edgebid.core.proto.FallbackRequest;
import java.util.HashMap;
import java.util.Map;

/**
 * A node's part in its site's committee, which keeps the site's own tasks running while no leader renews the worker
 * leases. It sends nothing while one does.
 *
 * <p>A member without a leader promises the relays not to retire the committee for the length of a lease. A relay that has
 * {@linkplain Committees#getGrantingCount enough} promises grants what remains of them. A member is one process, so
 * nothing here is durable.
 */
public final class FallbackLease {
    /** Sends to a node of this site, which may be this one. */
    public interface Sender {
        void send(int node, CommitteeMessage.Builder message);
    }

    /** A worker lease this old has missed a renewal. The rest of it covers three steps and the executor's kill margin. */
    private static final long LEADERLESS_AGE = 2 * Timing.WORKER_HEARTBEAT_INTERVAL;

    /** Between the requests of a member that has a fallback lease. One without asks at every step. */
    private static final long RENEWAL_INTERVAL = Timing.WORKER_HEARTBEAT_INTERVAL / 2;

    /** Longer than a sort of a large site's promises, and negligible against the lease. */
    private static final long RELAY_UPDATE_INTERVAL = Timing.fromMillis(10);

    private final CommitteeMember self;
    private final Worker worker;
    private final Sender sender;
    /** The latest reading of each relay's clock. */
    private final Map<Integer, Long> relayNanosByNode = new HashMap<>();
    /** As a relay: when each member's latest promise began, on this clock. */
    private final Map<Integer, Long> promiseStartNanosByNode = new HashMap<>();

    private Committee committee = Committee.getDefaultInstance();
    private boolean member;
    private long requestNanos = Timing.NEVER;
    private long expiryNanos = Timing.NEVER;
    private long promiseNanos = Timing.NEVER;
    /** When this node last may have made a promise to a committee before the current one. */
    private long earlierPromiseNanos;

    private long relayExpiryNanos = Timing.NEVER;
    private long relayUpdateNanos = Timing.NEVER;

    /** {@code startNanos} is when this process started, until which its predecessor may have made promises. */
    public FallbackLease(int node, long incarnation, long startNanos, Worker worker, Sender sender) {
        this.self = Committees.createMember(node, incarnation);
        this.earlierPromiseNanos = startNanos;
        this.worker = worker;
        this.sender = sender;
    }

    /** Called every {@link Timing#TICK_INTERVAL}. */
    public void step(long nowNanos) {
        if (!member || worker.getLeaseExpiryNanos() - nowNanos > Timing.WORKER_LEASE - LEADERLESS_AGE) {
            relayNanosByNode.clear();
        } else if (expiryNanos - nowNanos < Timing.WORKER_LEASE / 2 || nowNanos - requestNanos >= RENEWAL_INTERVAL) {
            requestNanos = nowNanos;
            Committees.listRelays(committee).forEach(relay -> sendRequest(relay.getNode(), nowNanos));
        }
    }

    public void handleMessage(int node, CommitteeMessage message, long nowNanos) {
        switch (message.getBodyCase()) {
            case COMMITTEE -> {
                adoptIfNewer(message.getCommittee());
                sendStatus(node, nowNanos);
            }
            case STATUS -> sendCommitteeIfNewer(node, message.getStatus().getCommitteeId());
            case REQUEST -> handleRequest(node, message.getRequest(), nowNanos);
            case GRANT -> handleGrant(node, message.getGrant(), nowNanos);
            case BODY_NOT_SET -> {}
        }
    }

    private void adoptIfNewer(Committee offered) {
        if (offered.getId() <= committee.getId()) {
            return;
        }
        // Each committee of a member's predecessor was retired before this change.
        earlierPromiseNanos = member ? promiseNanos : Math.max(earlierPromiseNanos, promiseNanos);
        committee = offered;
        member = offered.getMembersList().contains(self);
        relayNanosByNode.clear();
        promiseStartNanosByNode.clear();
        relayExpiryNanos = Timing.NEVER;
    }

    private void sendStatus(int node, long nowNanos) {
        sender.send(
                node,
                CommitteeMessage.newBuilder()
                        .setStatus(CommitteeStatus.newBuilder()
                                .setCommitteeId(committee.getId())
                                .setEarlierPromisesOver(
                                        nowNanos - earlierPromiseNanos > Timing.addDrift(Timing.WORKER_LEASE))));
    }

    /** The leader may have failed before it had told every member. */
    private void sendCommitteeIfNewer(int node, long committeeId) {
        if (committee.getId() > committeeId) {
            sender.send(node, CommitteeMessage.newBuilder().setCommittee(committee));
        }
    }

    private void sendRequest(int relay, long nowNanos) {
        FallbackRequest.Builder request =
                FallbackRequest.newBuilder().setCommitteeId(committee.getId()).setSentNanos(nowNanos);
        Long relayNanos = relayNanosByNode.get(relay);
        if (relayNanos != null) {
            promiseNanos = nowNanos;
            request.setPromiseStartNanos(relayNanos);
        }
        sender.send(relay, CommitteeMessage.newBuilder().setRequest(request));
    }

    private void handleRequest(int node, FallbackRequest request, long nowNanos) {
        if (request.getCommitteeId() > committee.getId()) {
            sendStatus(node, nowNanos);
        } else if (request.getCommitteeId() < committee.getId()) {
            sendCommitteeIfNewer(node, request.getCommitteeId());
        } else if (member) {
            // A reading of this clock cannot be in the future.
            if (request.hasPromiseStartNanos() && request.getPromiseStartNanos() <= nowNanos) {
                promiseStartNanosByNode.merge(node, request.getPromiseStartNanos(), Math::max);
            }
            updateRelayExpiry(nowNanos);
            sender.send(
                    node,
                    CommitteeMessage.newBuilder()
                            .setGrant(FallbackGrant.newBuilder()
                                    .setCommitteeId(committee.getId())
                                    .setSentNanos(nowNanos)
                                    .setStartNanos(request.getSentNanos())
                                    .setDurationNanos(Timing.subtractDrift(Math.max(0, relayExpiryNanos - nowNanos)))));
        }
    }

    /** Not for every request, since a sort of a large site's promises takes longer than the time between two. */
    private void updateRelayExpiry(long nowNanos) {
        int spareCount = promiseStartNanosByNode.size() - Committees.getGrantingCount(committee);
        if (spareCount >= 0 && nowNanos - relayUpdateNanos >= RELAY_UPDATE_INTERVAL) {
            relayUpdateNanos = nowNanos;
            long[] startsNanos = promiseStartNanosByNode.values().stream()
                    .mapToLong(Long::longValue)
                    .sorted()
                    .toArray();
            relayExpiryNanos = startsNanos[spareCount] + Timing.WORKER_LEASE;
        }
    }

    private void handleGrant(int relay, FallbackGrant grant, long nowNanos) {
        if (member && grant.getCommitteeId() == committee.getId() && grant.getStartNanos() <= nowNanos) {
            relayNanosByNode.merge(relay, grant.getSentNanos(), Math::max);
            expiryNanos = Math.max(expiryNanos, grant.getStartNanos() + grant.getDurationNanos());
            worker.setFallbackExpiry(expiryNanos, nowNanos);
        }
    }
}
