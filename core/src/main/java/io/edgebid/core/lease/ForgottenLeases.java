package io.edgebid.core.lease;

import static java.util.stream.Collectors.toSet;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.LeaseGrant;
import io.edgebid.core.proto.LeaseId;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.WitnessReply;
import io.edgebid.core.proto.WitnessRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Ends every site lease that an origin may have granted in entries that it has lost. Any other site may be a host, with any
 * others as its witnesses.
 *
 * <p>A host renews only its newest generation, so each site is given one that is never granted. For a site that does not
 * reply, all the others revoke that generation, and so every earlier one. Two such sites could renew each other.
 */
public final class ForgottenLeases {
    private record Revocation(String site, String host) {}

    private final LeaderContext context;
    private final List<String> sites;
    private final Predicate<String> isVerified;
    private final long generationId;
    private final Set<String> removedSites = new HashSet<>();

    /** When what a site had granted to a host, or accepted as that host, is over. */
    private final Map<Revocation, Long> expiryNanosByRevocation = new HashMap<>();

    private Set<String> stoppingHosts = Set.of();
    private long requestNanos = Timing.NEVER;

    /** {@code isVerified} is true for a host that has shown that it has no forgotten lease or task. */
    public ForgottenLeases(LeaderContext context, Predicate<String> isVerified) {
        this.context = context;
        this.isVerified = isVerified;
        this.sites = context.getDirectory().getSites().stream()
                .map(Site::id)
                .filter(site -> !context.isLocal(site))
                .toList();
        this.generationId = context.generateId();
    }

    /** Repeats the requests that have had no reply, except for the hosts that must still run their tasks. */
    public void tick(SiteLeaseGrantor grantor, Predicate<String> isLeaseNeeded) {
        if (!Timing.isDueAtTick(context.getAge(requestNanos), Timing.REPLY_TIMEOUT)) {
            return;
        }
        requestNanos = context.getNowNanos();
        sites.stream().filter(grantor::isRemoved).forEach(removedSites::add);
        stoppingHosts =
                sites.stream().filter(isLeaseNeeded.and(isVerified.negate())).collect(toSet());
        List<String> silentHosts = sites.stream()
                .filter(host -> !hasReplied(host) && !stoppingHosts.contains(host))
                .toList();
        silentHosts.forEach(this::replaceGeneration);
        if (silentHosts.stream().filter(host -> !removedSites.contains(host)).count() <= 1) {
            for (String host : silentHosts) {
                sites.stream()
                        .filter(witness -> hasReplied(witness) && !hasRevoked(witness, host))
                        .forEach(witness -> requestRevocation(witness, host));
            }
        }
    }

    public void handleReply(String site, WitnessReply reply) {
        String host = reply.getLease().getHost();
        if (reply.getRevoked() && reply.getLease().equals(createLeaseId(host))) {
            long remainingNanos = site.equals(host) ? Timing.SITE_LEASE : reply.getRemainingNanos();
            expiryNanosByRevocation.merge(
                    new Revocation(site, host), context.getNowNanos() + Timing.addDrift(remainingNanos), Math::min);
        }
    }

    /** Returns whether no other site can run a task under a forgotten lease, now or later. */
    public boolean areOver() {
        return sites.isEmpty()
                || (context.getAge(context.getStartNanos()) > Timing.addDrift(Timing.SITE_LEASE)
                        && sites.stream().allMatch(this::isOverAt));
    }

    /** Lists the sites that have neither replied nor been removed. */
    public List<String> listAwaitedSites() {
        List<String> awaited = sites.stream()
                .filter(site -> !hasReplied(site) && !removedSites.contains(site) && !stoppingHosts.contains(site))
                .toList();
        if (awaited.size() != 1) {
            return awaited;
        }
        String host = awaited.getFirst();
        return sites.stream()
                .filter(site ->
                        !hasRevoked(site, host) && !removedSites.contains(site) && !stoppingHosts.contains(site))
                .toList();
    }

    private boolean isOverAt(String host) {
        return isVerified.test(host)
                || hasExpired(host, host)
                || sites.stream().allMatch(witness -> witness.equals(host) || hasExpired(witness, host));
    }

    private boolean hasReplied(String site) {
        return hasRevoked(site, site) || isVerified.test(site);
    }

    private boolean hasRevoked(String site, String host) {
        return expiryNanosByRevocation.containsKey(new Revocation(site, host));
    }

    private boolean hasExpired(String site, String host) {
        return removedSites.contains(site)
                || expiryNanosByRevocation.getOrDefault(new Revocation(site, host), Long.MAX_VALUE)
                        <= context.getNowNanos();
    }

    /**
     * The reply to the revocation acknowledges the generation, since it follows the commit of its whole envelope. Sending the
     * generation on both sides of it puts one copy into that envelope, wherever a long batch is split.
     */
    private void replaceGeneration(String host) {
        SiteMessage.Builder generation =
                SiteMessage.newBuilder().setLeaseGrant(LeaseGrant.newBuilder().setLease(createLeaseId(host)));
        context.send(host, generation);
        requestRevocation(host, host);
        context.send(host, generation);
    }

    private void requestRevocation(String site, String host) {
        context.send(
                site,
                SiteMessage.newBuilder()
                        .setWitnessRequest(WitnessRequest.newBuilder()
                                .setLease(createLeaseId(host))
                                .setRevoke(true)));
    }

    private LeaseId createLeaseId(String host) {
        return LeaseId.newBuilder()
                .setOrigin(context.getSiteId())
                .setHost(host)
                .setGenerationId(generationId)
                .build();
    }
}
