package io.edgebid.node.server;

import io.edgebid.node.platform.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Limits messages that a remote peer can cause, and keeps each on one line. Called on the event loop. */
final class RateLimitedLog implements Consumer<String> {
    private static final int MAX_MESSAGES_PER_INTERVAL = 10;
    private static final int INTERVAL_SECONDS = 10;

    private final EventLoop loop;
    private final Consumer<String> log;
    private long messageCount;

    RateLimitedLog(EventLoop loop, Consumer<String> log) {
        this.loop = loop;
        this.log = log;
    }

    @Override
    public void accept(String message) {
        if (messageCount++ == 0) {
            loop.schedule(TimeUnit.SECONDS.toNanos(INTERVAL_SECONDS), this::endInterval);
        }
        if (messageCount <= MAX_MESSAGES_PER_INTERVAL) {
            log.accept(message.replaceAll("\\p{Cntrl}", "?"));
        }
    }

    private void endInterval() {
        if (messageCount > MAX_MESSAGES_PER_INTERVAL) {
            log.accept("omitted " + (messageCount - MAX_MESSAGES_PER_INTERVAL) + " more messages in " + INTERVAL_SECONDS
                    + " s");
        }
        messageCount = 0;
    }
}
