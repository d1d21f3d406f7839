package io.edgebid.lab.simulation.random;

import static io.edgebid.lab.simulation.random.Draws.drawElement;
import static io.edgebid.lab.simulation.random.Draws.drawLogUniform;

import io.edgebid.core.model.Timing;
import io.edgebid.core.negotiation.NegotiationPolicy;
import io.edgebid.lab.check.Move;
import io.edgebid.lab.check.Rule;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.check.Violation;
import io.edgebid.lab.plugin.Baseline;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.record.RunRecord;
import io.edgebid.lab.replay.ReplayTiming;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.simulation.Conditions;
import io.edgebid.lab.simulation.MessageTrace;
import io.edgebid.lab.simulation.SimulatedCity;
import io.edgebid.lab.simulation.SimulatedReplay;
import io.edgebid.lab.simulation.SimulationSettings;
import io.edgebid.node.config.NegotiationOverrides.AddressingName;
import io.edgebid.node.replication.SnapshotInterval;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The result of one seed.
 *
 * @param failures empty if the run passed
 * @param coverageNames those of {@link Coverage#listAllNames} that the run reached
 * @param record null if the run was aborted by a timeout or an {@link Error}
 */
public record RandomRun(
        long seed,
        List<String> failures,
        List<String> coverageNames,
        @Nullable RunRecord record) {
    /** About 60 times the mean processor time of a seed. */
    private static final Duration TIMEOUT = Duration.ofSeconds(90);
    /** A {@link HealthPhase} or an {@link OutagePhase} takes several times as long as the rest of a run. */
    private static final int HEALTH_PHASE_PERIOD = 7;

    private static final int OUTAGE_PHASE_PERIOD = 11;
    private static final int QUORUM_PHASE_PERIOD = 3;

    /** In the other seeds tasks report no periodic checkpoint, as in a benchmark. */
    private static final int CHECKPOINT_PERIOD = 2;

    /** One of this many seeds has {@link RandomHardware}. It is odd, since its tasks declare their own states. */
    private static final int HARDWARE_PERIOD = 8;
    /** One seed in this many is of a city that is being upgraded, whose large states are blobs. */
    private static final int UPGRADE_PERIOD = 4;

    /** In one of this many seeds, sites have a {@code disconnect_timeout_s}. */
    private static final int DISCONNECT_TIMEOUT_PERIOD = 9;

    /** In these seeds most sites list their devices. */
    private static final int DEVICE_PERIOD = 5;

    /** In the other seeds every model loads within the default cutover deadline. */
    private static final int PREPARATION_STALL_PERIOD = 13;

    /** In the other seeds a worker needs lease extensions only while its leader is slow. */
    private static final int EXTENSION_PERIOD = 17;

    /** Periodic snapshots, both kinds close together, and hardly any. */
    private static final List<SnapshotInterval> SNAPSHOT_INTERVALS = List.of(
            new SnapshotInterval(20, SnapshotInterval.DEFAULT.minBytes()),
            new SnapshotInterval(50, 0),
            new SnapshotInterval(200, 0),
            SnapshotInterval.DEFAULT);

    private static final List<Integer> MAX_STOP_MILLIS = List.of(0, 0, 0, 20, 200, 800, 1500, 3000, 12_000, 20_000);

    /** With a longer stop, a move that the scenario's last event causes may still be in progress at its end. */
    private static final long QUICK_STOP_NANOS = Timing.fromMillis(800);

    /** {@code trace} receives a {@link MessageTrace}, which does not change the run. */
    public static RandomRun simulateSeed(long seed, @Nullable Consumer<String> trace) {
        try {
            return ProcessorTimeLimit.callWithTimeout(
                    () -> seed >= FailoverRun.FIRST_SEED ? FailoverRun.runSeed(seed, trace) : runSeed(seed, trace),
                    TIMEOUT);
        } catch (ExecutionException | TimeoutException e) {
            return new RandomRun(seed, List.of("aborted: " + formatStackTrace(e)), List.of(), null);
        }
    }

    boolean isAborted() {
        return record == null;
    }

    private static RandomRun runSeed(long seed, @Nullable Consumer<String> trace) {
        SplittableRandom random = new SplittableRandom(seed);
        int durationMs = drawElement(random, List.of(3000, 8000, 15_000, 30_000));
        boolean hasDevices = seed % DEVICE_PERIOD == 0;
        boolean hasHardware = Math.floorMod(seed, HARDWARE_PERIOD) == 5;
        Scenario plainScenario = RandomScenario.generateScenario(random.split(), durationMs, hasDevices);
        if (Math.floorMod(seed, DISCONNECT_TIMEOUT_PERIOD) == 4) {
            plainScenario = RandomScenario.addDisconnectTimeouts(plainScenario, new SplittableRandom(-seed));
        }
        Scenario scenario =
                hasHardware ? new RandomHardware(random.split()).extendScenario(plainScenario) : plainScenario;
        SimulationSettings settings = drawSettings(random);
        boolean upgrading = Math.floorMod(seed, UPGRADE_PERIOD) == 1;
        // During an upgrade, one node of each site starts without a state store, and gets it with a restart.
        SimulatedCity city = new SimulatedCity(scenario.city(), settings, node -> !upgrading || node.index() != 0);
        city.listNodes().forEach(node -> node.setStateStoreEnabled(true));
        if (trace != null) {
            city.addListener(new MessageTrace(city.getEvents(), trace));
        }
        city.setConditions(Conditions.createReliable(
                Timing.fromMillis(drawLogUniform(random, 0.03, 1)), Timing.fromMillis(drawLogUniform(random, 0.1, 8))));
        long maxStopNanos = Timing.fromMillis(drawElement(random, MAX_STOP_MILLIS));
        setMaxStopNanos(city, maxStopNanos);
        Coverage coverage = new Coverage(settings.snapshotInterval());
        FaultSchedule faults = new FaultSchedule(city, scenario.city().links(), random.split(), coverage);
        if (hasHardware) {
            faults.addHardwareKinds();
        }
        if (seed % EXTENSION_PERIOD == 0) {
            faults.addRenewalCuts();
        }
        // From a generator of its own, so that the rest of a seed does not depend on it.
        CheckpointCheck checkpoints =
                seed % CHECKPOINT_PERIOD == 0 ? new CheckpointCheck(city, new SplittableRandom(~seed), coverage) : null;
        List<String> failures = new ArrayList<>();
        SimulatedReplay replay = new SimulatedReplay(
                city,
                faults.getPreparations()
                        .wrapSender(new IdempotencyCheck(city, random.split(), coverage, failures::add)),
                () -> {
                    city.addListener(coverage);
                    faults.start(Timing.fromMillis(durationMs));
                    faults.getPreparations().start(Timing.fromMillis(durationMs));
                    if (seed % PREPARATION_STALL_PERIOD == 0) {
                        faults.getPreparations().stallPreparations(Timing.fromMillis(durationMs));
                    }
                    if (random.nextInt(4) == 0) {
                        scheduleRedeclarations(
                                city, scenario.city(), random.split(), Timing.fromMillis(durationMs), hasDevices);
                    }
                });
        SettlingCheck settling = new SettlingCheck(city, maxStopNanos);
        city.addListener(settling);
        MoveBackoff backoff = new MoveBackoff();
        city.addListener(backoff);
        city.addListener(new WithdrawalCheck(failures::add));
        List<HistoryLine> history = new ArrayList<>();
        try {
            city.runUntilReady();
            history.addAll(replay.replayScenario(scenario, ReplayTiming.NO_WAITS));
            history.addAll(faults.getHistory());
            long extensionNanos = Math.max(
                    backoff.computeExtensionNanos(), faults.getPreparations().computeExtensionNanos());
            boolean hasSlowStops = maxStopNanos > QUICK_STOP_NANOS;
            if (hasSlowStops) {
                city.getEvents().advanceTime(2 * maxStopNanos);
            }
            Set<Violation> earlyViolations = new LinkedHashSet<>();
            if (extensionNanos > 0) {
                // The extension is for moves that are backing off, and gives no other rule more time.
                earlyViolations.addAll(faults.findViolations(city.createRecord(history, faults.getQuorumOutages())));
                earlyViolations.removeIf(backoff::explains);
                city.getEvents().advanceTime(extensionNanos);
            }
            // Transfers and prefills prolong a move as a slow stop does.
            if (hasSlowStops || hasHardware) {
                earlyViolations.addAll(faults.findViolations(city.createRecord(history, faults.getQuorumOutages())));
                // Only a leak cannot be told yet, from the capacity of an automatic move that is still in progress.
                earlyViolations.removeIf(violation -> violation.rule() == Rule.CAPACITY_LEAK);
                failures.addAll(settling.runUntilSettled(history));
            }
            failures.addAll(listUnexplainedViolations(earlyViolations, city, history));
            RunRecord record = city.createRecord(history, faults.getQuorumOutages());
            List<Violation> violations = faults.findViolations(record);
            coverage.recordIf(record.metadata().redeclarations() != null, Coverage.Situation.CAPACITY_REDECLARED);
            failures.addAll(settling.runUntilSettled(history));
            failures.addAll(listUnexplainedViolations(violations, city, history));
            if (failures.isEmpty() && city.getEvents().getNowUs() > record.computeEndUs()) {
                record = city.createRecord(history, faults.getQuorumOutages());
                faults.findViolations(record).forEach(violation -> failures.add(violation.toString()));
            }
            failures.addAll(ConvergenceCheck.findFailures(city, history));
            if (checkpoints != null) {
                failures.addAll(checkpoints.findFailures(faults.listFaults()));
            }
            failures.addAll(
                    HealthPhase.listUnexplainedFailures(city, record.metadata().redeclarations() != null));
            boolean hasDefects = seed % HEALTH_PHASE_PERIOD == 0;
            if (failures.isEmpty() && (hasDefects || seed % OUTAGE_PHASE_PERIOD == 0)) {
                setMaxStopNanos(city, Math.min(maxStopNanos, QUICK_STOP_NANOS));
                FaultSchedule laterFaults =
                        new FaultSchedule(city, scenario.city().links(), random.split(), coverage);
                failures.addAll(
                        hasDefects
                                ? new HealthPhase(city, random.split(), coverage).findFailures(laterFaults, history)
                                : new OutagePhase(city, random.split(), coverage)
                                        .findFailures(laterFaults, settling, history));
            } else if (failures.isEmpty()
                    && seed % QUORUM_PHASE_PERIOD == 0
                    && record.metadata().redeclarations() == null
                    && !QuorumPhase.listEligibleSites(city).isEmpty()) {
                setMaxStopNanos(city, Math.min(maxStopNanos, QUICK_STOP_NANOS));
                failures.addAll(
                        new QuorumPhase(city, scenario.city().links(), random.split(), coverage).findFailures(history));
            }
            return new RandomRun(seed, failures, coverage.listReachedNames(), record);
        } catch (RuntimeException e) {
            failures.add("exception at " + city.getEvents().getNowUs() + " us: " + formatStackTrace(e));
            return new RandomRun(seed, failures, coverage.listReachedNames(), city.createRecord(faults.getHistory()));
        }
    }

    private static List<String> listUnexplainedViolations(
            Collection<Violation> violations, SimulatedCity city, List<HistoryLine> history) {
        return violations.stream()
                .filter(violation -> !isExplainedByHandover(violation, city.createRecord(history)))
                .map(Violation::toString)
                .toList();
    }

    /**
     * Returns whether {@code laterRecord} shows that the task of {@code violation} was in a handover. A requested move has ended
     * by the end of a run, unless it waited for a large state.
     */
    static boolean isExplainedByHandover(Violation violation, RunRecord laterRecord) {
        String taskId = violation.task();
        if ((violation.rule() != Rule.TASK_LOST && violation.rule() != Rule.MOVE_DROPPED) || taskId == null) {
            return false;
        }
        RunIndex run = new RunIndex(laterRecord);
        return Move.listMoves(run.getTask(taskId), run.getClockErrorUs()).stream()
                .anyMatch(move -> move.isHandoverAt(violation.timeUs())
                        && (move.isAutomatic() ? violation.rule() == Rule.TASK_LOST : run.hasLargeCheckpoint(taskId)));
    }

    private static void setMaxStopNanos(SimulatedCity city, long maxStopNanos) {
        city.listNodes().forEach(node -> node.getProcessModel().setMaxStopNanos(maxStopNanos));
    }

    /** Changes the capacity of about half of the sites, within the next {@code durationNanos}. */
    private static void scheduleRedeclarations(
            SimulatedCity simulation, City city, RandomGenerator random, long durationNanos, boolean hasDevices) {
        long maxReloadDelayNanos = Timing.fromMillis(drawLogUniform(random, 1, 2000));
        for (CitySite site : city.sites()) {
            if (random.nextBoolean()) {
                simulation
                        .getEvents()
                        .schedule(
                                random.nextLong(durationNanos - maxReloadDelayNanos),
                                () -> simulation.redeclareSite(
                                        RandomScenario.redrawCapacity(random, site, hasDevices),
                                        () -> random.nextLong(maxReloadDelayNanos)));
            }
        }
    }

    static String formatStackTrace(Exception exception) {
        StringWriter stackTrace = new StringWriter();
        exception.printStackTrace(new PrintWriter(stackTrace));
        return stackTrace.toString();
    }

    static SimulationSettings drawSettings(RandomGenerator random) {
        NegotiationPolicy policy = new NegotiationPolicy(
                random.nextInt(4) == 0
                        ? Baseline.findByName(drawElement(random, List.of(AddressingName.values())))
                        : null,
                random.nextInt(1, 3),
                random.nextInt(1, 4),
                drawElement(random, List.of(-1.0, -1.0, 0.5, 2.0)),
                drawElement(random, List.of(0.0, NegotiationPolicy.DEFAULT.steering())),
                random.nextBoolean());
        return new SimulationSettings(
                random.nextLong(),
                random.nextInt(5) == 0 ? 3 : City.PROCESS_PER_MACHINE,
                policy,
                drawElement(random, SNAPSHOT_INTERVALS));
    }
}
