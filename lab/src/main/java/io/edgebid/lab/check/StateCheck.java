package io.edgebid.lab.check;

import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A task that declares a state never starts from a wrong one, and a planned move carries its last one. */
record StateCheck(RunIndex run, Consumer<Violation> violations) {
    void checkRun() {
        for (TaskTimeline task : run.getTasks()) {
            Submit submit = task.findSubmit();
            List<Execution> executions = task.executions();
            for (int index = 0; submit != null && index < executions.size(); index++) {
                Execution execution = executions.get(index);
                if (!execution.state().valid()) {
                    reportViolation(Rule.STATE_CORRUPT, execution, "from bytes that were never its state");
                } else if (index > 0) {
                    checkHandover(submit, executions.get(index - 1), execution);
                }
            }
        }
    }

    private void checkHandover(Submit submit, Execution source, Execution target) {
        Long finalVersion = source.state().finalVersion();
        Long restoredVersion = target.state().restoredVersion();
        if (source.stopReason() == Reason.SUSPENDED
                && finalVersion != null
                && !finalVersion.equals(restoredVersion)
                && !mayHaveLostFinalState(submit.site(), source, target)) {
            reportViolation(
                    Rule.STATE_OUTDATED,
                    target,
                    "from version " + restoredVersion + " of its " + submit.getStateBytes()
                            + " bytes of state, although a planned move stopped it at version " + finalVersion + " on "
                            + source.formatLocation());
        }
    }

    /** A final state is on one machine at first, and then at one site. A fault anywhere else excuses no loss. */
    private boolean mayHaveLostFinalState(String origin, Execution source, Execution target) {
        Interval handover = new Interval(Math.min(source.stopUs(), target.startUs()), target.startUs())
                .extendBy(FaultTimeline.MAX_LEASE_US, run.getClockErrorUs());
        return Stream.concat(
                        run.getFaults().listMachineOutages(source.site(), source.machine()).stream(),
                        run.getFaults().listDisconnections(origin, source.site()).stream())
                .anyMatch(outage -> outage.overlaps(handover));
    }

    private void reportViolation(Rule rule, Execution execution, String problem) {
        violations.accept(rule.createViolation(
                execution.startUs(),
                execution.site(),
                execution.task(),
                "started on " + execution.formatLocation() + " " + problem));
    }
}
