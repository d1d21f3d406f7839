package io.edgebid.gateway.chat;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.edgebid.api.ApiException;
import io.edgebid.api.Outcome;
import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.json.Json;
import io.edgebid.gateway.protocol.AdapterConnections;
import io.edgebid.gateway.protocol.AdapterEndpoint;
import io.edgebid.gateway.protocol.ApiError;
import io.edgebid.gateway.protocol.ChoiceBuilder;
import io.edgebid.gateway.protocol.ReplyAttempt;
import io.edgebid.gateway.protocol.ReplyEvent;
import io.edgebid.gateway.protocol.ReplyRequest;
import io.edgebid.gateway.protocol.TextLine;
import io.edgebid.gateway.routing.TaskDirectory;
import io.edgebid.gateway.routing.TaskRoute;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One chat completion. It keeps the text that it has passed on, and asks each new execution of its task to continue from
 * there. Confined to its client's event loop.
 */
final class ChatExchange implements TaskDirectory.Watcher {
    private static final Logger LOG = LoggerFactory.getLogger(ChatExchange.class);

    /** A request that crashes its server would otherwise crash each machine to which its task moves. */
    private static final int MAX_FAILURE_COUNT = 3;

    private static final int MIN_RETRY_DELAY_MS = 20;
    private static final int MAX_RETRY_DELAY_MS = 1000;
    private static final int KEEP_ALIVE_INTERVAL_S = 15;

    /** Bounds the bit set of a conversation's busy tasks. */
    private static final int MAX_TASK_INDEX = 20_000;

    private final ChatService service;
    private final AdapterConnections connections;
    private final ChatRequest request;
    private final ChatModel model;
    private final ClientResponse response;
    private final EventLoop loop;
    private final String replyId = "chatcmpl-" + UUID.randomUUID().toString().replace("-", "");
    private final ReplyWriter writer;
    private final ChoiceBuilder prefix = new ChoiceBuilder(0);
    private int tokenCount;

    private ConversationTasks.Task task;
    /** Executions with a lower token have stopped, or have rejected this gateway. */
    private long minFencingToken;

    private boolean submissionDue;
    private boolean awaitsPermit;
    private boolean hasPermit;
    private boolean submitting;
    /** This exchange has submitted the task, and has not yet seen it ready. */
    private boolean ownsUnreadyTask;

    private @Nullable ReplyAttempt attempt;
    /** Since the last part. */
    private int failureCount;

    private int retryDelayMs = MIN_RETRY_DELAY_MS;
    private long retryNanos = System.nanoTime();
    private long waitStartNanos = System.nanoTime();
    /** No part has come since {@code pauseStartNanos}: the time of the request, or of an interruption. */
    private boolean paused = true;

    private long pauseStartNanos = System.nanoTime();
    private @Nullable Future<?> retryTimer;
    private @Nullable Future<?> keepAliveTimer;
    private boolean silent = true;
    private boolean finished;

    ChatExchange(
            ChatService service,
            AdapterConnections connections,
            ChatRequest request,
            ChatModel model,
            ClientResponse response) {
        this.service = service;
        this.connections = connections;
        this.request = request;
        this.model = model;
        this.response = response;
        this.loop = response.getLoop();
        this.writer = new ReplyWriter(request, replyId, response);
        this.task = service.tasks.claimFirstTask(request);
    }

    void startExchange() {
        response.setCallbacks(writer::flushParts, this::handleDisconnection);
        service.directory.setWatcher(task.getId(), this);
        keepAliveTimer = loop.scheduleWithFixedDelay(
                () -> {
                    if (silent) {
                        writer.sendKeepAlive();
                    }
                    silent = true;
                },
                KEEP_ALIVE_INTERVAL_S,
                KEEP_ALIVE_INTERVAL_S,
                SECONDS);
        advanceExchange();
    }

    @Override
    public void onRouteChanged(String taskId, boolean cancelled) {
        loop.execute(() -> {
            if (finished || !taskId.equals(task.getId())) {
                return;
            }
            if (cancelled && (attempt != null || minFencingToken > 0)) {
                failExchange(new ApiError(503, "task_cancelled", "an operator has cancelled the task " + taskId));
            } else {
                retryNanos = System.nanoTime();
                advanceExchange();
            }
        });
    }

    /** Takes the next step that the task's route allows. */
    private void advanceExchange() {
        TaskRoute route = service.directory.findRoute(task.getId());
        if (attempt != null && route != null && route.fencingToken() > attempt.fencingToken) {
            endAttempt(/* stopped= */ true);
        }
        if (finished || attempt != null || submitting) {
            return;
        }
        long nowNanos = System.nanoTime();
        if (route != null && route.failureCount() >= MAX_FAILURE_COUNT) {
            abandonTask(new ApiError(
                    502, "server_failed", "the model's server keeps failing; see the history of " + task.getId()));
        } else if (nowNanos - waitStartNanos >= SECONDS.toNanos(model.getReadyTimeoutS())) {
            abandonTask(new ApiError(
                    504,
                    "task_not_ready",
                    "the task %s was not reachable within %d s".formatted(task.getId(), model.getReadyTimeoutS())));
        } else if (nowNanos - retryNanos < 0) {
            scheduleStep(retryNanos - nowNanos);
        } else if (route == null || submissionDue) {
            submitTaskInTurn();
        } else if (route.readyEndpoint() != null && route.fencingToken() >= minFencingToken) {
            startAttempt(route.fencingToken(), route.readyEndpoint());
        } else {
            scheduleStep(MILLISECONDS.toNanos(MAX_RETRY_DELAY_MS));
        }
    }

    /** Meanwhile, the exchange still follows the task's route and its own timeout. */
    private void submitTaskInTurn() {
        if (hasPermit) {
            hasPermit = false;
            submitTask();
            return;
        }
        scheduleStep(MILLISECONDS.toNanos(MAX_RETRY_DELAY_MS));
        if (!awaitsPermit) {
            awaitsPermit = true;
            service.submissions.requestPermit(this, () -> loop.execute(this::usePermit));
        }
    }

    private void usePermit() {
        awaitsPermit = false;
        hasPermit = true;
        advanceExchange();
        if (hasPermit) {
            hasPermit = false;
            service.submissions.releasePermit();
        }
    }

    private void submitTask() {
        submitting = true;
        ownsUnreadyTask = true;
        String taskId = task.getId();
        var _ = service.site
                .putTask(model.createSubmission(taskId, request.model(), service.formatParameters(taskId, model)))
                .whenCompleteAsync(this::handleAnswer, loop);
    }

    private void handleAnswer(@Nullable PlacementAnswer answer, @Nullable Throwable failure) {
        submitting = false;
        service.submissions.releasePermit();
        if (finished) {
            handleDisconnection();
            return;
        }
        if (answer == null) {
            LOG.warn("the site has rejected task {}: {}", task.getId(), String.valueOf(failure));
            Throwable cause = failure == null || failure instanceof ApiException ? failure : failure.getCause();
            failExchange(new ApiError(
                    502,
                    "task_rejected",
                    "the site has rejected the task: " + (cause == null ? "" : cause.getMessage())));
        } else if (answer.outcome() == Outcome.PLACED) {
            submissionDue = false;
            // The events may lag behind the answer.
            boolean known = service.directory.findRoute(task.getId()) != null;
            retryNanos = System.nanoTime() + MILLISECONDS.toNanos(known ? 0 : MAX_RETRY_DELAY_MS);
            advanceExchange();
        } else {
            switch (requireNonNullElse(answer.reason(), "")) {
                case "unknown_model" -> failExchange(ChatService.createModelError(request.model()));
                case "no_capacity", "no_site_within_limit", "no_forwarding_uplink" -> useIdleTask();
                default -> retryLater();
            }
        }
    }

    /** Idle conversations must not keep a city's capacity from active ones. */
    private void useIdleTask() {
        ConversationTasks.Task idleTask = service.tasks.claimIdleTask(request);
        if (idleTask != null) {
            switchTask(idleTask);
        } else if (tokenCount > 0) {
            retryLater();
        } else {
            failExchange(new ApiError(503, "no_capacity", "no site has room for this model; retry later"));
        }
    }

    private void switchTask(ConversationTasks.Task next) {
        service.directory.removeWatcher(task.getId(), this);
        service.tasks.releaseTask(task, null);
        task = next;
        minFencingToken = 0;
        submissionDue = false;
        ownsUnreadyTask = false;
        service.directory.setWatcher(task.getId(), this);
        advanceExchange();
    }

    private void startAttempt(long fencingToken, String endpointText) {
        AdapterEndpoint endpoint = AdapterEndpoint.parseEndpoint(endpointText);
        if (endpoint == null) {
            abandonTask(new ApiError(
                    400,
                    "the model " + Json.toText(request.model()) + " does not have the adapter openai",
                    "model",
                    "model_not_supported"));
            return;
        }
        ownsUnreadyTask = false;
        attempt = new ReplyAttempt(fencingToken, this::handleText, this::handleEvent, this::handleAttemptEnd);
        attempt.sendRequest(
                connections,
                endpoint,
                service.deriveAuthorization(task.getId()),
                new ReplyRequest(replyId, prefix.build().delta(), tokenCount),
                request.body());
    }

    private void handleText(TextLine text) {
        prefix.addText(text);
        writer.writeText(text);
        recordProgress(text.tokenCount());
    }

    private void handleEvent(ReplyEvent event) {
        if (event.part() != null) {
            prefix.addDelta(event.part().delta());
            writer.writePart(event.part());
            recordProgress(requireNonNullElse(event.tokenCount(), tokenCount));
        } else if (event.rest() != null) {
            endPause();
            finishExchange();
            writer.writeRest(event.rest(), event.usage());
        } else if (event.error() != null) {
            handleFailure(event.error());
        } else if (event.interrupted() != null) {
            endAttempt(/* stopped= */ true);
            advanceExchange();
        }
    }

    private void recordProgress(int newTokenCount) {
        endPause();
        tokenCount = newTokenCount;
        failureCount = 0;
        retryDelayMs = MIN_RETRY_DELAY_MS;
        silent = false;
        // The unsent parts repeat the end of the prefix, so a client's speed must not decide whether its reply fits.
        long sizeBytes = prefix.getSizeBytes();
        if (sizeBytes > ReplyRequest.MAX_REPLY_BYTES || !response.reserveMemory(sizeBytes + writer.getUnsentBytes())) {
            failExchange(new ApiError(503, "overloaded", "the gateway has no memory for the rest of the reply"));
        }
    }

    private void endPause() {
        if (paused) {
            paused = false;
            long durationNanos = System.nanoTime() - pauseStartNanos;
            if (tokenCount == 0) {
                service.metrics.recordFirstToken(durationNanos);
            } else {
                service.metrics.recordPause(durationNanos);
            }
        }
    }

    private void handleAttemptEnd(int status) {
        switch (status) {
            case 200 -> handleFailure(new ApiError(502, "server_failed", "the model's server keeps failing"));
            // The task has the key of a gateway with another token.
            case 401, 410 -> {
                submissionDue = status == 401;
                endAttempt(/* stopped= */ true);
                advanceExchange();
            }
            // Another gateway uses the task, and probably the next ones too.
            case 409 -> {
                attempt = null;
                switchTask(service.tasks.claimTask(request, (2 * task.index() + 1) % MAX_TASK_INDEX));
            }
            default -> {
                attempt = null;
                retryLater();
            }
        }
    }

    private void handleFailure(ApiError error) {
        if (!error.hasServerStatus() || ++failureCount == MAX_FAILURE_COUNT) {
            failExchange(error);
        } else {
            endAttempt(/* stopped= */ false);
            retryLater();
        }
    }

    private void endAttempt(boolean stopped) {
        if (attempt != null) {
            attempt.closeAttempt();
            minFencingToken = attempt.fencingToken + (stopped ? 1 : 0);
            attempt = null;
            waitStartNanos = System.nanoTime();
            pauseStartNanos = paused ? pauseStartNanos : waitStartNanos;
            paused = true;
        }
    }

    private void retryLater() {
        retryNanos = System.nanoTime()
                + MILLISECONDS.toNanos(ThreadLocalRandom.current().nextInt(retryDelayMs / 2, retryDelayMs));
        retryDelayMs = Math.min(MAX_RETRY_DELAY_MS, 2 * retryDelayMs);
        advanceExchange();
    }

    private void scheduleStep(long delayNanos) {
        cancelTimer(retryTimer);
        retryTimer = loop.schedule(this::advanceExchange, delayNanos, NANOSECONDS);
    }

    /** Only a task whose adapter runs ends by itself. */
    private void abandonTask(ApiError error) {
        LOG.warn("cancelling task {}: {}", task.getId(), error.message());
        var _ = service.site.cancelTask(task.getId());
        failExchange(error);
    }

    /** A task whose server never loads would otherwise restart for ever. */
    private void handleDisconnection() {
        finishExchange();
        TaskRoute route = service.directory.findRoute(task.getId());
        if (ownsUnreadyTask && !submitting && (route == null || route.readyEndpoint() == null)) {
            var _ = service.site.cancelTask(task.getId());
        }
    }

    private void failExchange(ApiError error) {
        finishExchange();
        response.sendError(error);
    }

    private void finishExchange() {
        if (!finished) {
            finished = true;
            cancelTimer(retryTimer);
            cancelTimer(keepAliveTimer);
            service.submissions.cancelRequest(this);
            service.directory.removeWatcher(task.getId(), this);
            service.tasks.releaseTask(task, attempt == null ? null : request.conversation());
            endAttempt(/* stopped= */ false);
        }
    }

    private static void cancelTimer(@Nullable Future<?> timer) {
        if (timer != null) {
            timer.cancel(false);
        }
    }
}
