package io.edgebid.core.peer;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Timing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Chooses the candidates in a city with more sites than a leader keeps connections to. It visits every site, quickly
 * the first time and slowly afterwards, and after each pass spreads the set evenly over bands of round trip.
 */
final class CandidateSurvey {
    /** The first sample includes the connection's handshake. */
    private static final int PROBES_PER_VISIT = 2;

    /** Each probe may cost a handshake, and the site is not ready until the pass ends. */
    private static final int FIRST_PASS_PROBES_PER_TICK = 32;
    /** Later passes only follow slow changes of the network. */
    private static final int LATER_PASS_TICKS_PER_PROBE = 10;

    /** Lets the last probes of a pass complete their handshakes and return. */
    private static final long REPLY_WAIT = Timing.fromMillis(1000);

    /** The first band ends at the tightest usual latency limit. */
    private static final double FIRST_BAND_MS = 10;
    /** Bands grow geometrically, so that tight limits have as many candidates as loose ones. */
    private static final double BAND_RATIO = 1.75;
    /** The last band starts at 164 ms, beyond the usual limits, and only fills what the others leave. */
    private static final int BAND_COUNT = 7;

    private final LeaderContext context;
    private final PeerTable peers;
    private final Queue<String> remainingProbes = new ArrayDeque<>();
    private long lastProbeNanos = Timing.NEVER;
    private long tickCount;

    CandidateSurvey(LeaderContext context, PeerTable peers) {
        this.context = context;
        this.peers = peers;
    }

    void tick(Consumer<Peer> probeSender) {
        boolean firstPass = peers.getCandidates().isEmpty();
        if (remainingProbes.isEmpty()) {
            if (context.getAge(lastProbeNanos) >= REPLY_WAIT) {
                if (lastProbeNanos != Timing.NEVER) {
                    peers.setCandidates(chooseCandidates());
                }
                planPass(peers.getCandidates().isEmpty() ? PeerTable.MAX_CANDIDATE_COUNT : 1);
            }
            return;
        }
        tickCount++;
        int probeCount = firstPass ? FIRST_PASS_PROBES_PER_TICK : tickCount % LATER_PASS_TICKS_PER_PROBE == 0 ? 1 : 0;
        for (int index = 0; index < probeCount && !remainingProbes.isEmpty(); index++) {
            probeSender.accept(peers.getPeer(remainingProbes.remove()));
            lastProbeNanos = context.getNowNanos();
        }
    }

    private void planPass(int groupSize) {
        List<String> siteIds = new ArrayList<>(peers.listOtherSiteIds());
        Collections.shuffle(siteIds, context.getRandom());
        for (int start = 0; start < siteIds.size(); start += groupSize) {
            // In a row, so that the second probe finds the connection open.
            for (int visit = 0; visit < PROBES_PER_VISIT; visit++) {
                remainingProbes.addAll(siteIds.subList(start, Math.min(siteIds.size(), start + groupSize)));
            }
        }
    }

    private List<Peer> chooseCandidates() {
        List<Peer> shuffled = new ArrayList<>(peers.getPeers());
        Collections.shuffle(shuffled, context.getRandom());
        List<Queue<Peer>> bands =
                Stream.<Queue<Peer>>generate(ArrayDeque::new).limit(BAND_COUNT).toList();
        // Current candidates come first in their bands, so that a pass replaces few connections.
        Stream.concat(peers.getCandidates().stream(), shuffled.stream())
                .distinct()
                .forEach(peer -> bands.get(findBand(peer)).add(peer));
        // A host stays a candidate, since its round trip must be watched.
        Set<Peer> chosen = new LinkedHashSet<>(peers.getCandidates());
        chosen.removeIf(peer -> !context.getLedger().getTasks().hasTasksAt(peer.getId()));
        takeInTurn(bands.subList(0, BAND_COUNT - 1), chosen);
        takeInTurn(bands, chosen);
        return List.copyOf(chosen);
    }

    private static void takeInTurn(List<Queue<Peer>> bands, Set<Peer> chosen) {
        while (chosen.size() < PeerTable.MAX_CANDIDATE_COUNT && !bands.stream().allMatch(Queue::isEmpty)) {
            for (Queue<Peer> band : bands) {
                if (chosen.size() < PeerTable.MAX_CANDIDATE_COUNT && !band.isEmpty()) {
                    chosen.add(band.remove());
                }
            }
        }
    }

    private static int findBand(Peer peer) {
        double rttMs = Timing.toMillis(peer.getRtt().getRecentMinimumNanos());
        int band = 0;
        for (double edgeMs = FIRST_BAND_MS; rttMs >= edgeMs && band < BAND_COUNT - 1; edgeMs *= BAND_RATIO) {
            band++;
        }
        return band;
    }
}
