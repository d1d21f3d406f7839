package io.edgebid.node.http;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.edgebid.api.ApiLimits;
import io.edgebid.api.DiffRequest;
import io.edgebid.api.MoveRequest;
import io.edgebid.api.NodeHealth;
import io.edgebid.api.ProblemType;
import io.edgebid.api.PromoteRequest;
import io.edgebid.api.RecoveryAnswer;
import io.edgebid.api.RecoveryLoss;
import io.edgebid.api.RecoveryRequest;
import io.edgebid.api.ShedRequest;
import io.edgebid.api.TaskIds;
import io.edgebid.api.TaskSubmission;
import io.edgebid.api.json.Json;
import io.edgebid.core.forwarding.RequestForwarder;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.node.config.TokenFile.Role;
import io.edgebid.node.runtime.NodeService;
import io.edgebid.node.runtime.NodeStatus;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Defines each route of the API as a call on the node. */
final class ApiRoutes {
    private final NodeService service;
    private final Router router;

    ApiRoutes(NodeService service) {
        this.service = service;
        this.router = new Router(service);
    }

    /** {@code readTimeout} is how long a client may leave part of a streamed response unread. */
    Router createRouter(Duration readTimeout) {
        addTaskRoutes(readTimeout);
        addSiteRoutes();
        addDrainRoutes();
        addHealthRoutes();
        EventRoutes.addRoutes(router, service, readTimeout);
        ModelRoutes.addRoutes(router);
        OpenApiRoute.addRoute(router);
        return router;
    }

    private void addTaskRoutes(Duration readTimeout) {
        router.addLeaderRoute(POST, "/v1/tasks", ApiRoutes::setSubmission);
        router.addLeaderRoute(PUT, "/v1/tasks/{id}", ApiRoutes::setPut);
        router.addLeaderRoute(
                POST,
                "/v1/tasks/{id}/revert",
                (request, call) -> request.parseCondition(call).setRevertTaskId(request.parseId()));
        router.addLeaderRoute(
                POST,
                "/v1/promote",
                (request, call) -> call.getPromoteTasksBuilder()
                        .addAllTaskIds(request.parseBody(PromoteRequest.class).tasks()));
        // It changes nothing, but needs an operator's token: it would confirm a guess of a task's parameters.
        router.addLeaderRoute(
                POST,
                "/v1/diff",
                (request, call) -> call.getDiffTasksBuilder()
                        .addAllTasks(request.parseBody(DiffRequest.class).tasks().stream()
                                .map(task -> ApiConversions.toSubmitTask(task).getSpec())
                                .toList()));
        router.addRoute(POST, "/v1/dry-run", new Route(Role.READ_ONLY, Router.MAX_BODY_BYTES, this::predictAnswer));
        TaskPaths.ID_PARSERS_BY_PATH.forEach((path, idParser) -> {
            router.addLeaderRoute(
                    GET, path, (request, call) -> request.parseCondition(call).setGetTaskId(idParser.apply(request)));
            router.addLeaderRoute(
                    DELETE,
                    path,
                    (request, call) -> request.parseCondition(call).setCancelTaskId(idParser.apply(request)));
            router.addLeaderRoute(
                    POST,
                    path + "/offload",
                    (request, call) -> setMoveOptions(request, call.setOffloadTaskId(idParser.apply(request))));
            router.addLeaderRoute(
                    POST,
                    path + "/recall",
                    (request, call) -> setMoveOptions(request, call.setRecallTaskId(idParser.apply(request))));
        });
        router.addLeaderRoute(POST, "/v1/shed", (request, call) -> {
            ShedRequest shed = request.parseBody(ShedRequest.class);
            setMaxPreparation(call.setShedTaskCount(shed.taskCount()), shed.maxPreparationS());
        });
        PagedResponses listings = new PagedResponses(service, "application/json", readTimeout);
        router.addRoute(
                GET,
                "/v1/tasks",
                (request, responder) -> listings.sendResponse(new TaskListingSource(request), responder));
    }

    private void addSiteRoutes() {
        router.addLeaderRoute(GET, "/v1/site", (_, call) -> call.setGetSite(true));
        router.addLeaderRoute(GET, "/v1/holds", (_, call) -> call.setListHolds(true));
        router.addLeaderRoute(GET, "/v1/guests", ApiRoutes::setGuestQuery);
        router.addLeaderRoute(GET, "/v1/machines", (_, call) -> call.setListMachines(true));
        router.addLeaderRoute(GET, "/v1/peers", (_, call) -> call.setListPeers(true));
        router.addLeaderRoute(DELETE, "/v1/sites/{id}", (request, call) -> call.setRemoveSiteId(request.parseId()));
        router.addRoute(POST, "/v1/site/recover", this::recoverSite);
    }

    /** POST starts a drain, DELETE ends it, and each method answers with its progress. */
    private void addDrainRoutes() {
        for (HttpMethod method : List.of(GET, POST, DELETE)) {
            DrainRequest drain = method.equals(GET)
                    ? DrainRequest.getDefaultInstance()
                    : DrainRequest.newBuilder().setDraining(method.equals(POST)).build();
            router.addLeaderRoute(method, "/v1/site/drain", (_, call) -> call.setDrain(drain));
            router.addLeaderRoute(
                    method,
                    "/v1/machines/{index}/drain",
                    (request, call) -> call.setDrain(drain.toBuilder()
                            .setMachine(ApiRequest.parseInteger("machine", request.parseId(), 0, Integer.MAX_VALUE))));
        }
    }

    private void addHealthRoutes() {
        router.addRoute(GET, "/livez", new Route(null, 0, (_, responder) -> readHealth(responder::sendJson)));
        router.addRoute(GET, "/readyz", new Route(null, 0, (_, responder) -> sendReadiness(responder)));
    }

    private static void setGuestQuery(ApiRequest request, ClientRequest.Builder call) {
        Map<String, String> query = request.parseQuery(List.of("after", "limit"));
        String limit = query.get("limit");
        call.getListGuestsBuilder()
                .setAfterId(query.getOrDefault("after", ""))
                .setLimit(limit == null ? 0 : ApiRequest.parseInteger("limit", limit, 1, ApiLimits.MAX_PAGE_SIZE));
    }

    /** Only the leader knows whether a key repeats a submission of an earlier release, which accepted any id. */
    private static void setSubmission(ApiRequest request, ClientRequest.Builder call) {
        boolean hasKey = !call.getIdempotencyKey().isEmpty();
        TaskSubmission task = hasKey ? request.parseBody(TaskSubmission.class) : parseNewTask(request);
        call.setSubmit(ApiConversions.toSubmitTask(task));
        if (!TaskIds.isSafeInPath(task.id())) {
            call.setRejection(TaskIds.describeRejection("id"));
        }
    }

    private static void setMoveOptions(ApiRequest request, ClientRequest.Builder call) {
        request.parseCondition(call);
        if (request.hasBody()) {
            setMaxPreparation(call, request.parseBody(MoveRequest.class).maxPreparationS());
        }
    }

    private static void setMaxPreparation(ClientRequest.Builder call, @Nullable Double maxPreparationS) {
        if (maxPreparationS != null) {
            call.setMaxPreparationNanos(Timing.fromMillis(1000 * maxPreparationS));
        }
    }

    private static void setPut(ApiRequest request, ClientRequest.Builder call) {
        String id = ApiRequest.validateInput(() -> TaskIds.checkNewId("id", request.parseId()));
        ObjectNode body = request.parseBody(ObjectNode.class);
        body.putIfAbsent("id", body.textNode(id));
        request.parseCondition(call).setPutTask(ApiRequest.validateInput(() -> {
            TaskSubmission task = Json.parse(Json.toBytes(body), TaskSubmission.class, "request body");
            if (!task.id().equals(id)) {
                throw new IllegalArgumentException(
                        "id must be that of the path or absent, got " + Json.toText(task.id()));
            }
            return ApiConversions.toSubmitTask(task);
        }));
        String revertible = request.parseQuery(List.of("revertible")).getOrDefault("revertible", "false");
        call.getPutTaskBuilder().setRevertible(ApiRequest.validateInput(() -> switch (revertible) {
            case "true" -> true;
            case "false" -> false;
            default ->
                throw new IllegalArgumentException("revertible must be true or false, got " + Json.toText(revertible));
        }));
    }

    private static TaskSubmission parseNewTask(ApiRequest request) {
        TaskSubmission task = request.parseBody(TaskSubmission.class);
        var _ = ApiRequest.validateInput(() -> TaskIds.checkNewId("id", task.id()));
        return task;
    }

    private void predictAnswer(ApiRequest request, Responder responder) {
        ClientRequest call = ClientRequest.newBuilder()
                .setDryRun(ApiConversions.toSubmitTask(parseNewTask(request)))
                .build();
        request.rejectUnparsedInput();
        service.handleRequest(
                call,
                reply -> LeaderReplies.sendReply(
                        reply, _ -> ApiConversions.toDryRunAnswer(reply.getAnswer()), responder));
    }

    private void recoverSite(ApiRequest request, Responder responder) {
        RecoveryLoss acceptedLoss =
                request.hasBody() ? request.parseBody(RecoveryRequest.class).acceptLoss() : null;
        request.rejectUnparsedInput();
        if (request.computeAgeNanos() > RequestForwarder.MAX_RETRY_AGE) {
            responder.sendProblem(
                    ProblemType.UNAVAILABLE.createProblem(
                            "the request has waited at this node for more than 2 s; check the site's status before trying again"));
            return;
        }
        service.forceRecovery(acceptedLoss == null ? RecoveryLoss.NONE : acceptedLoss, result -> {
            switch (result.status()) {
                case RECOVERED -> responder.sendJson(new RecoveryAnswer(result.detail()));
                case REFUSED -> responder.sendProblem(ProblemType.RECOVERY_REFUSED.createProblem(result.detail()));
                case UNKNOWN -> responder.sendProblem(ProblemType.UNAVAILABLE.createProblem(result.detail()));
            }
        });
    }

    private void sendReadiness(Responder responder) {
        readHealth(health -> responder.sendJson(
                health.ready() ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE, Json.toBytes(health)));
    }

    /** Waits for the node's event loop, so that a node whose loop is stuck does not look alive. */
    private void readHealth(Consumer<NodeHealth> onRead) {
        service.readNode(() -> true, _ -> {
            NodeStatus status = service.getStatus();
            onRead.accept(new NodeHealth(status.ready(), status.leader(), status.voter(), status.notReadyReason()));
        });
    }
}
