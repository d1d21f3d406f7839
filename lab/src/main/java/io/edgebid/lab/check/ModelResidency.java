package io.edgebid.lab.check;

import io.edgebid.api.json.InvalidInputException;
import io.edgebid.api.json.Json;
import io.edgebid.lab.recorder.ExecutionLine;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The time for which one copy of a model takes memory on a machine.
 *
 * @param loadedUs {@link Interval#NEVER} if its load did not finish
 * @param endUs when it was unloaded; else the start of the machine's next process lifetime, or {@link Interval#NEVER}
 */
record ModelResidency(Location location, String model, long memoryMib, long startUs, long loadedUs, long endUs) {
    record Location(String site, int machine) {}

    private record Key(Location location, String model) {}

    /** Returns the residencies of each machine, from the logs of all process lifetimes. */
    static Map<Location, List<ModelResidency>> parseLogs(List<List<ExecutionLine>> logs) {
        Map<Location, List<ModelResidency>> residenciesByMachine = new LinkedHashMap<>();
        logs.stream()
                .filter(lines -> !lines.isEmpty())
                .sorted(Comparator.comparingLong(lines -> lines.getFirst().timeUs()))
                .forEach(lines -> parseLog(lines).stream()
                        .collect(Collectors.groupingBy(ModelResidency::location))
                        .forEach((location, residencies) -> {
                            List<ModelResidency> earlier =
                                    residenciesByMachine.computeIfAbsent(location, _ -> new ArrayList<>());
                            // A killed process records no unload.
                            earlier.replaceAll(residency ->
                                    residency.endBy(lines.getFirst().timeUs()));
                            earlier.addAll(residencies);
                        }));
        return residenciesByMachine;
    }

    private static List<ModelResidency> parseLog(List<ExecutionLine> lines) {
        List<ModelResidency> residencies = new ArrayList<>();
        // A machine may have a copy on each of its devices.
        Map<Key, List<ModelResidency>> copiesByKey = new LinkedHashMap<>();
        for (ExecutionLine line : lines) {
            if (!line.event().isModelEvent()) {
                continue;
            }
            ModelResidency copy = of(line);
            List<ModelResidency> copies =
                    copiesByKey.computeIfAbsent(new Key(copy.location(), copy.model()), _ -> new ArrayList<>());
            if (line.event() == ExecutionLine.Event.MODEL_LOADING) {
                copies.add(copy);
            } else if (line.event() == ExecutionLine.Event.MODEL_LOADED) {
                copies.add(removeCopy(copies, copy).markLoaded(line.timeUs()));
            } else {
                residencies.add(removeCopy(copies, copy).endBy(line.timeUs()));
            }
        }
        copiesByKey.values().forEach(residencies::addAll);
        return residencies;
    }

    /** Lines do not name the copy. Taking one that still loads keeps the model loaded for as long as any copy may be. */
    private static ModelResidency removeCopy(List<ModelResidency> copies, ModelResidency fallback) {
        ModelResidency copy = copies.stream()
                .max(Comparator.comparing((ModelResidency other) -> other.memoryMib() == fallback.memoryMib())
                        .thenComparingLong(ModelResidency::loadedUs))
                .orElse(fallback);
        copies.remove(copy);
        return copy;
    }

    private static ModelResidency of(ExecutionLine line) {
        if (line.site() == null || line.machine() == null || line.model() == null || line.memoryMib() == null) {
            throw new InvalidInputException(
                    "executions: a model's event needs site, machine, model and memory_mib, got " + Json.toText(line));
        }
        return new ModelResidency(
                new Location(line.site(), line.machine()),
                line.model(),
                line.memoryMib(),
                line.timeUs(),
                Interval.NEVER,
                Interval.NEVER);
    }

    private ModelResidency markLoaded(long timeUs) {
        return new ModelResidency(location, model, memoryMib, startUs, Math.min(loadedUs, timeUs), endUs);
    }

    private ModelResidency endBy(long timeUs) {
        return new ModelResidency(location, model, memoryMib, startUs, loadedUs, Math.min(endUs, timeUs));
    }

    boolean isLoadedAt(long timeUs) {
        return loadedUs <= timeUs && timeUs <= endUs;
    }
}
