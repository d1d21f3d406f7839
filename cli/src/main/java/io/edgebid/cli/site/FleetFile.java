package io.edgebid.cli.site;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.edgebid.api.ApiLimits;
import io.edgebid.api.OnOriginUnreachable;
import io.edgebid.api.TaskIds;
import io.edgebid.api.TaskKind;
import io.edgebid.api.TaskSubmission;
import io.edgebid.api.json.Json;
import io.edgebid.api.json.VersionedFiles;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The file of {@code edgebid apply}: the tasks that should exist, each with the keys of {@code defaults} that it lacks. */
record FleetFile(int version, @Nullable Entry defaults, List<Entry> tasks) {
    private static final int VERSION = 1;
    private static final int MAX_TASK_COUNT = 200_000;

    /** A task's origin and the fields of {@link TaskSubmission}, apart from those that pin it. */
    record Entry(
            @Nullable String id,
            @Nullable String site,
            @Nullable TaskKind kind,
            @Nullable String model,
            @Nullable Integer acceleratorSlots,
            @Nullable Integer memoryMib,
            @Nullable Integer uplinkMbps,
            @Nullable Double latencyLimitMs,
            @Nullable Double durationS,
            @Nullable Integer priority,
            @Nullable Integer forwardingMbps,
            @Nullable List<String> allowedDistricts,
            @Nullable String parameters,
            @Nullable OnOriginUnreachable onOriginUnreachable) {}

    FleetFile {
        ApiLimits.checkRange("tasks: the number of tasks", tasks.size(), 0, MAX_TASK_COUNT);
        if (defaults != null && defaults.id() != null) {
            throw new IllegalArgumentException("defaults.id: must be absent, since each task has its own");
        }
    }

    /**
     * Returns the tasks by origin and id, in the file's order.
     *
     * @param isSite whether the city has a site with this id
     * @param defaultSite the origin of a task that names none
     */
    static Map<String, Map<String, TaskSubmission>> readTasks(
            Path path, Predicate<String> isSite, @Nullable String defaultSite) {
        FleetFile file = VersionedFiles.read(path, FleetFile.class, VERSION);
        // An empty key could mean the default or no value, and would silently change a running task.
        VersionedFiles.rejectNullValues(path, key -> !key.equals("defaults"));
        VersionedFiles.rejectThousandsPoints(path);
        Map<String, Map<String, TaskSubmission>> tasksBySite = new TreeMap<>();
        VersionedFiles.validateContent(path, () -> {
            for (int index = 0; index < file.tasks.size(); index++) {
                try {
                    file.addTask(file.tasks.get(index), isSite, defaultSite, tasksBySite);
                } catch (IllegalArgumentException e) {
                    String message = String.valueOf(e.getMessage());
                    String key = message.split("\\W", 2)[0];
                    String owner = file.isInherited(file.tasks.get(index), key) ? "defaults" : "tasks[" + index + "]";
                    throw new IllegalArgumentException(owner + ": " + message, e);
                }
            }
        });
        return tasksBySite;
    }

    private boolean isInherited(Entry entry, String key) {
        return defaults != null
                && Json.mergeObjects(defaults, Map.of()).has(key)
                && !Json.mergeObjects(entry, Map.of()).has(key);
    }

    /** An id that only looks like a running task's would create a second task, and {@code --prune} would cancel the first. */
    private static void checkIdSpelling(String id) {
        if (!Normalizer.isNormalized(id, Normalizer.Form.NFC)) {
            throw new IllegalArgumentException(
                    "id must have composed accents (Unicode NFC), so type it again, got " + Json.toText(id));
        }
        if (id.matches("(?s)[\\p{Z}\\p{Cf}].*|.*[\\p{Z}\\p{Cf}]")) {
            throw new IllegalArgumentException(
                    "id must not start or end with a space or an invisible character, got " + Json.toText(id));
        }
    }

    private void addTask(
            Entry entry,
            Predicate<String> isSite,
            @Nullable String defaultSite,
            Map<String, Map<String, TaskSubmission>> tasksBySite) {
        ObjectNode keys = Json.mergeObjects(requireNonNullElse(defaults, Map.of()), entry);
        String site = keys.path("site").asText(defaultSite);
        if (site == null) {
            throw new IllegalArgumentException("site is required");
        }
        if (!tasksBySite.containsKey(site) && !isSite.test(site)) {
            throw new IllegalArgumentException("site must be a site of the city, got " + Json.toText(site));
        }
        TaskSubmission task = Json.extractObject(keys, TaskSubmission.class);
        String id = TaskIds.checkNewId("id", task.id());
        checkIdSpelling(id);
        if (tasksBySite.computeIfAbsent(site, _ -> new LinkedHashMap<>()).put(id, task) != null) {
            throw new IllegalArgumentException("id " + Json.toText(id) + " is used twice at site " + site);
        }
    }
}
