package io.edgebid.gateway.adapter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.HttpCalls;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Maps each instruction to an HTTP call of a server on loopback. The calls for one task are made in order. */
final class HttpAdapter implements Adapter {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);
    private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_QUOTED_LENGTH = 200;

    private record Response(int status, String body) {
        boolean isSuccess() {
            return status / 100 == 2;
        }
    }

    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Map<String, BlockingQueue<Instruction>> queuesById = new HashMap<>();
    private final int port;
    private final HttpCalls calls;
    private final NodeReports reports;

    HttpAdapter(int port, HttpCalls calls, NodeReports reports) {
        this.port = port;
        this.calls = calls;
        this.reports = reports;
    }

    @Override
    public void waitUntilLoaded() throws InterruptedException {
        HttpCalls.Call call = requireNonNullElse(calls.loaded(), new HttpCalls.Call("GET", "/", null));
        while (true) {
            try {
                if (sendCall(call, Map.of()).isSuccess() || calls.loaded() == null) {
                    return;
                }
            } catch (IOException _) {
                // It does not listen yet.
            }
            Thread.sleep(RETRY_INTERVAL);
        }
    }

    @Override
    public void handleInstruction(Instruction instruction) {
        queuesById
                .computeIfAbsent(instruction.id(), id -> {
                    ServerTask task = new ServerTask(id);
                    Thread.startVirtualThread(task::runInstructions);
                    return task.queue;
                })
                .add(instruction);
        if (instruction.op().equals("stop")) {
            queuesById.remove(instruction.id());
        }
    }

    /** Has no timeout, since the node limits the time of each instruction. */
    private Response sendCall(HttpCalls.Call call, Map<String, String> values)
            throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + call.expandPath(values)))
                .header("Content-Type", "application/json")
                .method(call.getMethod(), HttpRequest.BodyPublishers.ofByteArray(call.expandBody(values)))
                .build();
        HttpResponse<InputStream> response = client.send(request, HttpResponse.BodyHandlers.ofInputStream());
        try (InputStream body = response.body()) {
            // The node reports a checkpoint that is too long.
            return new Response(
                    response.statusCode(), new String(body.readNBytes(NodeReports.MAX_CHECKPOINT_BYTES + 1), UTF_8));
        }
    }

    private final class ServerTask {
        final BlockingQueue<Instruction> queue = new LinkedBlockingQueue<>();

        private final String id;
        private final Map<String, String> values = new HashMap<>();
        private boolean called;
        /** The server has accepted a call for the task, or has left one unanswered. */
        private boolean present;

        private boolean running;
        private String lastCheckpoint = "";

        ServerTask(String id) {
            this.id = id;
        }

        void runInstructions() {
            try {
                while (true) {
                    Instruction instruction = queue.poll(CHECKPOINT_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
                    switch (instruction == null ? "checkpoint" : instruction.op()) {
                        case "checkpoint" -> takeCheckpoint(/* requested= */ instruction != null);
                        case "stop" -> {
                            stopTask();
                            return;
                        }
                        default -> {
                            if (instruction != null) {
                                activateTask(instruction);
                            }
                        }
                    }
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        }

        private void activateTask(Instruction instruction) throws InterruptedException {
            boolean starting = instruction.op().equals("start");
            if (!starting && !instruction.op().equals("prepare")) {
                return;
            }
            values.putAll(Map.of(
                    "id", id,
                    "task", requireNonNullElse(instruction.task(), ""),
                    "origin", requireNonNullElse(instruction.origin(), ""),
                    "parameters", requireNonNullElse(instruction.parameters(), ""),
                    "fencing_token", String.valueOf(requireNonNullElse(instruction.fencingToken(), 0L)),
                    "host", requireNonNullElse(instruction.host(), ""),
                    "port", String.valueOf(instruction.port()),
                    "checkpoint", requireNonNullElse(instruction.checkpoint(), "")));
            HttpCalls.Call call = starting ? calls.start() : calls.prepare();
            if (call == null || sendOrFail(instruction.op(), call) != null) {
                running = starting;
                reports.sendReport(starting ? "ready" : "prepared", id);
            }
        }

        private void takeCheckpoint(boolean requested) throws InterruptedException {
            HttpCalls.Call call = calls.checkpoint();
            Response response = running && call != null ? sendOrFail("checkpoint", call) : null;
            if ((response == null || !reportState(response)) && (requested || running)) {
                reports.sendReport(requested ? "checkpoint" : "heartbeat", id);
            }
        }

        /** Repeats the call until it succeeds or the node kills the server, since the task must not work on. */
        private void stopTask() throws InterruptedException {
            while (called) {
                try {
                    Response response = sendCall(calls.stop(), values);
                    if (response.isSuccess() && running && calls.checkpoint() != null) {
                        var _ = reportState(response);
                    }
                    if (response.isSuccess() || response.status() == 404 || !present) {
                        break;
                    }
                } catch (IOException e) {
                    reports.log().accept("stop of " + id + " failed: " + e);
                }
                Thread.sleep(RETRY_INTERVAL);
            }
            reports.sendReport("stopped", id);
        }

        /** Returns whether the response has a new state. */
        private boolean reportState(Response response) {
            String state = response.body().strip();
            boolean changed = !state.isEmpty() && !state.equals(lastCheckpoint);
            if (changed) {
                lastCheckpoint = state;
                reports.sendReport("checkpoint", id, state);
            }
            return changed;
        }

        /** Returns null after it has reported a failure. */
        private @Nullable Response sendOrFail(String name, HttpCalls.Call call) throws InterruptedException {
            called = true;
            String failure;
            try {
                Response response = sendCall(call, values);
                if (response.isSuccess()) {
                    present = true;
                    return response;
                }
                failure = "status " + response.status() + " "
                        + response.body().substring(0, Math.min(response.body().length(), MAX_QUOTED_LENGTH));
            } catch (IOException e) {
                present = true;
                failure = e instanceof ConnectException
                        ? "the server refused the connection to port " + port
                        : "the server sent no complete HTTP response; see its output in 'edgebid logs'";
            }
            running = false;
            reports.sendReport("failed", id, "the call for " + name + " failed: " + failure);
            return null;
        }
    }
}
