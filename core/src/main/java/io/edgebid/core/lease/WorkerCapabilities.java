package io.edgebid.core.lease;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.DeviceNeeds;
import io.edgebid.core.model.Models;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.CatalogStatus;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.ModelDeviceNeeds;
import io.edgebid.core.proto.ModelFetch;
import io.edgebid.core.proto.ModelServerLimits;
import io.edgebid.core.proto.ModelSupport;
import io.edgebid.core.proto.ProcessNodes;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationOrBuilder;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.WorkerReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What each machine's executor can run, as its worker has reported. */
public final class WorkerCapabilities {
    private final LeaderContext context;
    private final Map<Integer, WorkerSession> sessionsByNode;
    private final List<WorkerSession> sessionsByMachine;
    private final Predicate<WorkerSession> isAvailable;
    private List<WorkerSession> describedSessions = List.of();
    private ModelSupport modelSupport = ModelSupport.getDefaultInstance();

    WorkerCapabilities(
            LeaderContext context,
            Map<Integer, WorkerSession> sessionsByNode,
            List<WorkerSession> sessionsByMachine,
            Predicate<WorkerSession> isAvailable) {
        this.context = context;
        this.sessionsByNode = sessionsByNode;
        this.sessionsByMachine = sessionsByMachine;
        this.isAvailable = isAvailable;
    }

    /** Must precede {@link WorkerSession#recordReport}, since it compares the report with the previous one. */
    void handleReport(WorkerSession session, WorkerReport report) {
        if (!session.models.equals(report.getModelsList()) || session.runsProcesses != report.getRunsProcesses()) {
            describedSessions = List.of();
        }
        recordExecutor(session.node, report.getRunsProcesses());
    }

    /** Returns whether the machine has a command for the model, which is assumed until it has reported. */
    public boolean supportsModel(int machine, TaskSpec spec) {
        return sessionsByMachine.get(machine).supportsModel(spec);
    }

    /** Returns false if the site has available machines and none of them has a command for the model. */
    public boolean supportsModel(TaskSpec spec) {
        boolean anyAvailable = false;
        for (WorkerSession session : sessionsByNode.values()) {
            if (isAvailable.test(session)) {
                if (session.supportsModel(spec)) {
                    return true;
                }
                anyAvailable = true;
            }
        }
        return !anyAvailable;
    }

    public boolean supportsTask(int machine, TaskSpec spec) {
        return supportsModel(machine, spec) && spec.getAcceleratorSlots() <= getMaxSlotsPerExecution(machine);
    }

    /** Returns null unless the machine has reported that it runs the task's model as a server. */
    public @Nullable ModelServerLimits findModelServer(int machine, TaskSpec spec) {
        return findModelServer(machine, spec.getModel());
    }

    public @Nullable ModelServerLimits findModelServer(int machine, String model) {
        List<ModelServerLimits> servers = sessionsByMachine.get(machine).modelServers;
        for (int index = 0; index < servers.size(); index++) {
            if (servers.get(index).getModel().equals(model)) {
                return servers.get(index);
            }
        }
        return null;
    }

    /** Returns null unless the machine has reported that the model needs device memory or a type of device. */
    public @Nullable ModelDeviceNeeds findDeviceNeeds(int machine, String model) {
        List<ModelDeviceNeeds> needs = sessionsByMachine.get(machine).deviceNeeds;
        for (int index = 0; index < needs.size(); index++) {
            if (needs.get(index).getModel().equals(model)) {
                return needs.get(index);
            }
        }
        return null;
    }

    /** Combines what the task declares with what the machine has reported of its model. */
    public DeviceNeeds computeDeviceNeeds(int machine, TaskSpec spec) {
        return DeviceNeeds.of(spec, findDeviceNeeds(machine, spec.getModel()), findModelServer(machine, spec) != null);
    }

    /** Returns the default instance for a machine that is unavailable, or takes no model from the API. */
    public CatalogStatus getCatalogStatus(int machine) {
        WorkerSession session = sessionsByMachine.get(machine);
        return isAvailable.test(session) ? session.catalogStatus : CatalogStatus.getDefaultInstance();
    }

    /** Returns whether the machine has reported this very model. */
    public boolean listsModel(int machine, String model) {
        return sessionsByMachine.get(machine).models.contains(model);
    }

    /** Returns why the machine's latest attempt to fetch the model failed, or an empty text. */
    public String findFetchError(int machine, String model) {
        return sessionsByMachine.get(machine).modelFetches.stream()
                .filter(fetch -> fetch.getModel().equals(model))
                .map(ModelFetch::getFetchError)
                .findAny()
                .orElse("");
    }

    /** Returns how many processes the machine's node launches at once. */
    public int getLaunchConcurrency(int machine) {
        return sessionsByMachine.get(machine).launchConcurrency;
    }

    public int getMaxSlotsPerExecution(int machine) {
        return sessionsByMachine.get(machine).maxSlotsPerExecution;
    }

    /** Returns whether the machine's node has a reservation for each execution that it can run. */
    public boolean isAtExecutionLimit(int machine) {
        return countSpareExecutions(machine) <= 0;
    }

    /** Returns how many more tasks the machine's node can run, and can launch soon. */
    public int countSpareExecutions(int machine) {
        WorkerSession session = sessionsByMachine.get(machine);
        return subtractTasks(session, Math.min(session.maxExecutionCount, session.maxAdmittedCount));
    }

    private int subtractTasks(WorkerSession session, int limit) {
        int spareCount = limit;
        for (int sibling : session.machines) {
            spareCount -= context.getLedger().getCapacity().getTaskCount(sibling);
        }
        return spareCount;
    }

    /**
     * Returns whether the executor has the slots and the process for a new execution of this reservation. Admission saw to
     * that, unless the machine's declared slots or its node's limit have fallen since.
     */
    public boolean hasRoomToStart(ReservationOrBuilder reservation) {
        int machine = reservation.getMachine();
        WorkerSession session = sessionsByMachine.get(machine);
        if (subtractTasks(session, session.maxExecutionCount) >= 0
                && context.getLedger().getCapacity().getFreeOnMachine(machine).acceleratorSlots() >= 0) {
            return true;
        }
        List<Reservation> others = context.getLedger()
                .getReservations()
                .streamHosted(session.machines::contains)
                .filter(other -> mayUseExecutor(other) && other.getHoldId() != reservation.getHoldId())
                .toList();
        long usedSlotCount = others.stream()
                .filter(other -> other.getMachine() == machine)
                .mapToLong(Resources::getSlotCount)
                .sum();
        return others.size() < session.maxExecutionCount
                && reservation.getSpec().getAcceleratorSlots()
                        <= Math.max(0, context.getSite().machines().get(machine).acceleratorSlots() - usedSlotCount);
    }

    /** A preparation has its slots and its process before it has an execution, and so may any winner without an epoch. */
    private static boolean mayUseExecutor(Reservation reservation) {
        return ReservationTable.isCommitment(reservation)
                && (reservation.getExecutionId() != 0
                        || reservation.getPreparationRevision() != 0
                        || reservation.getEpoch() == 0);
    }

    /** Describes what the available machines can run, or returns null if there are none. */
    public @Nullable ModelSupport describeModels() {
        List<WorkerSession> available = new ArrayList<>();
        for (WorkerSession session : sessionsByNode.values()) {
            if (isAvailable.test(session)) {
                available.add(session);
            }
        }
        // Each probe asks, and the answer seldom changes.
        if (!available.equals(describedSessions)) {
            describedSessions = available;
            modelSupport = ModelSupport.newBuilder()
                    .setSimulates(available.stream().anyMatch(session -> !session.runsProcesses))
                    .setRunsAnyModel(
                            available.stream().anyMatch(session -> session.runsProcesses && session.models.isEmpty()))
                    .addAllModelHashes(available.stream()
                            .flatMap(session -> session.models.stream())
                            .distinct()
                            .map(Models::hashName)
                            .toList())
                    .build();
        }
        return available.isEmpty() ? null : modelSupport;
    }

    /** Returns whether the machine's executor can keep the model loaded without a task, and prepare a task of it. */
    public boolean keepsModel(int machine, String model) {
        WorkerSession session = sessionsByMachine.get(machine);
        return session.runsProcesses
                ? findModelServer(machine, model) != null
                : session.reportReceiptNanos != Timing.NEVER
                        && (session.models.isEmpty() || session.models.contains(model));
    }

    public boolean runsProcesses(int machine) {
        return sessionsByMachine.get(machine).runsProcesses;
    }

    /** Returns whether any node of the site has told this leader, or an earlier one, that it runs tasks as processes. */
    public boolean runsProcesses() {
        List<Integer> recordedNodes = context.getLedger().listProcessNodes();
        for (WorkerSession session : sessionsByNode.values()) {
            if (session.runsProcesses
                    || (recordedNodes.contains(session.node)
                            && context.getSite()
                                    .machines()
                                    .get(session.machines.getFirst())
                                    .isPresent())) {
                return true;
            }
        }
        return false;
    }

    private void recordExecutor(int node, boolean runsProcesses) {
        List<Integer> nodes = context.getLedger().listProcessNodes();
        if (nodes.contains(node) != runsProcesses) {
            ProcessNodes.Builder changed = ProcessNodes.newBuilder();
            nodes.stream().filter(other -> other != node).forEach(changed::addNodes);
            if (runsProcesses) {
                changed.addNodes(node);
            }
            context.write(LedgerRecord.newBuilder().setPutProcessNodes(changed));
        }
    }
}
