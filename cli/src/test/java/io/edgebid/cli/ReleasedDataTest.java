package io.edgebid.cli;

import static io.edgebid.cli.CommandProcesses.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs this build on the data directories and generated files that a release wrote. */
@Timeout(240)
@Tag("slow")
class ReleasedDataTest {
    private static final List<String> EXECUTION_FIELDS =
            List.of("state", "site", "machine", "fencing_token", "ready", "endpoint");

    private static final List<String> RESOURCE_FIELDS = List.of("accelerator_slots", "memory_mib", "uplink_mbps");

    @TempDir
    Path root;

    @ParameterizedTest(name = "{0}, after city init: {1}")
    @CsvSource({
        "0.1.0/log.zip, false",
        "0.1.0/snapshot.zip, true",
        "0.4.0/log.zip, false",
        "0.4.0/snapshot.zip, true",
        "0.5.0/log.zip, false",
        "0.5.0/snapshot.zip, true"
    })
    void keepsEveryRowAndResumesEveryTask(String archiveName, boolean regenerated) throws Exception {
        try (ReleasedCity city = new ReleasedCity(root, archiveName)) {
            if (regenerated) {
                city.runCityInit();
            }
            city.startNodes();
            JsonNode answers = city.readJson("answers.json");
            for (Map.Entry<String, JsonNode> site : answers.get("sites").properties()) {
                waitUntil(site.getKey() + " is ready", () -> city.isReady(site.getKey()));
            }
            for (JsonNode request : answers.get("requests")) {
                assertContains(request.toString(), city.repeatRequest(request), request.get("answer"));
            }
            for (Map.Entry<String, JsonNode> site : answers.get("sites").properties()) {
                for (JsonNode task : site.getValue().get("tasks")) {
                    checkTask(city, site.getKey(), (ObjectNode) task);
                }
                checkSite(city, site.getKey(), site.getValue());
            }
        }
    }

    @Test
    void startsANodeWhoseFilesDoNotSayThatTasksAreSimulated() throws Exception {
        try (ReleasedCity city = new ReleasedCity(root, "0.1.0/simulated.zip")) {
            city.startNodes();
            waitUntil("a is ready", () -> city.isReady("a"));
            assertThat(city.getJson("a", "/v1/site")
                            .at("/capacity/accelerator_slots")
                            .asInt())
                    .isEqualTo(8);
        }
    }

    private static void checkTask(ReleasedCity city, String site, ObjectNode stored) throws Exception {
        String id = stored.get("id").asText();
        String path = "/v1/tasks/" + id;
        if (List.of("completed", "cancelled").contains(stored.get("state").asText())) {
            assertContains(id, city.getJson(site, path), stored);
            return;
        }
        long storedToken = findLastToken(city, site, id);
        waitUntil(id + " is ready under a token above " + storedToken, () -> {
            JsonNode task = city.getJson(site, path);
            return task.get("ready").asBoolean()
                    && task.get("fencing_token").asLong() > storedToken
                    && task.path("endpoint").asText().startsWith("checkpoint=");
        });
        assertContains(id, city.getJson(site, path), stored.deepCopy().without(EXECUTION_FIELDS));
        // The task's checkpoint is its fencing token, and its endpoint shows the checkpoint that it started from.
        assertThat(city.getJson(site, path + "/history").get("events").findValuesAsText("endpoint"))
                .as("endpoints of %s", id)
                .contains("checkpoint=" + storedToken);
        String storedSite = stored.path("site").textValue();
        if (storedSite != null
                && !storedSite.equals(city.getJson(site, path).path("site").textValue())) {
            assertThat(storedSite).as("stored site of %s, which has moved", id).isNotEqualTo(site);
            assertThat(city.getJson(site, path + "/history").get("events").findValuesAsText("cause"))
                    .as("causes of the moves of %s", id)
                    .endsWith("recovery");
        }
    }

    /** Reads the archived events, since the status of a pending task has no token. */
    private static long findLastToken(ReleasedCity city, String site, String taskId) throws Exception {
        return city.readJson("answers.json")
                .at("/sites/" + site + "/events")
                .valueStream()
                .filter(event -> event.get("task").asText().equals(taskId))
                .mapToLong(event -> event.path("fencing_token").asLong())
                .max()
                .orElseThrow();
    }

    private static void checkSite(ReleasedCity city, String site, JsonNode stored) throws Exception {
        assertThat(city.getJson(site, "/v1/tasks").get("tasks")).hasSameSizeAs(stored.get("tasks"));
        assertContains("refusals", city.getJson(site, "/v1/refusals").get("refusals"), stored.get("refusals"));
        List<JsonNode> events = city.listEvents(site);
        assertThat(events).hasSizeGreaterThan(stored.get("events").size());
        for (int index = 0; index < stored.get("events").size(); index++) {
            assertContains(
                    "event " + index, events.get(index), stored.get("events").get(index));
        }
        assertThat(city.getJson(site, "/v1/site").get("draining_machines")).isEqualTo(stored.get("draining_machines"));
        // A site that starts seconds after another loses its guests to a recovery, so the stored total may not return.
        JsonNode storedSites = city.readJson("answers.json").get("sites");
        Map<String, JsonNode> tasksByOrigin = new HashMap<>();
        storedSites.forEachEntry((origin, storedSite) -> tasksByOrigin.put(origin, storedSite.get("tasks")));
        assertThat(sumCommitments(site, tasksByOrigin)).isEqualTo(stored.get("committed"));
        waitUntil(site + " has committed exactly what its tasks need", () -> {
            for (String origin : List.copyOf(tasksByOrigin.keySet())) {
                tasksByOrigin.put(origin, city.getJson(origin, "/v1/tasks").get("tasks"));
            }
            return city.getJson(site, "/v1/site").get("committed").equals(sumCommitments(site, tasksByOrigin));
        });
    }

    /** Adds up the tasks that run at {@code site}, and the forwarding of its own that run elsewhere. */
    private static JsonNode sumCommitments(String site, Map<String, JsonNode> tasksByOrigin) {
        ObjectNode total = JsonNodeFactory.instance.objectNode();
        RESOURCE_FIELDS.forEach(name -> total.put(name, 0));
        tasksByOrigin.forEach((origin, tasks) -> tasks.forEach(task -> {
            if (task.path("site").asText().equals(site)) {
                RESOURCE_FIELDS.forEach(name ->
                        total.put(name, total.get(name).asInt() + task.get(name).asInt()));
            } else if (origin.equals(site) && task.hasNonNull("site")) {
                total.put(
                        "uplink_mbps",
                        total.get("uplink_mbps").asInt()
                                + task.path("forwarding_mbps").asInt());
            }
        }));
        return total;
    }

    /** {@code actual} may have more fields, and more elements at the end of an array. */
    private static void assertContains(String location, JsonNode actual, JsonNode expected) {
        if (expected.isObject()) {
            expected.forEachEntry((name, value) -> assertContains(location + "/" + name, actual.path(name), value));
        } else if (expected.isArray()) {
            for (int index = 0; index < expected.size(); index++) {
                assertContains(location + "/" + index, actual.path(index), expected.get(index));
            }
        } else {
            assertThat(actual.toString()).as(location).isEqualTo(expected.toString());
        }
    }
}
