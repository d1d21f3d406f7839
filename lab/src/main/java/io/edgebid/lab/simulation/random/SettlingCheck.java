package io.edgebid.lab.simulation.random;

import io.edgebid.core.ledger.CapacityChange;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Timing;
import io.edgebid.lab.check.DueMoves;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.recorder.ExecutionLine;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.simulation.SimulatedCity;
import io.edgebid.lab.simulation.SimulationListener;
import io.edgebid.node.platform.EventQueue;
import java.util.List;

/** Once requests and faults have ended, requires that the sites make the moves that are due, and then stop moving. */
final class SettlingCheck implements SimulationListener {
    /** Longer than the cooldown, which is the period of a task that oscillates between sites. */
    private static final long IDLE_NANOS = Timing.fromMillis(1000.0 * (RandomScenario.MAX_COOLDOWN_S + 2));

    private static final long TIMEOUT_NANOS = Timing.fromMillis(60_000);
    /** A drain stops its tasks a few at a time. */
    private static final int MAX_WAVE_COUNT = 10;

    private static final long POLL_INTERVAL_NANOS = Timing.fromMillis(2000);

    private final SimulatedCity city;
    private final long maxStopNanos;
    private long lastMoveNanos;

    SettlingCheck(SimulatedCity city, long maxStopNanos) {
        this.city = city;
        this.maxStopNanos = maxStopNanos;
    }

    /** A cutover is not over until its state has arrived, which can be long after its winner committed the capacity. */
    @Override
    public void onExecutionLine(NodeId node, ExecutionLine line) {
        if (line.event() == ExecutionLine.Event.START || line.reason() == ExecutionLine.Reason.SUSPENDED) {
            lastMoveNanos = city.getEvents().getNowNanos();
        }
    }

    /** A winner commits the capacity long before a task that is slow to stop starts there. */
    @Override
    public void onLedgerLine(NodeId node, LedgerLine line) {
        if (line.event() == CapacityChange.Kind.COMMIT) {
            lastMoveNanos = city.getEvents().getNowNanos();
        }
    }

    /** Advances time until the city has settled, and returns the failures if it does not. */
    List<String> runUntilSettled(List<HistoryLine> history) {
        EventQueue events = city.getEvents();
        long deadlineNanos = events.getNowNanos() + TIMEOUT_NANOS + MAX_WAVE_COUNT * maxStopNanos;
        while (true) {
            List<String> failures = listFailures(history);
            if (failures.isEmpty() || events.getNowNanos() >= deadlineNanos) {
                return failures;
            }
            events.advanceTime(POLL_INTERVAL_NANOS);
        }
    }

    List<String> listFailures(List<HistoryLine> history) {
        return city.getEvents().getNowNanos() - lastMoveNanos < IDLE_NANOS + maxStopNanos
                ? List.of("oscillation: a task still moved at " + lastMoveNanos / 1000 + " us")
                : DueMoves.listDueMoves(new RunIndex(city.createRecord(history))).stream()
                        .map("move_overdue: "::concat)
                        .toList();
    }
}
