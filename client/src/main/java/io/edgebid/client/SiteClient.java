package io.edgebid.client;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.ApiException;
import io.edgebid.api.ApiLimits;
import io.edgebid.api.DiffAnswer;
import io.edgebid.api.DiffRequest;
import io.edgebid.api.DrainStatus;
import io.edgebid.api.DryRunAnswer;
import io.edgebid.api.EventFilter;
import io.edgebid.api.GuestListing;
import io.edgebid.api.HoldListing;
import io.edgebid.api.MachineListing;
import io.edgebid.api.ModelListing;
import io.edgebid.api.MoveRequest;
import io.edgebid.api.NodeHealth;
import io.edgebid.api.NodeInfo;
import io.edgebid.api.PeerListing;
import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.PromoteAnswer;
import io.edgebid.api.PromoteRequest;
import io.edgebid.api.RecoveryAnswer;
import io.edgebid.api.RecoveryLoss;
import io.edgebid.api.RecoveryRequest;
import io.edgebid.api.RefusalListing;
import io.edgebid.api.ShedAnswer;
import io.edgebid.api.ShedRequest;
import io.edgebid.api.SiteStatus;
import io.edgebid.api.TaskEvent;
import io.edgebid.api.TaskHistory;
import io.edgebid.api.TaskIds;
import io.edgebid.api.TaskListing;
import io.edgebid.api.TaskLog;
import io.edgebid.api.TaskStatus;
import io.edgebid.api.TaskSubmission;
import io.edgebid.api.json.Json;
import io.edgebid.client.NodeConnections.Response;
import io.edgebid.client.TakeoverFollower.Subscriber;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.PromiseCombiner;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Calls the API of one site through whichever of its nodes answers. Thread-safe.
 *
 * <p>A future fails with {@link ApiException}, except that a submission or an offload that no node answers within 2 s
 * completes with the outcome {@code UNKNOWN}. To learn that outcome later, pass an idempotency key and repeat the
 * call with it. Futures complete on a thread of the transport, which their callbacks must not block.
 */
public final class SiteClient {
    private static final String OVERLOADED = "overloaded";
    private static final Pattern ETAG_PATTERN = Pattern.compile("\"[!#-~]*\"");

    private final SiteConnections site;
    private final String authorization;
    private final String keyPrefix;
    private final AtomicLong keyCount;
    private final @Nullable String etag;
    private final @Nullable ActingOriginSelector selector;

    public SiteClient(ClientTransport transport, SiteAccess access) {
        transport.warmUp(access);
        site = new SiteConnections(transport, access, onFinished -> {
            var _ = queryLeader("/v1/site", Response.class).whenComplete((_, _) -> onFinished.run());
        });
        authorization = "Bearer " + access.token();
        keyPrefix = UUID.randomUUID() + "-";
        keyCount = new AtomicLong();
        etag = null;
        selector = null;
    }

    private SiteClient(SiteClient base, @Nullable String etag, @Nullable ActingOriginSelector selector) {
        site = base.site;
        authorization = base.authorization;
        keyPrefix = base.keyPrefix;
        keyCount = base.keyCount;
        this.etag = etag;
        this.selector = selector;
    }

    /**
     * Returns a client on the same connections whose calls on tasks, listings and event streams follow the acting origin. They also go
     * to {@code witnesses} if this site does not answer, so that such a call can take 4 s. A witness knows only failover tasks.
     *
     * @param origin the id of this site, or of one among its {@code inherited_origins}. Call this once for each
     */
    public SiteClient withFailoverWitnesses(String origin, List<SiteClient> witnesses) {
        ActingOriginSelector base = selector == null ? new ActingOriginSelector(site.loop, this, List.of()) : selector;
        return new SiteClient(this, etag, base.addTable(ApiLimits.checkName("origin", origin), witnesses));
    }

    /**
     * Returns a client on the same connections whose calls on a task fail with the status 412 unless that task has
     * {@code expectedEtag}. So they spare a task that another update has changed, and a later task with the same id.
     *
     * @param expectedEtag from a status or an answer; null sets no condition
     */
    public SiteClient withEtag(@Nullable String expectedEtag) {
        if (expectedEtag != null && !ETAG_PATTERN.matcher(expectedEtag).matches()) {
            throw new IllegalArgumentException(
                    "an etag must be printable ASCII in double quotes, got " + Json.toText(expectedEtag));
        }
        return new SiteClient(this, expectedEtag, selector);
    }

    public boolean hasFailoverWitnesses() {
        return selector != null;
    }

    /**
     * Connects to every node and finds the leader, which saves the first request a handshake and a hop. Nodes that do
     * not answer are not an error.
     *
     * @param countPerNode of connections to a node without HTTP/2; any other needs only one
     */
    public CompletableFuture<Void> openConnections(int countPerNode) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        site.loop.execute(() -> {
            PromiseCombiner probes = new PromiseCombiner(site.loop);
            for (int index = 0; index < countPerNode * site.nodes.size(); index++) {
                probes.add(probeNode(index % site.nodes.size()));
            }
            probes.finish(site.loop.<Void>newPromise().addListener(_ -> result.complete(null)));
        });
        return result;
    }

    /** While the site is saturated, this client may refuse the call as {@code overloaded} without sending it. */
    public CompletableFuture<PlacementAnswer> submitTask(TaskSubmission task) {
        return requestThrottledPlacement(
                task.id(), requireNonNullElse(task.priority(), TaskSubmission.DEFAULT_PRIORITY), "/v1/tasks", task);
    }

    public CompletableFuture<PlacementAnswer> submitTask(TaskSubmission task, String idempotencyKey) {
        return requestPlacement(POST, task.id(), "/v1/tasks", task, idempotencyKey);
    }

    /** Creates the task, or changes the one with its id by a move. Does nothing if that is unchanged. */
    public CompletableFuture<PlacementAnswer> putTask(TaskSubmission task) {
        return putTask(task, generateKey());
    }

    public CompletableFuture<PlacementAnswer> putTask(TaskSubmission task, String idempotencyKey) {
        return requestPlacement(HttpMethod.PUT, task.id(), formatTaskTarget(task.id(), ""), task, idempotencyKey);
    }

    /** Like {@link #putTask}, but the origin keeps the replaced version for {@link #revertTask}. */
    public CompletableFuture<PlacementAnswer> putRevertibleTask(TaskSubmission task, String idempotencyKey) {
        return requestPlacement(
                HttpMethod.PUT, task.id(), formatTaskTarget(task.id(), "?revertible=true"), task, idempotencyKey);
    }

    /** Changes the task back to the version that {@link #putRevertibleTask} has replaced. */
    public CompletableFuture<PlacementAnswer> revertTask(String taskId, String idempotencyKey) {
        return requestPlacement(POST, taskId, formatTaskTarget(taskId, "/revert"), null, idempotencyKey);
    }

    /** Makes the origin forget the replaced versions of up to {@link PromoteRequest#MAX_TASK_COUNT} tasks. */
    public CompletableFuture<PromoteAnswer> promoteTasks(List<String> taskIds) {
        return callLeader(POST, "/v1/promote", new PromoteRequest(taskIds), generateKey(), PromoteAnswer.class);
    }

    /** Says what {@link #putTask} would do with each task. Their JSON must fit in {@link ApiLimits#MAX_BODY_BYTES}. */
    public CompletableFuture<DiffAnswer> diffTasks(List<TaskSubmission> tasks) {
        return callLeader(POST, "/v1/diff", new DiffRequest(tasks), generateKey(), DiffAnswer.class);
    }

    /** Predicts where the task fits, without holding capacity. A read-only token suffices. */
    public CompletableFuture<DryRunAnswer> dryRunTask(TaskSubmission task) {
        return callLeader(POST, "/v1/dry-run", task, generateKey(), DryRunAnswer.class);
    }

    /** Throttled like {@link #submitTask(TaskSubmission)}, with the default priority. */
    public CompletableFuture<PlacementAnswer> offloadTask(String taskId) {
        return requestThrottledPlacement(
                taskId, TaskSubmission.DEFAULT_PRIORITY, formatTaskTarget(taskId, "/offload"), null);
    }

    public CompletableFuture<PlacementAnswer> offloadTask(String taskId, String idempotencyKey) {
        return offloadTask(taskId, null, idempotencyKey);
    }

    /** {@code maxPreparationS} is as in {@link MoveRequest}. */
    public CompletableFuture<PlacementAnswer> offloadTask(
            String taskId, @Nullable Double maxPreparationS, String idempotencyKey) {
        return requestMove(taskId, "/offload", maxPreparationS, idempotencyKey);
    }

    /** Moves a task back to this site, its origin. */
    public CompletableFuture<PlacementAnswer> recallTask(String taskId, String idempotencyKey) {
        return recallTask(taskId, null, idempotencyKey);
    }

    public CompletableFuture<PlacementAnswer> recallTask(
            String taskId, @Nullable Double maxPreparationS, String idempotencyKey) {
        return requestMove(taskId, "/recall", maxPreparationS, idempotencyKey);
    }

    /** Starts or ends the drain of {@code machine}, or of the whole site if that is null. */
    public CompletableFuture<DrainStatus> setDraining(
            @Nullable Integer machine, boolean draining, String idempotencyKey) {
        return callLeader(draining ? POST : DELETE, getDrainPath(machine), null, idempotencyKey, DrainStatus.class);
    }

    /** Returns the progress of draining {@code machine}, or the whole site if that is null. */
    public CompletableFuture<DrainStatus> getDrain(@Nullable Integer machine) {
        return queryLeader(getDrainPath(machine), DrainStatus.class);
    }

    public CompletableFuture<ShedAnswer> shedTasks(int taskCount) {
        return shedTasks(taskCount, generateKey());
    }

    public CompletableFuture<ShedAnswer> shedTasks(int taskCount, String idempotencyKey) {
        return shedTasks(taskCount, null, idempotencyKey);
    }

    public CompletableFuture<ShedAnswer> shedTasks(
            int taskCount, @Nullable Double maxPreparationS, String idempotencyKey) {
        return callLeader(
                POST, "/v1/shed", new ShedRequest(taskCount, maxPreparationS), idempotencyKey, ShedAnswer.class);
    }

    public CompletableFuture<TaskStatus> cancelTask(String taskId) {
        return cancelTask(taskId, generateKey());
    }

    public CompletableFuture<TaskStatus> cancelTask(String taskId, String idempotencyKey) {
        flushThrottledRequests(taskId);
        return callLeader(DELETE, formatTaskTarget(taskId, ""), null, idempotencyKey, TaskStatus.class);
    }

    public CompletableFuture<TaskStatus> getTask(String taskId) {
        return queryLeader(formatTaskTarget(taskId, ""), TaskStatus.class);
    }

    /** Returns the tasks of {@link #getTaskListing}. */
    public CompletableFuture<List<TaskStatus>> listTasks() {
        return getTaskListing().thenApply(TaskListing::tasks);
    }

    /** Returns every task that was submitted to this site, fetched page by page. During a takeover it can be incomplete. */
    public CompletableFuture<TaskListing> getTaskListing() {
        return selector == null
                ? fetchListing("/v1/tasks")
                : selector.listTasks(
                        "/v1/tasks", (client, target) -> new SiteClient(client, etag, null).fetchListing(target));
    }

    private CompletableFuture<TaskListing> fetchListing(String target) {
        AtomicBoolean incomplete = new AtomicBoolean();
        Function<TaskListing, List<TaskStatus>> readPage = page -> {
            incomplete.compareAndSet(false, page.incomplete() != null);
            return page.tasks();
        };
        return appendPages(target, TaskListing.class, readPage, TaskListing::nextAfter, new ArrayList<>(), "")
                .thenApply(tasks -> new TaskListing(tasks, null, incomplete.get() ? true : null));
    }

    public CompletableFuture<TaskHistory> getTaskHistory(String taskId) {
        return queryLeader(formatTaskTarget(taskId, "/history"), TaskHistory.class);
    }

    /** Returns the latest output of the task's processes, wherever they ran. It needs an operator's token. */
    public CompletableFuture<TaskLog> getTaskLog(String taskId) {
        return executeCall(createCall(
                GET,
                formatTaskTarget(taskId, "/logs"),
                null,
                generateKey(),
                TaskLog.class,
                RetryPolicy.EACH_NODE_ONCE));
    }

    /** Adds a version of a model, and returns that model's versions. {@code definition} becomes JSON. It needs an admin's token. */
    public CompletableFuture<ModelListing> putModel(String name, Object definition) {
        return callLeader(
                HttpMethod.PUT, "/v1/models/" + encodeId(name), definition, generateKey(), ModelListing.class);
    }

    public CompletableFuture<ModelListing> deleteModel(String name) {
        return callLeader(DELETE, "/v1/models/" + encodeId(name), null, generateKey(), ModelListing.class);
    }

    public CompletableFuture<ModelListing> listModels() {
        return queryLeader("/v1/models", ModelListing.class);
    }

    /** Returns every retained refusal from {@code since} to before {@code until}. A null bound is open. */
    public CompletableFuture<RefusalListing> listRefusals(@Nullable Instant since, @Nullable Instant until) {
        String bounds = (since == null ? "" : "&since=" + since) + (until == null ? "" : "&until=" + until);
        return appendRefusalPages(new RefusalListing(new ArrayList<>(), TaskEvent.FIRST_CURSOR, null), bounds);
    }

    /**
     * Passes each matching event, gap and heartbeat to {@code listener}, on a thread of the transport.
     *
     * @param cursor that of the last event already handled, {@link TaskEvent#FIRST_CURSOR}, or null for now. If the
     *     stream then starts late, its first line is a gap
     */
    public EventSubscription followEvents(@Nullable String cursor, EventFilter filter, Consumer<TaskEvent> listener) {
        if (selector == null) {
            return createSubscriber(null, cursor, filter).apply(listener);
        }
        List<Subscriber> witnesses = selector.listWitnesses().stream()
                .map(witness -> witness.site().createSubscriber(witness.origin(), TaskEvent.FIRST_CURSOR, filter))
                .toList();
        return new TakeoverFollower(witnesses, cursor, listener)
                .followOrigin(site.loop, createSubscriber(null, cursor, filter));
    }

    private Subscriber createSubscriber(@Nullable String origin, @Nullable String cursor, EventFilter filter) {
        return listener ->
                new EventSubscription(site.loop, site.nodes, authorization, origin, cursor, filter, listener);
    }

    public CompletableFuture<SiteStatus> getSite() {
        return queryLeader("/v1/site", SiteStatus.class);
    }

    public CompletableFuture<MachineListing> listMachines() {
        return queryLeader("/v1/machines", MachineListing.class);
    }

    public CompletableFuture<PeerListing> listPeers() {
        return queryLeader("/v1/peers", PeerListing.class);
    }

    /** Returns every task that this site hosts for another origin, fetched page by page. */
    public CompletableFuture<List<GuestListing.Guest>> listGuests() {
        return appendPages(
                "/v1/guests", GuestListing.class, GuestListing::guests, GuestListing::nextAfter, new ArrayList<>(), "");
    }

    public CompletableFuture<HoldListing> listHolds() {
        return queryLeader("/v1/holds", HoldListing.class);
    }

    /** Tells this site that {@code siteId} is permanently stopped. If it is not, a task can run twice. */
    public CompletableFuture<SiteStatus> removeSite(String siteId) {
        return callLeader(DELETE, "/v1/sites/" + encodeId(siteId), null, generateKey(), SiteStatus.class);
    }

    /** Restores a lost quorum from a current voter's log, losing whatever only the missing voters stored. */
    public CompletableFuture<RecoveryAnswer> recoverSite() {
        return recoverSite(RecoveryLoss.NONE);
    }

    /** Restores a lost quorum from the newest reachable log. The site refuses if that loses more than {@code acceptedLoss}. */
    public CompletableFuture<RecoveryAnswer> recoverSite(RecoveryLoss acceptedLoss) {
        RecoveryRequest body = acceptedLoss == RecoveryLoss.NONE ? null : new RecoveryRequest(acceptedLoss);
        return executeCall(createCall(
                POST, "/v1/site/recover", body, generateKey(), RecoveryAnswer.class, RetryPolicy.SEQUENTIAL));
    }

    /** Returns the health of the first node that answers. */
    public CompletableFuture<NodeHealth> getHealth() {
        return executeCall(createHealthCall());
    }

    /** Returns the configuration state of the first node that answers. */
    public CompletableFuture<NodeInfo> getNode() {
        return executeCall(
                createCall(GET, "/v1/node", null, generateKey(), NodeInfo.class, RetryPolicy.EACH_NODE_ONCE));
    }

    /** Calls an idempotent route that is not part of the site's API, on the first node that answers. */
    public <T> CompletableFuture<T> post(String path, Object body, Class<T> responseType) {
        return executeCall(createCall(POST, path, body, generateKey(), responseType, RetryPolicy.EACH_NODE_ONCE));
    }

    private Future<Response> probeNode(int nodeIndex) {
        Call<NodeHealth> call = createHealthCall();
        Future<Response> response = site.nodes
                .get(nodeIndex)
                .sendRequest(() -> call.createRequest(0), call.policy(), /* newConnectionRequired= */ true);
        Future<?> timer =
                site.loop.schedule(() -> response.cancel(false), call.policy().timeoutMs, TimeUnit.MILLISECONDS);
        return response.addListener(_ -> {
            timer.cancel(false);
            if (response.isSuccess()) {
                site.selector.recordSuccess(nodeIndex, response.getNow().leader(), System.nanoTime());
            } else {
                site.selector.recordFailure(nodeIndex, System.nanoTime());
            }
        });
    }

    private <P, T> CompletableFuture<List<T>> appendPages(
            String path,
            Class<P> pageType,
            Function<P, List<T>> getItems,
            Function<P, @Nullable String> getNextAfter,
            List<T> items,
            String encodedAfterId) {
        String target = path + (path.contains("?") ? "&" : "?") + "limit=" + ApiLimits.MAX_PAGE_SIZE + "&after="
                + encodedAfterId;
        return queryLeader(target, pageType).thenCompose(page -> {
            items.addAll(getItems.apply(page));
            String nextAfter = getNextAfter.apply(page);
            return nextAfter == null
                    ? CompletableFuture.completedFuture(items)
                    : appendPages(path, pageType, getItems, getNextAfter, items, encodeText(nextAfter));
        });
    }

    private CompletableFuture<RefusalListing> appendRefusalPages(RefusalListing listing, String bounds) {
        if (listing.nextAfter() == null) {
            return CompletableFuture.completedFuture(listing);
        }
        return queryLeader("/v1/refusals?after=" + listing.nextAfter() + bounds, RefusalListing.class)
                .thenCompose(page -> {
                    listing.refusals().addAll(page.refusals());
                    String retainedSince =
                            page.retainedSince() != null ? page.retainedSince() : listing.retainedSince();
                    return appendRefusalPages(
                            new RefusalListing(listing.refusals(), page.nextAfter(), retainedSince), bounds);
                });
    }

    private CompletableFuture<PlacementAnswer> requestMove(
            String taskId, String suffix, @Nullable Double maxPreparationS, String idempotencyKey) {
        MoveRequest body = maxPreparationS == null ? null : new MoveRequest(maxPreparationS);
        return requestPlacement(POST, taskId, formatTaskTarget(taskId, suffix), body, idempotencyKey);
    }

    private CompletableFuture<PlacementAnswer> requestPlacement(
            HttpMethod method, String taskId, String target, @Nullable Object body, String idempotencyKey) {
        flushThrottledRequests(taskId);
        return convertUnknownOutcome(taskId, callLeader(method, target, body, idempotencyKey, PlacementAnswer.class));
    }

    /** Only for a generated key: a caller's key may repeat a request that was placed, so a refusal could be false. */
    private CompletableFuture<PlacementAnswer> requestThrottledPlacement(
            String taskId, int priority, String target, @Nullable Object body) {
        String key = generateKey();
        if (selector != null && !selector.isOriginPreferred()) {
            return requestPlacement(POST, taskId, target, body, key);
        }
        CompletableFuture<PlacementAnswer> result = new CompletableFuture<>();
        CallExecution<PlacementAnswer> execution = new CallExecution<>(
                createCall(POST, target, body, key, PlacementAnswer.class, RetryPolicy.FAILOVER), site, result);
        site.loop.execute(() -> execution.startThrottled(
                taskId,
                priority,
                PlacementAnswer.createUnsentRefusal(taskId, OVERLOADED),
                answer -> !OVERLOADED.equals(answer.reason())));
        // Not hedged, since the throttle could refuse a request that a witness has placed.
        ActingOriginSelector sites = selector;
        return convertUnknownOutcome(
                taskId,
                sites == null
                        ? result
                        : result.exceptionallyCompose(failure -> sites.callWitnesses(
                                target, createSender(POST, body, key, PlacementAnswer.class), failure)));
    }

    private void flushThrottledRequests(String taskId) {
        site.loop.execute(() -> site.throttle.flushRequests(taskId));
    }

    private static CompletableFuture<PlacementAnswer> convertUnknownOutcome(
            String taskId, CompletableFuture<PlacementAnswer> result) {
        return result.exceptionallyCompose(failure ->
                (failure instanceof CompletionException ? failure.getCause() : failure) instanceof ApiException e
                                && e.isOutcomeUnknown()
                        ? CompletableFuture.completedFuture(PlacementAnswer.createUnknown(
                                taskId, e.getProblem().detail()))
                        : CompletableFuture.failedFuture(failure));
    }

    private <T> CompletableFuture<T> queryLeader(String target, Class<T> responseType) {
        return callLeader(GET, target, null, generateKey(), responseType);
    }

    private <T> CompletableFuture<T> callLeader(
            HttpMethod method, String target, @Nullable Object body, String key, Class<T> responseType) {
        if (selector == null || !TaskIds.isTaskRoute(target)) {
            return executeCall(createCall(method, target, body, key, responseType, RetryPolicy.FAILOVER));
        }
        var _ = ApiLimits.checkIdempotencyKey(key);
        return selector.callActingOrigin(target, createSender(method, body, key, responseType));
    }

    /** Returns what sends one copy of a call to one site, with the target for that site. */
    private <T> BiFunction<SiteClient, String, CompletableFuture<T>> createSender(
            HttpMethod method, @Nullable Object body, String key, Class<T> responseType) {
        return (client, target) ->
                new SiteClient(client, etag, null).callLeader(method, target, body, key, responseType);
    }

    private Call<NodeHealth> createHealthCall() {
        return createCall(GET, "/livez", null, generateKey(), NodeHealth.class, RetryPolicy.EACH_NODE_ONCE);
    }

    private <T> Call<T> createCall(
            HttpMethod method,
            String target,
            @Nullable Object body,
            String key,
            Class<T> responseType,
            RetryPolicy policy) {
        return new Call<>(
                method, target, body, authorization, ApiLimits.checkIdempotencyKey(key), etag, responseType, policy);
    }

    private <T> CompletableFuture<T> executeCall(Call<T> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        site.loop.execute(new CallExecution<>(call, site, result)::start);
        return result;
    }

    private static String getDrainPath(@Nullable Integer machine) {
        return machine == null ? "/v1/site/drain" : "/v1/machines/" + machine + "/drain";
    }

    private String generateKey() {
        return keyPrefix + keyCount.incrementAndGet();
    }

    private static String formatTaskTarget(String taskId, String suffix) {
        String encodedId = encodeId(taskId);
        return TaskIds.isSafeInPath(taskId)
                ? "/v1/tasks/" + encodedId + suffix
                : "/v1/task" + suffix + "?id=" + encodedId;
    }

    static String encodeId(String id) {
        return encodeText(ApiLimits.checkName("id", id));
    }

    private static String encodeText(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }
}
