package io.edgebid.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.edgebid.api.EventType;
import io.edgebid.api.TaskEvent;
import io.edgebid.api.json.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Adds the events of an acting witness to its origin's stream, while that is silent or says that it lacks them. They follow a gap, and
 * have the origin's last cursor, since a witness's own cursors mean nothing there. Thread-safe.
 */
final class TakeoverFollower {
    /** Two heartbeats are missing then, and no witness acts yet. */
    private static final long SUSPICION_TIMEOUT_NANOS = MILLISECONDS.toNanos(2_500);

    private static final long REVIEW_INTERVAL_MS = 500;

    /** Opens one site's stream for a listener. */
    interface Subscriber extends Function<Consumer<TaskEvent>, EventSubscription> {}

    private final List<Subscriber> witnesses;
    private final Consumer<TaskEvent> listener;
    private final List<EventSubscription> witnessStreams = new ArrayList<>();
    private String originCursor;
    private long lineNanos = System.nanoTime();
    private long incompleteNanos = lineNanos - SUSPICION_TIMEOUT_NANOS;
    private boolean closed;

    TakeoverFollower(List<Subscriber> witnesses, @Nullable String cursor, Consumer<TaskEvent> listener) {
        this.witnesses = witnesses;
        this.originCursor = cursor == null ? TaskEvent.FIRST_CURSOR : cursor;
        this.listener = listener;
    }

    /** Returns the origin's subscription, whose end also ends those at the witnesses. */
    EventSubscription followOrigin(ScheduledExecutorService loop, Subscriber origin) {
        EventSubscription stream = origin.apply(this::handleOriginLine);
        Future<?> timer = loop.scheduleWithFixedDelay(
                () -> reviewWitnessStreams(stream), REVIEW_INTERVAL_MS, REVIEW_INTERVAL_MS, MILLISECONDS);
        var _ = stream.getCompletion().whenComplete((_, _) -> {
            timer.cancel(false);
            close();
        });
        return stream;
    }

    private synchronized void handleOriginLine(TaskEvent line) {
        lineNanos = System.nanoTime();
        originCursor = line.cursor();
        if (line.type() == EventType.HEARTBEAT && TaskEvent.INCOMPLETE_REASON.equals(line.reason())) {
            incompleteNanos = lineNanos;
        }
        listener.accept(line);
    }

    private synchronized void reviewWitnessStreams(EventSubscription originStream) {
        long nowNanos = System.nanoTime();
        if (closed
                || (nowNanos - lineNanos < SUSPICION_TIMEOUT_NANOS
                        && nowNanos - incompleteNanos >= SUSPICION_TIMEOUT_NANOS)) {
            closeWitnessStreams();
        } else if (witnessStreams.isEmpty()) {
            // A witness that does not act answers 503, so its subscription only retries.
            witnesses.forEach(witness -> witnessStreams.add(witness.apply(new WitnessListener(originStream))));
        }
    }

    private synchronized void close() {
        closed = true;
        closeWitnessStreams();
    }

    private void closeWitnessStreams() {
        witnessStreams.forEach(EventSubscription::close);
        witnessStreams.clear();
    }

    private final class WitnessListener implements Consumer<TaskEvent> {
        private final EventSubscription originStream;
        private boolean started;

        WitnessListener(EventSubscription originStream) {
            this.originStream = originStream;
        }

        @Override
        public void accept(TaskEvent line) {
            synchronized (TakeoverFollower.this) {
                try {
                    if (!closed) {
                        passLine(line);
                    }
                } catch (Throwable e) {
                    originStream.failSubscription(e);
                }
            }
        }

        private void passLine(TaskEvent line) {
            // The witness's own gap means that its leader has changed.
            if (!started || line.type() == EventType.GAP) {
                started = true;
                listener.accept(
                        TaskEvent.createMarker(EventType.GAP, originCursor, line.time(), TaskEvent.TAKEOVER_REASON));
            }
            if (line.type() != EventType.GAP) {
                listener.accept(
                        Json.extractObject(Json.mergeObjects(line, Map.of("cursor", originCursor)), TaskEvent.class));
            }
        }
    }
}
