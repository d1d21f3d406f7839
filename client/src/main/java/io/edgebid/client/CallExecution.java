package io.edgebid.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.edgebid.api.ApiException;
import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.Problem;
import io.edgebid.api.ProblemType;
import io.edgebid.api.json.InvalidInputException;
import io.edgebid.api.json.Json;
import io.edgebid.client.NodeConnections.Response;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.concurrent.Future;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Attempts one call on a site's nodes until the first definite answer or the deadline. Runs on one event loop. */
final class CallExecution<T> implements RetryLoop.Environment {
    /** How long attempts stay open past the deadline. Closing them can cost an overloaded node a handshake. */
    private static final long LINGER_NANOS = MILLISECONDS.toNanos(1_000);

    /** Each node decides these by itself, so another one may have executed the same request. */
    private static final Set<String> NODE_REJECTIONS = Stream.of(
                    ProblemType.UNAUTHORIZED,
                    ProblemType.FORBIDDEN,
                    ProblemType.ROUTE_NOT_FOUND,
                    ProblemType.METHOD_NOT_ALLOWED,
                    ProblemType.REQUEST_TIMEOUT,
                    ProblemType.BODY_TOO_LARGE,
                    ProblemType.TOO_MANY_REQUESTS)
            .map(ProblemType::getUri)
            .collect(Collectors.toUnmodifiableSet());

    private final Call<T> call;
    private final EventLoop loop;
    private final List<NodeConnections> nodes;
    private final NodeSelector selector;
    private final RequestThrottle throttle;
    private final CompletableFuture<T> result;
    private final long startNanos = System.nanoTime();
    private final List<Future<Response>> openAttempts = new ArrayList<>(1);
    private final RetryLoop retryLoop;

    private @Nullable Future<?> deadlineTimer;
    /** The attempts that were sent and not rejected. Each may take effect. */
    private int unrejectedCount;

    private boolean sent;
    private String lastFailure = "no response";
    /** A node's own explanation, which says more than another node's connection error. */
    private @Nullable Problem serverProblem;

    CallExecution(Call<T> call, SiteConnections site, CompletableFuture<T> result) {
        this.call = call;
        this.loop = site.loop;
        this.nodes = site.nodes;
        this.selector = site.selector;
        this.throttle = site.throttle;
        this.result = result;
        this.retryLoop = new RetryLoop(call.policy(), selector, site.detector, site, this);
    }

    void start() {
        startDeadlineTimer();
        retryLoop.startAttempt();
    }

    /** Starts the call when the site's {@link RequestThrottle} admits it, or else completes it with {@code refusal}. */
    void startThrottled(String taskId, int priority, T refusal, Predicate<T> isServed) {
        startDeadlineTimer();
        throttle.enqueueRequest(
                taskId,
                priority,
                startNanos,
                () -> {
                    retryLoop.startAttempt();
                    return result.handle((value, failure) -> failure == null && isServed.test(value));
                },
                () -> {
                    result.complete(refusal);
                    finish();
                });
    }

    private void startDeadlineTimer() {
        long remainingNanos = MILLISECONDS.toNanos(call.policy().timeoutMs) - getAgeNanos();
        // Unlike the timer's task, its listener also runs when closing the transport cancels the timer.
        deadlineTimer = loop.schedule(() -> {}, remainingNanos, NANOSECONDS).addListener(_ -> finish());
    }

    @Override
    public void sendAttempt(int nodeIndex) {
        Future<Response> response = nodes.get(nodeIndex)
                .sendRequest(this::createRequest, call.policy(), /* newConnectionRequired= */ false);
        openAttempts.add(response);
        response.addListener(_ -> finishAttempt(nodeIndex, response));
    }

    /** Returns null once the call has failed, since its caller may have made later changes that this one would undo. */
    private @Nullable Request createRequest() {
        long ageMs = NANOSECONDS.toMillis(getAgeNanos());
        if (ageMs >= call.policy().timeoutMs) {
            // After a pause of this process, a connection can be ready before the timer has run.
            finish();
        }
        if (result.isCompletedExceptionally()) {
            return null;
        }
        unrejectedCount++;
        sent = true;
        return call.createRequest(ageMs);
    }

    @Override
    public boolean isFinished() {
        return result.isDone() || loop.isShuttingDown();
    }

    @Override
    public void onExhausted() {
        finish();
    }

    private void finishAttempt(int nodeIndex, Future<Response> response) {
        openAttempts.remove(response);
        boolean stale = response.cause() instanceof NodeConnections.StaleConnectionException;
        if (response.isSuccess()) {
            try {
                acceptResponse(nodeIndex, response.getNow());
            } catch (InvalidInputException e) {
                recordFailure(nodeIndex, e.getMessage());
            }
        } else if (!stale
                && !response.isCancelled()
                && !(response.cause() instanceof NodeConnections.UnsentRequestException)) {
            recordFailure(nodeIndex, response.cause().getMessage());
        }
        if (mayBeRunning()) {
            finish();
        }
        retryLoop.finishAttempt(nodeIndex, /* repeatable= */ stale);
        // Losing attempts stay open until their response or the deadline, so that their connections can be reused.
        if (result.isDone() && openAttempts.isEmpty()) {
            finish();
        }
    }

    /** Returns whether an operation that must not run twice has been sent to a node, which has not rejected it. */
    private boolean mayBeRunning() {
        return call.policy() == RetryPolicy.SEQUENTIAL && unrejectedCount > 0;
    }

    private void acceptResponse(int nodeIndex, Response response) {
        if (response.status() == 200) {
            Class<T> type = call.responseType();
            T value = type == Response.class ? type.cast(response) : parseBody(response, type);
            retryLoop.recordSuccess(nodeIndex, response.leader());
            result.complete(value);
            return;
        }
        Problem problem = parseBody(response, Problem.class);
        if (response.status() >= 500 || !recordRejection(problem)) {
            serverProblem = problem;
            recordFailure(nodeIndex, problem.detail());
        } else {
            result.completeExceptionally(new ApiException(problem));
        }
    }

    /** Returns whether the 4xx status of {@code problem} shows that the call has changed nothing. */
    private boolean recordRejection(Problem problem) {
        unrejectedCount--;
        return unrejectedCount == 0
                || call.method().equals(HttpMethod.GET)
                || !NODE_REJECTIONS.contains(problem.type());
    }

    private void recordFailure(int nodeIndex, @Nullable String cause) {
        selector.recordFailure(nodeIndex, System.nanoTime());
        lastFailure = nodes.get(nodeIndex).getUrl() + ": " + cause;
    }

    private void finish() {
        if (!result.isDone()) {
            String detail = serverProblem != null
                    ? serverProblem.detail()
                    : (nodes.size() == 1 || mayBeRunning()
                                    ? "the node did not answer ("
                                    : "no node of the site answered (")
                            + lastFailure + ")" + (sent ? "" : PlacementAnswer.UNSENT_DETAIL_SUFFIX);
            result.completeExceptionally(new ApiException(ProblemType.UNAVAILABLE.createProblem(detail)));
        }
        retryLoop.cancelTimer();
        if (deadlineTimer != null) {
            deadlineTimer.cancel(false);
        }
        if (result.isCompletedExceptionally() && !call.method().equals(HttpMethod.GET)) {
            // A request that is still in a socket's buffer must not arrive after the caller's next change.
            closeAttempts();
        } else if (!openAttempts.isEmpty() && !loop.isShuttingDown()) {
            var _ = loop.schedule(this::closeAttempts, LINGER_NANOS, NANOSECONDS);
        }
    }

    private void closeAttempts() {
        while (!openAttempts.isEmpty()) {
            openAttempts.removeLast().cancel(false);
        }
    }

    private long getAgeNanos() {
        return System.nanoTime() - startNanos;
    }

    private static <V> V parseBody(Response response, Class<V> type) {
        return Json.parse(response.body(), type, "response body", Json.UnknownKeys.IGNORE);
    }
}
