package io.edgebid.node.server;

import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.validation.InvalidFrameException;
import java.util.Arrays;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the errors that a node survives. Each kind has its own rate limit, so invalid frames cannot hide a defect. */
final class RecoverableErrorLog implements Consumer<RuntimeException> {
    private static final Logger LOG = LoggerFactory.getLogger(RecoverableErrorLog.class);

    private final RateLimitedLog invalidFrameLog;
    private final RateLimitedLog defectLog;

    RecoverableErrorLog(EventLoop loop) {
        invalidFrameLog = new RateLimitedLog(loop, LOG::warn);
        defectLog = new RateLimitedLog(loop, LOG::error);
    }

    @Override
    public void accept(RuntimeException error) {
        if (error instanceof InvalidFrameException) {
            invalidFrameLog.accept(String.valueOf(error.getMessage()));
        } else {
            defectLog.accept("a defect ended this node's term as leader: " + error + " at "
                    + Arrays.toString(error.getStackTrace()));
        }
    }
}
