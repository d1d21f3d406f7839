package io.edgebid.node.server;

import io.edgebid.core.model.Timing;
import io.edgebid.node.platform.Disk;
import io.edgebid.node.platform.JitWarmUp;
import io.edgebid.node.proto.LogFileRecord;
import io.edgebid.node.storage.WriteAheadLog;
import java.io.IOException;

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
}
