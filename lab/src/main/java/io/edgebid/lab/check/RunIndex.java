package io.edgebid.lab.check;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.json.InvalidInputException;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Directory;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.record.RunRecord;
import io.edgebid.lab.recorder.ExecutionLine;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.WorkloadEvent;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import io.edgebid.lab.scenario.WorkloadEvent.TaskRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** A run record arranged by task and by site. Tasks are keyed by id alone, which a scenario keeps unique. */
public final class RunIndex {
    private final RunRecord record;
    private final long endUs;
    private final Map<String, TaskTimeline> tasksById = new LinkedHashMap<>();
    private final Map<String, List<Reservation>> reservationsBySite = new HashMap<>();
    private final Map<ModelResidency.Location, List<ModelResidency>> residenciesByMachine;
    private final Set<String> recordedModels = new HashSet<>();
    private final FaultTimeline faults;
    private final RoundTrips roundTrips;
    private final DrainTimeline drains;
    private final Declarations declarations;
    private final Directory directory;

    public RunIndex(RunRecord record) {
        this(record, record.computeEndUs());
    }

    /** Takes {@code endUs} for the end of the run. */
    RunIndex(RunRecord record, long endUs) {
        this.record = record;
        this.endUs = endUs;
        directory = record.city().toDirectory(City.PROCESS_PER_MACHINE);
        drains = new DrainTimeline(record.history());
        faults = new FaultTimeline(record);
        declarations = new Declarations(record, directory, faults);
        roundTrips = new RoundTrips(record.city(), record.history());
        for (HistoryLine line : record.history()) {
            if (line.event() instanceof TaskRequest request) {
                getTask(request.task()).requests().add(line);
            }
        }
        for (List<ExecutionLine> log : record.executionLogs()) {
            Execution.parseLog(
                    log, execution -> getTask(execution.task()).executions().add(execution));
        }
        residenciesByMachine = ModelResidency.parseLogs(record.executionLogs());
        residenciesByMachine
                .values()
                .forEach(residencies -> residencies.forEach(residency -> recordedModels.add(residency.model())));
        record.city().sites().forEach(site -> reservationsBySite.put(site.id(), List.of()));
        record.ledgers().forEach(this::indexLedger);
        for (TaskTimeline task : tasksById.values()) {
            task.requests().sort(Comparator.comparingLong(HistoryLine::scheduledUs));
            task.executions()
                    .sort(Comparator.comparingLong(Execution::startUs).thenComparingLong(Execution::fencingToken));
            task.reservations().sort(Comparator.comparingLong(Reservation::getStartUs));
        }
    }

    private void indexLedger(String site, List<LedgerLine> lines) {
        List<Reservation> reservations = Reservation.parseLedger(site, lines);
        if (reservationsBySite.put(site, reservations) == null) {
            throw new InvalidInputException("the record has a ledger of site " + site + ", which is not in its city");
        }
        reservations.forEach(
                reservation -> getTask(reservation.line().task()).reservations().add(reservation));
    }

    public RunRecord getRecord() {
        return record;
    }

    public long getEndUs() {
        return endUs;
    }

    public long getClockErrorUs() {
        return record.metadata().clockErrorUs();
    }

    public boolean hasLargeCheckpoint(String taskId) {
        List<String> taskIds = record.metadata().largeCheckpointTasks();
        TaskTimeline task = tasksById.get(taskId);
        Submit submit = task == null ? null : task.findSubmit();
        return (taskIds != null && taskIds.contains(taskId))
                || (submit != null && submit.getStateBytes() > Checkpoints.MAX_INLINE_BYTES);
    }

    boolean hasSimulatedTasks() {
        return requireNonNullElse(record.metadata().simulatedTasks(), false);
    }

    /** Returns 0 if each execution stops at once. */
    long getMaxStopUs() {
        return requireNonNullElse(record.metadata().maxStopUs(), 0L);
    }

    /** The same for one task. */
    long getMaxStopUs(String taskId) {
        Map<String, Long> stopUsByTask = record.metadata().stopUsByTask();
        return stopUsByTask == null ? getMaxStopUs() : stopUsByTask.getOrDefault(taskId, 0L);
    }

    public FaultTimeline getFaults() {
        return faults;
    }

    public Directory getDirectory() {
        return directory;
    }

    /** Lists the tasks that are pending at the end. */
    List<Submit> listPendingTasks() {
        return getTasks().stream()
                .filter(task -> (task.isExpectedToRun() || mayHaveLostCompletion(task))
                        && task.executions().stream().noneMatch(this::isRunningAtEnd))
                .flatMap(task -> Stream.ofNullable(task.findSubmit()))
                .toList();
    }

    /** Such a task is pending although the record shows that it completed. */
    private boolean mayHaveLostCompletion(TaskTimeline task) {
        Execution last = task.executions().isEmpty() ? null : task.executions().getLast();
        return last != null
                && last.hasCompleted()
                && new CompletionDelivery(this).mayHaveLostFirstReport(task, last)
                && task.requests().stream()
                        .noneMatch(line -> line.event() instanceof WorkloadEvent.Cancel
                                && line.answer().isDefinite()
                                && !line.answer().isRefused())
                && faults.hasMachineOutage(
                        last.site(), new Interval(last.endUs(), last.endUs() + FaultTimeline.MAX_LEASE_US));
    }

    Declarations getDeclarations() {
        return declarations;
    }

    DrainTimeline getDrains() {
        return drains;
    }

    public RoundTrips getRoundTrips() {
        return roundTrips;
    }

    public Collection<TaskTimeline> getTasks() {
        return tasksById.values();
    }

    public TaskTimeline getTask(String id) {
        return tasksById.computeIfAbsent(
                id, _ -> new TaskTimeline(id, new ArrayList<>(2), new ArrayList<>(2), new ArrayList<>(2)));
    }

    /** Returns the reservations of {@code site} in log order. */
    List<Reservation> getReservations(String site) {
        return reservationsBySite.getOrDefault(site, List.of());
    }

    /** Returns whether the machine of {@code execution} had {@code model} loaded at {@code timeUs}. */
    public boolean isModelLoaded(Execution execution, String model, long timeUs) {
        return streamResidencies(execution.site(), execution.machine(), model)
                .anyMatch(residency -> residency.isLoadedAt(timeUs));
    }

    Stream<ModelResidency> streamResidencies(String site, int machine, String model) {
        return residenciesByMachine.getOrDefault(new ModelResidency.Location(site, machine), List.of()).stream()
                .filter(residency -> residency.model().equals(model));
    }

    boolean hasModelEvents(String model) {
        return recordedModels.contains(model);
    }

    public boolean isRunningAtEnd(Execution execution) {
        // Nodes are stopped at any point between two steps, and the last step may itself be late.
        return execution.startUs() <= endUs + getClockErrorUs()
                && execution.endUs() + getClockErrorUs() >= endUs - 2 * Execution.MAX_STEP_INTERVAL_US;
    }

    public boolean isMissingAtEnd(TaskTimeline task) {
        return task.executions().stream().noneMatch(this::isRunningAtEnd) && task.isExpectedToRun();
    }

    /** Returns whether a fault at or between two sites can have had an effect during {@code interval}. */
    public boolean isDisrupted(String origin, String host, Interval interval) {
        Interval causes = interval.extendBy(FaultTimeline.MAX_LEASE_US, getClockErrorUs());
        return faults.hasMachineOutage(origin, causes)
                || faults.hasMachineOutage(host, causes)
                || faults.listDisconnections(origin, host).stream().anyMatch(outage -> outage.overlaps(causes))
                || roundTrips.hasChanged(origin, host, causes);
    }
}
