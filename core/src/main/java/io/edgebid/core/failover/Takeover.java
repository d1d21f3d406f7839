package io.edgebid.core.failover;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.origin.Origin;
import io.edgebid.core.origin.Placements;
import io.edgebid.core.origin.RequestTable;
import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.Generation;
import io.edgebid.core.proto.HostListing;
import io.edgebid.core.proto.LeaseRequest;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.ListedTask;
import io.edgebid.core.proto.OpenRequest;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.SiteEnvelope;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TableHeader;
import io.edgebid.core.proto.TaskRecord;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the executions of a table that a new acting origin has inherited. Until a host lists it, each task is placed at {@link
 * #UNKNOWN_HOST}, whose lease is revoked. So the table's controller neither starts it nor reports it stopped.
 *
 * <p>The takeover ends when every site has listed its tasks, or every lease of an earlier acting origin is over.
 */
final class Takeover {
    /** A status shows it as no site. */
    static final String UNKNOWN_HOST = "";

    private record Listed(String host, ListedTask task) {}

    private record StatusKey(String host, Attempt attempt) {}

    private final LeaderContext table;
    private final Origin origin;
    private final RequestTable requests;
    private final TaskTable tasks;
    private final TableHeader header;
    private final long leaseNanos;
    /** The inherited rows, with their last replicated placements. */
    private final Map<String, TaskRecord> unadoptedById = new LinkedHashMap<>();
    /** For each of those, the inactive reservation with the highest epoch. */
    private final Map<String, Listed> candidatesByTaskId = new HashMap<>();

    private final Map<StatusKey, PlacementStatus> deferredStatuses = new LinkedHashMap<>();
    private final Set<String> unlistedSites = new LinkedHashSet<>();
    private long requestNanos = Timing.NEVER;
    private boolean ended;

    Takeover(LeaderContext table, Origin origin, RequestTable requests, TableRows inherited) {
        this.requests = requests;
        this.table = table;
        this.origin = origin;
        this.tasks = table.getLedger().getTasks();
        this.header = inherited.header();
        this.leaseNanos = Timing.SITE_LEASE + table.getLedger().getLeaseLimits().getOwnExtensionNanos();
        inherited.tasks().stream()
                .filter(task -> tasks.containsLive(task.getSpec().getId()))
                .forEach(task -> unadoptedById.put(task.getSpec().getId(), task));
        table.getDirectory().getSites().stream()
                .map(Site::id)
                .filter(site -> !table.isLocal(site))
                .forEach(unlistedSites::add);
    }

    boolean hasEnded() {
        return ended;
    }

    boolean isUnadopted(String taskId) {
        return unadoptedById.containsKey(taskId);
    }

    /** Call it before the table's controller sees each new time, or that would end the lease of {@link #UNKNOWN_HOST} first. */
    void advanceTime() {
        if (ended) {
            return;
        }
        if (unlistedSites.isEmpty() || table.getAge(table.getStartNanos()) >= Timing.addDrift(leaseNanos)) {
            end();
        } else if (table.getAge(requestNanos) >= Timing.REPLY_TIMEOUT) {
            requestNanos = table.getNowNanos();
            for (String site : unlistedSites) {
                table.sendImmediately(site, SiteMessage.newBuilder().setListingRequest(true));
            }
        }
    }

    /** Takes the listings and the statuses of unadopted tasks out of an envelope. */
    SiteEnvelope filterEnvelope(String host, SiteEnvelope envelope) {
        if (ended) {
            return envelope;
        }
        SiteEnvelope.Builder passed = envelope.toBuilder().clearMessages();
        for (SiteMessage message : envelope.getMessagesList()) {
            if (message.hasListing()) {
                handleListing(host, message.getListing());
            } else if (message.hasLeaseRequest() && !unlistedSites.contains(host)) {
                LeaseRequest request = message.getLeaseRequest();
                List<PlacementStatus> statuses = request.getStatusesList().stream()
                        .filter(status -> !deferStatus(host, status))
                        .toList();
                passed.addMessagesBuilder()
                        .setLeaseRequest(request.toBuilder().clearStatuses().addAllStatuses(statuses));
            } else if (!(message.hasStatus() && deferStatus(host, message.getStatus()))
                    // A bid would open a new lease, which ends the one that the listing may continue.
                    && (message.hasProbeReply() || !unlistedSites.contains(host))) {
                passed.addMessages(message);
            }
        }
        return passed.build();
    }

    private boolean deferStatus(String host, PlacementStatus status) {
        boolean deferred = unadoptedById.containsKey(status.getAttempt().getTaskId());
        if (deferred) {
            deferredStatuses.put(new StatusKey(host, status.getAttempt()), status);
        }
        return deferred;
    }

    private void handleListing(String host, HostListing listing) {
        if (!unlistedSites.remove(host) || listing.getTasksCount() == 0) {
            return;
        }
        Generation.Builder generation = Generation.newBuilder().setSite(host).setId(listing.getGenerationId());
        boolean open = listing.getGenerationId() > header.getGenerationFloor()
                || header.getOpenGenerationsList().contains(generation.build());
        table.write(LedgerRecord.newBuilder().setPutGrantedGeneration(generation.setRevoked(!open)));
        for (ListedTask task : listing.getTasksList()) {
            String taskId = task.getAttempt().getTaskId();
            TaskRecord inherited = unadoptedById.get(taskId);
            // An epoch advances only once the task does not run under any lower one.
            if (inherited == null || task.getEpoch() < inherited.getEpoch()) {
                continue;
            }
            Listed listed = new Listed(host, task);
            if (open && task.getActive()) {
                // No acting origin can have taken it for stopped, so none has started another execution.
                adoptTask(listed);
            } else {
                candidatesByTaskId.merge(
                        taskId, listed, (first, second) -> first.task().getEpoch() > task.getEpoch() ? first : second);
            }
        }
        origin.handleLeaderChange(host);
    }

    private void adoptTask(Listed listed) {
        ListedTask task = listed.task();
        String taskId = task.getAttempt().getTaskId();
        TaskRecord inherited = requireNonNull(unadoptedById.remove(taskId));
        boolean known = task.getActive()
                && task.getEpoch() == inherited.getEpoch()
                && Placements.matches(inherited.getPlacement(), listed.host(), task.getAttempt());
        // An unconfirmed placement gets a confirm, which starts nothing under the same epoch, and fetches its status.
        Placement.Builder placement = known
                ? inherited.getPlacement().toBuilder()
                : Placement.newBuilder()
                        .setSite(listed.host())
                        .setAttemptId(task.getAttempt().getId())
                        .setHoldId(task.getAttempt().getHoldId())
                        .setMachine(task.getMachine())
                        .setCause(inherited.getPlacement().getCause())
                        .setCommitted(true);
        TaskRecord.Builder adopted = getTask(taskId).setEpoch(task.getEpoch());
        OpenRequest request = task.getRequest().getRequest();
        // A row of that epoch came with the answer, which may have expired since.
        if (task.hasRequest()
                && task.getEpoch() > inherited.getEpoch()
                && table.getLedger().getOutcomes().findByKey(request.getIdempotencyKey()) == null) {
            placement
                    .setCause(task.getRequest().getCause())
                    .setRttMs(task.getRequest().getRttMs());
            if (task.getRequest().getFencingToken() != 0) {
                // The earlier acting origin may have given this answer, so it holds even if the task has ended since.
                new OpenMove(inherited, request, placement.build()).storeStart(table, task.getRequest());
            } else if (!TaskTable.hasEnded(adopted.build())) {
                // The host's status then answers it.
                requests.reopen(request);
                adopted.setRequest(request);
            }
        }
        putTask(adopted.setPlacement(placement));
    }

    private void end() {
        ended = true;
        for (String taskId : List.copyOf(unadoptedById.keySet())) {
            Listed candidate = candidatesByTaskId.get(taskId);
            if (candidate != null) {
                adoptTask(candidate);
            } else {
                // A late state or completion counts only up to the row's epoch, which may be older than the hosts'.
                putTask(getTask(taskId).setEpoch(tasks.getMinimumEpoch()));
            }
        }
        deferredStatuses.forEach((key, status) -> origin.handleStatus(key.host(), status, /* stale= */ true));
        origin.onLeaseOver(UNKNOWN_HOST);
        tasks.listHosts().forEach(origin::handleLeaderChange);
        // The header then closes every lease that was not continued.
        table.write(LedgerRecord.newBuilder().setRemoveGrantedGenerationSite(UNKNOWN_HOST));
        unadoptedById.clear();
        candidatesByTaskId.clear();
        deferredStatuses.clear();
    }

    private TaskRecord.Builder getTask(String taskId) {
        return requireNonNull(tasks.findLive(taskId)).toBuilder();
    }

    private void putTask(TaskRecord.Builder task) {
        table.write(LedgerRecord.newBuilder().setPutTask(task));
    }
}
