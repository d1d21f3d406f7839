package io.edgebid.core.health;

import io.edgebid.core.leader.EventWriter;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.Capacity;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.EventDetails;
import io.edgebid.core.proto.EventKind;
import io.edgebid.core.proto.FailureLocation;
import io.edgebid.core.proto.HealthMessage;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.MachineHealth;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * A circuit breaker for each machine and slot of this site. It opens once two tasks have failed there at different times
 * and worked elsewhere, is half open after a timeout, and closes when an execution works there.
 */
public final class Quarantines {
    /** A quarantine may be wrong, so the longest lasts 4 minutes. */
    private static final int MAX_DOUBLING_COUNT = 2;
    /** The slot index that stands for the machine itself. */
    private static final int WHOLE_MACHINE = -1;

    /** @param minExecutionId the failure of an earlier execution may be part of the same outage as {@code report} */
    private record Suspect(HealthMessage report, long minExecutionId, int quarantineCount, long endNanos) {}

    private final LeaderContext context;
    private final EventWriter events;
    private final Capacity capacity;
    /** By slot index. The ledger has only the quarantines, and a new leader starts their timeouts again. */
    private final Map<Integer, Map<Integer, Suspect>> suspectsByMachine = new HashMap<>();

    public Quarantines(LeaderContext context, EventWriter events) {
        this.context = context;
        this.events = events;
        this.capacity = context.getLedger().getCapacity();
    }

    public void start() {
        for (MachineHealth health : capacity.listMachineHealth()) {
            HealthMessage report = HealthMessage.newBuilder()
                    .setLocation(FailureLocation.newBuilder().setExecutionId(health.getExecutionId()))
                    .setReason(health.getReason())
                    .setLongestRunMs(health.getLongestRunMs())
                    .build();
            listTargets(health.getMachine(), health.getQuarantinedSlotsList(), health.getQuarantined())
                    .forEach(slot -> quarantine(health.getMachine(), slot, report, 0));
            writeHealth(health.getMachine(), "it is no longer declared");
        }
    }

    public void handleReport(HealthMessage report) {
        FailureLocation location = report.getLocation();
        int machine = location.getMachine();
        for (int slot : listTargets(machine, location.getSlotsList(), location.getWholeMachine())) {
            Suspect suspect = getSuspects(machine).get(slot);
            if (suspect == null) {
                getSuspects(machine).put(slot, new Suspect(report, context.generateId(), 0, Timing.NEVER));
            } else if (isNewEvidence(suspect, location.getExecutionId())
                    && !(report.hasTaskKey()
                            && report.getTaskKey() == suspect.report().getTaskKey())) {
                quarantine(machine, slot, report, suspect.quarantineCount());
            }
        }
        writeHealth(machine, "");
    }

    /** Notes the early failure of a task that was not failing before. After a quarantine, that alone renews it. */
    public void recordFailure(int machine, long executionId, List<Integer> slots) {
        for (int slot : listTargets(machine, slots, true)) {
            Suspect suspect = getSuspects(machine).get(slot);
            if (suspect != null && suspect.quarantineCount() > 0 && isNewEvidence(suspect, executionId)) {
                quarantine(machine, slot, suspect.report(), suspect.quarantineCount());
            }
        }
        writeHealth(machine, "");
    }

    /** Clears whatever the execution has shown to work. A machine may keep old processes and be unable to start new ones. */
    public void recordUptime(int machine, long executionId, List<Integer> slots, Uptime uptime) {
        Map<Integer, Suspect> suspects = suspectsByMachine.get(machine);
        if (suspects != null
                && suspects.entrySet().removeIf(entry -> {
                    HealthMessage report = entry.getValue().report();
                    return uptime.provesHealth(report.getLongestRunMs())
                            && (entry.getKey() == WHOLE_MACHINE
                                    ? executionId > report.getLocation().getExecutionId()
                                    : slots.contains(entry.getKey()));
                })) {
            writeHealth(machine, "an execution worked there");
        }
    }

    /** Ends the quarantines of the included machines at an operator's request. */
    public void clear(IntPredicate isIncluded) {
        suspectsByMachine.keySet().removeIf(isIncluded::test);
        capacity.listMachineHealth()
                .forEach(health -> writeHealth(health.getMachine(), "an operator undrained the machine"));
    }

    /** Lists the slots that have been quarantined and have not worked since. */
    public List<Integer> listAvoidedSlots(int machine) {
        return suspectsByMachine.getOrDefault(machine, Map.of()).entrySet().stream()
                .filter(entry ->
                        entry.getKey() != WHOLE_MACHINE && entry.getValue().quarantineCount() > 0)
                .map(Map.Entry::getKey)
                .toList();
    }

    private boolean isNewEvidence(Suspect suspect, long executionId) {
        return executionId > suspect.minExecutionId() && suspect.endNanos() <= context.getNowNanos();
    }

    private void quarantine(int machine, int slot, HealthMessage report, int earlierCount) {
        long endNanos = context.getNowNanos()
                + (Timing.fromMillis(Uptime.STABLE_DURATION_MS) << Math.min(earlierCount, MAX_DOUBLING_COUNT));
        getSuspects(machine).put(slot, new Suspect(report, context.generateId(), earlierCount + 1, endNanos));
        context.scheduleAt(endNanos, () -> writeHealth(machine, "its timeout has expired"));
    }

    /** Makes the machine's row and events agree with its suspects. */
    private void writeHealth(int machine, String endReason) {
        MachineHealth.Builder health = MachineHealth.newBuilder().setMachine(machine);
        getSuspects(machine).forEach((slot, suspect) -> {
            if (suspect.endNanos() > context.getNowNanos()) {
                HealthMessage report = suspect.report();
                health.addAllQuarantinedSlots(slot == WHOLE_MACHINE ? List.of() : List.of(slot))
                        .setQuarantined(health.getQuarantined()
                                || slot == WHOLE_MACHINE
                                || health.getQuarantinedSlotsCount() == countParts(getMachine(machine)))
                        .setReason(report.getReason())
                        .setExecutionId(report.getLocation().getExecutionId())
                        .setLongestRunMs(report.getLongestRunMs());
            }
        });
        List<Integer> before = listQuarantined(capacity.getHealth(machine));
        List<Integer> after = listQuarantined(health.build());
        if (!before.equals(after)) {
            context.write(LedgerRecord.newBuilder().setPutMachineHealth(health));
            if (!health.getQuarantined()) {
                appendEvent(EventKind.EVENT_KIND_QUARANTINE_ENDED, machine, before, after, endReason);
            }
            appendEvent(EventKind.EVENT_KIND_QUARANTINED, machine, after, before, health.getReason());
        }
    }

    /** Counts what can be quarantined singly. */
    private static int countParts(Machine machine) {
        return machine.devices() == null
                ? machine.acceleratorSlots()
                : machine.listDevices().size();
    }

    private static List<Integer> listQuarantined(MachineHealth health) {
        return health.getQuarantined() ? List.of(WHOLE_MACHINE) : health.getQuarantinedSlotsList();
    }

    private void appendEvent(EventKind kind, int machine, List<Integer> slots, List<Integer> excluded, String detail) {
        List<Integer> changed =
                slots.stream().filter(slot -> !excluded.contains(slot)).toList();
        if (!changed.isEmpty()) {
            events.appendEvent(
                    kind,
                    "",
                    EventDetails.newBuilder()
                            .setSite(context.getSiteId())
                            .setMachine(machine)
                            .addAllSlots(changed.contains(WHOLE_MACHINE) ? List.of() : changed)
                            .setDetail(detail));
        }
    }

    /** Omits what the site does not declare. */
    private List<Integer> listTargets(int machine, List<Integer> slots, boolean wholeMachine) {
        Machine declared = getMachine(machine);
        return Stream.concat(slots.stream(), wholeMachine ? Stream.of(WHOLE_MACHINE) : Stream.empty())
                .filter(slot -> declared.isPresent() && slot < declared.acceleratorSlots())
                .toList();
    }

    private Machine getMachine(int index) {
        List<Machine> machines = context.getSite().machines();
        return index < machines.size() ? machines.get(index) : new Machine(index, 0, 0);
    }

    private Map<Integer, Suspect> getSuspects(int machine) {
        return suspectsByMachine.computeIfAbsent(machine, _ -> new TreeMap<>());
    }
}
