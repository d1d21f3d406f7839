package io.edgebid.node.server;

import io.edgebid.core.model.Timing;
import io.edgebid.node.platform.Disk;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.JitWarmUp;
import io.edgebid.node.proto.LogFileRecord;
import io.edgebid.node.storage.WriteAheadLog;
import java.io.IOException;
import java.util.concurrent.Semaphore;

/** Appends to a scratch log, since {@link ProtocolWarmUp} uses no real file and a quiet site may commit too seldom. */
final class DiskWarmUp {
    private static final String FILE_NAME = "warm-up.tmp";

    /** On a disk that takes longer, the compiler's time is negligible beside the syncs. */
    private static final long TIMEOUT = Timing.fromMillis(500);

    private DiskWarmUp() {}

    static void exerciseLog(Disk disk) throws IOException {
        long startNanos = System.nanoTime();
        try (WriteAheadLog log = WriteAheadLog.createFile(disk, FILE_NAME, /* initialRecordCount= */ 0)) {
            for (int round = 0; round < JitWarmUp.ROUND_COUNT && System.nanoTime() - startNanos < TIMEOUT; round++) {
                log.appendRecord(LogFileRecord.getDefaultInstance());
            }
        }
        disk.deleteFile(FILE_NAME);
    }

    /** A follower first uses the log's thread when a burst slows its syncs, which is the worst time to start one. */
    static void exerciseLogThread(EventLoop loop) {
        Semaphore finished = new Semaphore(0);
        JitWarmUp.repeatRounds(_ -> {
            loop.executeLogWrite(() -> {}, finished::release);
            finished.acquireUninterruptibly();
        });
    }
}
