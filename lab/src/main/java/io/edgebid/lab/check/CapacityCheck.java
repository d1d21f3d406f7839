package io.edgebid.lab.check;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.ledger.CapacityChange;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Site;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.scenario.DeviceLoad;
import io.edgebid.lab.scenario.SiteUsage;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** P1: holds and commitments stay within the declared capacity, and every execution has a commitment. */
record CapacityCheck(RunIndex run, Consumer<Violation> violations) {
    void checkRun() {
        run.getDeclarations().checkLedgers((site, sink) -> new LedgerReplay(site, sink)::applyLine, violations);
        for (TaskTimeline task : run.getTasks()) {
            task.executions().forEach(execution -> checkCommitments(task, execution));
        }
    }

    private void checkCommitments(TaskTimeline task, Execution execution) {
        Submit submit = task.findSubmit();
        Resources demand = submit == null ? Resources.ZERO : submit.getResources();
        checkCoverage(task, execution, demand, "its resources", reservation -> reservation.isOnMachineOf(execution));
        if (submit != null
                && submit.getForwardingResources().uplinkMbps() > 0
                && !execution.site().equals(submit.site())) {
            checkCoverage(
                    task,
                    execution,
                    submit.getForwardingResources(),
                    "forwarding_mbps at its origin",
                    reservation ->
                            reservation.isForwarding() && reservation.site().equals(submit.site()));
        }
    }

    private void checkCoverage(
            TaskTimeline task,
            Execution execution,
            Resources demand,
            String demandName,
            Predicate<Reservation> isAtLocation) {
        long coveredUntilUs = execution.startUs();
        for (Reservation reservation : task.reservations()) {
            if (!reservation.isHold()
                    && isAtLocation.test(reservation)
                    && !hasNegativeAmount(
                            Reservation.getResources(reservation.line()).minus(demand))
                    && reservation.getStartUs() <= coveredUntilUs + run.getClockErrorUs()) {
                if (reservation.getEndUs() + run.getClockErrorUs() >= execution.endUs()) {
                    return;
                }
                coveredUntilUs = Math.max(coveredUntilUs, reservation.getEndUs());
            }
        }
        violations.accept(Rule.EXECUTION_WITHOUT_COMMITMENT.createViolation(
                coveredUntilUs,
                execution.site(),
                task.id(),
                "ran on " + execution.formatLocation() + " until " + execution.endUs() + " us with no commitment of "
                        + demandName));
    }

    private static boolean hasNegativeAmount(Resources resources) {
        return resources.acceleratorSlots() < 0 || resources.memoryMib() < 0 || resources.uplinkMbps() < 0;
    }

    /** Checks one site's ledger a line at a time, in log order. */
    private static final class LedgerReplay {
        private final String site;
        private final SiteUsage usage;
        private final ServerWeights weights = new ServerWeights();
        private final DeviceMemoryUsage deviceMemory;
        private final Consumer<Violation> violations;
        private final Map<String, LedgerLine> lastLineById = new HashMap<>();
        /** What each machine had free before the current log entry began to change the current task. */
        private final Map<@Nullable Integer, Resources> earlierFreeByMachine = new HashMap<>();

        private long earlierFreeUplinkMbps;
        private @Nullable LedgerLine lastLine;

        LedgerReplay(Site site, Consumer<Violation> violations) {
            this.site = site.id();
            this.usage = new SiteUsage(site);
            this.deviceMemory = new DeviceMemoryUsage(site);
            this.violations = violations;
        }

        void applyLine(LedgerLine line) {
            Resources amount = Reservation.getResources(line);
            if (!Reservation.hasValidMachine(line, usage) || hasNegativeAmount(amount)) {
                reportViolation(Rule.INVALID_LEDGER_CHANGE, line, "has " + amount + " on machine " + line.machine());
                return;
            }
            LedgerLine previous = lastLineById.put(line.id(), line);
            checkDevices(previous, line);
            checkDeviceMemory(previous, line);
            saveEarlierRoom(line);
            if (!isValidTransition(previous, line)) {
                reportViolation(
                        Rule.INVALID_LEDGER_CHANGE,
                        line,
                        "follows " + (previous == null ? "no hold or commit" : previous.event()));
            }
            if (previous != null && previous.event() != CapacityChange.Kind.RELEASE) {
                usage.release(
                        previous.machine(), Reservation.getResources(previous).plus(weights.accountLine(previous, -1)));
                if (line.event() == CapacityChange.Kind.RELEASE && !amount.equals(Reservation.getResources(previous))) {
                    reportViolation(
                            Rule.INVALID_LEDGER_CHANGE,
                            line,
                            "returns " + amount + " of " + Reservation.getResources(previous));
                }
            }
            if (line.event() != CapacityChange.Kind.RELEASE) {
                Resources demand = amount.plus(weights.accountLine(line, 1));
                if (isOvercommit(line, demand)) {
                    reportViolation(
                            Rule.OVERCOMMIT,
                            line,
                            "takes " + demand + " on machine " + line.machine() + ", which has "
                                    + usage.getFreeResources(line.machine()) + " free");
                }
                usage.allocate(line.machine(), demand);
            }
        }

        /** A reservation keeps its devices from its first line to its release. */
        private void checkDevices(@Nullable LedgerLine previous, LedgerLine line) {
            if (line.machine() == null) {
                return;
            }
            DeviceLoad load = usage.getDeviceLoad(line.machine());
            if (previous == null) {
                if (!keepsDevices(line) && !load.canTake(line.listDevices(), line.acceleratorSlots())) {
                    reportViolation(
                            Rule.OVERCOMMIT,
                            line,
                            "takes %d slots on the devices %s of machine %d, which do not have them free"
                                    .formatted(line.acceleratorSlots(), line.listDevices(), line.machine()));
                }
                load.addSlots(line.listDevices(), line.acceleratorSlots());
            } else if (!previous.listDevices().equals(line.listDevices())) {
                reportViolation(Rule.INVALID_LEDGER_CHANGE, line, "had the devices " + previous.listDevices());
            } else if (line.event() == CapacityChange.Kind.RELEASE) {
                load.addSlots(line.listDevices(), -line.acceleratorSlots());
            }
        }

        private void checkDeviceMemory(@Nullable LedgerLine previous, LedgerLine line) {
            long freedMib = previous == null || previous.event() == CapacityChange.Kind.RELEASE
                    ? 0
                    : deviceMemory.accountLine(previous, -1);
            if (line.machine() == null || line.event() == CapacityChange.Kind.RELEASE) {
                return;
            }
            long takenMib = deviceMemory.accountLine(line, 1);
            long freeMib = deviceMemory.getFreeMib(line.machine(), line.listDevices());
            if (takenMib > freedMib && freeMib < 0 && !keepsDevices(line)) {
                reportViolation(
                        Rule.OVERCOMMIT,
                        line,
                        "takes %d MiB on the devices %s of machine %d, which have %d MiB free"
                                .formatted(takenMib, line.listDevices(), line.machine(), freeMib + takenMib));
            }
        }

        /** A running task whose uplink changes gets a new reservation, on devices that may no longer be declared. */
        private boolean keepsDevices(LedgerLine line) {
            return lastLine != null
                    && lastLine.event() == CapacityChange.Kind.RELEASE
                    && Reservation.isSameTaskAndEntry(lastLine, line)
                    && Objects.equals(lastLine.machine(), line.machine())
                    && lastLine.listDevices().equals(line.listDevices())
                    && lastLine.acceleratorSlots() == line.acceleratorSlots();
        }

        private void saveEarlierRoom(LedgerLine line) {
            if (lastLine == null || !Reservation.isSameTaskAndEntry(lastLine, line)) {
                earlierFreeByMachine.clear();
                earlierFreeUplinkMbps = usage.getFreeResources(null).uplinkMbps();
            }
            lastLine = line;
            Resources free = usage.getFreeResources(line.machine());
            earlierFreeByMachine.putIfAbsent(
                    line.machine(), new Resources(free.acceleratorSlots(), free.memoryMib(), earlierFreeUplinkMbps));
        }

        /** After a capacity was lowered, a task may keep what it had, but must not add to the excess. */
        private boolean isOvercommit(LedgerLine line, Resources demand) {
            Resources earlierExcess =
                    Resources.ZERO.getExcessOver(requireNonNull(earlierFreeByMachine.get(line.machine())));
            return hasNegativeAmount(
                    usage.getFreeResources(line.machine()).plus(earlierExcess).minus(demand));
        }

        private static boolean isValidTransition(@Nullable LedgerLine previous, LedgerLine line) {
            return switch (line.event()) {
                case HOLD -> previous == null;
                case COMMIT -> previous == null || previous.event() == CapacityChange.Kind.HOLD;
                case RELEASE -> previous != null && previous.event() != CapacityChange.Kind.RELEASE;
            };
        }

        private void reportViolation(Rule rule, LedgerLine line, String problem) {
            violations.accept(rule.createViolation(
                    line.timeUs(),
                    site,
                    line.task(),
                    line.event() + " of reservation " + line.id() + " at log_index " + line.logIndex() + " "
                            + problem));
        }
    }
}
