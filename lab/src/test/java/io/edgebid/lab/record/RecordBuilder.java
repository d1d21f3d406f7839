package io.edgebid.lab.record;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.TaskKind;
import io.edgebid.core.ledger.CapacityChange;
import io.edgebid.core.model.Device;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.lab.record.HistoryLine.Answer;
import io.edgebid.lab.record.HistoryLine.AppliedFault;
import io.edgebid.lab.record.RunMetadata.QuorumOutage;
import io.edgebid.lab.recorder.ExecutionLine;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.recorder.MessageCountLine;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.City.CityLink;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.scenario.MachineSelector;
import io.edgebid.lab.scenario.WorkloadEvent.Fault;
import io.edgebid.lab.scenario.WorkloadEvent.Heal;
import io.edgebid.lab.scenario.WorkloadEvent.Kill;
import io.edgebid.lab.scenario.WorkloadEvent.Partition;
import io.edgebid.lab.scenario.WorkloadEvent.Pause;
import io.edgebid.lab.scenario.WorkloadEvent.Request;
import io.edgebid.lab.scenario.WorkloadEvent.Restart;
import io.edgebid.lab.scenario.WorkloadEvent.Resume;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Builds records, with times in milliseconds. Each site has three machines with room for two tasks, and uplink for
 * five. From ORIGIN, HOST is 10 ms away and DISTANT 70 ms, which is over every task's limit.
 */
public final class RecordBuilder {
    public static final String ORIGIN = "origin";
    public static final String HOST = "host";
    public static final String DISTANT = "distant";
    public static final long END_MS = 30_000;
    public static final Resources DEMAND = new Resources(1, 100, 10);
    public static final City CITY = new City(
            "test",
            Stream.of(ORIGIN, HOST, DISTANT)
                    .map(id -> CitySite.of(id, id + "-district", 50, List.of(new MachineGroup(3, 2, 200))))
                    .toList(),
            List.of(new CityLink(ORIGIN, HOST, 9, 2.0), new CityLink(HOST, DISTANT, 60, null)));

    private final List<HistoryLine> history = new ArrayList<>();
    private final List<List<ExecutionLine>> executionLogs = new ArrayList<>();
    private final Map<String, List<LedgerLine>> ledgers = new TreeMap<>();
    private int machineCount = 3;
    private List<Device> declaredDevices;
    private SitePolicy policy = SitePolicy.NONE;
    private boolean failover;
    private LedgerLine.Cause cause;
    private List<String> devices;
    private List<RunMetadata.Redeclaration> redeclarations;
    private long clockErrorUs;
    private long endMs = END_MS;
    private Long settledUs;
    private Long maxStopUs;
    private Map<String, Long> stopUsByTask;
    private List<String> largeCheckpointTasks;
    private Boolean simulatedTasks;
    private List<QuorumOutage> quorumOutages;

    public static Submit createSubmit(Double atMs, String task, Integer forwardingMbps) {
        return new Submit(
                atMs,
                task,
                ORIGIN,
                TaskKind.CAMERA,
                "detector",
                1,
                100,
                10,
                50,
                3_600,
                null,
                forwardingMbps,
                null,
                null,
                null);
    }

    public static Answer createPlaced(long answeredMs, String host, boolean started) {
        return new Answer(
                answeredMs * 1000, RequestOutcome.PLACED, host, started, null, null, null, null, 1, null, null);
    }

    public static Answer createPreparing(long answeredMs, String host) {
        return new Answer(
                answeredMs * 1000,
                RequestOutcome.PLACED,
                host,
                false,
                PlacementAnswer.DELAY_PREPARING,
                null,
                null,
                null,
                1,
                null,
                null);
    }

    public RecordBuilder setLargeCheckpointTasks(String... taskIds) {
        largeCheckpointTasks = List.of(taskIds);
        return this;
    }

    public RecordBuilder setEndMs(long timeMs) {
        endMs = timeMs;
        return this;
    }

    public RecordBuilder setSettledMs(long timeMs) {
        settledUs = timeMs * 1000;
        return this;
    }

    public RecordBuilder setMaxStopMs(long maxStopMs) {
        maxStopUs = maxStopMs * 1000;
        return this;
    }

    public RecordBuilder setOnlyStopMs(String task, long stopMs) {
        stopUsByTask = Map.of(task, stopMs * 1000);
        return this;
    }

    public static Answer createRefused(long answeredMs) {
        return Answer.of(answeredMs * 1000, RequestOutcome.REFUSED, "no_capacity");
    }

    /** Each machine has its own process. */
    public RecordBuilder setMachineCountOfEverySite(int machineCount) {
        this.machineCount = machineCount;
        return this;
    }

    public RecordBuilder setDevicesOfEveryMachine(Device... declared) {
        declaredDevices = List.of(declared);
        return this;
    }

    /** Makes ORIGIN's tasks failover tasks, with the other two sites and a further one without links as its witnesses. */
    public RecordBuilder enableFailover() {
        failover = true;
        return this;
    }

    private CitySite addWitnesses(CitySite site) {
        return failover && site.id().equals(ORIGIN)
                ? site.withPolicy(policy.withFailoverWitnesses(List.of(HOST, DISTANT, "witness"))
                        .withOnOriginUnreachable(SitePolicy.OnOriginUnreachable.FAILOVER))
                : site;
    }

    public RecordBuilder setPolicyOfEverySite(SitePolicy policy) {
        this.policy = policy;
        return this;
    }

    /** Applies to the ledger changes that are added from now on. */
    public RecordBuilder setCause(LedgerLine.Cause cause) {
        this.cause = cause;
        return this;
    }

    /** Applies to the ledger changes that are added from now on. */
    public RecordBuilder setDevices(String... deviceIds) {
        devices = List.of(deviceIds);
        return this;
    }

    public RecordBuilder redeclareSlots(String site, int slotsPerMachine, long timeMs) {
        return redeclareMachines(site, new MachineGroup(3, slotsPerMachine, 1000), timeMs);
    }

    public RecordBuilder redeclareMachines(String site, MachineGroup machines, long timeMs) {
        redeclarations = List.of(new RunMetadata.Redeclaration(
                CitySite.of(site, null, 50, List.of(machines)), timeMs * 1000, Map.of(site, List.of(timeMs * 1000))));
        return this;
    }

    public RecordBuilder setClockErrorMs(long errorMs) {
        clockErrorUs = errorMs * 1000;
        return this;
    }

    public RecordBuilder setObservedQuorumOutage(String site, long startMs, long endMs) {
        return setObservedQuorumOutage(site, startMs, startMs, endMs);
    }

    public RecordBuilder setObservedQuorumOutage(String site, long startMs, long leaderEndMs, long endMs) {
        quorumOutages = List.of(new QuorumOutage(site, startMs * 1000, leaderEndMs * 1000, endMs * 1000));
        return this;
    }

    public RecordBuilder addRequest(Request request, Answer answer) {
        history.add(HistoryLine.ofRequest(request, Math.round(requireNonNullElse(request.atMs(), 0.0) * 1000), answer));
        return this;
    }

    public RecordBuilder addSubmit(double atMs, String task, Answer answer) {
        return addRequest(createSubmit(atMs, task, null), answer);
    }

    /** Adds a task that runs at ORIGIN from 0 to {@code endMs}. */
    public RecordBuilder addPreload(String task, int machine, long endMs, Reason reason) {
        return addRequest(createSubmit(null, task, null), createPlaced(0, ORIGIN, true))
                .addRun(task, ORIGIN, machine, 0, endMs, reason);
    }

    /** Adds a fault that hits {@code machines}, as voters. */
    public RecordBuilder addFault(Fault fault, Integer... machines) {
        return addFault(fault, List.of(machines), true);
    }

    public RecordBuilder addFault(Fault fault, List<Integer> machines, boolean wasVoter) {
        long timeUs = Math.round(fault.atMs() * 1000);
        history.add(HistoryLine.ofFault(fault, timeUs, new AppliedFault(timeUs, machines, wasVoter)));
        return this;
    }

    public RecordBuilder addCrash(String site, int machine, double startMs, double endMs) {
        MachineSelector selector = new MachineSelector.Index(machine);
        addFault(new Kill(startMs, site, selector), machine);
        return endMs < END_MS ? addFault(new Restart(endMs, site, selector, null), machine) : this;
    }

    /** Adds a SIGTERM and a restart. */
    public RecordBuilder addShutdown(String site, int machine, double startMs, double endMs) {
        MachineSelector selector = new MachineSelector.Index(machine);
        long timeUs = Math.round(startMs * 1000);
        history.add(HistoryLine.ofFault(
                new Kill(startMs, site, selector),
                timeUs,
                new AppliedFault(timeUs, List.of(machine), true, null, true)));
        return addFault(new Restart(endMs, site, selector, null), machine);
    }

    public RecordBuilder setSimulatedTasks(Boolean simulatedTasks) {
        this.simulatedTasks = simulatedTasks;
        return this;
    }

    public RecordBuilder addSitePause(String site, double startMs, double endMs) {
        return addFault(new Pause(startMs, site, MachineSelector.Role.ALL), 0, 1, 2)
                .addFault(new Resume(endMs, site, MachineSelector.Role.ALL), 0, 1, 2);
    }

    public RecordBuilder addPartition(String site, double startMs, double endMs) {
        return addFault(new Partition(startMs, List.of(site), null, null)).addFault(new Heal(endMs));
    }

    /** Adds an execution and a commitment for the same time. */
    public RecordBuilder addRun(String task, String site, int machine, long startMs, long endMs, Reason reason) {
        return addCommitment(task, site, machine, startMs, endMs)
                .addExecution(task, site, machine, startMs, endMs, reason, startMs + 1);
    }

    /** A null {@code reason} leaves out the stop line. */
    public RecordBuilder addExecution(
            String task, String site, int machine, long startMs, long endMs, Reason reason, long fencingToken) {
        executionLogs.add(new ArrayList<>(List.of(
                new ExecutionLine(
                        startMs * 1000, ExecutionLine.Event.START, task, null, site, machine, fencingToken, null),
                new ExecutionLine(endMs * 1000, ExecutionLine.Event.STEP, null, null, null, null, null, null))));
        return reason == null ? this : addStop(task, endMs, reason);
    }

    /** Gives the start and any stop of the last execution a state. */
    public RecordBuilder setStateVersions(long restoredVersion, boolean valid, long finalVersion) {
        executionLogs.getLast().replaceAll(line -> switch (line.event()) {
            case START -> line.withState(restoredVersion, valid);
            case STOP -> line.withState(finalVersion, null);
            default -> line;
        });
        return this;
    }

    /** Makes the last execution ready. */
    public RecordBuilder addReady(long timeMs) {
        return addTaskEvent(timeMs, ExecutionLine.Event.READY);
    }

    /** Completes the task of the last execution, before that has exited. */
    public RecordBuilder addCompletion(long timeMs) {
        return addTaskEvent(timeMs, ExecutionLine.Event.COMPLETED);
    }

    private RecordBuilder addTaskEvent(long timeMs, ExecutionLine.Event event) {
        List<ExecutionLine> log = executionLogs.getLast();
        ExecutionLine start = log.stream()
                .filter(line -> line.event() == ExecutionLine.Event.START)
                .findFirst()
                .orElseThrow();
        return insertLine(new ExecutionLine(timeMs * 1000, event, start.task(), null, null, null, null, null));
    }

    /** Starts the log of a process that runs no task. */
    public RecordBuilder addEmptyLog() {
        executionLogs.add(new ArrayList<>());
        return this;
    }

    /** Adds a model's load and unload to the last log, without the events from END_MS on. */
    public RecordBuilder addModel(
            String model, long memoryMib, String site, int machine, long startMs, long loadedMs, long unloadedMs) {
        List<Long> timesMs = List.of(startMs, loadedMs, unloadedMs);
        List<ExecutionLine.Event> events = List.of(
                ExecutionLine.Event.MODEL_LOADING,
                ExecutionLine.Event.MODEL_LOADED,
                ExecutionLine.Event.MODEL_UNLOADED);
        for (int index = 0; index < events.size(); index++) {
            if (timesMs.get(index) < END_MS) {
                insertLine(ExecutionLine.ofModel(
                        timesMs.get(index) * 1000, events.get(index), site, machine, model, memoryMib));
            }
        }
        return this;
    }

    private RecordBuilder insertLine(ExecutionLine line) {
        executionLogs.getLast().add(line);
        executionLogs.getLast().sort(Comparator.comparingLong(ExecutionLine::timeUs));
        return this;
    }

    /** Appends a stop, and a later step of other tasks, to the log of the last execution. */
    public RecordBuilder addStop(String task, long timeMs, Reason reason) {
        executionLogs
                .getLast()
                .add(new ExecutionLine(timeMs * 1000, ExecutionLine.Event.STOP, task, null, null, null, null, reason));
        executionLogs
                .getLast()
                .add(new ExecutionLine(END_MS * 1000, ExecutionLine.Event.STEP, null, null, null, null, null, null));
        return this;
    }

    public RecordBuilder addCommitment(String task, String site, Integer machine, long startMs, long endMs) {
        return addReservation(CapacityChange.Kind.COMMIT, task + startMs, task, site, machine, startMs, endMs);
    }

    /** Adds a hold that is released at {@code endMs}, unless that is END_MS. */
    public RecordBuilder addHold(String task, String site, long startMs, long endMs) {
        return addReservation(CapacityChange.Kind.HOLD, task + startMs, task, site, 0, startMs, endMs);
    }

    /** Adds the hold of the commitment that starts at {@code confirmMs}. */
    public RecordBuilder addConfirmedHold(String task, String site, long startMs, long confirmMs) {
        return addReservation(CapacityChange.Kind.HOLD, task + confirmMs, task, site, 0, startMs, END_MS);
    }

    private RecordBuilder addReservation(
            CapacityChange.Kind kind, String id, String task, String site, Integer machine, long startMs, long endMs) {
        Resources amount = machine == null ? new Resources(0, 0, DEMAND.uplinkMbps()) : DEMAND;
        addChange(site, startMs, kind, id, task, machine, amount);
        return endMs < END_MS ? addChange(site, endMs, CapacityChange.Kind.RELEASE, id, task, machine, amount) : this;
    }

    /** The log is ordered by time, then by order of calls. */
    public RecordBuilder addChange(
            String site,
            long timeMs,
            CapacityChange.Kind kind,
            String id,
            String task,
            Integer machine,
            Resources amount) {
        long logIndex = timeMs * 1000 + ledgers.getOrDefault(site, List.of()).size();
        return addLedgerLine(
                site,
                new LedgerLine(
                        timeMs * 1000,
                        logIndex,
                        kind,
                        id,
                        task,
                        ORIGIN,
                        machine,
                        amount.acceleratorSlots(),
                        amount.memoryMib(),
                        amount.uplinkMbps(),
                        cause,
                        devices,
                        null,
                        null));
    }

    public RecordBuilder addLedgerLine(String site, LedgerLine line) {
        ledgers.computeIfAbsent(site, _ -> new ArrayList<>()).add(line);
        return this;
    }

    public RunRecord build() {
        Map<String, List<LedgerLine>> merged = new TreeMap<>();
        CITY.sites()
                .forEach(site ->
                        merged.put(site.id(), RunRecord.mergeReplicas(ledgers.getOrDefault(site.id(), List.of()))));
        return new RunRecord(
                new City(
                        CITY.name(),
                        Stream.concat(
                                        CITY.sites().stream(),
                                        Stream.of(CitySite.of(
                                                        "witness", null, 50, List.of(new MachineGroup(3, 2, 200))))
                                                .filter(_ -> failover))
                                .map(site -> CitySite.of(
                                                site.id(),
                                                site.district(),
                                                site.uplinkMbps(),
                                                List.of(new MachineGroup(machineCount, 2, 200, declaredDevices)))
                                        .withPolicy(policy))
                                .map(this::addWitnesses)
                                .toList(),
                        CITY.links()),
                new RunMetadata(
                        CITY.sites().size() * machineCount,
                        clockErrorUs,
                        endMs * 1000,
                        settledUs,
                        quorumOutages,
                        redeclarations,
                        maxStopUs,
                        stopUsByTask,
                        largeCheckpointTasks,
                        simulatedTasks),
                history,
                executionLogs,
                merged,
                Map.of(ORIGIN, List.of(new MessageCountLine(0, 500, 500), new MessageCountLine(20_000_000, 12, 87))));
    }
}
