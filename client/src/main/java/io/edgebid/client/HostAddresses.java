package io.edgebid.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The last known addresses of one host. The system's resolver can block for tens of seconds, so lookups run on threads
 * of their own, one at a time. Thread-safe.
 */
final class HostAddresses {
    private record Lookup(long startNanos, CompletableFuture<Void> completion) {}

    private final String host;
    private final Executor lookupExecutor;
    private final boolean literal;
    private volatile List<InetAddress> addresses;
    private Lookup latestLookup = new Lookup(0, CompletableFuture.completedFuture(null));

    /** Starts the first lookup, so that those of a site's nodes overlap. */
    HostAddresses(String host, Executor lookupExecutor) {
        this.host = host;
        this.lookupExecutor = lookupExecutor;
        addresses = parseLiteral(host);
        literal = isKnown();
        if (!literal) {
            var _ = startOrJoinLookup();
        }
    }

    boolean isKnown() {
        return !addresses.isEmpty();
    }

    /**
     * Looks the host up. If that fails, or has not ended {@code timeoutMs} after its start, the result is the last known
     * addresses, and without any an {@link UnknownHostException}.
     */
    Future<List<InetAddress>> resolveAddresses(EventLoop loop, long timeoutMs) {
        if (literal) {
            return loop.newSucceededFuture(addresses);
        }
        Lookup lookup = startOrJoinLookup();
        Promise<List<InetAddress>> result = loop.newPromise();
        long remainingNanos = lookup.startNanos() + MILLISECONDS.toNanos(timeoutMs) - System.nanoTime();
        // Unlike the timer's task, its listener also runs when closing the transport cancels the timer.
        loop.schedule(() -> {}, remainingNanos, NANOSECONDS)
                .addListener(_ -> completeResult(result, "the name server does not answer"));
        // Past the timeout, callbacks would only accumulate on a lookup that hangs.
        if (remainingNanos > 0) {
            var _ = lookup.completion()
                    .whenCompleteAsync(
                            (_, failure) -> completeResult(result, failure == null ? null : failure.getMessage()),
                            loop);
        }
        return result;
    }

    private void completeResult(Promise<List<InetAddress>> result, @Nullable String failure) {
        if (isKnown()) {
            result.trySuccess(addresses);
        } else {
            result.tryFailure(new UnknownHostException("cannot resolve " + host + ": " + failure));
        }
    }

    private synchronized Lookup startOrJoinLookup() {
        if (latestLookup.completion().isDone()) {
            CompletableFuture<Void> completion = new CompletableFuture<>();
            latestLookup = new Lookup(System.nanoTime(), completion);
            lookupExecutor.execute(() -> {
                try {
                    addresses = List.of(InetAddress.getAllByName(host));
                    completion.complete(null);
                } catch (UnknownHostException | RuntimeException e) {
                    completion.completeExceptionally(e);
                }
            });
        }
        return latestLookup;
    }

    private static List<InetAddress> parseLiteral(String host) {
        try {
            return List.of(InetAddress.ofLiteral(host));
        } catch (IllegalArgumentException _) {
            return List.of();
        }
    }
}
