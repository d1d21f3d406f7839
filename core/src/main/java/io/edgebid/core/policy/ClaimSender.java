package io.edgebid.core.policy;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Timing;
import io.edgebid.core.negotiation.ClaimTable;
import io.edgebid.core.negotiation.Demand;
import io.edgebid.core.peer.Peer;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.proto.Claims;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskState;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks the sites that could run this origin's pending tasks to keep freed capacity for them. See {@link ClaimTable}. */
final class ClaimSender {
    /** Each claimed site leaves some capacity idle. These are also the sites whose load reports show soonest that there is room. */
    private static final int SITES_PER_CLAIM = 8;

    private final LeaderContext context;
    private final PeerTable peers;

    /** The pending tasks that found no room, each with the reason. */
    private final Map<String, RefusalReason> refusalsByTaskId = new LinkedHashMap<>();

    private Set<String> claimedSites = Set.of();
    private long dueNanos = Timing.NEVER;

    ClaimSender(LeaderContext context, PeerTable peers) {
        this.context = context;
        this.peers = peers;
    }

    void recordRefusal(TaskRecord task, RefusalReason reason) {
        // Nothing yields to the lowest priority.
        if (!task.hasPlacement()
                && task.getSpec().getPriority() > 0
                && refusalsByTaskId.put(task.getSpec().getId(), reason) == null) {
            dueNanos = Timing.NEVER;
        }
    }

    void tick() {
        TaskTable tasks = context.getLedger().getTasks();
        boolean anyPlaced = refusalsByTaskId.keySet().removeIf(taskId -> !isPending(tasks.findById(taskId)));
        if (!anyPlaced && (refusalsByTaskId.isEmpty() || context.getNowNanos() < dueNanos)) {
            return;
        }
        dueNanos = context.getNowNanos() + ClaimTable.RENEWAL_INTERVAL;
        Map<String, Claims.Builder> claimsBySite = new LinkedHashMap<>();
        List<Peer> nearestFirst = peers.listNearestCandidates(Integer.MAX_VALUE);
        refusalsByTaskId.keySet().stream()
                .map(taskId -> Demand.ofTask(
                        requireNonNull(tasks.findById(taskId)),
                        MoveCause.MOVE_CAUSE_RECOVERY,
                        context.getSiteId(),
                        context.getNowNanos()))
                .sorted(Comparator.comparing(Demand::spec, Demand.URGENCY_ORDER))
                .limit(ClaimTable.MAX_CLAIM_COUNT)
                .forEach(demand -> listSites(demand, nearestFirst)
                        .forEach(site -> claimsBySite
                                .computeIfAbsent(site, _ -> Claims.newBuilder())
                                .addAnnouncements(demand.createAnnouncement())));
        Set<String> previousSites = claimedSites;
        claimedSites = new LinkedHashSet<>(claimsBySite.keySet());
        previousSites.forEach(site -> claimsBySite.putIfAbsent(site, Claims.newBuilder()));
        claimsBySite.forEach(
                (site, claims) -> context.send(site, SiteMessage.newBuilder().setClaims(claims)));
    }

    private List<String> listSites(Demand demand, List<Peer> nearestFirst) {
        TaskSpec spec = demand.spec();
        boolean canLeave = refusalsByTaskId.get(spec.getId()) != RefusalReason.REFUSAL_REASON_NO_FORWARDING_UPLINK;
        Stream<String> otherSites = nearestFirst.stream()
                .filter(peer -> canLeave
                        && peer.getRtt().getUpperBoundNanos() <= Timing.fromLatencyLimit(spec.getLatencyLimitMs())
                        && demand.allowsSite(peer.getSite())
                        && peer.getLoad().fitsDeclared(Resources.of(spec))
                        && !peer.lacksModel(spec)
                        && !peers.isSilent(peer))
                .limit(SITES_PER_CLAIM)
                .map(Peer::getId);
        return Stream.concat(
                        demand.allowsSite(context.getSite()) ? Stream.of(context.getSiteId()) : Stream.empty(),
                        otherSites)
                .toList();
    }

    private static boolean isPending(@Nullable TaskRecord task) {
        return task != null && task.getState() == TaskState.TASK_STATE_PENDING;
    }
}
