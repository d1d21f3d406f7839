package io.edgebid.lab.check;

import io.edgebid.core.ledger.CapacityChange;
import io.edgebid.core.model.Resources;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.scenario.SiteUsage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A hold or a commitment, from the ledger line that creates it to the one that replaces or releases it.
 *
 * @param endLine null if the record has none
 */
public record Reservation(
        String site, LedgerLine line, @Nullable LedgerLine endLine) {
    /** The changes of one log entry are recorded within this time. */
    private static final long MAX_ENTRY_DURATION_US = 1000;

    /** Returns the reservations of one ledger in log order. */
    static List<Reservation> parseLedger(String site, List<LedgerLine> lines) {
        List<Reservation> reservations = new ArrayList<>();
        Map<String, LedgerLine> nextLineById = new HashMap<>();
        for (LedgerLine line : lines.reversed()) {
            LedgerLine nextLine = nextLineById.put(line.id(), line);
            if (line.event() != CapacityChange.Kind.RELEASE) {
                reservations.add(new Reservation(site, line, nextLine));
            }
        }
        return reservations.reversed();
    }

    /**
     * Returns whether consecutive lines give a task's reservation a new id, as when it changes machine or gives its uplink
     * to forwarding. That is no admission, and keeps the cause.
     */
    static boolean isReplacedBy(@Nullable LedgerLine previous, LedgerLine line) {
        return previous != null
                && previous.event() == CapacityChange.Kind.RELEASE
                && line.event() == CapacityChange.Kind.COMMIT
                && previous.machine() != null
                && previous.cause() == line.cause()
                && isSameTaskAndEntry(previous, line);
    }

    static boolean isSameTaskAndEntry(LedgerLine previous, LedgerLine line) {
        return previous.task().equals(line.task())
                && Math.abs(line.timeUs() - previous.timeUs()) <= MAX_ENTRY_DURATION_US;
    }

    static Resources getResources(LedgerLine line) {
        return new Resources(line.acceleratorSlots(), line.memoryMib(), line.uplinkMbps());
    }

    static boolean hasValidMachine(LedgerLine line, SiteUsage usage) {
        Integer machine = line.machine();
        return machine == null
                ? line.acceleratorSlots() == 0 && line.memoryMib() == 0
                : machine >= 0 && machine < usage.getMachineCount();
    }

    public boolean isHold() {
        return line.event() == CapacityChange.Kind.HOLD;
    }

    public long getStartUs() {
        return line.timeUs();
    }

    public long getEndUs() {
        return endLine == null ? Interval.NEVER : endLine.timeUs();
    }

    /** Returns whether it began before {@code earlier} ended, or in the same log entry. */
    boolean continues(Reservation earlier) {
        return getStartUs() - MAX_ENTRY_DURATION_US <= earlier.getEndUs();
    }

    boolean isCommittedDuring(Interval interval) {
        return !isHold() && getStartUs() <= interval.startUs() && getEndUs() >= interval.endUs();
    }

    boolean isConfirmedHold() {
        return isHold() && endLine != null && endLine.event() == CapacityChange.Kind.COMMIT;
    }

    /** Returns whether it belongs to a move of a running task that no request names. */
    boolean isUnrequested() {
        return Move.isBackground(line.cause()) || line.cause() == LedgerLine.Cause.MAKE_ROOM;
    }

    public boolean isForwarding() {
        return line.machine() == null;
    }

    public boolean isOnMachineOf(Execution execution) {
        return site.equals(execution.site()) && Objects.equals(line.machine(), execution.machine());
    }
}
