package io.edgebid.node.executor;

import static io.edgebid.core.proto.ExecutionPhase.EXECUTION_PHASE_COMPLETED;
import static io.edgebid.core.proto.ExecutionPhase.EXECUTION_PHASE_FAILED;
import static io.edgebid.core.proto.ExecutionPhase.EXECUTION_PHASE_READY;
import static io.edgebid.core.proto.ExecutionPhase.EXECUTION_PHASE_STARTED;
import static io.edgebid.node.executor.ProcessWorker.createShellCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpServer;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.node.executor.ProcessWorker.Task;
import io.edgebid.node.executor.sandbox.Namespaces;
import io.edgebid.testing.Prerequisites;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class ProcessHealthTest {
    private static final String WAIT_FOR_FILE = "until [ -e continue ]; do sleep 0.05; done; ";
    private static final String READY = "echo edgebid:ready; ";
    private static final String STOPPED_CHILD = "sleep 600 & kill -STOP $!; ";

    @TempDir
    Path directory;

    private final Map<String, Object> models = new HashMap<>();
    private ProcessWorker worker;
    private HttpServer server;

    @BeforeAll
    static void checkPrerequisites() {
        Prerequisites.requireUserNamespaces();
    }

    @AfterEach
    void closeWorker() {
        if (worker != null) {
            worker.close();
        }
        if (server != null) {
            server.stop(0);
        }
    }

    @Test
    void stoppedProcessIsNotReadyUntilItContinuesUnlessItIsAPausedHelper() throws Exception {
        addModel("process", READY + "(" + WAIT_FOR_FILE + "kill -CONT $$) & kill -STOP $$; sleep 600");
        addModel("wrapped", READY + "sh -c '(" + WAIT_FOR_FILE + "kill -CONT $$) & kill -STOP $$; sleep 600' | cat");
        addModel("reporting", READY + STOPPED_CHILD + "while sleep 0.1; do echo edgebid:checkpoint 1; done");
        addModel("silent", READY + STOPPED_CHILD + "sleep 600");
        addModel("silent-parent", READY + STOPPED_CHILD + "exec sleep 600");
        startWorker();
        List<Task> healthyTasks = startTasks("reporting", "silent", "silent-parent");
        List<Task> tasks = startTasks("process", "wrapped");

        for (Task task : tasks) {
            ExecutionStatus status = task.waitUntilNotReady();
            assertThat(status.getPhase()).isEqualTo(EXECUTION_PHASE_STARTED);
            assertThat(status.getNotReadyReason()).contains("stopped by a signal");
        }
        createContinueFile();

        for (Task task : tasks) {
            assertThat(task.waitUntilReady().getNotReadyReason()).isEmpty();
        }
        assertAlwaysHealthy(healthyTasks);
    }

    @Test
    @Tag("slow")
    void failsOnlyIfNothingInTheTaskCanContinueIt() throws Exception {
        addModel("process", READY + "kill -STOP $$");
        addModel("wrapped", READY + "sh -c 'kill -STOP $$'; exit");
        addModel("loading", "kill -STOP $$");
        addModel("paused-helper", READY + STOPPED_CHILD + "sleep 600");
        addModel("silent", "sleep 600");
        addModel("no-port", READY + "sleep 600");
        startWorker();
        List<Task> survivors =
                List.of(worker.startTask("paused-helper"), worker.startTask("silent"), worker.startTask("no-port"));
        List<Task> stopped = List.of(
                worker.startTask("process", "", 8000), worker.startTask("wrapped"), worker.startTask("loading"));

        for (Task task : stopped) {
            assertThat(task.waitUntilEnded().getFailure()).contains("stopped by a signal for 10 s");
        }
        Thread.sleep(2000);

        assertThat(survivors)
                .map(task -> task.listStatuses().getLast().getPhase())
                .containsExactly(EXECUTION_PHASE_READY, EXECUTION_PHASE_STARTED, EXECUTION_PHASE_READY);
    }

    @Test
    void closedPortClearsReadyUnlessTheProcessHasItsConnectionOrNeverHadIt() throws Exception {
        for (String mode : List.of("closing", "connected", "reporting")) {
            models.put(
                    mode,
                    Map.of("command", Namespaces.createJavaCommand(ListeningTask.class, List.of("{port}", mode))));
        }
        addModel("no-port", WAIT_FOR_FILE + READY + "sleep 600");
        startWorker();
        Task closing = worker.startTask("closing");
        Task noPort = worker.startTask("no-port");
        List<Task> listeners = startTasks("connected", "reporting");
        try (ServerSocket _ = listenAs(noPort)) {
            createContinueFile();
            for (Task task : List.of(noPort, closing, listeners.getFirst(), listeners.getLast())) {
                task.waitUntilReady();
            }
        }
        Files.createFile(directory.resolve("close"));

        assertThat(closing.waitUntilNotReady().getNotReadyReason()).contains("closed port");
        assertThat(listeners.getLast().waitUntilNotReady().getNotReadyReason()).contains("closed port");
        Files.createFile(directory.resolve("reopen"));
        closing.waitUntilReady();
        assertAlwaysHealthy(List.of(listeners.getFirst(), noPort));
    }

    @ParameterizedTest
    @ValueSource(strings = {"{port}", "0"})
    void readinessFollowsThePortOfAReportedEndpoint(String firstPort) throws Exception {
        Prerequisites.requireProgram("python3");
        String script = """
                import os, socket, sys, time
                def wait_for_file(name):
                    while not os.path.exists(name): time.sleep(0.05)
                first = socket.create_server(('', int(sys.argv[1])))
                print('edgebid:ready', flush=True)
                wait_for_file('continue')
                second = socket.create_server(('', 0))
                print('edgebid:ready http://127.0.0.1:%d/second' % second.getsockname()[1], flush=True)
                first.close()
                wait_for_file('close')
                second.close()
                time.sleep(600)
                """;
        models.put("model", Map.of("command", List.of("python3", "-c", script, firstPort)));
        startWorker();
        Task task = worker.startTask("model");
        task.waitUntilReady();
        Thread.sleep(1200);

        createContinueFile();
        URI endpoint =
                URI.create(task.waitForStatus(status -> status.getEndpoint().endsWith("/second"))
                        .getEndpoint());
        Thread.sleep(3200);
        assertAlwaysHealthy(List.of(task));

        Files.createFile(directory.resolve("close"));
        assertThat(task.waitUntilNotReady().getNotReadyReason()).endsWith("closed port " + endpoint.getPort());
    }

    @Test
    void reportedPortThatClosesBeforeThePeriodicCheckClearsReady() throws Exception {
        Prerequisites.requireProgram("python3");
        String script = """
                import os, socket, time
                with socket.create_server(('', 0)) as listener:
                    print('edgebid:ready 127.0.0.1:%d' % listener.getsockname()[1], flush=True)
                    while not os.path.exists('close'): time.sleep(0.01)
                time.sleep(600)
                """;
        models.put("model", Map.of("command", List.of("python3", "-c", script)));
        startWorker();
        Task task = worker.startTask("model");
        task.waitUntilReady();

        Files.createFile(directory.resolve("close"));

        assertThat(task.waitUntilNotReady().getNotReadyReason()).contains("closed port");
    }

    @Test
    void portThatClosesDuringASlowStopClearsReady() throws Exception {
        Prerequisites.requireProgram("python3");
        String script = "import signal, socket, sys, time; listener = socket.create_server(('', int(sys.argv[1])));"
                + " signal.signal(signal.SIGTERM, lambda *_: listener.close());"
                + " print('edgebid:ready', flush=True); time.sleep(600)";
        models.put("model", Map.of("command", List.of("python3", "-c", script, "{port}")));
        worker = new ProcessWorker(directory, Map.of("models", models, "stop_timeout_ms", 60_000));
        Task task = worker.startTask("model");
        task.waitUntilReady();

        task.stop();

        assertThat(task.waitUntilNotReady().getNotReadyReason()).contains("closed port");
    }

    @Test
    void heartbeatTimeoutFailsAProcessThatStopsReporting() throws Exception {
        Map<String, ?> settings = Map.of("heartbeat_timeout_s", 2);
        addModel("hanging", READY + "sleep 600", settings);
        addModel("beating", READY + "while sleep 0.1; do echo edgebid:heartbeat; done", settings);
        addModel("loading", "sleep 600", settings);
        addModel(
                "stopped-helper",
                READY + "(while sleep 0.1; do echo edgebid:heartbeat; done) & kill -STOP $!; sleep 600",
                settings);
        startWorker();
        Task stoppedHelper = worker.startTask("stopped-helper");
        Task beating = worker.startTask("beating");
        Task loading = worker.startTask("loading");

        assertThat(worker.startTask("hanging").waitUntilEnded().getFailure()).contains("heartbeat_timeout_s");
        assertThat(stoppedHelper.waitUntilEnded().getFailure()).contains("heartbeat_timeout_s");
        beating.waitUntilReady();
        loading.waitForStatus(status -> status.getPhase() == EXECUTION_PHASE_STARTED);
    }

    @Test
    void failedProbeClearsReadyAndRepeatedOnesFailTheProcess() throws Exception {
        AtomicInteger statusCode = new AtomicInteger(200);
        addProbedModel("http", startServer(statusCode));
        addProbedModel("tcp", "tcp://{host}:{port}");
        startWorker();
        Task tcp = worker.startTask("tcp");
        Task http = worker.startTask("http");
        http.waitUntilReady();

        statusCode.set(503);

        assertThat(http.waitUntilNotReady().getNotReadyReason()).contains("HTTP status 503");
        assertThat(http.waitUntilEnded().getFailure()).contains("probe failed 2 times");
        assertThat(tcp.waitUntilEnded().getFailure()).contains("Connection refused");
    }

    @Test
    void probeDoesNotPassAgainstAnotherProgramOnTheTasksPort() throws Exception {
        Map<String, ?> probe = Map.of("url", "tcp://127.0.0.1:{port}");
        addModel(
                "model",
                "echo {port} > port.new; mv port.new port; sleep 600",
                Map.of("probe", probe, "startup_timeout_s", 5));
        startWorker();
        Task task = worker.startTask("model");
        worker.waitUntil(() -> Files.exists(directory.resolve("port")));

        try (var _ = new ServerSocket(
                Integer.parseInt(Files.readString(directory.resolve("port")).strip()))) {
            assertThat(task.waitUntilEnded().getFailure()).contains("another program listens");
        }
    }

    @Test
    void processThatHangsBeforeReadyFailsAtTheStartupTimeoutWithNoRunningTime() throws Exception {
        addModel("model", "sleep 600", Map.of("startup_timeout_s", 1));
        startWorker();

        ExecutionStatus status = worker.startTask("model", "", 300).waitUntilEnded();

        assertThat(status.getPhase()).isEqualTo(EXECUTION_PHASE_FAILED);
        assertThat(status.getFailure()).contains("startup_timeout_s", "readiness");
        assertThat(status.getCheckpoint().getElapsedMs()).isZero();
    }

    @Test
    void runningTimeStartsAtReadiness() throws Exception {
        addModel("loading", "sleep 1; " + READY + "sleep 0.1; echo edgebid:checkpoint worked; sleep 600");
        addModel("checkpointing", "echo edgebid:checkpoint loading; sleep 600");
        addModel("silent", "sleep 600", Map.of("readiness", "start"));
        startWorker();
        Task checkpointing = worker.startTask("checkpointing", "", 500);
        Task silent = worker.startTask("silent", "", 500);

        assertThat(worker.startTask("loading", "", 500).waitForOutput()).isEqualTo("worked");
        assertThat(silent.waitUntilEnded().getPhase()).isEqualTo(EXECUTION_PHASE_COMPLETED);
        assertThat(silent.listStatuses()).anyMatch(status -> status.getPhase() == EXECUTION_PHASE_READY);
        assertThat(checkpointing.listStatuses()).allMatch(status -> status.getPhase() == EXECUTION_PHASE_STARTED);
    }

    @Test
    void firstPassingProbeMakesAProcessReadyUnlessItsModelSaysOtherwise() throws Exception {
        AtomicInteger statusCode = new AtomicInteger(503);
        Map<String, ?> probe = Map.of("url", startServer(statusCode), "interval_s", 0.1, "failure_count", 1);
        addModel("default", "sleep 600", Map.of("probe", probe));
        addModel("probe", READY + "sleep 600", Map.of("probe", probe, "readiness", "probe"));
        addModel("report", WAIT_FOR_FILE + READY + "sleep 600", Map.of("probe", probe, "readiness", "report"));
        startWorker();
        List<Task> probed = startTasks("default", "probe");
        Task reporting = worker.startTask("report");
        Thread.sleep(700);
        assertThat(probed).flatMap(Task::listStatuses).allMatch(status -> status.getPhase() == EXECUTION_PHASE_STARTED);

        statusCode.set(200);

        for (Task task : probed) {
            task.waitUntilReady();
        }
        Thread.sleep(300);
        assertThat(reporting.listStatuses()).allMatch(status -> status.getPhase() == EXECUTION_PHASE_STARTED);
        createContinueFile();
        reporting.waitUntilReady();
    }

    @ParameterizedTest
    @ValueSource(strings = {"HTTP/1.1 200 OK\r\nHeader: ", "HTTP/1.1 200 OK\r\nContent-Length: 1000\r\n\r\n"})
    void timeoutBoundsAProbeWhoseResponseTrickles(String start) throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            String url = "http://{host}:" + listener.getLocalPort() + "/";
            Map<String, ?> probe = Map.of("url", url, "interval_s", 0.1, "timeout_s", 0.5, "failure_count", 1);
            addModel("model", READY + "sleep 600", Map.of("probe", probe, "readiness", "report"));
            startWorker();
            Task task = worker.startTask("model");

            try (Socket connection = listener.accept()) {
                connection.getOutputStream().write(start.getBytes(UTF_8));
                assertThatIOException().isThrownBy(() -> {
                    for (int count = 0; count < 100; count++) {
                        connection.getOutputStream().write('x');
                        Thread.sleep(100);
                    }
                });
            }

            assertThat(task.waitUntilEnded().getFailure()).contains("timeout_s");
        }
    }

    @Test
    void droppedCheckpointShowsInTheStatus() throws Exception {
        String oversized = "printf 'edgebid:checkpoint %1048577s\\n' x; ";
        addModel("oversized", "echo edgebid:checkpoint old; " + oversized + "sleep 600");
        addModel("recovering", oversized + WAIT_FOR_FILE + "echo edgebid:checkpoint new; sleep 600");
        addModel("slow", "trap '' TERM; echo edgebid:checkpoint old; " + READY + "sleep 600");
        addModel("stateless", "trap '' TERM; " + READY + "sleep 600");
        startWorker();
        Task tooLarge = worker.startTask("oversized");
        Task recovering = worker.startTask("recovering");
        Task slow = worker.startTask("slow");
        Task stateless = worker.startTask("stateless");

        tooLarge.waitForStatus(status -> status.getCheckpointError().contains("1048576 bytes"));
        recovering.waitForStatus(status -> status.getCheckpointError().contains("1048576 bytes"));
        slow.waitUntilReady();
        stateless.waitUntilReady();
        createContinueFile();
        List.of(tooLarge, slow, stateless).forEach(Task::stop);

        recovering.waitForStatus(status -> status.getCheckpointError().isEmpty());
        assertThat(tooLarge.waitUntilEnded().getCheckpointError()).contains("1048576 bytes");
        assertThat(slow.waitUntilEnded().getCheckpointError()).contains("stop_timeout_ms");
        // It may report its state only as it stops.
        assertThat(stateless.waitUntilEnded().getCheckpointError()).contains("stop_timeout_ms");
    }

    @Test
    void executionLimitLeavesOutPortsThatOtherProgramsUse() throws Exception {
        addModel("model", "sleep 600");
        ServerSocket other = new ServerSocket(0);
        int port = other.getLocalPort();
        worker = new ProcessWorker(directory, Map.of("models", models, "first_port", port, "last_port", port));

        assertThat(worker.waitForReport(_ -> true).getMaxExecutionCount()).isEqualTo(-1);
        other.close();
        worker.waitForReport(report -> report.getMaxExecutionCount() == 1);

        try (ServerSocket _ = listenAs(worker.startTask("model"))) {
            Thread.sleep(1600);
            assertThat(worker.waitForReport(_ -> true).getMaxExecutionCount()).isEqualTo(1);
        }
    }

    private void addModel(String name, String script) {
        addModel(name, script, Map.of());
    }

    private void addModel(String name, String script, Map<String, ?> settings) {
        Map<String, Object> model = new HashMap<>(settings);
        model.put("command", createShellCommand(script));
        models.put(name, model);
    }

    private void addProbedModel(String name, String url) {
        addModel(name, READY + "sleep 600", Map.of("probe", Map.of("url", url, "interval_s", 1, "failure_count", 2)));
    }

    /** Returns the URL of a server that answers with {@code statusCode}. */
    private String startServer(AtomicInteger statusCode) throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/health", exchange -> {
            exchange.sendResponseHeaders(statusCode.get(), -1);
            exchange.close();
        });
        server.start();
        return "http://{host}:" + server.getAddress().getPort() + "/health";
    }

    private void startWorker() throws IOException {
        worker = new ProcessWorker(
                directory, Map.of("models", models, "working_directory", ".", "stop_timeout_ms", 500));
    }

    private List<Task> startTasks(String... modelNames) {
        return Stream.of(modelNames).map(worker::startTask).toList();
    }

    private static void assertAlwaysHealthy(List<Task> tasks) {
        assertThat(tasks)
                .flatMap(Task::listStatuses)
                .allMatch(status -> status.getNotReadyReason().isEmpty());
    }

    private void createContinueFile() throws IOException {
        Files.createFile(directory.resolve("continue"));
    }

    private static ServerSocket listenAs(Task task) throws Exception {
        URI endpoint = URI.create("tcp://" + task.waitForStatus(_ -> true).getEndpoint());
        return new ServerSocket(endpoint.getPort(), 1, InetAddress.getLoopbackAddress());
    }
}
