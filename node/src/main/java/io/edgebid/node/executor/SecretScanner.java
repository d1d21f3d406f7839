package io.edgebid.node.executor;

import io.edgebid.core.model.Timing;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hides the secrets that are generated or replaced in a shared directory while the node runs, also from running tasks. */
record SecretScanner(TaskFileSystem fileSystem, Watchdog watchdog) {
    private static final Logger LOG = LoggerFactory.getLogger(SecretScanner.class);
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final long MIN_SCAN_INTERVAL = Timing.fromMillis(1000);
    private static final long RETRY_DELAY = Timing.fromMillis(10_000);
    /** Limits the scans of a large directory to 1% of a core. */
    private static final int INTERVAL_PER_SCAN_TIME = 100;

    void start() {
        Thread.ofPlatform().daemon().name("secret-scanner").start(() -> {
            Map<Path, Long> dueNanosByShare = new HashMap<>();
            fileSystem.listWritableShares().forEach(share -> dueNanosByShare.put(share, System.nanoTime()));
            while (!watchdog.isClosed()) {
                dueNanosByShare.replaceAll((share, due) -> System.nanoTime() - due < 0 ? due : scanShare(share));
                LockSupport.parkNanos(MIN_SCAN_INTERVAL);
            }
        });
    }

    /** Returns the earliest time of the next scan. */
    private long scanShare(Path share) {
        try {
            long creatorPid = watchdog.armTimer();
            long startCpuNanos = THREADS.getCurrentThreadCpuTime();
            // It looks at what the tasks see, where a secret that is already hidden does not appear.
            List<Path> paths = fileSystem.listSecrets(Path.of("/proc/" + creatorPid + "/root"), share);
            long cpuNanos = THREADS.getCurrentThreadCpuTime() - startCpuNanos;
            for (Path path : paths) {
                watchdog.addMount(path, MountKind.HIDDEN);
                Namespaces.runInNamespaceOf(creatorPid, Namespaces.createHideCommand(path, Files.isDirectory(path)));
            }
            return System.nanoTime() + INTERVAL_PER_SCAN_TIME * cpuNanos;
        } catch (IOException e) {
            if (!watchdog.isClosed()) {
                LOG.warn("cannot hide the secrets in {} from tasks: {}", share, e.getMessage());
            }
            return System.nanoTime() + RETRY_DELAY;
        }
    }
}
