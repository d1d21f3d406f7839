package io.edgebid.core.failover;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.Formats;
import io.edgebid.core.model.Replies;
import io.edgebid.core.model.Timing;
import io.edgebid.core.origin.RequestTable;
import io.edgebid.core.origin.RequestTable.Caller;
import io.edgebid.core.peer.Peer;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.ErrorCode;
import io.edgebid.core.proto.TaskSpec;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Passes each request about a failover task to its table. A site's two tables share one space of ids and of idempotency keys. */
public record RequestRouter(
        LeaderContext context,
        OriginController site,
        RequestTable siteRequests,
        Function<String, @Nullable TableRole> findRole) {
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
        TableRole role = findRole.apply(context.getSiteId());
        if (!failover && role == null) {
            return Route.SITE;
        }
        ActingOrigin acting = findReadyOrigin(role);
        // The id of a failover task must not be taken for free just because the leader has changed.
        boolean electing = role != null
                && acting == null
                && (role.findActingOrigin() != null || context.getAge(context.getStartNanos()) < ELECTION_TIMEOUT);
        if (BulkReplies.isBulkRequest(request)) {
            if (acting == null || context.isReconciling()) {
                return electing ? Route.DELAYED : Route.SITE;
            }
            acting.sendReply(
                    caller,
                    BulkReplies.mergeReplies(
                            request, site.executeBulkRequest(request), acting.executeBulkRequest(request)));
            return Route.TAKEN;
        }
        String taskId = submission ? spec.getId() : findTaskId(request);
        Ledger ledger = context.getLedger();
        if (taskId == null
                || siteRequests.isOpen(request.getIdempotencyKey())
                || ledger.getOutcomes().findByKey(request.getIdempotencyKey()) != null) {
            return Route.SITE;
        }
        if (ledger.getTasks().findById(taskId) != null || site.getOrigin().isSearching(taskId)) {
            return spec.getFailover() || (failover && !ledger.getTasks().containsLive(taskId))
                    ? refusePolicyChange(caller, request, taskId)
                    : Route.SITE;
        }
        boolean known = acting != null
                && (acting.containsTask(taskId)
                        || acting.getLedger().getOutcomes().findByKey(request.getIdempotencyKey()) != null);
        if (submission && !failover && (!known || spec.hasOriginLeaseRequired())) {
            return known ? refusePolicyChange(caller, request, taskId) : electing ? Route.DELAYED : Route.SITE;
        }
        String error = submission ? findSubmissionError(spec) : null;
        if (error != null) {
            return sendError(caller, ErrorCode.ERROR_CODE_INVALID_REQUEST, error);
        }
        if (role == null || (acting != null && !known && !failover)) {
            return Route.SITE;
        }
        return passRequest(role, context.getSiteId(), caller, request, firstSentNanos);
    }

    private Route routeToSuccessor(Caller caller, ClientRequest request, long firstSentNanos) {
        String origin = request.getOrigin();
        TableRole role = findRole.apply(origin);
        if (role == null) {
            return sendError(
                    caller,
                    ErrorCode.ERROR_CODE_UNAVAILABLE,
                    "origin must be %s, or a site with it among its failover_witnesses, got %s"
                            .formatted(context.getSiteId(), origin));
        }
        ActingOrigin acting = findReadyOrigin(role);
        String taskId = request.hasPutTask() ? request.getPutTask().getSpec().getId() : findTaskId(request);
        boolean read = BulkReplies.isBulkRequest(request) || request.hasListEvents() || request.hasGetHistoryTaskId();
        // The id may be that of a task in the origin's own table, which no other site knows.
        if (acting != null
                && !read
                && (taskId == null || !acting.containsTask(taskId))
                && acting.getLedger().getOutcomes().findByKey(request.getIdempotencyKey()) == null) {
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
        return passRequest(role, origin, caller, request, firstSentNanos);
    }

    private Route passRequest(
            TableRole role, String origin, Caller caller, ClientRequest request, long firstSentNanos) {
        ActingOrigin acting = role.findActingOrigin();
        boolean home = context.isLocal(origin);
        if (acting != null && acting.isReady()) {
            acting.handleRequest(
                    caller,
                    request,
                    firstSentNanos,
                    home ? context.getLedger().getTasks().getEpochFloor() : 0);
            return Route.TAKEN;
        }
        String holder = role.findHolder();
        if ((acting != null || (home && holder == null)) && context.getAge(firstSentNanos) < ELECTION_TIMEOUT) {
            return Route.DELAYED;
        }
        return sendError(
                caller,
                ErrorCode.ERROR_CODE_UNAVAILABLE,
                holder != null
                        ? "site %s acts for the failover tasks of site %s; ask it with origin=%s"
                                .formatted(holder, origin, origin)
                        : "site %s does not act for the failover tasks of site %s now; retry there and at its failover_witnesses"
                                .formatted(context.getSiteId(), origin));
    }

    private static @Nullable ActingOrigin findReadyOrigin(@Nullable TableRole role) {
        ActingOrigin acting = role == null ? null : role.findActingOrigin();
        return acting != null && acting.isReady() ? acting : null;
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
        siteRequests.sendReply(caller, Replies.createError(code, detail));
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
