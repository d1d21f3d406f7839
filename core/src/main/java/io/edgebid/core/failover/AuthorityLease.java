package io.edgebid.core.failover;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.LeaderId;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TableReply;
import io.edgebid.core.proto.TableRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * One leader's exchange with a table's witnesses under one ballot, or under ballot 0 while it only asks. Each request renews the
 * lease without which it must not act as the origin.
 *
 * <p>A quorum is two verified witnesses, or all three. A witness is unverified from a restart of its whole site, which may have lost
 * its promises, until an acting origin has heard both others since and has given it the table.
 */
final class AuthorityLease {
    /** Survives a cut of 2 s, and lets a successor act before the hosts' leases end. */
    static final long DURATION = Timing.fromMillis(3000);

    /** The part of the lease that a cut may find used up. */
    private static final long RENEWAL_INTERVAL = Timing.fromMillis(500);

    /** One witness. */
    static final class Link {
        final String site;
        /** The latest, by the time of its request. */
        TableReply reply = TableReply.newBuilder().setSentNanos(Timing.NEVER).build();

        private long requestNanos = Timing.NEVER;
        /** When the latest request that it has granted was sent. */
        private long grantNanos = Timing.NEVER;
        /** When this leader first heard its current group of voters. */
        private long nonceNanos;

        private Link(String site) {
            this.site = site;
        }

        private boolean isVerified() {
            return reply.getGroupNonce() != 0 && reply.getPromise().getVerifiedNonce() == reply.getGroupNonce();
        }
    }

    private final LeaderContext context;
    private final TableRequest template;
    private final long startNanos;
    private final Map<String, Link> linksBySite = new LinkedHashMap<>();
    private long expiryNanos = Timing.NEVER;

    AuthorityLease(LeaderContext context, String origin, List<String> witnesses, long ballot) {
        this.context = context;
        this.startNanos = context.getNowNanos();
        this.template = TableRequest.newBuilder()
                .setOrigin(origin)
                .addAllTableWitnesses(witnesses)
                .setSender(LeaderId.newBuilder()
                        .setSite(context.getSiteId())
                        .setGroupNonce(context.getLedger().getGroupNonce())
                        .setTerm(context.getLedger().getTerm()))
                .setBallot(ballot)
                .build();
        witnesses.forEach(site -> linksBySite.put(site, new Link(site)));
    }

    String getOrigin() {
        return template.getOrigin();
    }

    long getBallot() {
        return template.getBallot();
    }

    long getStartNanos() {
        return startNanos;
    }

    List<Link> listLinks() {
        return List.copyOf(linksBySite.values());
    }

    boolean isValid() {
        return context.getNowNanos() < expiryNanos;
    }

    /** Returns the highest ballot that a witness has promised to another leader, or 0. */
    long findRivalBallot() {
        return linksBySite.values().stream()
                .map(link -> link.reply)
                .filter(reply -> !reply.getGranted())
                .mapToLong(reply -> reply.getPromise().getBallot())
                .reduce(0, Math::max);
    }

    /** Counts the verified witnesses that have granted the lease within its duration. */
    int countWitnesses() {
        return (int) linksBySite.values().stream()
                .filter(link -> link.isVerified() && context.getAge(link.grantNanos) < DURATION)
                .count();
    }

    boolean isQuorum(Predicate<Link> condition) {
        int count = 0;
        int verifiedCount = 0;
        for (Link link : linksBySite.values()) {
            if (condition.test(link)) {
                count++;
                verifiedCount += link.isVerified() ? 1 : 0;
            }
        }
        return count == linksBySite.size() || verifiedCount > linksBySite.size() / 2;
    }

    /** Returns whether the reply answers this exchange, and is the witness's newest. */
    boolean recordReply(String site, TableReply reply) {
        Link link = linksBySite.get(site);
        if (link == null
                || !reply.getRequester().equals(template.getSender())
                || reply.getSentNanos() < Math.max(startNanos, link.reply.getSentNanos())
                || reply.getSentNanos() > context.getNowNanos()
                || (reply.getGranted() && reply.getPromise().getBallot() != getBallot())) {
            return false;
        }
        if (reply.getGroupNonce() != link.reply.getGroupNonce()) {
            link.nonceNanos = context.getNowNanos();
        }
        link.reply = reply;
        if (reply.getGranted()) {
            link.grantNanos = reply.getSentNanos();
            for (Link oldest : linksBySite.values()) {
                if (isQuorum(other -> other.grantNanos >= oldest.grantNanos)) {
                    expiryNanos = Math.max(expiryNanos, oldest.grantNanos + DURATION);
                }
            }
        }
        return true;
    }

    /** Asks each witness whose grant is due for renewal, again after a reply's timeout. */
    void sendRenewals() {
        for (Link link : linksBySite.values()) {
            if (Timing.isDueAtTick(context.getAge(link.grantNanos), RENEWAL_INTERVAL)
                    && Timing.isDueAtTick(context.getAge(link.requestNanos), Timing.REPLY_TIMEOUT)) {
                sendRequest(link, TableRequest.newBuilder());
            }
        }
    }

    void sendRequest(Link link, TableRequest.Builder request) {
        link.requestNanos = context.getNowNanos();
        request.mergeFrom(template).setSentNanos(context.getNowNanos());
        if (!link.isVerified()
                && link.reply.getVersion().getBallot() == getBallot()
                && linksBySite.values().stream().allMatch(other -> other.grantNanos > link.nonceNanos)) {
            request.setVerifiedNonce(link.reply.getGroupNonce());
        }
        SiteMessage.Builder message = SiteMessage.newBuilder().setTableRequest(request);
        // A nonce that has not committed would make this site's next leader wait for the lease.
        if (context.isLocal(link.site) || context.getCommittedPosition().getGroupNonce() == 0) {
            context.send(link.site, message);
        } else {
            context.sendImmediately(link.site, message);
        }
    }

    /** The caller never acts under this ballot again. */
    void resign(boolean handback) {
        for (Link link : linksBySite.values()) {
            sendRequest(link, TableRequest.newBuilder().setResigned(true).setHandback(handback));
        }
    }
}
