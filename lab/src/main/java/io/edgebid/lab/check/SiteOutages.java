package io.edgebid.lab.check;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.json.InvalidInputException;
import io.edgebid.api.json.Json;
import io.edgebid.core.model.Site;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.record.RunMetadata.QuorumOutage;
import io.edgebid.lab.record.RunRecord;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.scenario.MachineSelector;
import io.edgebid.lab.scenario.WorkloadEvent.Heal;
import io.edgebid.lab.scenario.WorkloadEvent.Isolate;
import io.edgebid.lab.scenario.WorkloadEvent.Kill;
import io.edgebid.lab.scenario.WorkloadEvent.MachineFault;
import io.edgebid.lab.scenario.WorkloadEvent.Pause;
import io.edgebid.lab.scenario.WorkloadEvent.Restart;
import io.edgebid.lab.scenario.WorkloadEvent.Resume;
import io.edgebid.lab.scenario.WorkloadEvent.SlowFault;
import io.edgebid.node.replication.GroupSize;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/** When each machine of one site was down or cut off, and when that left the site without a quorum. */
final class SiteOutages {
    /** The record does not say when a restarted process is up, so it counts as down for at most this long. */
    private static final long MAX_STARTUP_US = 5_000_000;
    /** Entries that were committed just before a fault may be applied this much later. */
    static final long MAX_APPLY_DELAY_US = 500_000;

    private final int processCount;
    private final List<MachineOutage> machineOutages = new ArrayList<>();
    private final List<Outage> quorumOutages = new ArrayList<>();

    /** {@code process} is the lowest machine of the process that failed. */
    record MachineOutage(int machine, int process, boolean isVoter, boolean isCrash, Outage outage) {
        long getRejoinUs() {
            return Math.min(Interval.NEVER, outage.endUs() + (isCrash ? MAX_STARTUP_US : 0));
        }
    }

    /** {@code faults} are those of the whole city, in order of application. */
    SiteOutages(CitySite site, List<HistoryLine> faults, RunRecord record) {
        processCount = Math.min(countMachines(site), computeProcessLimit(record));
        for (int index = 0; index < faults.size(); index++) {
            HistoryLine line = faults.get(index);
            if (line.event() instanceof MachineFault fault
                    && fault.site().equals(site.id())
                    && !(fault instanceof Resume || fault instanceof SlowFault)) {
                for (int machine : listMachines(line, fault)) {
                    // A restart first kills the process if it is alive.
                    Outage outage = fault instanceof Restart
                            ? new Outage(line.scheduledUs(), Outage.getAppliedUs(line), Outage.getAppliedUs(line))
                            : Outage.of(faults, index, later -> isRepair(later, fault, machine));
                    boolean isCrash = fault instanceof Kill || fault instanceof Restart;
                    machineOutages.add(new MachineOutage(
                            machine, getProcess(line, fault, machine), isVoter(line, fault, machine), isCrash, outage));
                }
            }
        }
        List<QuorumOutage> observedOutages = record.metadata().quorumOutages();
        if (observedOutages == null) {
            findQuorumOutages(record.ledgers().getOrDefault(site.id(), List.of()));
        } else {
            observedOutages.stream()
                    .filter(outage -> outage.site().equals(site.id()))
                    .forEach(this::addObservedOutage);
        }
    }

    private static int countMachines(CitySite site) {
        return site.machines().stream().mapToInt(MachineGroup::count).sum();
    }

    /** A run has one limit on the processes of a site, which the record shows only in their total. Above six it does not matter. */
    private static int computeProcessLimit(RunRecord record) {
        int limit = Site.MIN_VOTER_COUNT;
        while (limit < GroupSize.SIX.getVoterCount()
                && countProcesses(record, limit) < record.metadata().processCount()) {
            limit++;
        }
        return limit;
    }

    private static int countProcesses(RunRecord record, int limit) {
        return record.city().sites().stream()
                .mapToInt(site -> Math.min(countMachines(site), limit))
                .sum();
    }

    List<MachineOutage> getMachineOutages() {
        return machineOutages;
    }

    List<Outage> getQuorumOutages() {
        return quorumOutages;
    }

    private List<Integer> listMachines(HistoryLine line, MachineFault fault) {
        List<Integer> machines = line.appliedFault().machines();
        if (machines == null) {
            throw new InvalidInputException("history: machines is missing in " + Json.toText(fault));
        }
        return machines;
    }

    /** A process is represented by its lowest machine, and the voters of a whole site by the initial ones. */
    private boolean isVoter(HistoryLine line, MachineFault fault, int machine) {
        if (fault.rack() != null) {
            return requireNonNullElse(line.appliedFault().voters(), List.of()).contains(machine);
        }
        if (fault.machine() == MachineSelector.Role.ALL) {
            return machine < GroupSize.forNodeCount(processCount).getVoterCount();
        }
        return requireNonNullElse(line.appliedFault().wasVoter(), false) && machine == getProcess(line, fault, machine);
    }

    private int getProcess(HistoryLine line, MachineFault fault, int machine) {
        return fault.rack() != null || fault.machine() == MachineSelector.Role.ALL
                ? machine
                : Collections.min(listMachines(line, fault));
    }

    private boolean isRepair(HistoryLine line, MachineFault fault, int machine) {
        if (fault instanceof Isolate) {
            return line.event() instanceof Heal;
        }
        return line.event() instanceof MachineFault repair
                && (repair instanceof Restart || (repair instanceof Resume && fault instanceof Pause))
                && repair.site().equals(fault.site())
                && listMachines(line, repair).contains(machine);
    }

    /**
     * An observation relies on the nodes' own view of who votes, so it counts only as far as the history explains it. It
     * must begin with more failed processes than the site tolerates, or with one while the site recovers from the previous outage, and it ends
     * at most {@link #MAX_STARTUP_US} after the last repair.
     */
    private void addObservedOutage(QuorumOutage observed) {
        Interval causes = new Interval(observed.startUs() - MAX_STARTUP_US, observed.startUs());
        long failedProcessCount = machineOutages.stream()
                .filter(machine -> machine.outage().overlaps(causes))
                .mapToInt(MachineOutage::process)
                .distinct()
                .count();
        boolean recovering = quorumOutages.stream().anyMatch(outage -> outage.overlaps(causes));
        if (failedProcessCount > (recovering ? 0 : getToleratedCount())) {
            List<Outage> outages = machineOutages.stream()
                    .map(MachineOutage::outage)
                    .sorted(Comparator.comparingLong(Outage::scheduledUs))
                    .toList();
            long endUs = Math.min(observed.endUs(), Outage.extendDeadline(causes.startUs(), MAX_STARTUP_US, outages));
            quorumOutages.add(new Outage(observed.startUs(), Math.min(observed.leaderEndUs(), endUs), endUs));
        }
    }

    /** Returns how many processes may fail at once without ending the quorum. */
    int getToleratedCount() {
        return processCount < Site.MIN_VOTER_COUNT
                ? 0
                : GroupSize.forNodeCount(processCount).getFailureTolerance();
    }

    private void findQuorumOutages(List<LedgerLine> ledger) {
        List<MachineOutage> voterOutages =
                machineOutages.stream().filter(MachineOutage::isVoter).toList();
        long[] boundariesUs = voterOutages.stream()
                .flatMapToLong(voter -> LongStream.of(voter.outage().scheduledUs(), voter.getRejoinUs()))
                .distinct()
                .sorted()
                .toArray();
        // A crashed voter votes again only once a quorum admits it, or once all voters are back.
        Set<Integer> crashedVoters = new HashSet<>();
        for (int index = 0; index + 1 < boundariesUs.length; index++) {
            long startUs = boundariesUs[index];
            long appliedUs = startUs;
            Set<Integer> missingVoters = new HashSet<>();
            for (MachineOutage voter : voterOutages) {
                if (voter.outage().scheduledUs() <= startUs && startUs < voter.getRejoinUs()) {
                    appliedUs = Math.max(appliedUs, voter.outage().appliedUs());
                    missingVoters.add(voter.machine());
                    if (voter.isCrash()) {
                        crashedVoters.add(voter.machine());
                    }
                }
            }
            if (!missingVoters.isEmpty()) {
                missingVoters.addAll(crashedVoters);
            }
            if (missingVoters.size() > getToleratedCount()) {
                // A commit proves a quorum: a dead voter was replaced, or a restarted one has rejoined.
                long endUs =
                        Math.min(boundariesUs[index + 1], findFirstChangeUs(ledger, appliedUs + MAX_APPLY_DELAY_US));
                quorumOutages.add(new Outage(startUs, appliedUs, endUs));
            } else {
                crashedVoters.clear();
            }
        }
    }

    private static long findFirstChangeUs(List<LedgerLine> ledger, long afterUs) {
        return ledger.stream()
                .mapToLong(LedgerLine::timeUs)
                .filter(timeUs -> timeUs > afterUs)
                .findFirst()
                .orElse(Interval.NEVER);
    }
}
