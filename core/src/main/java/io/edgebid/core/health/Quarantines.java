package io.edgebid.core.health;

import io.edgebid.core.leader.EventWriter;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.ledger.Capacity;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.EventDetails;
import io.edgebid.core.proto.EventKind;
import io.edgebid.core.proto.FailureLocation;
import io.edgebid.core.proto.HealthMessage;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.MachineHealth;
import io.edgebid.core.proto.Reservation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The machines and slots of this site that take no tasks, until an execution works there. To find out, each machine
 * gets a trial at intervals: one new task, which has no stream or state to lose.
 */
public final class Quarantines {
    /** A failed trial delays one task by about a second, so they become rarer, down to one in 4 minutes. */
    private static final long FIRST_TRIAL_DELAY = Timing.fromMillis(30_000);

    private static final int MAX_DOUBLING_COUNT = 3;

    private record Schedule(long dueNanos, int trialCount) {}

    private final LeaderContext context;
    private final WorkerLeases workers;
    private final EventWriter events;
    private final Capacity capacity;
    /** A new leader starts each schedule again. */
    private final Map<Integer, Schedule> schedulesByMachine = new HashMap<>();

    public Quarantines(LeaderContext context, WorkerLeases workers, EventWriter events) {
        this.context = context;
        this.workers = workers;
        this.events = events;
        this.capacity = context.getLedger().getCapacity();
    }

    /** Forgets the slots that are no longer declared, which no trial could reach. */
    public void start() {
        for (MachineHealth health : capacity.listMachineHealth()) {
            List<Integer> declared = health.getQuarantinedSlotsList().stream()
                    .filter(slot -> slot < getSlotCount(health.getMachine()))
                    .toList();
            if (!isDeclared(health.getMachine())) {
                writeHealth(MachineHealth.newBuilder().setMachine(health.getMachine()));
            } else if (declared.size() < health.getQuarantinedSlotsCount()) {
                writeHealth(health.toBuilder().clearQuarantinedSlots().addAllQuarantinedSlots(declared));
            }
        }
    }

    /** Quarantines what {@code accusation} names, unless that would leave the site without a usable machine. */
    public void impose(HealthMessage accusation) {
        FailureLocation location = accusation.getLocation();
        int machine = location.getMachine();
        if (!isDeclared(machine)) {
            return;
        }
        int slotCount = getSlotCount(machine);
        MachineHealth previous = capacity.getHealth(machine);
        List<Integer> slots = Stream.concat(
                        previous.getQuarantinedSlotsList().stream(), location.getSlotsList().stream())
                .filter(slot -> slot < slotCount)
                .distinct()
                .sorted()
                .toList();
        boolean whole =
                previous.getQuarantined() || location.getWholeMachine() || (slotCount > 0 && slots.size() == slotCount);
        if ((whole == previous.getQuarantined() && slots.equals(previous.getQuarantinedSlotsList()))
                || (whole && !hasOtherUsableMachine(machine))) {
            return;
        }
        writeHealth(MachineHealth.newBuilder()
                .setMachine(machine)
                .setQuarantined(whole)
                .addAllQuarantinedSlots(slots)
                .setReason(accusation.getReason())
                .setExecutionId(Math.max(previous.getExecutionId(), location.getExecutionId()))
                .setLongestRunMs(Math.max(previous.getLongestRunMs(), accusation.getLongestRunMs())));
        if (!previous.getQuarantined()) {
            schedulesByMachine.put(machine, new Schedule(context.getNowNanos() + FIRST_TRIAL_DELAY, 0));
            appendEvent(EventKind.EVENT_KIND_QUARANTINED, machine, whole ? List.of() : slots, accusation.getReason());
        }
    }

    /** Ends the quarantine of whatever the execution has shown to work. */
    public void recordUptime(int machine, long executionId, List<Integer> slots, Uptime uptime) {
        MachineHealth health = capacity.getHealth(machine);
        if (!Capacity.hasQuarantine(health) || !uptime.provesHealth(health.getLongestRunMs())) {
            return;
        }
        List<Integer> working = health.getQuarantinedSlotsList().stream()
                .filter(slots::contains)
                .toList();
        boolean machineWorks = health.getQuarantined() && executionId > health.getExecutionId();
        if (health.getQuarantined() ? !machineWorks : working.isEmpty()) {
            return;
        }
        String reason = "an execution worked there";
        // The slots of a quarantined machine are suspects only until one of them works.
        List<Integer> remaining = machineWorks && !working.isEmpty()
                ? List.of()
                : health.getQuarantinedSlotsList().stream()
                        .filter(slot -> !working.contains(slot))
                        .toList();
        writeHealth(
                health.toBuilder().clearQuarantined().clearQuarantinedSlots().addAllQuarantinedSlots(remaining));
        appendEvent(EventKind.EVENT_KIND_QUARANTINE_ENDED, machine, machineWorks ? List.of() : working, reason);
        if (machineWorks && !remaining.isEmpty()) {
            appendEvent(EventKind.EVENT_KIND_QUARANTINED, machine, remaining, health.getReason());
        }
        schedulesByMachine.put(machine, new Schedule(context.getNowNanos(), 0));
    }

    /** Ends the quarantines of the included machines on an operator's word. */
    public void clear(IntPredicate isIncluded) {
        for (MachineHealth health : capacity.listMachineHealth()) {
            if (isIncluded.test(health.getMachine())) {
                writeHealth(MachineHealth.newBuilder().setMachine(health.getMachine()));
                appendEvent(
                        EventKind.EVENT_KIND_QUARANTINE_ENDED,
                        health.getMachine(),
                        health.getQuarantined() ? List.of() : health.getQuarantinedSlotsList(),
                        "an operator undrained the machine");
            }
        }
    }

    /** Returns whether the machine's quarantine lets one task in. A hold may become that task. */
    boolean acceptsTrial(int machine) {
        return isTrialDue(machine) && !capacity.hasHolds(machine);
    }

    /**
     * Returns the slot indexes that an execution on the machine should not get, and makes a new task the trial if one is due.
     *
     * @param usedSlots the indexes that running executions have
     */
    public List<Integer> chooseAvoidedSlots(Reservation reservation, Supplier<Set<Integer>> usedSlots) {
        int machine = reservation.getMachine();
        MachineHealth health = capacity.getHealth(machine);
        List<Integer> suspects = health.getQuarantinedSlotsList();
        if (!isTrialDue(machine)
                || reservation.hasFailures()
                || reservation.getCheckpoint().getElapsedMs() > 0) {
            return suspects;
        }
        int trialCount = getSchedule(machine).trialCount() + 1;
        schedulesByMachine.put(
                machine,
                new Schedule(
                        context.getNowNanos() + (FIRST_TRIAL_DELAY << Math.min(trialCount, MAX_DOUBLING_COUNT)),
                        trialCount));
        // A quarantined machine may have only some bad slots, so every other trial takes the rest.
        if (suspects.isEmpty() || (health.getQuarantined() && trialCount % 2 == 0)) {
            return suspects;
        }
        // One suspect and otherwise healthy slots, so that a good suspect is not held back by a bad one.
        int target = suspects.get(trialCount % suspects.size());
        Set<Integer> used = usedSlots.get();
        List<Integer> companions = IntStream.range(0, getSlotCount(machine))
                .filter(slot -> !used.contains(slot) && !suspects.contains(slot))
                .limit(Math.max(0, reservation.getSpec().getAcceleratorSlots() - 1))
                .boxed()
                .toList();
        // An executor takes the lowest indexes that are not avoided.
        return IntStream.concat(IntStream.range(0, target), suspects.stream().mapToInt(slot -> slot))
                .filter(slot -> slot != target && !companions.contains(slot))
                .distinct()
                .boxed()
                .toList();
    }

    private boolean isDeclared(int machine) {
        return machine < context.getSite().machines().size()
                && context.getSite().machines().get(machine).isPresent();
    }

    private int getSlotCount(int machine) {
        return isDeclared(machine) ? context.getSite().machines().get(machine).acceleratorSlots() : 0;
    }

    private boolean isTrialDue(int machine) {
        return Capacity.hasQuarantine(capacity.getHealth(machine))
                && context.getNowNanos() >= getSchedule(machine).dueNanos();
    }

    private Schedule getSchedule(int machine) {
        return schedulesByMachine.getOrDefault(machine, new Schedule(context.getStartNanos() + FIRST_TRIAL_DELAY, 0));
    }

    private boolean hasOtherUsableMachine(int machine) {
        List<Machine> machines = context.getSite().machines();
        boolean needsSlots = machines.get(machine).acceleratorSlots() > 0;
        return IntStream.range(0, machines.size())
                .anyMatch(index -> index != machine
                        && !workers.isDead(index)
                        && !capacity.getHealth(index).getQuarantined()
                        && (needsSlots
                                        ? machines.get(index).acceleratorSlots()
                                        : machines.get(index).memoryMib())
                                > 0);
    }

    private void writeHealth(MachineHealth.Builder health) {
        context.write(LedgerRecord.newBuilder().setPutMachineHealth(health));
    }

    private void appendEvent(EventKind kind, int machine, List<Integer> slots, String detail) {
        events.appendEvent(
                kind,
                "",
                EventDetails.newBuilder()
                        .setSite(context.getSiteId())
                        .setMachine(machine)
                        .addAllSlots(slots)
                        .setDetail(detail));
    }
}
