package io.edgebid.core.cache;

import io.edgebid.core.cache.ModelDemand.Model;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.Capacity;
import io.edgebid.core.model.Resources;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What each copy of a model is worth to a site at one moment.
 *
 * <p>The site maximizes the sum over its models of {@code demand * sqrt(load time) * log(warm room)}. That gives each model
 * memory in proportion to its demand, more if it loads slowly, and a first copy to a rare model before a
 * tenth to a popular one. journal/warm-capacity.md has the measurements.
 */
final class CacheValues {
    /** The room, in tasks, of a machine that lacks one slot, since a task may leave it. Each further slot halves that. */
    private static final double TURNOVER_ROOM = 0.1;

    /** The room, in tasks, at which a model has half of its first copy's marginal value. It keeps the logarithm finite. */
    private static final double BASE_ROOM = 0.25;

    private final LeaderContext context;
    private final Capacity capacity;
    private final ModelTable table;
    private final ModelDemand demand;
    private final Map<Model, Double> roomByModel = new HashMap<>();

    CacheValues(LeaderContext context, ModelTable table) {
        this.context = context;
        this.capacity = context.getLedger().getCapacity();
        this.table = table;
        this.demand = table.getDemand();
        for (int machine = 0; machine < context.getSite().machines().size(); machine++) {
            if (table.isUsable(machine)) {
                for (ModelCopy copy : table.viewCopies(machine)) {
                    account(machine, copy, 1);
                }
            }
        }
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

    private static double computeValue(Model model, double otherRoom, double room) {
        return model.getTaskCount()
                * StrictMath.sqrt((double) model.estimateLoadNanos())
                * StrictMath.log1p(room / (BASE_ROOM + otherRoom));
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
