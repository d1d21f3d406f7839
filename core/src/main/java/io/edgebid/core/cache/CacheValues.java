package io.edgebid.core.cache;

import io.edgebid.core.cache.ModelDemand.Model;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.Capacity;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Timing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What each copy of a model is worth to a site at one moment.
 *
 * <p>The site assumes that its spare capacity will be taken by tasks in proportion to the demand for each model, and
 * maximizes the load time that they save. A first copy of a rare model is thus worth more than a tenth of a popular one.
 * journal/warm-capacity.md has the measurements.
 */
final class CacheValues {
    /** The room, in tasks, of a machine that lacks one slot, since a task may leave it. Each further slot halves that. */
    private static final double TURNOVER_ROOM = 0.1;

    /** Half of a model's tasks are expected to land warm once its warm room is this part of their number. */
    private static final double HALF_WARM_ROOM_SHARE = 0.5;

    /** What any cold placement costs beside its load time. Without it, slow models crowd out the quick ones. */
    private static final long COLD_START_COST = Timing.fromMillis(5000);

    private final LeaderContext context;
    private final Capacity capacity;
    private final ModelTable table;
    private final ModelDemand demand;
    private final Map<Model, Double> roomByModel = new HashMap<>();
    /** Turns a model's demand into its part of the tasks that the site still has room for. */
    private final double demandScale;

    CacheValues(LeaderContext context, ModelTable table) {
        this.context = context;
        this.capacity = context.getLedger().getCapacity();
        this.table = table;
        this.demand = table.getDemand();
        Resources free = Resources.ZERO;
        int machineCount = 0;
        for (int machine = 0; machine < context.getSite().machines().size(); machine++) {
            if (table.isUsable(machine)) {
                free = free.plus(capacity.getFreeOnMachine(machine));
                machineCount++;
                for (ModelCopy copy : table.viewCopies(machine)) {
                    account(machine, copy, 1);
                }
            }
        }
        this.demandScale = computeDemandScale(free, TURNOVER_ROOM * machineCount);
    }

    /** Returns what the site gains if the machine loads the model. */
    double computeGain(int machine, List<String> deviceIds, Model model) {
        return computeValue(model, roomByModel.getOrDefault(model, 0.0), estimateRoom(machine, deviceIds, model));
    }

    /** Returns what the site loses if the machine drops the copy. */
    double computeLoss(int machine, ModelCopy copy) {
        Model model = demand.findModel(copy.model());
        if (model == null) {
            return 0;
        }
        double room = estimateRoom(machine, copy.deviceIds(), model);
        return computeValue(model, Math.max(0, roomByModel.getOrDefault(model, 0.0) - room), room);
    }

    /** Adds the copy's room if {@code sign} is 1, and subtracts it if it is -1. */
    void account(int machine, ModelCopy copy, int sign) {
        Model model = demand.findModel(copy.model());
        if (model != null) {
            roomByModel.merge(model, sign * estimateRoom(machine, copy.deviceIds(), model), Double::sum);
        }
    }

    private double computeDemandScale(Resources free, double turnoverRoom) {
        double taskCount = Double.MIN_NORMAL;
        double slotCount = Double.MIN_NORMAL;
        double memoryMib = Double.MIN_NORMAL;
        for (Model model : demand.viewModels()) {
            taskCount += model.getTaskCount();
            slotCount += model.getTaskCount() * Math.max(1, model.spec.getAcceleratorSlots());
            memoryMib += model.getTaskCount() * Math.max(1, model.spec.getMemoryMib());
        }
        return Math.max(0, Math.min(free.acceleratorSlots() / slotCount, free.memoryMib() / memoryMib))
                + turnoverRoom / taskCount;
    }

    private double computeValue(Model model, double otherRoom, double room) {
        double taskCount = model.getTaskCount() * demandScale;
        return (double) (model.estimateLoadNanos() + COLD_START_COST)
                * (estimateWarmCount(taskCount, otherRoom + room) - estimateWarmCount(taskCount, otherRoom));
    }

    /** A smooth minimum of the two, since other models' tasks take some of the room first. */
    private static double estimateWarmCount(double taskCount, double room) {
        return room > 0 ? taskCount * room / (HALF_WARM_ROOM_SHARE * taskCount + room) : 0;
    }

    private double estimateRoom(int machine, List<String> deviceIds, Model model) {
        Resources free = capacity.getFreeOnMachine(machine);
        int fitCount = table.countFits(machine, deviceIds, model.spec);
        if (fitCount > 0
                || model.spec.getAcceleratorSlots()
                        > context.getSite().machines().get(machine).acceleratorSlots()) {
            return fitCount;
        }
        long missingSlotCount = Math.max(1, model.spec.getAcceleratorSlots() - free.acceleratorSlots());
        return Math.scalb(TURNOVER_ROOM, (int) (1 - missingSlotCount));
    }
}
