package io.edgebid.core.cache;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.ledger.Capacity;
import io.edgebid.core.ledger.DeviceUsage;
import io.edgebid.core.model.DeviceNeeds;
import io.edgebid.core.model.ModelVersions;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Timing;
import io.edgebid.core.model.WarmCapacity;
import io.edgebid.core.proto.LoadReport;
import io.edgebid.core.proto.MachineModels;
import io.edgebid.core.proto.ModelInstruction;
import io.edgebid.core.proto.ModelServerLimits;
import io.edgebid.core.proto.ModelSpec;
import io.edgebid.core.proto.ModelStatus;
import io.edgebid.core.proto.ReservationOrBuilder;
import io.edgebid.core.proto.TaskKind;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.WorkerReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the site's machines have loaded: their reports, and the instructions since. Nothing here is durable. */
public final class ModelTable {
    private final LeaderContext context;
    private final WorkerLeases workers;
    private final Capacity capacity;
    private final ModelDemand demand;
    private final List<MachineState> machines = new ArrayList<>();
    private long changeCount;

    /** The most tasks that one model server's measured load allows. */
    public record TaskLimit(int machine, String model, List<String> deviceIds, int taskCount) {
        public boolean appliesTo(ReservationOrBuilder reservation) {
            return reservation.getSpec().getModel().equals(model) && deviceIds.equals(reservation.getDeviceIdsList());
        }
    }

    /** Selects devices for the tasks of one model. */
    @FunctionalInterface
    public interface DeviceFilter {
        boolean matches(int machine, List<String> deviceIds, String model, TaskKind kind);
    }

    private static final class MachineState {
        final List<ModelCopy> copies = new ArrayList<>();
        long incarnation;
        long reportSentNanos;
        int revision;
        long instructionNanos = Timing.NEVER;
    }

    public ModelTable(LeaderContext context, WorkerLeases workers) {
        this.context = context;
        this.workers = workers;
        this.capacity = context.getLedger().getCapacity();
        this.demand = new ModelDemand(
                context.getSite().policy().listWarmModels(),
                model -> ModelVersions.resolveModel(context.getLedger().viewModelVersions(), model));
        context.getSite().machines().forEach(_ -> machines.add(new MachineState()));
    }

    public ModelDemand getDemand() {
        return demand;
    }

    /** Rises with each report that may have changed an estimate. */
    public long getChangeCount() {
        return changeCount;
    }

    public void handleReport(int node, WorkerReport report) {
        for (MachineModels reported : report.getMachineModelsList()) {
            int machine = reported.getMachine();
            if (machine < machines.size()
                    && context.getSite().machines().get(machine).node() == node) {
                replaceCopies(machines.get(machine), reported, report);
                MissingWeights.commitWeights(context, machine, report.getModelServersList());
            }
        }
    }

    /**
     * Returns the time until the machine has loaded the task's model on devices with room for it. It is 0 if it has, and if
     * its executor keeps no models.
     */
    public long estimateLoadNanos(int machine, TaskSpec spec) {
        return estimateLoadNanos(
                machine,
                spec,
                copy -> copy.model().equals(spec.getModel())
                        && countServerRoom(machine, copy.model(), copy.deviceIds(), spec.getAcceleratorSlots()) > 0);
    }

    /** The same for these devices, whether or not they have room. */
    public long estimateLoadNanos(int machine, List<String> deviceIds, TaskSpec spec) {
        return estimateLoadNanos(machine, spec, copy -> copy.serves(spec.getModel(), deviceIds));
    }

    /**
     * Returns how many more tasks of the model the measured loads on these devices allow, beside the {@code taskCount} that
     * its server has. An overloaded server closes its devices to every model.
     */
    public int countLoadRoom(int machine, String model, List<String> deviceIds, int taskCount) {
        int limit = Integer.MAX_VALUE;
        for (ModelCopy copy : viewCopies(machine)) {
            if (copy.isOverloaded()
                    && (copy.servesDevices(deviceIds) || !Collections.disjoint(copy.deviceIds(), deviceIds))) {
                return 0;
            }
            limit = copy.serves(model, deviceIds) ? copy.getTaskLimit() : limit;
        }
        return Math.max(0, limit - taskCount);
    }

    public List<TaskLimit> listExceededLimits() {
        List<TaskLimit> limits = new ArrayList<>();
        for (int machine = 0; machine < machines.size(); machine++) {
            for (ModelCopy copy : viewCopies(machine)) {
                ModelServerLimits server =
                        copy.load() == null ? null : workers.getCapabilities().findModelServer(machine, copy.model());
                if (server != null
                        && workers.isAvailable(machine)
                        && capacity.getDeviceUsage(machine).countServerTasks(server, copy.deviceIds())
                                > copy.getTaskLimit()) {
                    limits.add(new TaskLimit(machine, copy.model(), copy.deviceIds(), copy.getTaskLimit()));
                }
            }
        }
        return limits;
    }

    public int countOverloadedServers() {
        return (int) IntStream.range(0, machines.size())
                .filter(workers::isAvailable)
                .mapToLong(machine -> viewCopies(machine).stream()
                        .filter(ModelCopy::isOverloaded)
                        .count())
                .sum();
    }

    /** Lists a machine's models, with the time that each still needs to load. */
    public List<ModelStatus> describeMachine(int machine) {
        return !workers.isAvailable(machine)
                ? List.of()
                : viewCopies(machine).stream().map(this::describeCopy).toList();
    }

    private ModelStatus describeCopy(ModelCopy copy) {
        ModelStatus.Builder status = ModelStatus.newBuilder()
                .setModel(copy.model())
                .addAllDeviceIds(copy.deviceIds())
                .setMemoryMib(copy.memoryMib())
                .setRemainingNanos(estimateRemainingNanos(copy));
        return (copy.load() == null ? status : status.setLoad(copy.load())).build();
    }

    /** Adds how many more tasks of each model the machines that have loaded it can take, apart from the excluded devices. */
    public void describeWarmRoom(LoadReport.Builder report, DeviceFilter excluded) {
        countWarmRoom(excluded)
                .forEach((model, count) -> report.addWarmRoom(WarmCapacity.encode(model.nameHash, count)));
    }

    /** Returns the same by name, for every model that the site expects. */
    public Map<String, Integer> listWarmRoom() {
        Map<String, Integer> countsByName = new LinkedHashMap<>();
        demand.viewModels().forEach(model -> countsByName.put(model.spec.getModel(), 0));
        countWarmRoom((_, _, _, _) -> false).forEach((model, count) -> countsByName.put(model.spec.getModel(), count));
        return countsByName;
    }

    List<ModelCopy> viewCopies(int machine) {
        return machines.get(machine).copies;
    }

    /** Returns whether the machine can take tasks, so that its models are of use. */
    boolean isUsable(int machine) {
        return workers.isAvailable(machine)
                && !capacity.isDraining(machine)
                && !capacity.getHealth(machine).getQuarantined();
    }

    /** Without shared weights, a loaded model is assumed to need as much as one of its tasks. */
    int estimateIdleMemoryMib(int machine, ModelSpec spec) {
        ModelServerLimits server = workers.getCapabilities().findModelServer(machine, spec.getModel());
        return server != null && server.getWeightsMib() > 0 ? server.getWeightsMib() : spec.getMemoryMib();
    }

    /** Returns the devices with the most room that lack the model, or null if the machine cannot load another copy. */
    @Nullable
    List<String> chooseDevices(int machine, ModelSpec spec) {
        if (!workers.getCapabilities().keepsModel(machine, spec.getModel())) {
            return null;
        }
        List<List<String>> choices = workers.getCapabilities().runsProcesses(machine)
                ? capacity.getDeviceUsage(machine)
                        .listChoices(
                                computeDeviceNeeds(machine, spec.getModel(), spec.getAcceleratorSlots()), _ -> true)
                : List.of(List.of());
        for (List<String> deviceIds : choices.reversed()) {
            if (viewCopies(machine).stream().noneMatch(copy -> copy.excludes(spec.getModel(), deviceIds))) {
                return deviceIds;
            }
        }
        return null;
    }

    /** Returns how many more tasks of this size a copy of their model on these devices can take. */
    int countFits(int machine, List<String> deviceIds, ModelSpec spec) {
        Resources free = capacity.getFreeOnMachine(machine);
        long fitCount = Math.min(
                free.acceleratorSlots() / Math.max(1, spec.getAcceleratorSlots()),
                free.memoryMib() / Math.max(1, spec.getMemoryMib()));
        return fitCount <= 0
                ? 0
                : (int) Math.min(
                        fitCount, countServerRoom(machine, spec.getModel(), deviceIds, spec.getAcceleratorSlots()));
    }

    /** Instructs the machine's worker, and assumes that it obeys until it reports again. */
    ModelCopy loadModel(int machine, ModelDemand.Model model, List<String> deviceIds, int memoryMib) {
        ModelCopy copy = new ModelCopy(
                model.spec.getModel(),
                deviceIds,
                workers.getCapabilities().runsProcesses(machine),
                memoryMib,
                false,
                context.getNowNanos() + model.estimateLoadNanos(),
                null);
        machines.get(machine).copies.add(copy);
        sendInstruction(machine, copy, ModelInstruction.newBuilder().setLoad(model.spec));
        return copy;
    }

    void unloadModel(int machine, ModelCopy copy) {
        machines.get(machine).copies.remove(copy);
        sendInstruction(machine, copy, ModelInstruction.newBuilder().setUnloadedModel(copy.model()));
    }

    private long estimateLoadNanos(int machine, TaskSpec spec, Predicate<ModelCopy> isSuitable) {
        if (!workers.getCapabilities().keepsModel(machine, spec.getModel())) {
            return 0;
        }
        long loadNanos = Long.MAX_VALUE;
        for (ModelCopy copy : viewCopies(machine)) {
            if (isSuitable.test(copy)) {
                loadNanos = Math.min(loadNanos, estimateRemainingNanos(copy));
            }
        }
        return loadNanos == Long.MAX_VALUE ? demand.estimateLoadNanos(spec.getModel()) : loadNanos;
    }

    /** A load that is overdue is not over until a report says so. */
    private long estimateRemainingNanos(ModelCopy copy) {
        if (copy.loaded()) {
            return 0;
        }
        ModelDemand.Model model = demand.findModel(copy.model());
        long overrunNanos = model == null ? 0 : model.estimateLoadOverrunNanos();
        return Math.max(copy.loadedNanos() + overrunNanos - context.getNowNanos(), Timing.TICK_INTERVAL);
    }

    /** Returns how many more tasks the limit of a model's server and the slots of its devices allow. */
    private long countServerRoom(int machine, String model, List<String> deviceIds, int slotCount) {
        ModelServerLimits server = workers.getCapabilities().findModelServer(machine, model);
        if (server == null) {
            return Integer.MAX_VALUE;
        }
        DeviceUsage usage = capacity.getDeviceUsage(machine);
        if (!usage.listChoices(computeDeviceNeeds(machine, model, slotCount), _ -> true)
                .contains(deviceIds)) {
            return 0;
        }
        int taskCount = usage.countServerTasks(server, deviceIds);
        long room = Math.clamp(
                server.getMaxTasks() - (long) taskCount, 0, countLoadRoom(machine, model, deviceIds, taskCount));
        return deviceIds.isEmpty()
                ? room
                : Math.min(
                        room,
                        Math.max(
                                1,
                                usage.getFreeSlotCount(usage.findIndex(deviceIds.getFirst()))
                                        / Math.max(1, slotCount)));
    }

    private DeviceNeeds computeDeviceNeeds(int machine, String model, int slotCount) {
        return workers.getCapabilities()
                .computeDeviceNeeds(
                        machine,
                        TaskSpec.newBuilder()
                                .setModel(model)
                                .setAcceleratorSlots(slotCount)
                                .build());
    }

    private void sendInstruction(int machine, ModelCopy copy, ModelInstruction.Builder instruction) {
        MachineState state = machines.get(machine);
        state.instructionNanos = context.getNowNanos();
        state.revision++;
        workers.getCommands()
                .instructCache(instruction
                        .setMachine(machine)
                        .setRevision(state.revision)
                        .addAllDeviceIds(copy.deviceIds())
                        .build());
    }

    private Map<ModelDemand.Model, Integer> countWarmRoom(DeviceFilter excluded) {
        Map<ModelDemand.Model, Integer> counts = new LinkedHashMap<>();
        for (int machine = 0; machine < machines.size(); machine++) {
            if (capacity.getFreeOnMachine(machine).acceleratorSlots() > 0 && isUsable(machine)) {
                for (ModelCopy copy : machines.get(machine).copies) {
                    ModelDemand.Model model = copy.loaded() ? demand.findModel(copy.model()) : null;
                    int fitCount = model == null ? 0 : countFits(machine, copy.deviceIds(), model.spec);
                    if (model != null
                            && fitCount > 0
                            && !excluded.matches(machine, copy.deviceIds(), copy.model(), model.spec.getKind())) {
                        counts.merge(model, fitCount, Integer::sum);
                    }
                }
            }
        }
        return counts;
    }

    private void replaceCopies(MachineState state, MachineModels reported, WorkerReport report) {
        boolean reordered =
                report.getIncarnation() == state.incarnation && report.getSentNanos() < state.reportSentNanos;
        // The list predates the last instruction, unless that is so old that it was lost.
        boolean outdated = reported.getRevision() != state.revision
                && context.getAge(state.instructionNanos) < Timing.WORKER_HEARTBEAT_INTERVAL;
        state.incarnation = report.getIncarnation();
        state.reportSentNanos = report.getSentNanos();
        if (reordered || outdated) {
            return;
        }
        changeCount++;
        state.copies.clear();
        for (ModelStatus status : reported.getModelsList()) {
            state.copies.add(ModelCopy.of(status, report.getRunsProcesses(), context.getNowNanos()));
            ModelDemand.Model model = demand.findModel(status.getModel());
            boolean loaded = status.getRemainingNanos() == 0;
            if (model != null && (loaded || !model.loadMeasured)) {
                model.loadNanos = status.getLoadNanos();
                model.loadMeasured = loaded;
            }
        }
    }
}
