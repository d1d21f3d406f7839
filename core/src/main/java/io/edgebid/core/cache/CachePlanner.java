package io.edgebid.core.cache;

import io.edgebid.core.cache.ModelDemand.Model;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.Models;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Reservation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which models the free memory of each machine keeps. A copy is <b>idle</b> while no task or hold on its machine
 * names its model. Admission ignores idle copies, and the command that starts a task evicts those that no longer fit.
 */
public final class CachePlanner {
    /** Bounds the time for which a round blocks the leader of a large site. */
    private static final int MAX_MACHINES_PER_ROUND = 64;

    /** Leaves most of a disk's bandwidth to a task's own load, and still fills a machine within its longest load. */
    private static final int MAX_CONCURRENT_LOAD_COUNT = 4;

    /** A machine loads at most its memory's size in this time, after a first fill and its correction, which are twice that. */
    private static final long RELOAD_PERIOD = Timing.fromMillis(120_000);

    /** A model replaces others only if it is worth this many times as much, so that noise in the demand moves nothing. */
    private static final double REPLACEMENT_FACTOR = 1.5;

    private record IdleCopy(ModelCopy copy, double value) {
        double getValuePerMib() {
            return value / Math.max(1, copy.memoryMib());
        }
    }

    private record Replacement(Model model, List<String> deviceIds, int memoryMib, List<IdleCopy> victims) {}

    private final LeaderContext context;
    private final WorkerLeases workers;
    private final ModelTable table;
    private final ReservationTable reservations;
    /** By machine, when the loads so far will have been paid for at the long-run rate. */
    private final long[] reloadPaidNanos;

    private long roundNanos;
    private int nextMachine;

    public CachePlanner(LeaderContext context, WorkerLeases workers, ModelTable table) {
        this.context = context;
        this.workers = workers;
        this.table = table;
        this.reservations = context.getLedger().getReservations();
        this.roundNanos = context.getNowNanos();
        this.reloadPaidNanos = new long[context.getSite().machines().size()];
        Arrays.fill(reloadPaidNanos, Timing.NEVER);
    }

    /** Starts at most one load on each machine in each round. */
    public void tick() {
        if (context.getAge(roundNanos) < Timing.PLANNING_INTERVAL) {
            return;
        }
        table.getDemand().update(reservations.listModelTotals(), context.getAge(roundNanos));
        roundNanos = context.getNowNanos();
        CacheValues values = new CacheValues(context, table);
        List<Reservation> holds = reservations.listHolds();
        for (int count = 0; count < Math.min(reloadPaidNanos.length, MAX_MACHINES_PER_ROUND); count++) {
            if (workers.isAvailable(nextMachine)) {
                planMachine(nextMachine, holds, values);
            }
            nextMachine = (nextMachine + 1) % reloadPaidNanos.length;
        }
    }

    /** Adds evictions to the commands that are about to start or prepare tasks. */
    public void evictForAssignments() {
        CacheValues values = null;
        List<Reservation> holds = null;
        for (int machine : workers.getCommands().takeAssignedMachines()) {
            // A task or a hold can only make a copy required, so most cases need not read them.
            if (computeSpareMib(machine, table.viewCopies(machine)) < 0
                    && computeSpareMib(machine, listUnusedCopies(machine, List.of())) < 0) {
                values = values == null ? new CacheValues(context, table) : values;
                holds = holds == null ? reservations.listHolds() : holds;
                evictExcess(machine, listUnusedCopies(machine, holds), values);
            }
        }
    }

    private void planMachine(int machine, List<Reservation> holds, CacheValues values) {
        evictExcess(machine, listUnusedCopies(machine, holds), values);
        List<ModelCopy> copies = table.viewCopies(machine);
        if (!isCaching(machine)
                || copies.size() >= Models.MAX_CACHED_COUNT
                || copies.stream().filter(copy -> !copy.loaded()).count() >= MAX_CONCURRENT_LOAD_COUNT) {
            return;
        }
        Replacement best = findBestReplacement(machine, listUnusedCopies(machine, holds), values);
        if (best != null) {
            dropCopies(machine, best.victims(), values);
            values.account(machine, table.loadModel(machine, best.model(), best.deviceIds(), best.memoryMib()), 1);
            reloadPaidNanos[machine] = computeReloadPaidNanos(machine, best.memoryMib());
        }
    }

    /** Returns the load that gains most per MiB, or null if none is worth its victims. */
    private @Nullable Replacement findBestReplacement(int machine, List<ModelCopy> unused, CacheValues values) {
        long spareMib = computeSpareMib(machine, unused);
        List<IdleCopy> idle = listIdleCopies(machine, unused, values);
        long limitMib = computeLimitMib(machine);
        Replacement best = null;
        double bestGainPerMib = 0;
        for (Model model : table.getDemand().viewModels()) {
            int memoryMib = table.estimateIdleMemoryMib(machine, model.spec);
            List<String> deviceIds = memoryMib <= limitMib
                            && computeReloadPaidNanos(machine, memoryMib) <= context.getNowNanos() + 2 * RELOAD_PERIOD
                    ? table.chooseDevices(machine, model.spec)
                    : null;
            if (deviceIds == null) {
                continue;
            }
            List<IdleCopy> victims = chooseVictims(idle, memoryMib - spareMib);
            double gain = values.computeGain(machine, deviceIds, model);
            for (IdleCopy victim : victims) {
                gain -= REPLACEMENT_FACTOR * victim.value();
            }
            if (gain / Math.max(1, memoryMib) > bestGainPerMib) {
                bestGainPerMib = gain / Math.max(1, memoryMib);
                best = new Replacement(model, deviceIds, memoryMib, victims);
            }
        }
        return best;
    }

    /** A small model is charged a minimum, which also bounds the retries of a load that fails. */
    private long computeReloadPaidNanos(int machine, int memoryMib) {
        double share = (double) memoryMib
                / Math.max(1, context.getSite().machines().get(machine).memoryMib());
        return Math.max(reloadPaidNanos[machine], context.getNowNanos())
                + (long) (RELOAD_PERIOD * Math.max(share, 1.0 / Models.MAX_CACHED_COUNT));
    }

    private void evictExcess(int machine, List<ModelCopy> unused, CacheValues values) {
        long excessMib = -computeSpareMib(machine, unused);
        if (!isCaching(machine)) {
            dropCopies(machine, listIdleCopies(machine, unused, values), values);
        } else if (excessMib > 0) {
            dropCopies(machine, chooseVictims(listIdleCopies(machine, unused, values), excessMib), values);
        }
    }

    /** Takes the copies that are worth least per MiB, and then spares each that the others make needless. */
    private static List<IdleCopy> chooseVictims(List<IdleCopy> idle, long requiredMib) {
        List<IdleCopy> victims = new ArrayList<>();
        long surplusMib = -requiredMib;
        for (int index = 0; index < idle.size() && surplusMib < 0; index++) {
            victims.add(idle.get(index));
            surplusMib += idle.get(index).copy().memoryMib();
        }
        for (int index = victims.size() - 1; index >= 0; index--) {
            if (victims.get(index).copy().memoryMib() <= surplusMib) {
                surplusMib -= victims.remove(index).copy().memoryMib();
            }
        }
        return victims;
    }

    private void dropCopies(int machine, List<IdleCopy> victims, CacheValues values) {
        for (IdleCopy victim : victims) {
            values.account(machine, victim.copy(), -1);
            table.unloadModel(machine, victim.copy());
        }
    }

    /** Lists them by value per MiB, the lowest first. */
    private List<IdleCopy> listIdleCopies(int machine, List<ModelCopy> unused, CacheValues values) {
        List<IdleCopy> idle = new ArrayList<>();
        for (ModelCopy copy : unused) {
            idle.add(new IdleCopy(copy, values.computeLoss(machine, copy)));
        }
        idle.sort(Comparator.comparingDouble(IdleCopy::getValuePerMib));
        return idle;
    }

    /** Returns the memory that further idle copies may take, which is negative if the present ones take too much. */
    private long computeSpareMib(int machine, List<ModelCopy> unused) {
        long spareMib = computeLimitMib(machine);
        for (ModelCopy copy : unused) {
            spareMib -= copy.memoryMib();
        }
        return spareMib;
    }

    private long computeLimitMib(int machine) {
        long freeMib =
                context.getLedger().getCapacity().getFreeOnMachine(machine).memoryMib();
        return (long) (context.getSite().policy().resolveCacheFraction() * Math.max(0, freeMib));
    }

    private boolean isCaching(int machine) {
        return context.getSite().policy().resolveCacheFraction() > 0 && table.isUsable(machine);
    }

    /** Lists the copies that neither a commitment nor one of {@code holds} uses. It reads only as many tasks as it must. */
    private List<ModelCopy> listUnusedCopies(int machine, List<Reservation> holds) {
        List<ModelCopy> unused = new ArrayList<>(table.viewCopies(machine));
        for (Iterable<Reservation> tasks : List.of(reservations.viewHostedOnMachine(machine), holds)) {
            for (Reservation task : tasks) {
                if (unused.isEmpty()) {
                    return unused;
                }
                if (task.getMachine() == machine) {
                    unused.removeIf(copy -> copy.model().equals(task.getSpec().getModel())
                            && copy.servesDevices(task.getDeviceIdsList()));
                }
            }
        }
        return unused;
    }
}
