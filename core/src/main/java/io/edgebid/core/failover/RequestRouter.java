package io.edgebid.core.failover;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.Formats;
import io.edgebid.core.model.Replies;
import io.edgebid.core.model.Timing;
import io.edgebid.core.origin.RequestTable.Caller;
import io.edgebid.core.peer.Peer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.ErrorCode;
import io.edgebid.core.proto.TaskSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Passes each request about a failover task to its table. A site's own table and the failover tables that are at home there share one
 * space of ids and of idempotency keys.
 */
public final class RequestRouter {
    /** How long a request waits for an election, and how long one takes after a change of the origin's leader. */
    private static final long ELECTION_TIMEOUT = Timing.fromMillis(800);

    public enum Route {
        /** The request is for the site's own table. */
        SITE,
        /** It has been answered, or passed to a failover table. */
        TAKEN,
        /** An election is in progress, so the caller must route it again soon. */
        DELAYED
    }

    private final LeaderContext context;
    private final OriginController site;
    private final Map<String, TableRole> rolesByOrigin;
    private final List<TableRole> homeRoles;

    RequestRouter(LeaderContext context, OriginController site, Map<String, TableRole> rolesByOrigin) {
        this.context = context;
        this.site = site;
        this.rolesByOrigin = rolesByOrigin;
        this.homeRoles =
                rolesByOrigin.values().stream().filter(TableRole::isHome).toList();
    }

    /** Returns whether the site's listing and events lack failover tasks now, since it does not act for them. */
    public boolean isOmittingTasks() {
        return findUnreadyRole() != null;
    }

    public Route routeRequest(Caller caller, ClientRequest request, long firstSentNanos) {
        if (context.isTable()) {
            return Route.SITE;
        }
        if (!request.getOrigin().isEmpty() && !context.isLocal(request.getOrigin())) {
            return routeToSuccessor(caller, request, firstSentNanos);
        }
        TaskSpec spec = request.hasPutTask()
                ? request.getPutTask().getSpec()
                : request.getSubmit().getSpec();
        boolean submission = request.hasPutTask() || request.hasSubmit();
        boolean failover = submission && context.getSite().requiresFailover(spec);
        if (!failover && homeRoles.isEmpty()) {
            return Route.SITE;
        }
        TableRole unready = findUnreadyRole();
        // The id of a failover task must not be taken for free just because the leader has changed.
        boolean electing = unready != null
                && (unready.findActingOrigin() != null || context.getAge(context.getStartNanos()) < ELECTION_TIMEOUT);
        if (BulkReplies.isBulkRequest(request)) {
            return electing ? Route.DELAYED : routeBulkRequest(caller, request, unready);
        }
        String taskId = submission ? spec.getId() : findTaskId(request);
        String key = request.getIdempotencyKey();
        Ledger ledger = context.getLedger();
        if (taskId == null
                || site.getRequests().isOpen(key)
                || ledger.getOutcomes().findByKey(key) != null) {
            return Route.SITE;
        }
        if (ledger.getTasks().findById(taskId) != null || site.getOrigin().isSearching(taskId)) {
            return spec.getFailover() || (failover && !ledger.getTasks().containsLive(taskId))
                    ? refusePolicyChange(caller, request, taskId)
                    : Route.SITE;
        }
        TableRole known = findKnownRole(taskId, key);
        if (submission && !failover && (known == null || spec.hasOriginLeaseRequired())) {
            return known != null ? refusePolicyChange(caller, request, taskId) : electing ? Route.DELAYED : Route.SITE;
        }
        TableRole role = known != null ? known : unready;
        String error = !submission
                ? null
                : role != null && !role.getOrigin().equals(context.getSiteId())
                        ? findSpecError(spec)
                        : findSubmissionError(spec);
        if (error != null) {
            return sendError(caller, ErrorCode.ERROR_CODE_INVALID_REQUEST, error);
        }
        role = role == null && failover ? rolesByOrigin.get(context.getSiteId()) : role;
        return role == null ? Route.SITE : passRequest(role, caller, request, firstSentNanos);
    }

    private Route routeBulkRequest(Caller caller, ClientRequest request, @Nullable TableRole unready) {
        if (context.isReconciling()) {
            return Route.SITE;
        }
        // A diff would take a failover task for a new one, and a promotion would skip it.
        Stream<String> failoverIds = Stream.concat(
                request.getDiffTasks().getTasksList().stream()
                        .filter(context.getSite()::requiresFailover)
                        .map(TaskSpec::getId),
                request.getPromoteTasks().getTaskIdsList().stream());
        if (unready != null
                && failoverIds.anyMatch(id -> context.getLedger().getTasks().findById(id) == null)) {
            return sendNotActing(caller, unready);
        }
        ClientReply merged = site.executeBulkRequest(request);
        List<ActingOrigin> tables = new ArrayList<>();
        for (TableRole role : homeRoles) {
            ActingOrigin acting = role.findReadyOrigin();
            if (acting != null) {
                merged = BulkReplies.mergeReplies(request, merged, acting.executeBulkRequest(request));
                tables.add(acting);
            }
        }
        sendWhenStored(caller, unready == null ? merged : BulkReplies.markIncomplete(merged), tables);
        return Route.TAKEN;
    }

    private void sendWhenStored(Caller caller, ClientReply reply, List<ActingOrigin> tables) {
        if (tables.isEmpty()) {
            context.requireLeadership();
            site.getRequests().sendReply(caller, reply);
        } else {
            tables.getFirst()
                    .runWhenReadIsStored(() -> sendWhenStored(caller, reply, tables.subList(1, tables.size())));
        }
    }

    private Route routeToSuccessor(Caller caller, ClientRequest request, long firstSentNanos) {
        String origin = request.getOrigin();
        TableRole role = rolesByOrigin.get(origin);
        if (role == null) {
            return sendError(
                    caller,
                    ErrorCode.ERROR_CODE_UNAVAILABLE,
                    "origin must be %s, or a site with it among its failover_witnesses, got %s"
                            .formatted(context.getSiteId(), origin));
        }
        ActingOrigin acting = role.findReadyOrigin();
        // The id may be that of a task in the origin's own table, which no other site knows.
        if (acting != null && !isServed(acting, request)) {
            return sendError(
                    caller,
                    ErrorCode.ERROR_CODE_UNAVAILABLE,
                    "site %s acts for site %s, and serves only its existing failover tasks"
                            .formatted(context.getSiteId(), origin));
        }
        String error = findSpecError(request.getPutTask().getSpec());
        if (acting != null && error != null) {
            return sendError(caller, ErrorCode.ERROR_CODE_INVALID_REQUEST, error);
        }
        return passRequest(role, caller, request, firstSentNanos);
    }

    private static boolean isServed(ActingOrigin successor, ClientRequest request) {
        return switch (request.getOperationCase()) {
            case LIST_TASKS, LIST_EVENTS -> true;
            case GET_HISTORY_TASK_ID -> successor.containsTask(request.getGetHistoryTaskId());
            case DIFF_TASKS ->
                request.getDiffTasks().getTasksList().stream()
                        .map(TaskSpec::getId)
                        .allMatch(successor::containsTask);
            case PROMOTE_TASKS ->
                request.getPromoteTasks().getTaskIdsList().stream().allMatch(successor::containsTask);
            default ->
                successor.containsRequest(
                        requireNonNullElse(
                                findTaskId(request),
                                request.getPutTask().getSpec().getId()),
                        request.getIdempotencyKey());
        };
    }

    private Route passRequest(TableRole role, Caller caller, ClientRequest request, long firstSentNanos) {
        ActingOrigin acting = role.findReadyOrigin();
        if (acting == null) {
            boolean electing = role.findActingOrigin() != null || (role.isHome() && role.findHolder() == null);
            return electing && context.getAge(firstSentNanos) < ELECTION_TIMEOUT
                    ? Route.DELAYED
                    : sendNotActing(caller, role);
        }
        if (acting.mayHaveBeenConfirmed(request)) {
            return sendError(
                    caller,
                    ErrorCode.ERROR_CODE_UNAVAILABLE,
                    "site %s is still looking for the task's host after a takeover; retry with the same idempotency key"
                            .formatted(context.getSiteId()));
        }
        acting.handleRequest(
                caller,
                request,
                firstSentNanos,
                context.isLocal(role.getOrigin())
                        ? context.getLedger().getTasks().getEpochFloor()
                        : 0);
        return Route.TAKEN;
    }

    private Route sendNotActing(Caller caller, TableRole role) {
        String holder = role.findHolder();
        return sendError(
                caller,
                ErrorCode.ERROR_CODE_UNAVAILABLE,
                holder != null
                        ? "site %s acts for the failover tasks of site %s; ask it with origin=%s"
                                .formatted(holder, role.getOrigin(), role.getOrigin())
                        : "site %s does not act for the failover tasks of site %s now; retry there and at its failover_witnesses"
                                .formatted(context.getSiteId(), role.getOrigin()));
    }

    private @Nullable TableRole findUnreadyRole() {
        return homeRoles.stream()
                .filter(role -> role.findReadyOrigin() == null)
                .findFirst()
                .orElse(null);
    }

    private @Nullable TableRole findKnownRole(String taskId, String idempotencyKey) {
        for (TableRole role : homeRoles) {
            ActingOrigin acting = role.findReadyOrigin();
            if (acting != null && acting.containsRequest(taskId, idempotencyKey)) {
                return role;
            }
        }
        return null;
    }

    private static @Nullable String findSpecError(TaskSpec spec) {
        if (spec.hasOriginLeaseRequired()) {
            return "on_origin_unreachable of task " + spec.getId() + " cannot change to or from failover";
        }
        if (spec.getForwardingMbps() > 0) {
            return "forwarding_mbps must be 0 with on_origin_unreachable: failover, got " + spec.getForwardingMbps();
        }
        if (spec.getDisconnectTimeoutS() != 0) {
            return "disconnect_timeout_s must be absent with on_origin_unreachable: failover, got "
                    + spec.getDisconnectTimeoutS();
        }
        return null;
    }

    private @Nullable String findSubmissionError(TaskSpec spec) {
        if (context.getSite().policy().listFailoverWitnesses().isEmpty()) {
            return "on_origin_unreachable: failover needs failover_witnesses for site " + context.getSiteId();
        }
        String oldSite = context.getLedger().hasFormat(Formats.RELEASE_0_6) ? null : context.getSiteId();
        for (String witness : context.getSite().policy().listFailoverWitnesses()) {
            Peer peer = site.getPeers().getPeer(witness);
            if (peer.getReceiptNanos() != Timing.NEVER && !peer.hasFormat(Formats.RELEASE_0_6)) {
                oldSite = witness;
            }
        }
        return oldSite == null
                ? findSpecError(spec)
                : "on_origin_unreachable cannot be failover until every voter of site " + oldSite
                        + " has release 0.6.0";
    }

    private Route refusePolicyChange(Caller caller, ClientRequest request, String taskId) {
        return sendError(
                caller,
                request.hasSubmit() ? ErrorCode.ERROR_CODE_TASK_EXISTS : ErrorCode.ERROR_CODE_INVALID_REQUEST,
                "a task with id " + taskId + " exists, or ended in the last 10 minutes, and its on_origin_unreachable"
                        + " cannot change to or from failover");
    }

    private Route sendError(Caller caller, ErrorCode code, String detail) {
        site.getRequests().sendReply(caller, Replies.createError(code, detail));
        return Route.TAKEN;
    }

    /** Returns the existing task that the request concerns. A history is not among them: the origin's events cover both tables. */
    private static @Nullable String findTaskId(ClientRequest request) {
        return switch (request.getOperationCase()) {
            case OFFLOAD_TASK_ID -> request.getOffloadTaskId();
            case RECALL_TASK_ID -> request.getRecallTaskId();
            case CANCEL_TASK_ID -> request.getCancelTaskId();
            case REVERT_TASK_ID -> request.getRevertTaskId();
            case GET_TASK_ID -> request.getGetTaskId();
            default -> null;
        };
    }
}
