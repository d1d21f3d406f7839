package io.edgebid.lab.check;

import io.edgebid.lab.record.RunRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Runs the check of every promise. */
public final class Checker {
    private Checker() {}

    public static List<Violation> findViolations(RunRecord record) {
        return findViolations(new RunIndex(record));
    }

    /** Returns the violations in order of time. */
    public static List<Violation> findViolations(RunIndex run) {
        List<Violation> violations = new ArrayList<>();
        new CapacityCheck(run, violations::add).checkRun();
        new MemoryCheck(run, violations::add).checkRun();
        new SingleOwnerCheck(run, violations::add).checkRun();
        new DurabilityCheck(run, violations::add).checkRun();
        new ContinuityCheck(run, violations::add).checkRun();
        new FailoverCheck(run, violations::add).checkRun();
        new StateCheck(run, violations::add).checkRun();
        new AnswerCheck(run, violations::add).checkRun();
        new HoldExpiryCheck(run, violations::add).checkRun();
        new ServiceCheck(run, violations::add).checkRun();
        new PolicyCheck(run, violations::add).checkRun();
        violations.sort(Comparator.comparingLong(Violation::timeUs));
        return violations;
    }
}
