package io.edgebid.core.ledger;

import io.edgebid.core.model.Device;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.TableIds;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.DrainState;
import io.edgebid.core.proto.MachineHealth;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** Held and committed resources, and the rule {@code committed + held <= capacity}. */
public final class Capacity {
    /** Bounds the tasks that declare no slots and no memory. */
    static final int MAX_TASKS_PER_MACHINE = 1024;

    private record OriginMachine(String origin, int machine) {}

    private final Site site;
    private final Resources total;
    private final Usage committed;
    private final Usage reserved;
    private final Map<Integer, MachineHealth> healthByMachine = new TreeMap<>();
    private final Map<OriginMachine, Integer> originTaskCounts = new HashMap<>();
    private Resources foreign = Resources.ZERO;
    private DrainState drainState = DrainState.getDefaultInstance();

    Capacity(Site site) {
        this.site = site;
        this.total = site.sumCapacity();
        this.committed = new Usage(site.machines());
        this.reserved = new Usage(site.machines());
    }

    public Resources getTotal() {
        return total;
    }

    /** Includes the machines that a reservation has named and that the directory does not declare. */
    public int getMachineCount() {
        return reserved.slots.length;
    }

    public Resources getCommitted() {
        return committed.sum;
    }

    public Resources getHeld() {
        return reserved.sum.minus(committed.sum);
    }

    public Resources getFree() {
        return total.minus(reserved.sum);
    }

    /** Returns what is held or committed. */
    public Resources getReserved() {
        return reserved.sum;
    }

    /** Returns what is held or committed for other origins. */
    public Resources getForeign() {
        return foreign;
    }

    /** Returns the machine's free slots and memory, which are negative after its declared capacity was lowered. */
    public Resources getFreeOnMachine(int index) {
        return getFreeOnMachine(reserved, index);
    }

    /** The same without the holds. */
    public Resources getUncommittedOnMachine(int index) {
        return getFreeOnMachine(committed, index);
    }

    /** Returns a live view of what is held or committed on the machine's devices and model servers. */
    public DeviceUsage getDeviceUsage(int machine) {
        return reserved.getDeviceUsage(machine);
    }

    /** The same without the holds. */
    public DeviceUsage getCommittedDeviceUsage(int machine) {
        return committed.getDeviceUsage(machine);
    }

    private Resources getFreeOnMachine(Usage usage, int index) {
        Machine machine = index < site.machines().size() ? site.machines().get(index) : new Machine(index, 0, 0);
        return new Resources(
                machine.acceleratorSlots() - usage.slots[index], machine.memoryMib() - usage.memoryMib[index], 0);
    }

    public DrainState getDrainState() {
        return drainState;
    }

    public boolean isDraining(int machine) {
        return drainState.getSite()
                || (drainState.getMachinesCount() > 0
                        && drainState.getMachinesList().contains(machine));
    }

    public boolean isAtTaskLimit(int machine) {
        return reserved.taskCounts[machine] >= MAX_TASKS_PER_MACHINE;
    }

    /** Counts holds too. */
    public int getTaskCount(int machine) {
        return reserved.taskCounts[machine];
    }

    /** The same for the tasks of one origin. */
    public int getTaskCount(int machine, String origin) {
        return originTaskCounts.getOrDefault(new OriginMachine(origin, machine), 0);
    }

    private static boolean hasQuarantine(MachineHealth health) {
        return health.getQuarantined() || health.getQuarantinedSlotsCount() > 0;
    }

    public boolean hasQuarantines() {
        return !healthByMachine.isEmpty();
    }

    /** Returns the default instance for a machine without a quarantine. */
    public MachineHealth getHealth(int machine) {
        return hasQuarantines()
                ? healthByMachine.getOrDefault(machine, MachineHealth.getDefaultInstance())
                : MachineHealth.getDefaultInstance();
    }

    /** Lists the machines with a quarantine. */
    public List<MachineHealth> listMachineHealth() {
        return List.copyOf(healthByMachine.values());
    }

    void setMachineHealth(MachineHealth health) {
        if (hasQuarantine(health)) {
            healthByMachine.put(health.getMachine(), health);
        } else {
            healthByMachine.remove(health.getMachine());
        }
    }

    void setDrainState(DrainState newState) {
        drainState = newState;
    }

    /** Returns the held and committed fraction of the scarcest resource. */
    public double getUtilization() {
        return reserved.sum.getDominantShare(total);
    }

    /** Finds the eligible machine that {@code demand} fills most, which keeps large gaps for large tasks. */
    public Admission admit(Resources demand, IntPredicate isEligible) {
        Admission admission = findMachine(reserved, demand, isEligible);
        if (admission instanceof Admission.Declined
                && findMachine(committed, demand, isEligible) instanceof Admission.Admitted) {
            return new Admission.Declined(DeclineReason.DECLINE_REASON_HELD);
        }
        return admission;
    }

    /** Returns whether the site can commit this much more uplink, which belongs to no machine. */
    public boolean hasUplink(long uplinkMbps) {
        return hasUplink(reserved, uplinkMbps);
    }

    private boolean hasUplink(Usage usage, long uplinkMbps) {
        // The uplink may have been lowered below its use, which does not concern a task that adds nothing to it.
        return uplinkMbps == 0 || usage.sum.uplinkMbps() + uplinkMbps <= total.uplinkMbps();
    }

    private Admission findMachine(Usage usage, Resources demand, IntPredicate isEligible) {
        if (!hasUplink(usage, demand.uplinkMbps())) {
            return new Admission.Declined(DeclineReason.DECLINE_REASON_UPLINK);
        }
        DeclineReason reason = DeclineReason.DECLINE_REASON_ACCELERATOR_SLOTS;
        int bestIndex = -1;
        double bestRemainder = Double.MAX_VALUE;
        for (int index = 0; index < site.machines().size(); index++) {
            Machine machine = site.machines().get(index);
            long slots = machine.acceleratorSlots() - usage.slots[index] - demand.acceleratorSlots();
            long memoryMib = machine.memoryMib() - usage.memoryMib[index] - demand.memoryMib();
            if (slots < 0) {
                continue;
            }
            double remainder = memoryMib < 0
                    ? Double.MAX_VALUE
                    : (double) slots / Math.max(1, machine.acceleratorSlots())
                            + (double) memoryMib / Math.max(1, machine.memoryMib());
            // Eligibility costs most, so it is tested only where it can change the result.
            if ((bestIndex >= 0 && remainder >= bestRemainder)
                    || usage.taskCounts[index] >= MAX_TASKS_PER_MACHINE
                    || isDraining(index)
                    || !isEligible.test(index)) {
                continue;
            }
            if (memoryMib < 0) {
                reason = DeclineReason.DECLINE_REASON_MEMORY;
            } else {
                bestRemainder = remainder;
                bestIndex = index;
            }
        }
        return bestIndex < 0 ? new Admission.Declined(reason) : new Admission.Admitted(bestIndex);
    }

    /** Adds the reservation's resources if {@code sign} is 1, and subtracts them if it is -1. */
    void account(Reservation reservation, CapacityChange.Kind kind, int sign) {
        reserved.account(reservation, sign);
        if (reservation.getState() != ReservationState.RESERVATION_STATE_FORWARDING) {
            originTaskCounts.merge(
                    new OriginMachine(reservation.getOrigin(), reservation.getMachine()),
                    sign,
                    (count, change) -> count + change == 0 ? null : count + change);
        }
        if (!TableIds.getSiteId(reservation.getOrigin()).equals(site.id())) {
            Resources amount = Resources.of(reservation);
            foreign = sign > 0 ? foreign.plus(amount) : foreign.minus(amount);
        }
        if (kind == CapacityChange.Kind.COMMIT) {
            committed.account(reservation, sign);
        }
    }

    private static final class Usage {
        final List<Machine> machines;
        final Map<Integer, DeviceUsage> devicesByMachine = new HashMap<>();
        long[] slots;
        long[] memoryMib;
        int[] taskCounts;
        Resources sum = Resources.ZERO;

        Usage(List<Machine> machines) {
            this.machines = machines;
            int machineCount = machines.size();
            slots = new long[machineCount];
            memoryMib = new long[machineCount];
            taskCounts = new int[machineCount];
        }

        void account(Reservation reservation, int sign) {
            Resources amount = Resources.of(reservation);
            sum = sign > 0 ? sum.plus(amount) : sum.minus(amount);
            if (reservation.getState() == ReservationState.RESERVATION_STATE_FORWARDING) {
                return;
            }
            int machine = reservation.getMachine();
            if (machine >= slots.length) {
                // The leader's directory is newer than this replica's.
                slots = Arrays.copyOf(slots, machine + 1);
                memoryMib = Arrays.copyOf(memoryMib, machine + 1);
                taskCounts = Arrays.copyOf(taskCounts, machine + 1);
            }
            slots[machine] += sign * amount.acceleratorSlots();
            memoryMib[machine] += sign * amount.memoryMib();
            taskCounts[machine] += sign;
            if (reservation.hasWeightsMib() || !listDevices(machine).isEmpty()) {
                DeviceUsage devices = getDeviceUsage(machine);
                long previousWeightsMib = devices.getWeightsMib();
                devices.account(reservation, sign);
                long addedMib = devices.getWeightsMib() - previousWeightsMib;
                memoryMib[machine] += addedMib;
                sum = sum.plus(new Resources(0, addedMib, 0));
            }
        }

        DeviceUsage getDeviceUsage(int machine) {
            return devicesByMachine.computeIfAbsent(machine, _ -> new DeviceUsage(listDevices(machine)));
        }

        private List<Device> listDevices(int machine) {
            return machine < machines.size() ? machines.get(machine).listDevices() : List.of();
        }
    }
}
