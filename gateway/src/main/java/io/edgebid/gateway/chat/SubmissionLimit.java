package io.edgebid.gateway.chat;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Limits a gateway's open submissions. Every waiting conversation would otherwise repeat its own each second, and thousands of
 * those keep a slow site from answering any. Thread-safe.
 */
final class SubmissionLimit {
    /** About 2,500 a second at the usual wait, which is more than a leader places. */
    static final int MAX_OPEN_COUNT = 256;

    private final Map<Object, Runnable> callbacksByOwner = new LinkedHashMap<>();
    private int openCount;

    /** Runs {@code onPermitted} in turn, now or on the thread of a later {@link #releasePermit}, which must follow it. */
    void requestPermit(Object owner, Runnable onPermitted) {
        synchronized (this) {
            if (openCount == MAX_OPEN_COUNT) {
                callbacksByOwner.put(owner, onPermitted);
                return;
            }
            openCount++;
        }
        onPermitted.run();
    }

    /** Does nothing unless {@code owner} is waiting. */
    synchronized void cancelRequest(Object owner) {
        callbacksByOwner.remove(owner);
    }

    void releasePermit() {
        Runnable next = takeNextCallback();
        if (next != null) {
            next.run();
        }
    }

    private synchronized @Nullable Runnable takeNextCallback() {
        Iterator<Runnable> callbacks = callbacksByOwner.values().iterator();
        if (!callbacks.hasNext()) {
            openCount--;
            return null;
        }
        Runnable next = callbacks.next();
        callbacks.remove();
        return next;
    }
}
