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
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Ends every site lease that an origin may have granted in entries that it has lost. Any other site may be a host, with any
 * others as its witnesses.
 *
 * <p>A host renews only its newest generation, so each site is given one that is never granted. For a site that does not
 * reply, all the others revoke that generation, and so every earlier one. Two such sites could renew each other.
 *
 * <p>The directory may be as old as the backup. A site that only other sites list counts as one that does not reply.
 */
public final class ForgottenLeases {
    private record Revocation(String site, String host) {}

    private final LeaderContext context;
    private final long siteIdsDigest;
    private final Predicate<String> isVerified;
    private final long generationId;
    private final Set<String> removedSites = new HashSet<>();

    /** When what a site had granted to a host, or accepted as that host, is over. */
    private final Map<Revocation, Long> expiryNanosByRevocation = new HashMap<>();

    /** For each site that has compared its directory with this one's, the sites that only its own lists. */
    private final Map<String, List<String>> unlistedSitesByPeer = new TreeMap<>();

    private List<String> sites;
    private Set<String> stoppingHosts = Set.of();
    private long requestNanos = Timing.NEVER;
    private long maxExtensionNanos;

    /** {@code isVerified} is true for a host that has shown that it has no forgotten lease or task. */
    public ForgottenLeases(LeaderContext context, Predicate<String> isVerified) {
        this.context = context;
        this.isVerified = isVerified;
        this.siteIdsDigest = context.getDirectory().computeSiteIdsDigest();
        this.sites = listOtherSites();
        this.generationId = context.generateId();
        this.maxExtensionNanos = new LeaseExtensions(context).getCityMaxNanos();
    }

    /** Returns by how much this site may have extended a forgotten grant: the most that it or another site knows of. */
    public long getMaxExtensionNanos() {
        return maxExtensionNanos;
    }

    private List<String> listOtherSites() {
        return Stream.concat(
                        context.getDirectory().getSites().stream().map(Site::id),
                        unlistedSitesByPeer.values().stream().flatMap(List::stream))
                .filter(site -> !context.isLocal(site))
                .distinct()
                .toList();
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
        silentHosts.stream().filter(context.getDirectory()::containsSite).forEach(this::replaceGeneration);
        // A site that lists others is asked again, since its own directory may be the outdated one.
        sites.stream()
                .filter(site -> hasReplied(site) || stoppingHosts.contains(site))
                .filter(site ->
                        context.getDirectory().containsSite(site) && !List.of().equals(unlistedSitesByPeer.get(site)))
                .forEach(site -> sendRequest(site, site, /* revoke= */ false));
        if (silentHosts.stream().filter(host -> !removedSites.contains(host)).count() <= 1) {
            for (String host : silentHosts) {
                sites.stream()
                        .filter(witness -> hasReplied(witness) && !hasRevoked(witness, host))
                        .forEach(witness -> sendRequest(witness, host, /* revoke= */ true));
            }
        }
    }

    public void handleReply(String site, WitnessReply reply) {
        maxExtensionNanos = Math.max(maxExtensionNanos, reply.getCityExtensionNanos());
        String host = reply.getLease().getHost();
        if (reply.getLease().equals(createLeaseId(site))) {
            List<String> unlisted = reply.getSiteIdsList().stream()
                    .filter(id -> !context.getDirectory().containsSite(id))
                    .toList();
            List<String> previous = unlistedSitesByPeer.put(site, unlisted);
            if (!unlisted.equals(previous == null ? List.of() : previous)) {
                sites = listOtherSites();
            }
        }
        if (reply.getRevoked() && reply.getLease().equals(createLeaseId(host))) {
            long remainingNanos = site.equals(host) ? Timing.SITE_LEASE : reply.getRemainingNanos();
            expiryNanosByRevocation.merge(
                    new Revocation(site, host), context.getNowNanos() + Timing.addDrift(remainingNanos), Math::min);
        }
    }

    /** Returns whether no other site can run a task under a forgotten lease, now or later. */
    public boolean areOver() {
        return sites.isEmpty()
                || (context.getAge(context.getStartNanos()) > Timing.addDrift(Timing.SITE_LEASE + maxExtensionNanos)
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
        return (isVerified.test(host) && unlistedSitesByPeer.containsKey(host))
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
        sendRequest(host, host, /* revoke= */ true);
        context.send(host, generation);
    }

    private void sendRequest(String site, String host, boolean revoke) {
        WitnessRequest.Builder request =
                WitnessRequest.newBuilder().setLease(createLeaseId(host)).setRevoke(revoke);
        if (site.equals(host)) {
            request.setSiteIdsDigest(siteIdsDigest);
        }
        context.send(site, SiteMessage.newBuilder().setWitnessRequest(request));
    }

    private LeaseId createLeaseId(String host) {
        return LeaseId.newBuilder()
                .setOrigin(context.getSiteId())
                .setHost(host)
                .setGenerationId(generationId)
                .build();
    }
}
