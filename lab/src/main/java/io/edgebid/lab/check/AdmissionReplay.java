package io.edgebid.lab.check;

import io.edgebid.core.ledger.CapacityChange;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Site;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks one site's ledger against its policy and its drains, a line at a time, in log order. */
final class AdmissionReplay {
    private final RunIndex run;
    private final String site;
    private final Consumer<Violation> violations;
    private final Set<String> reservationIds = new HashSet<>();
    private final Map<String, Submit> returningTasksByHoldId = new HashMap<>();
    /** The machines that the current task has released in the current log entry, and so had been admitted to. */
    private final Set<@Nullable Integer> releasedMachines = new HashSet<>();

    private SiteLoad load;
    private @Nullable LedgerLine previous;

    AdmissionReplay(RunIndex run, Site site, Consumer<Violation> violations) {
        this.run = run;
        this.site = site.id();
        this.violations = violations;
        this.load = new SiteLoad(site);
    }

    void applyLine(LedgerLine line) {
        Resources amount = Reservation.getResources(line);
        if (line.event() == CapacityChange.Kind.RELEASE) {
            // A return is in progress, prepared or not, until its own capacity or its forwarding uplink is released.
            returningTasksByHoldId.values().removeIf(submit -> submit.task().equals(line.task()));
        }
        if (previous != null && !Reservation.isSameTaskAndEntry(previous, line)) {
            releasedMachines.clear();
        }
        if (line.event() == CapacityChange.Kind.RELEASE) {
            load = load.plus(line.origin(), Resources.ZERO.minus(amount));
            releasedMachines.add(line.machine());
        } else if (reservationIds.add(line.id())) {

            Integer machine = line.machine();
            if (machine != null && !Reservation.isReplacedBy(previous, line) && !isHoldForChangeOfMachine(line)) {
                checkPolicy(line);
            }
            if (machine != null && !releasedMachines.contains(machine)) {
                checkDrain(machine, line);
            }
            load = load.plus(line.origin(), amount);
        }
        previous = line;
    }

    /** A drain holds slots and memory on another machine of the site for a task that is still committed there. */
    private boolean isHoldForChangeOfMachine(LedgerLine line) {
        return line.event() == CapacityChange.Kind.HOLD
                && line.uplinkMbps() == 0
                && run.getTask(line.task()).reservations().stream()
                        .anyMatch(reservation -> reservation.site().equals(site)
                                && !reservation.isForwarding()
                                && reservation.isCommittedDuring(new Interval(line.timeUs(), line.timeUs())));
    }

    private void checkDrain(int machine, LedgerLine line) {
        Interval admission =
                new Interval(line.timeUs(), line.timeUs()).extendBy(run.getClockErrorUs(), run.getClockErrorUs());
        if (run.getDrains().isDraining(site, machine, admission)) {
            reportViolation(Rule.ADMISSION_WHILE_DRAINING, line, "on machine " + machine + ", which was draining");
        }
    }

    private void checkPolicy(LedgerLine line) {
        Submit submit = run.getTask(line.task()).findSubmit();
        if (submit == null) {
            return;
        }
        Rule rule = load.withReturningTasks(returningTasksByHoldId.values()).findBrokenRule(submit, line.cause());
        if (rule != null) {
            reportViolation(
                    rule,
                    line,
                    "with %s of %s in use, %s of it for other origins"
                            .formatted(load.used(), load.capacity(), load.hosted()));
        }
        if (line.cause() == LedgerLine.Cause.RETURN && line.event() == CapacityChange.Kind.HOLD) {
            returningTasksByHoldId.put(line.id(), submit);
        }
    }

    private void reportViolation(Rule rule, LedgerLine line, String circumstance) {
        violations.accept(rule.createViolation(
                line.timeUs(), site, line.task(), "was admitted at log_index " + line.logIndex() + " " + circumstance));
    }
}
