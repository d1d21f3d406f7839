package io.edgebid.cli;

import static io.edgebid.cli.CommandProcesses.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaLocation;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.dialect.Dialects;
import io.edgebid.api.DeviceTypes;
import io.edgebid.api.DryRunAnswer;
import io.edgebid.api.ExitCodes;
import io.edgebid.api.json.Json;
import io.edgebid.client.SiteAccess;
import io.edgebid.node.config.ResolvedConfig;
import io.edgebid.node.config.TokenFile.Role;
import io.edgebid.node.server.NodeServer;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.SetSystemProperty;

/** Compares openapi.json with the routes, the records and the responses of two real nodes in this process. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
// Otherwise start() returns seconds after the node began to serve, when it no longer waits for site b.
@SetSystemProperty(key = NodeServer.WARM_UP_FIRST_PROPERTY, value = "true")
class OpenApiTest {
    private static final String DOCUMENT_LOCATION = "classpath:io/edgebid/node/http/openapi.json";
    private static final String TASK = """
            {"id": "%s", "kind": "camera", "model": "m", "accelerator_slots": %d, "memory_mib": 1, "uplink_mbps": 1,
             "latency_limit_ms": 5000, "duration_s": 3600}""";

    private final HttpClient http = HttpClient.newHttpClient();
    private final SchemaRegistry schemas = SchemaRegistry.withDefaultDialect(Dialects.getOpenApi31());
    private final List<NodeServer> servers = new ArrayList<>();
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    private final Map<String, JsonNode> operationsByRoute = new HashMap<>();
    private final Set<String> validatedRoutes = new HashSet<>();
    private GeneratedCity city;
    private SiteAccess site;
    private JsonNode document;

    @BeforeAll
    void startCity(@TempDir Path directory) throws Exception {
        city = GeneratedCity.generateCity(directory, 1, "127.0.0.1");
        site = city.getAccess("a", Role.OPERATOR);
        for (Path file : city.configFiles()) {
            servers.add(new NodeServer(ResolvedConfig.load(file), fatalErrors::add));
        }
        servers.getFirst().start();
        document = parseJson(sendRequest("GET", "/openapi.json", "").body().collect(Collectors.joining()));
        document.get("paths")
                .forEachEntry((path, item) -> item.forEachEntry((method, operation) ->
                        operationsByRoute.put(method.toUpperCase(Locale.ROOT) + " " + path, operation)));
        assertThat(callRoute("GET /readyz", "", "", 503).has("reason")).isTrue();
        servers.getLast().start();
        waitUntil("site a is ready", () -> sendRequest("GET", "/readyz", "").statusCode() == 200);
        waitUntil(
                "site b reports room",
                () -> callRoute("POST /v1/dry-run", "", TASK.formatted("dry", 1), 200)
                        .at("/candidates/1/reason")
                        .asText()
                        .equals(DryRunAnswer.FITS));
    }

    @AfterAll
    void stopCity() throws Exception {
        http.shutdownNow();
        for (NodeServer server : servers) {
            server.stop();
        }
        assertThat(fatalErrors).isEmpty();
    }

    @Test
    void describesEveryRoute() {
        assertThat(operationsByRoute.keySet())
                .containsExactlyInAnyOrderElementsOf(servers.getFirst().listRoutes());
    }

    @Test
    void describesEveryFieldAndConstant() throws ClassNotFoundException {
        for (JsonNode content : document.findValues("content")) {
            JsonNode schema = content.findValue("schema");
            String name = schema.get("$ref").asText().replaceFirst(".*/", "");
            if (!Set.of("Metrics", "Document", "ModelDefinition").contains(name)) {
                compareSchema(schema, Class.forName("io.edgebid.api." + name));
            }
        }
    }

    @Test
    void describesTheResponseOfEveryRoute() throws Exception {
        assertThat(callRoute("POST /v1/tasks", "", TASK.formatted("gate", 1), 200)
                        .has("site"))
                .isTrue();
        assertThat(callRoute("POST /v1/tasks", "", TASK.formatted("large", 65), 200)
                        .get("candidates"))
                .isNotEmpty();
        callRoute("POST /v1/tasks", "", TASK.formatted("gate", 1), 409);
        callRoute("POST /v1/dry-run", "", TASK.formatted("gate", 1), 409);
        callRoute("PUT /v1/tasks/{id}", "other", TASK.formatted("gate", 1), 400);
        callRoute("PUT /v1/tasks/{id}", "gate", TASK.formatted("gate", 1), 200);
        callRoute("POST /v1/diff", "", "{\"tasks\": [" + TASK.formatted("gate", 2) + "]}", 200);
        callRoute("POST /v1/tasks/{id}/revert", "gate", "", 400);
        callRoute("POST /v1/promote", "", "{\"tasks\": [\"gate\"]}", 200);
        callRoute("POST /v1/shed", "", "{\"task_count\": 1}", 200);
        callRoute("POST /v1/tasks/{id}/recall", "gate", "", 200);
        callRoute("POST /v1/tasks/{id}/offload", "gate", "", 200);
        callRoute("GET /v1/tasks/{id}", "missing", "", 404);
        callRoute("POST /v1/site/recover", "", "", 409);
        callRoute("DELETE /v1/sites/{id}", "b", "", 400);
        String model = "{\"image\": \"127.0.0.1:1/detector@sha256:" + "0".repeat(64) + "\"}";
        callRoute("PUT /v1/models/{name}", "detector", model, 403);
        callRoute("DELETE /v1/models/{name}", "detector", "", 403);
        for (String method : List.of("GET", "POST", "DELETE")) {
            for (String route : operationsByRoute.keySet()) {
                if (route.startsWith(method) && (method.equals("GET") || !validatedRoutes.contains(route))) {
                    callRoute(route, route.contains("{index}") ? "0" : "gate", "", 200);
                }
            }
        }

        assertThat(validatedRoutes).isEqualTo(operationsByRoute.keySet());
    }

    /** Generators turn a union into code that rejects valid answers, require a field with a default, and ignore a default response. */
    @Test
    void usesNoKeywordThatBreaksGeneratedClients() {
        assertThat(List.of("oneOf", "anyOf", "allOf", "default"))
                .allSatisfy(keyword ->
                        assertThat(document.findValues(keyword)).as(keyword).isEmpty());
    }

    /** A generated client rejects any value outside an enum, such as one that a later release adds. */
    @Test
    void closesOnlyTheEnumsThatNoResponseExtends() {
        List<String> closedProperties = new ArrayList<>();
        document.at("/components/schemas")
                .forEachEntry((name, schema) -> schema.path("properties").forEachEntry((key, property) -> {
                    if (property.has("enum")) {
                        closedProperties.add(name + "." + key);
                    }
                }));

        assertThat(closedProperties)
                .containsExactlyInAnyOrder(
                        "TaskSubmission.kind",
                        "TaskSubmission.on_origin_unreachable",
                        "RecoveryRequest.accept_loss",
                        "PlacementAnswer.outcome",
                        "Problem.outcome");
    }

    @Test
    void printsADryRunWithAReadOnlyTokenAndChangesNothing() throws Exception {
        String before = callRoute("GET /v1/refusals", "", "", 200).toString();

        assertThat(runDryRun(1, ExitCodes.SUCCESS))
                .containsPattern("b +[0-9.]+ +fits")
                .contains("dry: would be placed");
        assertThat(runDryRun(65, ExitCodes.REFUSED))
                .containsPattern("a +- +accelerator_slots +needs 65 slots \\(64 free on the best machine")
                .containsPattern("b +[0-9.]+ +accelerator_slots +needs 65 slots \\(6[34] free")
                .contains("would be refused: no_capacity");

        callRoute("GET /v1/tasks/{id}", "dry", "", 404);
        assertThat(callRoute("GET /v1/refusals", "", "", 200)).hasToString(before);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "host": "b"                             | ''                   | b
            "machine": 0                            | ''                   | a
            "host": "b", "forwarding_mbps": 1001    | no_forwarding_uplink | b
            """)
    void predictsOnlyForThePinnedSite(String fields, String expectedReason, String expectedSite) throws Exception {
        JsonNode answer =
                callRoute("POST /v1/dry-run", "", TASK.formatted("dry", 1).replace("}", ", " + fields + "}"), 200);

        assertThat(answer.path("reason").asText()).isEqualTo(expectedReason);
        assertThat(answer.get("candidates").findValuesAsText("site")).containsExactly(expectedSite);
    }

    private String runDryRun(int slotCount, int expectedExitCode) {
        String[] arguments = ("submit dry --dry-run --site a --kind chat --model m --memory-mib 1 --uplink-mbps 1"
                        + " --latency-limit-ms 5000 --duration-s 5 --accelerator-slots " + slotCount + " --dir "
                        + city.getClientDirectory(Role.READ_ONLY))
                .split(" ");
        StringWriter output = new StringWriter();
        assertThat(Main.createCommandLine(arguments)
                        .setOut(new PrintWriter(output))
                        .execute(arguments))
                .isEqualTo(expectedExitCode);
        return output.toString();
    }

    private void compareSchema(JsonNode reference, Type type) {
        JsonNode schema = resolveReference(reference);
        if (type instanceof ParameterizedType list && list.getRawType().equals(List.class)) {
            compareSchema(schema.get("items"), list.getActualTypeArguments()[0]);
        } else if (type instanceof Class<?> enumeration && enumeration.isEnum()) {
            List<?> constants = Stream.of(enumeration.getEnumConstants())
                    .filter(constant -> !constant.toString().equals("UNRECOGNIZED"))
                    .toList();
            assertThat(schema.get(schema.has("enum") ? "enum" : "x-extensible-enum"))
                    .hasToString(Json.toText(constants));
        } else if (type instanceof Class<?> record && record.isRecord() && record != DeviceTypes.class) {
            Map<String, Type> typesByKey = Stream.of(record.getRecordComponents())
                    .collect(Collectors.toMap(
                            component -> component
                                    .getName()
                                    .replaceAll("[A-Z]", "_$0")
                                    .toLowerCase(Locale.ROOT),
                            RecordComponent::getGenericType));
            assertThat(schema.get("properties").propertyStream().map(Map.Entry::getKey))
                    .as("%s in openapi.json", record.getSimpleName())
                    .containsExactlyInAnyOrderElementsOf(typesByKey.keySet());
            typesByKey.forEach((key, componentType) ->
                    compareSchema(schema.get("properties").get(key), componentType));
        }
    }

    /** Validates the request and the response, and returns the response's JSON: of a stream, its first line. */
    private JsonNode callRoute(String route, String parameter, String body, int expectedStatus) throws Exception {
        JsonNode operation = operationsByRoute.get(route);
        if (!body.isEmpty()) {
            assertThat(loadSchema(operation.get("requestBody")).validate(parseJson(body)))
                    .isEmpty();
        }
        String[] methodAndPath = route.replaceFirst("\\{\\w+}", parameter)
                .replace("/events", "/events?after=0")
                .replaceFirst("/v1/task\\b.*", "$0?id=" + parameter)
                .split(" ", 2);
        HttpResponse<Stream<String>> response = sendRequest(methodAndPath[0], methodAndPath[1], body);
        String mediaType =
                response.headers().firstValue("Content-Type").orElseThrow().replaceFirst(";.*", "");
        String text;
        try (Stream<String> lines = response.body()) {
            text = lines.limit(mediaType.endsWith("ndjson") ? 1 : Long.MAX_VALUE)
                    .collect(Collectors.joining("\n"));
        }
        assertThat(response.statusCode()).as("%s: %s", route, text).isEqualTo(expectedStatus);
        JsonNode responses = operation.get("responses");
        JsonNode described =
                responses.optional(Integer.toString(expectedStatus)).orElse(responses.get(expectedStatus / 100 + "XX"));
        JsonNode content = resolveReference(described).get("content").required(mediaType);
        JsonNode json = parseJson(mediaType.endsWith("json") ? text : Json.toText(text));
        assertThat(loadSchema(content).validate(json)).as("%s: %s", route, text).isEmpty();
        validatedRoutes.add(route);
        return json;
    }

    private HttpResponse<Stream<String>> sendRequest(String method, String path, String body) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(site.nodeUrls().getFirst().resolve(path))
                .header("Authorization", "Bearer " + site.token())
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        return http.send(request, HttpResponse.BodyHandlers.ofLines());
    }

    private Schema loadSchema(JsonNode content) {
        return schemas.getSchema(
                SchemaLocation.of(DOCUMENT_LOCATION + content.findValue("$ref").asText()));
    }

    private JsonNode resolveReference(JsonNode node) {
        return node.has("$ref") ? document.requiredAt(node.get("$ref").asText().substring(1)) : node;
    }

    private static JsonNode parseJson(String text) {
        return Json.parse(text.getBytes(UTF_8), JsonNode.class, "response");
    }
}
