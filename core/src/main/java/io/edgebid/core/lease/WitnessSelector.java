package io.edgebid.core.lease;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Timing;
import io.edgebid.core.peer.Peer;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.proto.Generation;
import io.edgebid.core.proto.LedgerRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Chooses the third sites that can renew a host's lease while its origin is unreachable. */
final class WitnessSelector {
    /** The fewest of which a majority survives one failure. */
    private static final int WITNESS_COUNT = 3;

    private final LeaderContext context;
    private final PeerTable peers;
    private final Map<String, Long> removalNanosBySite = new HashMap<>();
    private final Map<String, Long> improvementNanosByHost = new HashMap<>();

    WitnessSelector(LeaderContext context, PeerTable peers) {
        this.context = context;
        this.peers = peers;
    }

    /** Makes the site no witness until it is heard again. */
    void excludeSite(String site) {
        removalNanosBySite.put(site, context.getNowNanos());
    }

    boolean isExcluded(Peer peer) {
        return peer.getReceiptNanos() < removalNanosBySite.getOrDefault(peer.getId(), Long.MIN_VALUE);
    }

    /** Returns three witnesses, or one or none in a smaller city: a majority of two would need both. */
    List<String> chooseWitnesses(String host) {
        List<String> witnesses = new ArrayList<>();
        while (witnesses.size() < WITNESS_COUNT) {
            Peer witness = chooseWitness(host, witnesses);
            if (witness == null) {
                return witnesses.stream().limit(1).toList();
            }
            witnesses.add(witness.getId());
        }
        return List.copyOf(witnesses);
    }

    /** Replaces a witness that has long been silent or is in a bad district, or all of them after the city has lost one or grown. */
    void reviseWitnesses(Generation generation) {
        if (generation.getPreviousWitnessesCount() > 0 || context.isTable()) {
            return;
        }
        if (isOutdated(generation)) {
            writeWitnesses(
                    generation,
                    generation.toBuilder().clearWitnesses().addAllWitnesses(chooseWitnesses(generation.getSite())));
            return;
        }
        for (int index = 0; index < generation.getWitnessesCount(); index++) {
            long silenceNanos = peers.getPeer(generation.getWitnesses(index)).getSilenceNanos(context.getNowNanos());
            if (Math.min(silenceNanos, context.getObservedAge(Timing.NEVER)) < Timing.LINK_TIMEOUT) {
                continue;
            }
            Peer replacement = chooseWitness(generation.getSite(), generation.getWitnessesList());
            if (replacement != null && !peers.isSilent(replacement)) {
                writeWitnesses(generation, generation.toBuilder().setWitnesses(index, replacement.getId()));
            }
            return;
        }
        improveDistricts(generation);
    }

    /** A witness may have been chosen while better ones were silent, or by release 0.5.0. Rare, since it scans every candidate. */
    private void improveDistricts(Generation generation) {
        String host = generation.getSite();
        if (context.getAge(improvementNanosByHost.getOrDefault(host, context.getStartNanos())) < Timing.LINK_TIMEOUT) {
            return;
        }
        improvementNanosByHost.put(host, context.getNowNanos());
        for (int index = 0; index < generation.getWitnessesCount(); index++) {
            List<String> others = new ArrayList<>(generation.getWitnessesList());
            Peer witness = peers.getPeer(others.remove(index));
            if (peers.isSilent(witness) || !(sharesDistrict(witness, host) || witness.isInOwnDistrict())) {
                continue;
            }
            Peer best = chooseWitness(host, others);
            if (best != null
                    && best.getReceiptNanos() != Timing.NEVER
                    && computePenalty(best, host, others) < computePenalty(witness, host, others)) {
                writeWitnesses(generation, generation.toBuilder().setWitnesses(index, best.getId()));
                return;
            }
        }
    }

    private boolean isOutdated(Generation generation) {
        for (String witness : generation.getWitnessesList()) {
            if (!context.getDirectory().containsSite(witness) || isExcluded(peers.getPeer(witness))) {
                return !peers.getCandidates().isEmpty();
            }
        }
        if (generation.getWitnessesCount() == WITNESS_COUNT) {
            return false;
        }
        long liveCount = peers.getCandidates().stream()
                .filter(peer -> !peer.getId().equals(generation.getSite())
                        && peer.getReceiptNanos() != Timing.NEVER
                        && !peers.isSilent(peer)
                        && !isExcluded(peer))
                .count();
        return liveCount >= (generation.getWitnessesCount() == 0 ? 1 : WITNESS_COUNT);
    }

    /** Until the host acknowledges the new set, a revocation needs both. */
    private void writeWitnesses(Generation previous, Generation.Builder changed) {
        context.write(LedgerRecord.newBuilder()
                .setPutGrantedGeneration(changed.addAllPreviousWitnesses(previous.getWitnessesList())
                        .setWitnessVersion(previous.getWitnessVersion() + 1)));
    }

    /**
     * Prefers a site that replies. Then one that leaves a majority of the witnesses outside the host's district, without which
     * that district's outage would block a revocation, and outside the origin's, whose outage would block every renewal.
     * Then one in a district of its own.
     */
    private @Nullable Peer chooseWitness(String host, List<String> chosen) {
        List<Peer> candidates = peers.getCandidates();
        // Only the acting origin grants the leases of a failover table.
        if (candidates.isEmpty() || context.isTable()) {
            return null;
        }
        Peer best = null;
        int bestPenalty = Integer.MAX_VALUE;
        int offset = context.getRandom().nextInt(candidates.size());
        for (int index = 0; index < candidates.size() && bestPenalty > 0; index++) {
            Peer peer = candidates.get((offset + index) % candidates.size());
            int penalty = computePenalty(peer, host, chosen);
            if (penalty < bestPenalty
                    && !peer.getId().equals(host)
                    && !chosen.contains(peer.getId())
                    && !isExcluded(peer)) {
                best = peer;
                bestPenalty = penalty;
            }
        }
        return best;
    }

    private int computePenalty(Peer peer, String host, List<String> chosen) {
        boolean withHost = sharesDistrict(peer, host);
        boolean withOrigin = peer.isInOwnDistrict();
        boolean withWitness = false;
        for (String witness : chosen) {
            withWitness |= sharesDistrict(peer, witness);
        }
        return encodeConditions(
                peers.isSilent(peer),
                withHost && withWitness,
                withOrigin && withWitness,
                withHost,
                withOrigin,
                withWitness);
    }

    private boolean sharesDistrict(Peer peer, String site) {
        String district = peer.getSite().district();
        return !district.isEmpty()
                && district.equals(peers.getPeer(site).getSite().district());
    }

    /** Each condition that is true outweighs all later ones together. */
    private static int encodeConditions(boolean... conditions) {
        int penalty = 0;
        for (boolean condition : conditions) {
            penalty = (penalty << 1) | (condition ? 1 : 0);
        }
        return penalty;
    }
}
