package io.edgebid.lab.check;

import static java.util.Objects.requireNonNull;

import io.edgebid.lab.check.ModelResidency.Location;
import io.edgebid.lab.recorder.ExecutionLine;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * P1: a machine's ready tasks and resident models fit in its memory whenever a model begins to load or a task becomes
 * ready. A task's memory includes its model, so a model counts only while no ready task uses it.
 */
record MemoryCheck(RunIndex run, Consumer<Violation> violations) {
    private record MachineMemory(
            Location location, Map<String, Submit> readyTasksById, List<ExecutionLine> modelLoads) {
        MachineMemory(Location location) {
            this(location, new HashMap<>(), new ArrayList<>());
        }

        long sumMemoryMib(ToLongFunction<ExecutionLine> getModelMemoryMib) {
            return readyTasksById.values().stream().mapToLong(Submit::memoryMib).sum()
                    + modelLoads.stream()
                            .filter(load -> readyTasksById.values().stream()
                                    .noneMatch(task -> task.model().equals(load.model())))
                            .mapToLong(getModelMemoryMib)
                            .sum();
        }

        void removeModel(ExecutionLine unload) {
            modelLoads.stream()
                    .filter(load -> requireNonNull(load.model()).equals(unload.model()))
                    .min(Comparator.comparingLong(load -> Math.abs(getMemoryMib(load) - getMemoryMib(unload))))
                    .ifPresent(modelLoads::remove);
        }
    }

    void checkRun() {
        run.getRecord().executionLogs().forEach(this::checkLog);
    }

    /** One process has all of a machine's memory, so the order of its lines decides. */
    private void checkLog(List<ExecutionLine> lines) {
        Map<Location, MachineMemory> machinesByLocation = new HashMap<>();
        Map<String, MachineMemory> machinesByTask = new HashMap<>();
        for (ExecutionLine line : lines) {
            MachineMemory machine = line.site() != null && line.machine() != null
                    ? machinesByLocation.computeIfAbsent(new Location(line.site(), line.machine()), MachineMemory::new)
                    : machinesByTask.get(line.task());
            if (machine == null) {
                continue;
            }
            switch (line.event()) {
                case START -> machinesByTask.put(line.task(), machine);
                case READY -> {
                    Submit submit = run.getTask(requireNonNull(line.task())).findSubmit();
                    if (submit != null) {
                        machine.readyTasksById().put(submit.task(), submit);
                        checkMachine(machine, line);
                    }
                }
                case STOP -> machine.readyTasksById().remove(line.task());
                case MODEL_LOADING -> {
                    machine.modelLoads().add(line);
                    checkMachine(machine, line);
                }
                case MODEL_UNLOADED -> machine.removeModel(line);
                case STEP, COMPLETED, MODEL_LOADED -> {}
            }
        }
    }

    private void checkMachine(MachineMemory machine, ExecutionLine line) {
        Location location = machine.location();
        long capacityMib = run.getDeclarations().getMaxMemoryMib(location.site(), location.machine());
        if (machine.sumMemoryMib(MemoryCheck::getMemoryMib) <= capacityMib) {
            return;
        }
        long usedMib = machine.sumMemoryMib(load -> getMinMemoryMib(location, load, line.timeUs()));
        if (usedMib > capacityMib) {
            violations.accept(Rule.MEMORY_EXCEEDED.createViolation(
                    line.timeUs(),
                    location.site(),
                    line.task(),
                    "ready tasks and resident models take %d MiB on machine %d, which has %d MiB"
                            .formatted(usedMib, location.machine(), capacityMib)));
        }
    }

    /** A task that still loads or prepares covers its model too, even if a larger task loaded that. */
    private long getMinMemoryMib(Location location, ExecutionLine load, long timeUs) {
        Interval recently = new Interval(timeUs - FaultTimeline.MAX_LEASE_US, timeUs + run.getClockErrorUs());
        return run.getReservations(location.site()).stream()
                .filter(reservation -> Objects.equals(reservation.line().machine(), location.machine())
                        && recently.overlaps(new Interval(reservation.getStartUs(), reservation.getEndUs())))
                .flatMap(reservation ->
                        Stream.ofNullable(run.getTask(reservation.line().task()).findSubmit()))
                .filter(task -> task.model().equals(load.model()))
                .mapToLong(Submit::memoryMib)
                .reduce(getMemoryMib(load), Math::min);
    }

    private static long getMemoryMib(ExecutionLine modelEvent) {
        return requireNonNull(modelEvent.memoryMib());
    }
}
