package io.edgebid.lab.simulation.random;

import static io.edgebid.lab.simulation.random.Draws.drawElement;
import static io.edgebid.lab.simulation.random.Draws.drawLogUniform;

import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.MachineView;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.scenario.City.CityLink;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.SimulatedCity;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.node.replication.GroupSize;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Continues a run that has passed with faults inside one site of five or six voters. Its tasks must outlive any two
 * machines, and must restart promptly when all but a quorum fail.
 */
final class QuorumPhase {
    private static final long SETTLING_TIMEOUT_NANOS = Timing.fromMillis(120_000);
    private static final long MAX_RESTART_US = 4_000_000;
    private static final int RECOVERY_QUORUM = 4;
    private static final String TASK_PREFIX = "quorum-";

    private final SimulatedCity city;
    private final SiteReader reader;
    private final RandomGenerator random;
    private final Coverage coverage;
    private final NetworkFaults network;
    private final ProcessFaults processes;
    private final Site site;
    /** Those in the site's current directory. */
    private List<SimulatedNode> nodes;

    private int taskCount;

    QuorumPhase(SimulatedCity city, List<CityLink> links, RandomGenerator random, Coverage coverage) {
        this.city = city;
        this.reader = new SiteReader(city);
        this.random = random;
        this.coverage = coverage;
        FaultHistory history = new FaultHistory(city);
        this.network = new NetworkFaults(city, links, history, random);
        this.processes = new ProcessFaults(city, history, network, random, coverage, _ -> {});
        this.site = drawElement(random, listEligibleSites(city));
        this.nodes = city.listNodes(site.id());
    }

    static List<Site> listEligibleSites(SimulatedCity city) {
        return city.getDirectory().getSites().stream()
                .filter(site -> GroupSize.forNodeCount(site.listNodes().size()) != GroupSize.THREE)
                .toList();
    }

    /** Returns the failures of the first step that has any. */
    List<String> findFailures(List<HistoryLine> history) {
        List<Supplier<List<String>>> rounds = List.of(
                this::failTwoVoters,
                this::recoverByForce,
                this::cutOffTwoVoters,
                this::failMostNodes,
                this::cutPowerOfSite,
                this::splitRepeatedly,
                this::removeNode);
        List<Supplier<List<String>>> steps = new ArrayList<>();
        if (site.machines().getFirst().rack() != null) {
            steps.addAll(List.of(this::waitUntilWhole, this::submitTasks, this::failRack));
        }
        for (int remainingCount = random.nextInt(1, 4); remainingCount > 0; remainingCount--) {
            steps.addAll(List.of(this::waitUntilWhole, this::submitTasks, drawElement(random, rounds)));
        }
        steps.add(this::waitUntilWhole);
        steps.add(() ->
                reader.waitUntilEmpty(() -> ConvergenceCheck.findFailures(city, history), SETTLING_TIMEOUT_NANOS));
        steps.add(() -> reader.listSafetyViolations(history));
        return SiteReader.findFirstFailures(steps);
    }

    /** The second fails before a standby replaces the first. Each returns at its own time, perhaps with a lost disk. */
    private List<String> failTwoVoters() {
        List<SimulatedNode> voters = drawVoters(2);
        return findInterruptions(voters, () -> {
            for (SimulatedNode voter : voters) {
                long durationNanos = Timing.fromMillis(random.nextInt(3) == 0 ? random.nextInt(20_000) : 20_000);
                switch (random.nextInt(5)) {
                    case 0 -> processes.pauseNode(voter, SimulatedNode::pause, durationNanos);
                    case 1 -> network.isolateNode(voter, durationNanos);
                    case 2 -> network.cutReplication(voter, durationNanos);
                    default -> processes.stopNode(voter, drawStop(), durationNanos);
                }
                advanceMillis(drawLogUniform(random, 0.1, 4500));
            }
            advanceMillis(20_000);
        });
    }

    /** The gaps let a survivor get every entry. A forced recovery keeps no promise about those that it loses. */
    private List<String> recoverByForce() {
        List<SimulatedNode> voters = drawVoters(getSize().getFailureTolerance() + 1);
        for (SimulatedNode voter : voters) {
            processes.stopNode(voter, drawStop(), Timing.fromMillis(25_000));
            advanceMillis(random.nextInt(1000, 2000));
        }
        advanceMillis(drawLogUniform(random, 1, 8000));
        drawElement(
                        random,
                        nodes.stream().filter(node -> !voters.contains(node)).toList())
                .forceRecovery(result -> coverage.recordIf(result.recovered(), Coverage.Situation.FORCED_RECOVERY));
        advanceMillis(33_000);
        return List.of();
    }

    private List<String> cutOffTwoVoters() {
        List<SimulatedNode> voters = drawVoters(2);
        return findInterruptions(voters, () -> {
            double durationMs = random.nextInt(500, 15_000);
            network.splitSite(voters, /* oneWay= */ false, Timing.fromMillis(durationMs));
            advanceMillis(durationMs);
        });
    }

    /** Leaves only a quorum of voters. */
    private List<String> failMostNodes() {
        List<SimulatedNode> survivors = drawVoters(getSize().getCommitQuorum());
        List<SimulatedNode> failed = new ArrayList<>(nodes);
        failed.removeAll(survivors);
        RunIndex before = new RunIndex(city.createRecord(List.of()));
        List<Execution> running = listExecutions(execution -> execution.task().startsWith(TASK_PREFIX)
                && execution.stopReason() == null
                && before.isRunningAtEnd(execution));
        boolean hasRoom = running.stream().anyMatch(execution -> isOn(execution, survivors))
                && reader.listMachines(site.id()).stream().noneMatch(MachineView::getDraining);
        long startUs = city.getEvents().getNowUs();
        failed.forEach(node -> processes.stopNode(node, drawStop(), Timing.fromMillis(6000)));
        advanceMillis(6000);
        coverage.recordIf(hasRoom, Coverage.Situation.RESTART_WITH_BARE_QUORUM);
        RunIndex run = new RunIndex(city.createRecord(List.of()));
        return running.stream()
                .filter(lost -> hasRoom && isOn(lost, failed) && !run.hasLargeCheckpoint(lost.task()))
                .filter(lost -> run.getTask(lost.task()).executions().stream()
                        .noneMatch(next -> next.fencingToken() > lost.fencingToken()
                                && next.startUs() <= startUs + MAX_RESTART_US))
                .map(lost ->
                        "restart_overdue: %s had not restarted 4 s after the fault at %d us".formatted(lost, startUs))
                .toList();
    }

    /** Any rack, if the site says that it tolerates that. */
    private List<String> failRack() {
        if (reader.getSite(site.id()).getRackTolerance() == 0) {
            return List.of();
        }
        String rack = site.getFailureDomain(drawElement(random, nodes).getId().index());
        List<SimulatedNode> failed = nodes.stream()
                .filter(node -> site.getFailureDomain(node.getId().index()).equals(rack))
                .toList();
        coverage.recordIf(failed.size() > 1, Coverage.Situation.RACK_FAILURE_TOLERATED);
        return findInterruptions(failed, () -> {
            failed.forEach(node -> processes.stopNode(node, SimulatedNode::cutPower, Timing.fromMillis(12_000)));
            advanceMillis(12_000);
        });
    }

    /** All but four voters stay down for long. One of the four may have lost its disk. */
    private List<String> cutPowerOfSite() {
        List<SimulatedNode> dead = drawVoters(getSize().getVoterCount() - RECOVERY_QUORUM);
        for (SimulatedNode node : nodes) {
            processes.stopNode(
                    node,
                    SimulatedNode::cutPower,
                    Timing.fromMillis(dead.contains(node) ? 15_000 : random.nextInt(1, 4000)));
        }
        advanceMillis(4000 + 5000);
        boolean recovered = city.findLeader(site.id()).isPresent();
        coverage.recordIf(recovered, Coverage.Situation.RECOVERY_WITHOUT_ALL_VOTERS);
        advanceMillis(6000);
        return recovered
                ? List.of()
                : List.of("recovery_overdue: site %s had no leader 5 s after all nodes but %s had started"
                        .formatted(
                                site.id(),
                                dead.stream().map(SimulatedNode::getId).toList()));
    }

    /** Tasks may stop, but never overlap: overlapping splits, with restarts and new terms between them. */
    private List<String> splitRepeatedly() {
        long endNanos = city.getEvents().getNowNanos() + Timing.fromMillis(20_000);
        for (int remainingCount = random.nextInt(2, 8); remainingCount > 0; remainingCount--) {
            long durationNanos = Math.min(
                    Timing.fromMillis(random.nextInt(100, 9000)),
                    endNanos - city.getEvents().getNowNanos());
            SimulatedNode node = drawElement(random, nodes);
            switch (random.nextInt(5)) {
                case 0 -> processes.stopNode(node, drawStop(), random.nextLong(durationNanos));
                case 1 -> processes.pauseNode(node, SimulatedNode::pause, durationNanos);
                default -> network.splitSiteRandomly(node, durationNanos);
            }
            advanceMillis(random.nextInt(2500));
        }
        city.getEvents().advanceTime(endNanos - city.getEvents().getNowNanos());
        return List.of();
    }

    /** An operator stops a machine and removes it from the directory, and adds it again after an outage. */
    private List<String> removeNode() {
        SimulatedNode removed = drawElement(random, nodes);
        int index = removed.getId().index();
        List<Machine> machines = new ArrayList<>(site.machines());
        machines.set(index, Machine.createAbsent(index));
        Site smaller = new Site(site.id(), site.district(), site.uplinkMbps(), machines, site.policy());
        removed.kill();
        advanceMillis(8000);
        nodes = nodes.stream().filter(node -> !node.equals(removed)).toList();
        replaceDirectories(new Directory(city.getDirectory().getSites().stream()
                .map(other -> other.equals(site) ? smaller : other)
                .toList()));
        coverage.recordIf(true, Coverage.Situation.MACHINE_REMOVED);
        List<String> failures = new ArrayList<>(waitUntilWhole());
        if (failures.isEmpty() && getSize() != GroupSize.THREE) {
            failures.addAll(cutOffTwoVoters());
        }
        replaceDirectories(city.getDirectory());
        removed.restart(DiskState.EMPTY);
        nodes = city.listNodes(site.id());
        return failures;
    }

    private void replaceDirectories(Directory directory) {
        for (SimulatedNode node : nodes) {
            node.replaceDirectory(directory);
            advanceMillis(drawLogUniform(random, 1, 2000));
        }
    }

    /** Runs {@code outage}, which repairs its faults. Requires that no other node's own task loses its lease. */
    private List<String> findInterruptions(List<SimulatedNode> failed, Runnable outage) {
        List<String> ownTaskIds = reader.listTasks(site.id()).stream()
                .map(task -> task.getSpec().getId())
                .toList();
        long startUs = city.getEvents().getNowUs();
        outage.run();
        advanceMillis(8000);
        return listExecutions(execution -> ownTaskIds.contains(execution.task())
                        && execution.stopReason() == Reason.LEASE_EXPIRED
                        && execution.stopUs() > startUs
                        && !isOn(execution, failed))
                .stream()
                .map(execution -> "stopped_by_two_failures:  %s, after the faults of %s from %d us"
                        .formatted(
                                execution,
                                failed.stream().map(SimulatedNode::getId).toList(),
                                startUs))
                .toList();
    }

    private List<String> waitUntilWhole() {
        boolean whole = city.getEvents()
                .runUntil(
                        () -> nodes.stream().allMatch(node -> node.getStatus().ready())
                                && listVoters().size() == getSize().getVoterCount(),
                        SETTLING_TIMEOUT_NANOS);
        // The tasks of a restarted node start again once its previous lease is over.
        advanceMillis(5000);
        return whole && listVoters().size() == getSize().getVoterCount()
                ? List.of()
                : List.of("site_not_whole: site " + site.id() + " lacks a ready node or a voter");
    }

    /** One for each machine. They use no capacity, so they fit anywhere, and share no model with a larger task. */
    private List<String> submitTasks() {
        for (SimulatedNode node : nodes) {
            String id = TASK_PREFIX + taskCount++;
            TaskSpec.Builder spec = TaskSpec.newBuilder()
                    .setId(id)
                    .setModel("no-memory")
                    .setLatencyLimitMs(200)
                    .setDurationMs(3_600_000)
                    .setPriority(9);
            reader.callSite(
                    site.id(),
                    ClientRequest.newBuilder()
                            .setIdempotencyKey(id)
                            .setSubmit(SubmitTask.newBuilder()
                                    .setSpec(spec)
                                    .setMachine(node.getId().index())));
        }
        advanceMillis(random.nextInt(1000));
        return List.of();
    }

    private List<Execution> listExecutions(Predicate<Execution> condition) {
        return new RunIndex(city.createRecord(List.of()))
                .getTasks().stream()
                        .flatMap(task -> task.executions().stream())
                        .filter(execution -> execution.site().equals(site.id()) && condition.test(execution))
                        .toList();
    }

    private static boolean isOn(Execution execution, List<SimulatedNode> candidates) {
        return candidates.stream().anyMatch(node -> node.getId().index() == execution.machine());
    }

    private GroupSize getSize() {
        return GroupSize.forNodeCount(nodes.size());
    }

    private List<SimulatedNode> listVoters() {
        return nodes.stream().filter(node -> node.getStatus().voter()).toList();
    }

    private List<SimulatedNode> drawVoters(int count) {
        List<SimulatedNode> voters = new ArrayList<>(listVoters());
        Collections.shuffle(voters, random);
        return voters.subList(0, count);
    }

    private Consumer<SimulatedNode> drawStop() {
        return random.nextBoolean() ? SimulatedNode::kill : SimulatedNode::cutPower;
    }

    private void advanceMillis(double durationMs) {
        city.getEvents().advanceTime(Timing.fromMillis(durationMs));
    }
}
