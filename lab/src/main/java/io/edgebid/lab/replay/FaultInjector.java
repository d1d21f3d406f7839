package io.edgebid.lab.replay;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.core.model.Directory;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.lab.emulation.LinkFaults;
import io.edgebid.lab.emulation.Slowdown;
import io.edgebid.lab.record.HistoryLine.AppliedFault;
import io.edgebid.lab.replay.ReplayTarget.ProcessFault;
import io.edgebid.lab.replay.ReplayTarget.Roles;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.MachineSelector;
import io.edgebid.lab.scenario.MachineSelector.Role;
import io.edgebid.lab.scenario.WorkloadEvent;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.scenario.WorkloadEvent.Fault;
import io.edgebid.lab.scenario.WorkloadEvent.Heal;
import io.edgebid.lab.scenario.WorkloadEvent.Isolate;
import io.edgebid.lab.scenario.WorkloadEvent.Kill;
import io.edgebid.lab.scenario.WorkloadEvent.MachineFault;
import io.edgebid.lab.scenario.WorkloadEvent.Partition;
import io.edgebid.lab.scenario.WorkloadEvent.Pause;
import io.edgebid.lab.scenario.WorkloadEvent.Restart;
import io.edgebid.lab.scenario.WorkloadEvent.Resume;
import io.edgebid.lab.scenario.WorkloadEvent.SetLink;
import io.edgebid.lab.scenario.WorkloadEvent.SlowFault;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Resolves each fault to the processes that it hits, and applies it.
 *
 * <p>The faults of one site are applied in order, as are those of links. None delays a request.
 *
 * <ul>
 *   <li>{@code "leader"} during an election waits up to 1 s for a leader, and then selects a running voter.
 *   <li>{@code "leader"} in a resume or restart is the process most recently selected as the leader, preferably one
 *       that is still paused or dead.
 *   <li>A kill, pause or resume of a process in an unsuitable state has no effect, and the history line omits its
 *       machines.
 *   <li>A restart starts the selected processes that are dead. If none is, it kills them first.
 *   <li>A slowdown stays with the processes that it selected until its duration ends, also across their restarts.
 * </ul>
 */
final class FaultInjector {
    /** How long a fault waits for an election before it hits a running voter instead of the leader. */
    private static final long ELECTION_TIMEOUT_US = 1_000_000;

    private static final long ELECTION_POLL_INTERVAL_US = 20_000;

    private final ReplayTarget target;
    private final City city;
    private final Directory directory;
    private final List<PendingFault> pendingFaults = new ArrayList<>();
    private final Set<NodeId> deadNodes = new HashSet<>();
    private final Set<NodeId> pausedNodes = new HashSet<>();
    /** The nodes that faults on "leader" hit, most recent first. */
    private final Deque<NodeId> faultedLeaders = new ArrayDeque<>();

    private LinkFaults linkFaults = LinkFaults.NONE;

    FaultInjector(ReplayTarget target, City city, Directory directory) {
        this.target = target;
        this.city = city;
        this.directory = directory;
    }

    /** Returns the nodes that {@code events} may restart with a stale disk. */
    List<NodeId> listStaleCandidates(List<WorkloadEvent> events) {
        Set<NodeId> nodes = new LinkedHashSet<>();
        for (WorkloadEvent event : events) {
            if (event instanceof Restart restart && restart.disk() == DiskState.STALE) {
                nodes.addAll(listCandidates(restart));
            }
        }
        return List.copyOf(nodes);
    }

    /** Faults on one site are applied in order, and so are faults on links. Others do not wait for each other. */
    void injectFault(Fault fault, Consumer<AppliedFault> onApplied) {
        enqueueChange(
                fault,
                onFinished -> applyFault(fault, applied -> {
                    onApplied.accept(applied);
                    onFinished.run();
                }));
    }

    /** {@code change} starts or ends {@code fault}, and then runs its argument. */
    private void enqueueChange(Fault fault, Consumer<Runnable> change) {
        pendingFaults.add(new PendingFault(fault, change));
        startUnblockedFaults();
    }

    private void startUnblockedFaults() {
        for (PendingFault pending : List.copyOf(pendingFaults)) {
            if (!pending.started
                    && pendingFaults.subList(0, pendingFaults.indexOf(pending)).stream()
                            .noneMatch(pending::conflictsWith)) {
                pending.started = true;
                pending.change.accept(() -> {
                    pendingFaults.remove(pending);
                    startUnblockedFaults();
                });
            }
        }
    }

    private void applyFault(Fault fault, Consumer<AppliedFault> onApplied) {
        Runnable reportApplied = () -> onApplied.accept(AppliedFault.ofLinks(target.getTimeUs()));
        switch (fault) {
            case Partition partition -> applyLinkFaults(partition.applyTo(linkFaults), reportApplied);
            case Heal _ -> applyLinkFaults(linkFaults.withoutCuts(), reportApplied);
            case SetLink link -> applyLinkFaults(linkFaults.withLink(link.toLink()), reportApplied);
            case MachineFault machineFault ->
                resolveAndApply(machineFault, target.getTimeUs() + ELECTION_TIMEOUT_US, onApplied);
        }
    }

    private void applyLinkFaults(LinkFaults faults, Runnable onApplied) {
        linkFaults = faults;
        target.applyLinkFaults(faults, onApplied);
    }

    private void resolveAndApply(MachineFault fault, long deadlineUs, Consumer<AppliedFault> onApplied) {
        target.findRoles(fault.site(), roles -> {
            List<NodeId> nodes = listCandidates(fault);
            if (fault.machine() == Role.LEADER) {
                if (fault instanceof Resume || fault instanceof Restart) {
                    nodes = findFaultedLeader(fault);
                } else if (roles.leader() == null && target.getTimeUs() < deadlineUs) {
                    target.scheduleAt(
                            target.getTimeUs() + ELECTION_POLL_INTERVAL_US,
                            () -> resolveAndApply(fault, deadlineUs, onApplied));
                    return;
                } else {
                    nodes = findLeader(fault.site(), roles);
                    if (!(fault instanceof SlowFault)) {
                        nodes.forEach(faultedLeaders::addFirst);
                    }
                }
            }
            List<NodeId> hitNodes = filterByState(fault, nodes);
            applyMachineFault(fault, hitNodes, () -> onApplied.accept(describeFault(fault, hitNodes, roles)));
        });
    }

    private List<NodeId> listCandidates(MachineFault fault) {
        Site site = directory.getSite(fault.site());
        String rack = fault.rack();
        Stream<Integer> machines;
        if (rack != null) {
            machines = city.getSite(site.id()).listRackMachines(rack).stream();
        } else if (fault.machine() instanceof MachineSelector.Index(int machine)) {
            machines = Stream.of(machine);
        } else {
            machines = site.listNodes().stream();
        }
        return machines.map(machine ->
                        new NodeId(site.id(), site.machines().get(machine).node()))
                .distinct()
                .toList();
    }

    private List<NodeId> findLeader(String site, Roles roles) {
        return Stream.concat(Stream.ofNullable(roles.leader()), roles.voters().stream())
                .map(index -> new NodeId(site, index))
                .filter(this::isRunning)
                .limit(1)
                .toList();
    }

    /** Prefers a node that {@code repair} has yet to repair, so that two restarts undo two kills. */
    private List<NodeId> findFaultedLeader(MachineFault repair) {
        Set<NodeId> unrepairedNodes = repair instanceof Resume ? pausedNodes : deadNodes;
        return Stream.concat(faultedLeaders.stream().filter(unrepairedNodes::contains), faultedLeaders.stream())
                .filter(node -> node.site().equals(repair.site()))
                .limit(1)
                .toList();
    }

    private List<NodeId> filterByState(MachineFault fault, List<NodeId> nodes) {
        Predicate<NodeId> isAffected = switch (fault) {
            case Kill _ -> node -> !deadNodes.contains(node);
            case Pause _ -> this::isRunning;
            case Resume _ -> pausedNodes::contains;
            case Restart _ when nodes.stream().anyMatch(deadNodes::contains) -> deadNodes::contains;
            case Restart _, Isolate _, SlowFault _ -> _ -> true;
        };
        return nodes.stream().filter(isAffected).toList();
    }

    private boolean isRunning(NodeId node) {
        return !deadNodes.contains(node) && !pausedNodes.contains(node);
    }

    private void applyMachineFault(MachineFault fault, List<NodeId> nodes, Runnable onApplied) {
        switch (fault) {
            case Kill _ -> applyProcessFault(ProcessFault.KILL, nodes, onApplied);
            case Pause _ -> applyProcessFault(ProcessFault.PAUSE, nodes, onApplied);
            case Resume _ -> applyProcessFault(ProcessFault.RESUME, nodes, onApplied);
            case Isolate _ -> applyLinkFaults(linkFaults.withIsolation(nodes), onApplied);
            case SlowFault slow -> startSlowdowns(slow, nodes, onApplied);
            case Restart restart -> {
                ProcessFault start = switch (requireNonNullElse(restart.disk(), DiskState.INTACT)) {
                    case INTACT -> ProcessFault.RESTART_INTACT;
                    case EMPTY -> ProcessFault.RESTART_EMPTY;
                    case STALE -> ProcessFault.RESTART_STALE;
                };
                List<NodeId> liveNodes =
                        nodes.stream().filter(node -> !deadNodes.contains(node)).toList();
                applyProcessFault(ProcessFault.KILL, liveNodes, () -> applyProcessFault(start, nodes, onApplied));
            }
        }
    }

    private void startSlowdowns(SlowFault fault, List<NodeId> nodes, Runnable onApplied) {
        List<Slowdown> started = nodes.stream().map(fault::toSlowdown).toList();
        changeSlowdowns(slowdowns -> slowdowns.addAll(started), onApplied);
        target.scheduleAt(
                target.getTimeUs() + Math.round(fault.durationMs() * 1000),
                // One copy of each is removed, since an overlapping fault may have added an equal slowdown.
                () -> enqueueChange(
                        fault, onEnded -> changeSlowdowns(slowdowns -> started.forEach(slowdowns::remove), onEnded)));
    }

    private void changeSlowdowns(Consumer<List<Slowdown>> change, Runnable onApplied) {
        List<Slowdown> slowdowns = new ArrayList<>(linkFaults.listSlowdowns());
        change.accept(slowdowns);
        applyLinkFaults(linkFaults.withSlowdowns(slowdowns), onApplied);
    }

    private void applyProcessFault(ProcessFault fault, List<NodeId> nodes, Runnable onApplied) {
        if (nodes.isEmpty()) {
            onApplied.run();
            return;
        }
        nodes.forEach(deadNodes::remove);
        nodes.forEach(pausedNodes::remove);
        if (fault == ProcessFault.KILL) {
            deadNodes.addAll(nodes);
        } else if (fault == ProcessFault.PAUSE) {
            pausedNodes.addAll(nodes);
        }
        target.applyProcessFault(fault, nodes, onApplied);
    }

    private AppliedFault describeFault(MachineFault fault, List<NodeId> nodes, Roles roles) {
        List<Integer> machines = nodes.stream()
                .flatMap(node -> directory.listMachines(node).stream())
                .sorted()
                .toList();
        List<Integer> voters = nodes.stream()
                .map(NodeId::index)
                .filter(roles.voters()::contains)
                .sorted()
                .toList();
        return new AppliedFault(
                target.getTimeUs(), machines, !voters.isEmpty(), fault.rack() == null ? null : voters, null);
    }

    private static final class PendingFault {
        final Fault fault;
        final Consumer<Runnable> change;
        boolean started;

        PendingFault(Fault fault, Consumer<Runnable> change) {
            this.fault = fault;
            this.change = change;
        }

        boolean conflictsWith(PendingFault other) {
            return (changesLinks() && other.changesLinks())
                    || (fault instanceof MachineFault first
                            && other.fault instanceof MachineFault second
                            && first.site().equals(second.site()));
        }

        private boolean changesLinks() {
            return fault instanceof Isolate || fault instanceof SlowFault || !(fault instanceof MachineFault);
        }
    }
}
