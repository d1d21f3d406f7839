package io.edgebid.gateway;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import io.edgebid.api.MachineListing;
import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.ProblemType;
import io.edgebid.api.json.Json;
import io.edgebid.client.SiteAccess;
import io.edgebid.gateway.adapter.AdapterFixture;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** An origin's API and the node of its hosts, each of which is a real adapter. An execution's id is its fencing token. */
final class FakeSite extends LoopbackServer {
    private record Execution(String task, String parameters, int host, long token) {}

    final Map<String, String> checkpointsByTask = new ConcurrentHashMap<>();
    final List<String> reports = new CopyOnWriteArrayList<>();
    volatile int maxTaskCount = Integer.MAX_VALUE;
    volatile boolean startsTasks = true;

    private final List<AdapterFixture> hosts = new CopyOnWriteArrayList<>();
    private final List<BlockingQueue<ObjectNode>> streams = new CopyOnWriteArrayList<>();
    private final Map<String, Execution> executionsByTask = new ConcurrentHashMap<>();
    private final Map<String, ObjectNode> statusesByTask = new ConcurrentHashMap<>();
    private final AtomicLong lastToken = new AtomicLong();

    FakeSite() throws IOException {}

    SiteAccess createAccess(String token) {
        return new SiteAccess("a", List.of(URI.create("http://127.0.0.1:" + getPort())), token, null);
    }

    void addHost(CountingServer server) throws InterruptedException {
        hosts.add(new AdapterFixture(server.getPort(), null, this::handleReport));
        server.requests.clear();
        server.generatedCount.set(0);
    }

    List<String> listTaskIds() {
        return executionsByTask.keySet().stream().sorted().toList();
    }

    String getEndpoint(String task) {
        return statusesByTask.get(task).path("endpoint").asText();
    }

    void prepareTask(String task, int host) {
        hosts.get(host)
                .sendInstruction("prepare", 0, executionsByTask.get(task).parameters(), checkpointsByTask.get(task));
    }

    /** Without {@code stopsSource}, the source neither stops nor reports, as if it had been cut off. */
    void moveTask(String task, int host, boolean stopsSource) {
        Execution source = executionsByTask.get(task);
        if (stopsSource) {
            stopExecution(source);
        }
        startExecution(task, source.parameters(), host);
    }

    void endTask(String task, String eventType) {
        Execution execution = executionsByTask.remove(task);
        statusesByTask.remove(task);
        publishEvent(parseJson("{}").put("type", eventType).put("task", task));
        stopExecution(execution);
    }

    /** Without {@code announced}, the streams only get a gap. */
    void markReady(String task, String site, long token, String endpoint, boolean announced) {
        ObjectNode status = parseJson("""
                {'state': 'running', 'ready': true, 'failure_count': 0, 'kind': 'camera', 'model': 'm', 'accelerator_slots': 1,
                 'memory_mib': 1, 'uplink_mbps': 1, 'latency_limit_ms': 10, 'duration_s': 1, 'priority': 0, 'forwarding_mbps': 0}""")
                .put("id", task)
                .put("site", site)
                .put("fencing_token", token)
                .put("endpoint", endpoint);
        statusesByTask.put(task, status);
        publishEvent(
                announced ? status.deepCopy().put("type", "ready").put("task", task) : parseJson("{'type': 'gap'}"));
    }

    private void stopExecution(Execution execution) {
        hosts.get(execution.host()).sendInstruction("stop", execution.token(), null, null);
    }

    private void startExecution(String task, String parameters, int host) {
        Execution execution = new Execution(task, parameters, host, lastToken.incrementAndGet());
        executionsByTask.put(task, execution);
        if (startsTasks) {
            hosts.get(host).sendInstruction("start", execution.token(), parameters, "");
        }
    }

    private void handleReport(String report) {
        reports.add(report);
        String[] words = report.split(" ", 3);
        for (Execution execution : executionsByTask.values()) {
            if (words[1].equals(Long.toString(execution.token()))) {
                switch (words[0]) {
                    case "edgebid:ready" -> markReady(execution.task(), "a", execution.token(), words[2], true);
                    case "edgebid:completed" -> endTask(execution.task(), "completed");
                    case "edgebid:checkpoint" -> checkpointsByTask.put(execution.task(), words[2]);
                    default -> {}
                }
            }
        }
    }

    private void publishEvent(ObjectNode event) {
        streams.forEach(stream -> stream.add(event));
    }

    @Override
    void handleExchange(HttpExchange exchange) throws IOException, InterruptedException {
        if (exchange.getRequestMethod().equals("PUT")) {
            sendJson(exchange, 200, putTask(readBody(exchange)));
        } else if (exchange.getRequestMethod().equals("DELETE")) {
            endTask(exchange.getRequestURI().getPath().substring("/v1/tasks/".length()), "cancelled");
            sendJson(exchange, 404, ProblemType.TASK_NOT_FOUND.createProblem("it has ended"));
        } else if (exchange.getRequestURI().getPath().equals("/v1/events")) {
            BlockingQueue<ObjectNode> stream = new LinkedBlockingQueue<>();
            streams.add(stream);
            exchange.sendResponseHeaders(200, 0);
            for (ObjectNode event = null; ; event = stream.poll(500, TimeUnit.MILLISECONDS)) {
                ObjectNode line = event == null ? parseJson("{'type': 'heartbeat'}") : event.deepCopy();
                sendText(exchange, Json.toText(line.put("cursor", "1").put("time", "")) + "\n");
            }
        } else if (exchange.getRequestURI().getPath().equals("/v1/machines")) {
            List<MachineListing.Model> models = Stream.of("local", "shipped@0a1b", "shipped@2c3d")
                    .map(name -> new MachineListing.Model(name, 1, true, null, null))
                    .toList();
            sendJson(
                    exchange,
                    200,
                    new MachineListing(List.of(new MachineListing.Machine(
                            0, 0, true, false, 1, 1, 1, 1, false, null, null, null, models))));
        } else {
            sendJson(exchange, 200, Map.of("tasks", statusesByTask.values()));
        }
    }

    private synchronized PlacementAnswer putTask(ObjectNode task) {
        String id = task.path("id").asText();
        String parameters = task.path("parameters").asText();
        Execution current = executionsByTask.get(id);
        if (!task.path("model").asText().equals("assistant")) {
            return PlacementAnswer.createRefused(id, 0, "unknown_model", null, List.of());
        }
        if (current == null && executionsByTask.size() >= maxTaskCount) {
            return PlacementAnswer.createRefused(id, 0, "no_capacity", null, List.of());
        }
        if (current == null || !current.parameters().equals(parameters)) {
            startExecution(id, parameters, 0);
        }
        return PlacementAnswer.createDelayed(id, "preparing", null, "a", 0, 0, 0, null);
    }
}
