package io.edgebid.core.health;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.cache.ModelTable;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.ledger.Capacity;
import io.edgebid.core.ledger.CapacityProjection;
import io.edgebid.core.ledger.DeviceUsage;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.DeviceNeeds;
import io.edgebid.core.model.Formats;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Readiness;
import io.edgebid.core.model.Resources;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.DeviceClaim;
import io.edgebid.core.proto.FailureHistory;
import io.edgebid.core.proto.FailureLocation;
import io.edgebid.core.proto.ModelServerLimits;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationOrBuilder;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.restore.RestoreQueues;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Admission inside one machine: a task's slots are on one device or on whole devices, a model server has at most
 * {@code max_tasks}, and its weights fit in memory. None of it applies to a one-task command on a machine without a list.
 */
public final class DeviceSelector {
    /** Of two machines that decline a task, the one with the later reason came closer to taking it. */
    private static final List<DeclineReason> REASON_ORDER = List.of(
            DeclineReason.DECLINE_REASON_ACCELERATOR_SLOTS,
            DeclineReason.DECLINE_REASON_DEVICE_MEMORY,
            DeclineReason.DECLINE_REASON_MEMORY,
            DeclineReason.DECLINE_REASON_TASK_LIMIT,
            DeclineReason.DECLINE_REASON_LOAD,
            DeclineReason.DECLINE_REASON_HELD);

    private final LeaderContext context;
    private final WorkerLeases workers;
    private final ModelTable models;
    private final RestoreQueues restores;
    private final Capacity capacity;

    DeviceSelector(LeaderContext context, WorkerLeases workers, ModelTable models, RestoreQueues restores) {
        this.restores = restores;
        this.models = models;
        this.context = context;
        this.workers = workers;
        this.capacity = context.getLedger().getCapacity();
    }

    /** Puts the reservation on a machine that has admitted it, and on the devices that are best for it there. */
    public Reservation.Builder assignMachine(Reservation.Builder reservation, int machine, FailureHistory failures) {
        reservation.setMachine(machine).clearDeviceIds().clearDeviceClaim().clearWeightsMib();
        if (isConstrained(machine, reservation.getSpec())) {
            Candidate candidate = createCandidate(machine, reservation.getSpec());
            candidate.assignDevices(reservation, requireNonNull(candidate.chooseDevices(failures, null)));
        }
        return reservation;
    }

    /**
     * Admits a reservation to its machine again before an execution: the list or the server may have changed, and a
     * task that has failed gets another device if it can. Returns false, and changes nothing, if it no longer fits.
     */
    public boolean reassignDevices(Reservation.Builder reservation) {
        int machine = reservation.getMachine();
        TaskSpec spec = reservation.getSpec();
        if (!isConstrained(machine, spec)) {
            if (reservation.getDeviceIdsCount() > 0) {
                reservation.setId(context.generateId());
            }
            reservation.clearDeviceIds().clearDeviceClaim().clearWeightsMib();
            return true;
        }
        Reservation stored =
                requireNonNull(context.getLedger().getReservations().findByHoldId(reservation.getHoldId()));
        // A move inside the site has released its hold, and is not stored yet.
        boolean moving = stored.getMachine() != machine;
        Candidate candidate = moving ? createCandidate(machine, spec) : createCandidateWithout(stored);
        List<String> current = List.copyOf(reservation.getDeviceIdsList());
        boolean fitsCurrent = candidate.usage.hasRoomFor(candidate.needs, current) && candidate.fitsServer(current);
        // Before its first execution there, it may be prepared on those devices.
        List<String> chosen = fitsCurrent && (moving || reservation.getStartCount() == 0)
                ? current
                : candidate.chooseDevices(reservation.getFailures(), fitsCurrent ? current : null);
        if (chosen == null) {
            return false;
        }
        int previousSlotCount = Resources.getSlotCount(reservation);
        candidate.assignDevices(reservation, chosen);
        if (!chosen.equals(current) || Resources.getSlotCount(reservation) != previousSlotCount) {
            // A preparation on the previous devices has slots that others may now get.
            reservation.setId(context.generateId()).clearPreparationRevision();
        }
        return true;
    }

    /** Returns the weights that the task adds to the machine's memory on the devices that it would get, or 0 if it fits none. */
    public int computeAddedWeightsMib(int machine, TaskSpec spec) {
        if (!isConstrained(machine, spec)) {
            return 0;
        }
        Candidate candidate = createCandidate(machine, spec);
        List<String> ids = candidate.findDevices(List.of());
        return ids == null ? 0 : candidate.computeAddedWeightsMib(ids);
    }

    /** Returns the slots that the task takes beyond its {@code accelerator_slots}, on the devices that it would get. */
    int computeAddedSlotCount(int machine, TaskSpec spec) {
        if (!isConstrained(machine, spec)) {
            return 0;
        }
        Candidate candidate = createCandidate(machine, spec);
        List<String> ids = candidate.needs.isSpecific() ? candidate.findDevices(List.of()) : null;
        return ids == null ? 0 : candidate.usage.computeSlotCount(candidate.needs, ids) - spec.getAcceleratorSlots();
    }

    private DeviceNeeds findNeeds(int machine, TaskSpec spec) {
        return workers.getCapabilities().computeDeviceNeeds(machine, spec);
    }

    /** Returns false if the task may crash its model server, and could only join one with healthy tasks on this machine. */
    public boolean canSeparate(int machine, TaskSpec spec, FailureHistory failures) {
        if (!FailureHistories.mayCrashServer(failures)
                || workers.getCapabilities().findModelServer(machine, spec) == null) {
            return true;
        }
        return !createCandidate(machine, spec).listSeparateChoices().isEmpty();
    }

    /** Returns whether the task may crash its model server, which has healthy tasks. */
    public boolean endangersServer(ReservationOrBuilder reservation) {
        return FailureHistories.mayCrashServer(reservation.getFailures())
                && reservation.hasWeightsMib()
                && hasHealthyTasks(
                        reservation.getMachine(),
                        reservation.getSpec(),
                        reservation.getDeviceIdsList(),
                        reservation.getHoldId());
    }

    private boolean hasHealthyTasks(int machine, TaskSpec spec, List<String> deviceIds, long ownHoldId) {
        return context.getLedger().getReservations().listHostedOnMachine(machine).stream()
                .anyMatch(other -> ReservationTable.isCommitment(other)
                        && other.getHoldId() != ownHoldId
                        && other.getSpec().getModel().equals(spec.getModel())
                        && other.getDeviceIdsList().equals(deviceIds)
                        && !FailureHistories.mayCrashServer(other.getFailures()));
    }

    /** Returns how long the task would wait for its model and its turn, on the devices that it would get. */
    long estimateWaitNanos(int machine, TaskSpec spec) {
        if (restores.hasQueue(machine, spec)) {
            List<String> ids = isConstrained(machine, spec)
                    ? createCandidate(machine, spec).findDevices(List.of())
                    : List.of();
            if (ids != null) {
                return restores.estimateWaitNanos(machine, ids, spec);
            }
        }
        return models.estimateLoadNanos(machine, spec);
    }

    /** Returns whether the task would be the first of its model's server on the devices that it would get. */
    boolean startsServer(int machine, TaskSpec spec) {
        if (workers.getCapabilities().findModelServer(machine, spec) == null) {
            return false;
        }
        Candidate candidate = createCandidate(machine, spec);
        List<String> ids = candidate.findDevices(List.of());
        return ids != null && candidate.countServerTasks(ids) == 0;
    }

    /** Returns the reservation that the task would get on the machine, or null if it would not fit beside {@code claimed}. */
    @Nullable
    Reservation planReservation(CapacityProjection projection, int machine, TaskSpec spec, Resources claimed) {
        Resources free = projection.getFreeOnMachine(machine).minus(claimed);
        if (free.acceleratorSlots() < spec.getAcceleratorSlots() || free.memoryMib() < spec.getMemoryMib()) {
            return null;
        }
        Candidate candidate = new Candidate(
                machine,
                spec,
                projection.getDeviceUsage(machine),
                free.memoryMib(),
                workers.getCapabilities().findModelServer(machine, spec));
        List<String> ids = candidate.findDevices(capacity.getHealth(machine).getQuarantinedSlotsList());
        if (ids == null) {
            return null;
        }
        Reservation.Builder planned = Reservation.newBuilder().setSpec(spec).setMachine(machine);
        candidate.assignDevices(planned, ids);
        return Resources.getSlotCount(planned) <= free.acceleratorSlots() ? planned.build() : null;
    }

    /** Returns whether a task that fits the machine's totals also fits its devices and servers. */
    boolean fitsMachine(int machine, TaskSpec spec) {
        return fitsMachine(machine, spec, List.of());
    }

    /** The same, without the devices that have one of the {@code excludedSlots}. */
    boolean fitsMachine(int machine, TaskSpec spec, List<Integer> excludedSlots) {
        return !isConstrained(machine, spec) || createCandidate(machine, spec).findDevices(excludedSlots) != null;
    }

    /** Corrects the reason of an admission for which the machines that fail {@link #fitsMachine} were ineligible. */
    DeclineReason refineReason(DeclineReason reason, TaskSpec spec, IntPredicate isEligible) {
        if (reason == DeclineReason.DECLINE_REASON_ACCELERATOR_SLOTS
                && IntStream.range(0, context.getSite().machines().size()).anyMatch(isEligible)
                && IntStream.range(0, context.getSite().machines().size())
                        .filter(machine -> workers.getCapabilities().supportsModel(machine, spec))
                        .noneMatch(machine -> hasDeviceType(machine, findNeeds(machine, spec)))) {
            return DeclineReason.DECLINE_REASON_DEVICE_TYPE;
        }
        int rank = REASON_ORDER.indexOf(reason);
        for (int machine = 0;
                rank >= 0 && machine < context.getSite().machines().size();
                machine++) {
            if (isConstrained(machine, spec) && isEligible.test(machine)) {
                rank = Math.max(rank, REASON_ORDER.indexOf(explainDecline(machine, spec)));
            }
        }
        return rank < 0 ? reason : REASON_ORDER.get(rank);
    }

    private boolean hasDeviceType(int machine, DeviceNeeds needs) {
        return needs.slotCountsByType() == null
                || context.getSite().machines().get(machine).listDevices().stream()
                        .anyMatch(device -> needs.getSlotCount(device.getTypeName()) != DeviceNeeds.UNUSABLE);
    }

    private DeclineReason explainDecline(int machine, TaskSpec spec) {
        Resources uncommitted = capacity.getUncommittedOnMachine(machine);
        DeviceUsage usage = capacity.getCommittedDeviceUsage(machine);
        Candidate candidate = new Candidate(
                machine,
                spec,
                usage,
                uncommitted.memoryMib(),
                workers.getCapabilities().findModelServer(machine, spec));
        if (usage.listChoices(candidate.needs.withoutMemory(), _ -> true).isEmpty()
                || uncommitted.acceleratorSlots() < spec.getAcceleratorSlots()) {
            return DeclineReason.DECLINE_REASON_ACCELERATOR_SLOTS;
        }
        List<List<String>> choices = candidate.listChoices(_ -> true);
        if (choices.isEmpty()) {
            return DeclineReason.DECLINE_REASON_DEVICE_MEMORY;
        }
        if (choices.stream().anyMatch(candidate::fitsServer)) {
            return choices.stream().filter(candidate::fitsServer).anyMatch(candidate::fitsLoad)
                    ? DeclineReason.DECLINE_REASON_HELD
                    : DeclineReason.DECLINE_REASON_LOAD;
        }
        return choices.stream().allMatch(candidate::isServerFull)
                ? DeclineReason.DECLINE_REASON_TASK_LIMIT
                : DeclineReason.DECLINE_REASON_MEMORY;
    }

    private boolean isConstrained(int machine, TaskSpec spec) {
        return context.getSite().machines().get(machine).devices() != null
                || DeviceNeeds.areDeclared(spec)
                || workers.getCapabilities().findDeviceNeeds(machine, spec.getModel()) != null
                || workers.getCapabilities().findModelServer(machine, spec) != null
                || models.countLoadRoom(machine, spec.getModel(), List.of(), 0) == 0;
    }

    private Candidate createCandidate(int machine, TaskSpec spec) {
        return new Candidate(
                machine,
                spec,
                capacity.getDeviceUsage(machine),
                capacity.getFreeOnMachine(machine).memoryMib(),
                workers.getCapabilities().findModelServer(machine, spec));
    }

    private Candidate createCandidateWithout(Reservation stored) {
        int machine = stored.getMachine();
        DeviceUsage usage = capacity.getDeviceUsage(machine);
        DeviceUsage others = usage.subtractReservation(stored);
        // Lowered memory does not concern a task that adds nothing to it.
        long freeMemoryMib = Math.max(0, capacity.getFreeOnMachine(machine).memoryMib())
                + stored.getSpec().getMemoryMib()
                + (usage.getWeightsMib() - others.getWeightsMib());
        return new Candidate(
                machine,
                stored.getSpec(),
                others,
                freeMemoryMib,
                workers.getCapabilities().findModelServer(machine, stored.getSpec()));
    }

    /** One task, and what one machine has free for it. */
    private final class Candidate {
        private final int machine;
        private final TaskSpec spec;
        private final DeviceUsage usage;
        private final DeviceNeeds needs;
        private final long freeMemoryMib;
        private final @Nullable ModelServerLimits server;

        Candidate(
                int machine, TaskSpec spec, DeviceUsage usage, long freeMemoryMib, @Nullable ModelServerLimits server) {
            this.machine = machine;
            this.spec = spec;
            this.usage = usage;
            this.needs = findNeeds(machine, spec);
            this.freeMemoryMib = freeMemoryMib;
            this.server = server;
        }

        /** A voter of an earlier release would not count what the task claims. */
        List<List<String>> listChoices(IntPredicate isUsable) {
            return needs.isSpecific() && !context.getLedger().hasFormat(Formats.RELEASE_0_6)
                    ? List.of()
                    : usage.listChoices(needs, isUsable);
        }

        /** Lists the devices that have room, are not quarantined, and whose server has no healthy task. */
        List<List<String>> listSeparateChoices() {
            return listChoices(excludeSlots(capacity.getHealth(machine).getQuarantinedSlotsList())).stream()
                    .filter(ids -> fitsServer(ids) && !hasHealthyTasks(machine, spec, ids, 0))
                    .toList();
        }

        /**
         * Takes a device on which the task has failed only if it must, and a quarantined one last of all. Tasks that may crash
         * their server keep away from healthy ones, and after a second crash from each other, which halves the suspects.
         */
        @Nullable
        List<String> chooseDevices(FailureHistory failures, @Nullable List<String> current) {
            List<Integer> quarantined = capacity.getHealth(machine).getQuarantinedSlotsList();
            FailureLocation failed = FailureHistories.findLocation(failures, context.getSiteId(), machine);
            if (server != null && FailureHistories.mayCrashServer(failures)) {
                int sign = failures.getFailureCount() > 1 ? 1 : -1;
                Optional<List<String>> separate = listSeparateChoices().stream()
                        .min(Comparator.comparing((List<String> ids) -> failures.getFailureCount() == 1
                                        && failed != null
                                        && !ids.stream()
                                                .mapToInt(usage::findIndex)
                                                .allMatch(excludeSlots(failed.getSlotsList())))
                                .thenComparingInt(ids -> sign * countServerTasks(ids)));
                if (separate.isPresent()) {
                    return separate.get();
                }
            }
            List<Integer> avoided = failed == null
                    ? quarantined
                    : Stream.concat(quarantined.stream(), failed.getSlotsList().stream())
                            .toList();
            for (List<Integer> excludedSlots : List.of(avoided, quarantined, List.<Integer>of())) {
                IntPredicate isUsable = excludeSlots(excludedSlots);
                List<String> ids = current != null
                                && current.stream().mapToInt(usage::findIndex).allMatch(isUsable)
                        ? current
                        : findDevices(excludedSlots);
                if (ids != null) {
                    return ids;
                }
            }
            return null;
        }

        /**
         * Prefers a server that has tasks, then one that is loaded, and then the tightest fit, which keeps whole devices free.
         * While restores are queued, it chooses only among the devices with about the shortest wait.
         */
        @Nullable
        List<String> findDevices(List<Integer> excludedSlots) {
            List<List<String>> choices = listChoices(excludeSlots(excludedSlots)).stream()
                    .filter(ids -> fitsServer(ids) && fitsLoad(ids))
                    .toList();
            return (choices.size() > 1 && restores.hasQueue(machine, spec) ? keepSoonest(choices) : choices)
                    .stream()
                            .min(Comparator.comparing((List<String> ids) -> countServerTasks(ids) == 0)
                                    .thenComparingLong(ids -> models.estimateLoadNanos(machine, ids, spec)))
                            .orElse(null);
        }

        private List<List<String>> keepSoonest(List<List<String>> choices) {
            ToLongFunction<List<String>> waitNanos = ids -> restores.estimateWaitNanos(machine, ids, spec);
            long maxWaitNanos = choices.stream().mapToLong(waitNanos).min().orElseThrow() + Readiness.NEGLIGIBLE_QUEUE;
            return choices.stream()
                    .filter(ids -> waitNanos.applyAsLong(ids) <= maxWaitNanos)
                    .toList();
        }

        void assignDevices(Reservation.Builder reservation, List<String> ids) {
            reservation.clearDeviceIds().addAllDeviceIds(ids).clearDeviceClaim().clearWeightsMib();
            if (needs.isSpecific()) {
                reservation.setDeviceClaim(DeviceClaim.newBuilder()
                        .setSlotCount(usage.computeSlotCount(needs, ids))
                        .setMemoryMib(needs.memoryMib())
                        .setServerMemoryMib(needs.serverMemoryMib()));
            }
            if (server != null) {
                reservation.setWeightsMib(server.getWeightsMib());
            }
        }

        boolean fitsServer(List<String> ids) {
            return !isServerFull(ids) && (long) spec.getMemoryMib() + computeAddedWeightsMib(ids) <= freeMemoryMib;
        }

        /** A task that restarts where it is does not ask this. */
        boolean fitsLoad(List<String> ids) {
            return models.countLoadRoom(machine, spec.getModel(), ids, countServerTasks(ids)) > 0;
        }

        boolean isServerFull(List<String> ids) {
            return server != null && countServerTasks(ids) >= server.getMaxTasks();
        }

        int computeAddedWeightsMib(List<String> ids) {
            return server == null || countServerTasks(ids) > 0 ? 0 : server.getWeightsMib();
        }

        private int countServerTasks(List<String> ids) {
            return server == null ? 0 : usage.countServerTasks(server, ids);
        }

        private IntPredicate excludeSlots(List<Integer> slots) {
            Machine declared = context.getSite().machines().get(machine);
            return index -> !declared.hasAnySlot(index, slots);
        }
    }
}
