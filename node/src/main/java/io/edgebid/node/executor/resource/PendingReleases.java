package io.edgebid.node.executor.resource;

import io.edgebid.node.config.ProcessExecutorConfig.Model;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The memory that the worker has given up and a process still has: that of an unloading server or a cancelled preparation.
 * Whatever starts on that machine afterwards may count on it, and so waits. Used only on the event loop.
 */
public final class PendingReleases {
    public static final String WAIT_REASON = "a model server on its machine has not yet freed its memory";

    private final Set<Release> releases = new HashSet<>();

    private record Release(int machine, CompletableFuture<?> end) {}

    /** Returns how long a task waits. A server may use its whole stop timeout, and the kernel then frees its memory. */
    public static long computeTimeoutMs(int stopTimeoutMs, Model model) {
        return stopTimeoutMs + Math.round(model.getStartupTimeoutS() * 1000);
    }

    /** {@code end} completes on the event loop. */
    public void addRelease(int machine, CompletableFuture<?> end) {
        Release release = new Release(machine, end);
        releases.add(release);
        var _ = end.thenRun(() -> releases.remove(release));
    }

    /** Completes once the releases that are pending now have ended. Later ones cannot delay it. */
    public CompletableFuture<?> whenFree(int machine) {
        return CompletableFuture.allOf(releases.stream()
                .filter(release -> release.machine() == machine)
                .map(Release::end)
                .toArray(CompletableFuture<?>[]::new));
    }
}
