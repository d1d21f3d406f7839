package io.edgebid.cli.lab;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.edgebid.api.EventFilter;
import io.edgebid.api.EventType;
import io.edgebid.api.ExitCodes;
import io.edgebid.api.Outcome;
import io.edgebid.api.TaskEvent;
import io.edgebid.api.json.Json;
import io.edgebid.cli.operations.DashboardCommand;
import io.edgebid.cli.output.OutputOptions;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.EventSubscription;
import io.edgebid.client.SiteAccess;
import io.edgebid.client.SiteClient;
import io.edgebid.core.model.Site;
import io.edgebid.dashboard.Dashboard;
import io.edgebid.gateway.GatewayConfig;
import io.edgebid.gateway.GatewayServer;
import io.edgebid.gateway.routing.Endpoints;
import io.edgebid.lab.bench.OutputDirectory;
import io.edgebid.lab.cluster.Cluster;
import io.edgebid.lab.cluster.ClusterLauncher;
import io.edgebid.lab.cluster.ClusterManifest;
import io.edgebid.lab.cluster.ClusterSpec;
import io.edgebid.lab.cluster.NodeJvm;
import io.edgebid.lab.scenario.City;
import io.edgebid.node.config.ProcessExecutorConfig;
import io.edgebid.node.config.SecretFiles;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Two sites with a model server each, and a gateway. The origin sheds each conversation in the middle of its reply. */
final class ChatDemo {
    private static final String ORIGIN = "harbor";
    private static final int SHED_DELAY_MS = 2000;
    private static final int RETRY_DELAY_MS = 200;
    private static final int LOAD_TIMEOUT_S = 120;

    private static final String SITE = """
            "uplink_mbps": 1000, "machines": [{"count": 1, "accelerator_slots": 32, "memory_mib": 16384}],
            "high_watermark": 0.9, "move_cooldown_s": 3,
            "warm_models": [{"model": "assistant", "accelerator_slots": 1, "memory_mib": 256, "task_count": 1}]""";
    private static final String CITY = """
            {"name": "demo", "sites": [{"id": "harbor", %1$s}, {"id": "market", %1$s}],
             "links": [{"from": "harbor", "to": "market", "rtt_ms": 20}]}""".formatted(SITE);
    private static final String REQUEST = """
            {"model": "assistant", "stream": true, "messages": [{"role": "user", "content": "Count."}]}""";

    /** What the client saw of one reply. */
    record Result(boolean whole, int moveCount, long longestPauseMs) {}

    private final OutputOptions output;
    private final PrintWriter text;
    private final AtomicInteger moveCount = new AtomicInteger();
    private final ScheduledExecutorService shedTimer = Executors.newSingleThreadScheduledExecutor();
    private volatile boolean streaming = true;

    ChatDemo(OutputOptions output) {
        this.output = output;
        this.text = output.getTextWriter();
    }

    /** Returns the exit code: after one reply if {@code exit}, and otherwise once the city has stopped. */
    int runDemo(ClusterLauncher launcher, OutputDirectory directory, String listen, int dashboardPort, boolean exit)
            throws IOException, InterruptedException {
        checkAddressIsFree(listen);
        text.println("Two sites, 20 ms apart, each run an OpenAI-compatible server whose model only counts.");
        text.println("harbor sheds each conversation 2 s after it has arrived, and takes it back 3 s later.");
        directory.prepare();
        Path cityDirectory = directory.getClusterDirectory();
        try (Cluster cluster = launcher.startCity(createSpec(directory.path()), cityDirectory);
                ClientTransport transport = ClientTransport.createWithoutWarmUp(1)) {
            ClusterManifest manifest = ClusterManifest.read(cityDirectory);
            SiteAccess access = manifest.getSiteAccess(ORIGIN);
            SiteClient origin = new SiteClient(transport, access);
            GatewayConfig config = GatewayConfig.createLocal(cityDirectory, ORIGIN, listen, Map.of());
            try (GatewayServer gateway = new GatewayServer(
                            config,
                            cityDirectory,
                            access,
                            own -> new SiteClient(own, access),
                            SecretFiles::readSecret);
                    Dashboard dashboard =
                            DashboardCommand.startDashboard(cityDirectory, transport, dashboardPort, Map.of());
                    EventSubscription _ = origin.followEvents(
                            null,
                            new EventFilter(null, List.of(EventType.READY, EventType.HANDED_OVER)),
                            event -> handleEvent(origin, event))) {
                for (SiteAccess site : manifest.listSiteAccess()) {
                    waitUntilLoaded(new SiteClient(transport, site), cityDirectory);
                }
                Result result = streamReply(gateway.getBaseUrl());
                output.printResult(result, ChatDemo::formatResult);
                if (!exit) {
                    text.println(formatNextSteps(gateway.getBaseUrl(), dashboard.getUrl()));
                    cluster.waitUntilExited();
                }
                return result.whole() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
            } finally {
                shedTimer.shutdownNow();
            }
        }
    }

    /** The gateway binds only after the nodes have started, which takes tens of seconds. */
    private static void checkAddressIsFree(String listen) throws IOException {
        URI address = Endpoints.parseAddress("--chat", listen);
        try (ServerSocket socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(address.getHost(), address.getPort()));
        } catch (SocketException e) {
            throw new IOException(
                    "cannot listen at %s: %s; choose another address with --chat=HOST:PORT"
                            .formatted(listen, e.getMessage()),
                    e);
        }
    }

    private static ClusterSpec createSpec(Path directory) {
        City city = Json.parse(CITY.getBytes(UTF_8), City.class, "the demo's city");
        String classPath =
                NodeJvm.listClassPath().stream().map(Path::toString).collect(Collectors.joining(File.pathSeparator));
        Map<String, ?> model = Map.of(
                "adapter",
                "openai",
                "command",
                List.of(
                        NodeJvm.getExecutable(),
                        "-Xmx64m",
                        "-XX:+UseSerialGC",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        classPath,
                        CountingModel.class.getName(),
                        "{port}"),
                "server",
                Map.of("max_tasks", 32, "weights_mib", 256));
        ProcessExecutorConfig executor = Json.parse(
                Json.toBytes(Map.of("models", Map.of("assistant", model))),
                ProcessExecutorConfig.class,
                "the demo's executor");
        return new ClusterSpec(
                city, city.toDirectory(Site.MIN_VOTER_COUNT), null, executor.resolveWorkingDirectory(directory), false);
    }

    private static void waitUntilLoaded(SiteClient site, Path cityDirectory) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (site.listMachines().join().machines().stream()
                .flatMap(machine -> Stream.ofNullable(machine.models()).flatMap(List::stream))
                .noneMatch(model -> model.loaded())) {
            if (System.nanoTime() - startNanos > TimeUnit.SECONDS.toNanos(LOAD_TIMEOUT_S)) {
                throw new IOException("a model server has not loaded within %d s; see the logs in %s"
                        .formatted(LOAD_TIMEOUT_S, cityDirectory.resolve("nodes")));
            }
            Thread.sleep(100);
        }
    }

    private void handleEvent(SiteClient origin, TaskEvent event) {
        if (event.type() == EventType.HANDED_OVER) {
            moveCount.incrementAndGet();
            text.printf(streaming ? " [moved to %2$s]" : "%s moved to %s%n", event.task(), event.site());
            text.flush();
        } else if (event.type() == EventType.READY && Objects.equals(event.site(), ORIGIN)) {
            scheduleShed(origin, SHED_DELAY_MS);
        }
    }

    /** A city that has just started refuses a move until it has measured its link. */
    private void scheduleShed(SiteClient origin, int delayMs) {
        Runnable shed = () -> {
            if (origin.shedTasks(1).join().countOutcomes(Outcome.REFUSED) > 0) {
                scheduleShed(origin, RETRY_DELAY_MS);
            }
        };
        var _ = shedTimer.schedule(shed, delayMs, TimeUnit.MILLISECONDS);
    }

    /** Knows nothing of the city: it is one HTTP request, as from any OpenAI client. */
    private Result streamReply(String baseUrl) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(baseUrl + "/chat/completions"))
                .POST(HttpRequest.BodyPublishers.ofString(REQUEST))
                .build();
        StringBuilder reply = new StringBuilder();
        long longestPauseNanos = 0;
        long lastNanos = 0;
        text.println();
        try (HttpClient client = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .build();
                Stream<String> lines = client.send(request, HttpResponse.BodyHandlers.ofLines())
                        .body()) {
            for (String line : (Iterable<String>) lines.filter(each -> each.contains("{"))::iterator) {
                JsonNode chunk = Json.parse(line.substring(line.indexOf('{')).getBytes(UTF_8), JsonNode.class, "chunk");
                if (chunk.has("error")) {
                    throw new IOException("the gateway answered: "
                            + chunk.at("/error/message").asText());
                }
                long nowNanos = System.nanoTime();
                longestPauseNanos = Math.max(longestPauseNanos, reply.isEmpty() ? 0 : nowNanos - lastNanos);
                lastNanos = nowNanos;
                String token = chunk.at("/choices/0/delta/content").asText();
                reply.append(token);
                text.print(token);
                text.flush();
            }
        }
        streaming = false;
        text.printf("%n%n");
        String expected = IntStream.rangeClosed(1, CountingModel.LAST_NUMBER)
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(" "));
        return new Result(
                expected.contentEquals(reply), moveCount.get(), TimeUnit.NANOSECONDS.toMillis(longestPauseNanos));
    }

    private static String formatResult(Result result) {
        return "%s Moves during the reply: %d. Longest time between two tokens: %d ms."
                .formatted(
                        result.whole() ? "No token was lost or repeated." : "THE REPLY IS NOT WHOLE.",
                        result.moveCount(),
                        result.longestPauseMs());
    }

    private static String formatNextSteps(String baseUrl, URI dashboardUrl) {
        return """

            The city runs until Ctrl-C. Its dashboard is at %2$s
            Point any OpenAI client at it, with the model assistant:
              export OPENAI_BASE_URL=%1$s OPENAI_API_KEY=unused
              curl -N %1$s/chat/completions -d '%3$s'
            """.formatted(baseUrl, dashboardUrl, REQUEST);
    }
}
