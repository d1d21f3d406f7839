package io.edgebid.core.peer;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Timing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Looks for room beyond the candidates once those within a latency limit are full. It asks surveyed sites for their load,
 * one per tick, measures those with room, and lets each replace a full candidate.
 */
final class CandidateSearch {
    /** Bounds the latency limits that wait for a trial. Clients choose them freely. */
    private static final int MAX_SHORTAGE_COUNT = 16;

    /** Each trial takes a probe per tick. */
    private static final int MAX_TRIAL_COUNT = 3;

    /** Time for a window of probes at one per tick, and a handshake. */
    private static final long TRIAL_TIMEOUT = Timing.fromMillis(3000);
    /** A site that failed its trial would fail again during the same burst. */
    private static final long RETRY_INTERVAL = Timing.fromMillis(30_000);

    /** The upper bound of a round trip turns out a little higher than its best sample. */
    private static final double LIMIT_FRACTION = 0.985;

    private record Trial(Peer peer, Resources demand, long startNanos) {}

    private final LeaderContext context;
    private final PeerTable peers;
    private final SequencedMap<Long, Resources> shortagesByLimitNanos = new LinkedHashMap<>();
    private final List<Trial> trials = new ArrayList<>();
    private final Map<Peer, Long> lastTrialNanos = new LinkedHashMap<>();

    CandidateSearch(LeaderContext context, PeerTable peers) {
        this.context = context;
        this.peers = peers;
    }

    void recordShortage(long limitNanos, Resources demand) {
        if (shortagesByLimitNanos.size() < MAX_SHORTAGE_COUNT) {
            shortagesByLimitNanos.putIfAbsent(limitNanos, demand);
        }
    }

    /** {@code probeSender} must request a load report. */
    void tick(Consumer<Peer> probeSender, Predicate<Peer> isReplaceable) {
        trials.removeIf(trial -> tryFinishTrial(trial, isReplaceable));
        if (trials.size() < MAX_TRIAL_COUNT && !shortagesByLimitNanos.isEmpty()) {
            Map.Entry<Long, Resources> shortage = shortagesByLimitNanos.pollFirstEntry();
            startTrial(shortage.getKey(), shortage.getValue());
        }
        trials.forEach(trial -> probeSender.accept(trial.peer()));
    }

    /** Takes the farthest site within the limit, for which the fewest of this origin's neighbors compete. */
    private void startTrial(long limitNanos, Resources demand) {
        Set<Peer> candidates = new HashSet<>(peers.getCandidates());
        peers.getPeers().stream()
                .filter(peer -> peer.getRtt().getRecentMinimumNanos() <= LIMIT_FRACTION * limitNanos
                        && !candidates.contains(peer)
                        && context.getAge(lastTrialNanos.getOrDefault(peer, Timing.NEVER)) > RETRY_INTERVAL)
                .max(Comparator.comparingLong(peer -> peer.getRtt().getRecentMinimumNanos()))
                .ifPresent(peer -> {
                    lastTrialNanos.put(peer, context.getNowNanos());
                    trials.add(new Trial(peer, demand, context.getNowNanos()));
                });
    }

    private boolean tryFinishTrial(Trial trial, Predicate<Peer> isReplaceable) {
        Peer peer = trial.peer();
        LoadEstimate load = peer.getLoad();
        if (load.getReportNanos() >= trial.startNanos()) {
            if (!load.fitsReported(trial.demand()) || load.getReport().getShedding()) {
                return true;
            }
            if (peer.getRtt().isMeasured()) {
                replaceCandidate(trial, isReplaceable);
                return true;
            }
        }
        return context.getAge(trial.startNanos()) > TRIAL_TIMEOUT;
    }

    private void replaceCandidate(Trial trial, Predicate<Peer> isReplaceable) {
        List<Peer> candidates = peers.getCandidates();
        // The survey may have chosen it meanwhile.
        if (!candidates.contains(trial.peer())) {
            candidates.stream()
                    .filter(isReplaceable)
                    .filter(peer -> !peer.getLoad().fitsReported(trial.demand())
                            || peer.getLoad().getReport().getShedding())
                    .min(Comparator.comparingDouble(
                            peer -> peer.getLoad().estimateRoom(trial.demand(), context.getNowNanos())))
                    .ifPresent(fullest -> peers.replaceCandidate(fullest, trial.peer()));
        }
    }
}
