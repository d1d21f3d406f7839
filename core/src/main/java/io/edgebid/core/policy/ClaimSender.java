package io.edgebid.core.policy;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Timing;
import io.edgebid.core.negotiation.ClaimHandler;
import io.edgebid.core.negotiation.Demand;
import io.edgebid.core.origin.Placements;
import io.edgebid.core.peer.Peer;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.peer.Prober;
import io.edgebid.core.proto.ClaimQuote;
import io.edgebid.core.proto.ClaimQuotes;
import io.edgebid.core.proto.Claims;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskState;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Nominates one machine in the city for each pending task of this origin, to keep freed capacity for it. See {@link
 * ClaimHandler} for the quotes that it chooses from.
 */
public final class ClaimSender {
    /** Bounds a message and the work of its receiver. Less urgent tasks claim once these have been placed. */
    private static final int MAX_CLAIM_COUNT = 16;

    /** How long a machine may be blocked before a better one replaces it. It doubles each time, so it outgrows any task that ends. */
    private static final long FIRST_TIMEOUT = Timing.fromMillis(5000);

    /** The tasks of a machine that has been blocked for longer may never end, so it is not nominated. */
    private static final long MAX_BLOCKED_TIME = Timing.fromMillis(60_000);

    private record Nomination(String site, int machine) {}

    private static final class PendingTask {
        boolean canLeave;
        long timeoutNanos = FIRST_TIMEOUT;

        @Nullable
        Nomination nomination;
    }

    private final LeaderContext context;
    private final PeerTable peers;
    /** Those that found no room, by task id. */
    private final Map<String, PendingTask> pendingTasks = new LinkedHashMap<>();
    /** The latest reply of each site that got the last renewal. */
    private final Map<String, List<ClaimQuote>> quotesBySite = new LinkedHashMap<>();

    private long dueNanos = Timing.NEVER;

    public ClaimSender(LeaderContext context, PeerTable peers) {
        this.context = context;
        this.peers = peers;
    }

    public void handleQuotes(String site, ClaimQuotes reply) {
        List<ClaimQuote> previous = quotesBySite.replace(site, reply.getQuotesList());
        if (previous != null && previous.isEmpty() && reply.getQuotesCount() > 0) {
            dueNanos = Timing.NEVER;
        }
    }

    void recordRefusal(TaskRecord task, RefusalReason reason) {
        // Nothing yields to the lowest priority.
        if (!task.hasPlacement() && Placements.getRecoverySpec(task).getPriority() > 0) {
            dueNanos = pendingTasks.containsKey(task.getSpec().getId()) ? dueNanos : Timing.NEVER;
            pendingTasks.computeIfAbsent(task.getSpec().getId(), _ -> new PendingTask()).canLeave =
                    reason != RefusalReason.REFUSAL_REASON_NO_FORWARDING_UPLINK;
        }
    }

    void tick() {
        TaskTable tasks = context.getLedger().getTasks();
        boolean anyPlaced = pendingTasks.keySet().removeIf(taskId -> !isPending(tasks.findById(taskId)));
        if (!anyPlaced && (pendingTasks.isEmpty() || context.getNowNanos() < dueNanos)) {
            return;
        }
        dueNanos = context.getNowNanos() + Timing.MOVE_RETRY_INTERVAL;
        Map<String, Claims.Builder> claimsBySite = new LinkedHashMap<>();
        List<Peer> nearestFirst = peers.listNearestCandidates(Integer.MAX_VALUE);
        pendingTasks.keySet().stream()
                .map(taskId -> requireNonNull(tasks.findById(taskId)))
                .map(task -> Demand.ofTask(
                        task.toBuilder()
                                .setSpec(Placements.getRecoverySpec(task))
                                .build(),
                        MoveCause.MOVE_CAUSE_RECOVERY,
                        context.getSiteId(),
                        context.getNowNanos()))
                .sorted(Comparator.comparing(Demand::spec, Demand.URGENCY_ORDER))
                .limit(MAX_CLAIM_COUNT)
                .forEach(demand -> addClaim(demand, nearestFirst, claimsBySite));
        quotesBySite.keySet().stream()
                .filter(site -> !claimsBySite.containsKey(site))
                .forEach(site -> context.send(site, SiteMessage.newBuilder().setClaims(Claims.getDefaultInstance())));
        quotesBySite.keySet().retainAll(claimsBySite.keySet());
        claimsBySite.forEach((site, claims) -> {
            quotesBySite.putIfAbsent(site, List.of());
            context.send(site, SiteMessage.newBuilder().setClaims(claims));
        });
    }

    private void addClaim(Demand demand, List<Peer> nearestFirst, Map<String, Claims.Builder> claimsBySite) {
        String taskId = demand.spec().getId();
        PendingTask task = requireNonNull(pendingTasks.get(taskId));
        List<String> sites = listSites(demand, task.canLeave ? nearestFirst : List.of());
        Map<Nomination, Long> blockedNanos = new LinkedHashMap<>();
        sites.forEach(site -> quotesBySite.getOrDefault(site, List.of()).stream()
                .filter(quote -> quote.getTaskId().equals(taskId))
                .forEach(quote -> blockedNanos.put(new Nomination(site, quote.getMachine()), quote.getBlockedNanos())));
        nominate(task, blockedNanos);
        for (String site : sites) {
            Claims.Builder claims = claimsBySite.computeIfAbsent(site, _ -> Claims.newBuilder());
            claims.addQueries(demand.createAnnouncement());
            if (task.nomination != null && task.nomination.site().equals(site)) {
                claims.addAnnouncements(demand.createAnnouncement().setMachine(task.nomination.machine()));
            }
        }
    }

    private static void nominate(PendingTask task, Map<Nomination, Long> blockedNanos) {
        var best = blockedNanos.entrySet().stream()
                .filter(entry -> entry.getValue() <= MAX_BLOCKED_TIME)
                .min(Map.Entry.comparingByValue());
        Long currentNanos = blockedNanos.get(task.nomination);
        if (currentNanos != null) {
            // Machines that have been blocked for about as long would only take turns.
            long limitNanos = Math.min(2 * best.map(Map.Entry::getValue).orElse(MAX_BLOCKED_TIME), MAX_BLOCKED_TIME);
            if (currentNanos <= Math.max(task.timeoutNanos, limitNanos)) {
                return;
            }
            task.timeoutNanos = 2 * (best.isEmpty() ? currentNanos : task.timeoutNanos);
        }
        task.nomination = best.map(Map.Entry::getKey).orElse(null);
    }

    private List<String> listSites(Demand demand, List<Peer> nearestFirst) {
        TaskSpec spec = demand.spec();
        Stream<String> otherSites = nearestFirst.stream()
                .filter(peer -> peer.isWithinLimit(Timing.fromLatencyLimit(spec.getLatencyLimitMs()))
                        && demand.allowsSite(peer.getSite())
                        && peer.getLoad().fitsDeclared(Resources.of(spec))
                        && !peer.lacksModel(spec)
                        && !peers.isSilent(peer))
                .limit(Prober.NEIGHBOR_COUNT)
                .map(Peer::getId);
        return Stream.concat(Stream.of(context.getSiteId()), otherSites).toList();
    }

    private static boolean isPending(@Nullable TaskRecord task) {
        return task != null && task.getState() == TaskState.TASK_STATE_PENDING;
    }
}
