package io.edgebid.cli;

import static io.edgebid.cli.Browser.MARKUP;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.edgebid.api.ClientConfig;
import io.edgebid.api.EventType;
import io.edgebid.api.MachineListing;
import io.edgebid.api.Outcome;
import io.edgebid.api.TaskEvent;
import io.edgebid.api.TaskHistory;
import io.edgebid.api.json.Json;
import io.edgebid.api.json.JsonFiles;
import io.edgebid.cli.operations.DashboardCommand;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteAccess;
import io.edgebid.client.SiteClient;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.SiteView;
import io.edgebid.core.proto.TaskView;
import io.edgebid.dashboard.Dashboard;
import io.edgebid.lab.bench.AotCache;
import io.edgebid.lab.cluster.Cluster;
import io.edgebid.lab.cluster.ClusterDirectory;
import io.edgebid.lab.cluster.ClusterLauncher;
import io.edgebid.lab.cluster.ClusterManifest;
import io.edgebid.lab.cluster.ClusterSpec;
import io.edgebid.lab.demo.DemoActions;
import io.edgebid.lab.record.RunDirectory;
import io.edgebid.lab.record.RunRecord;
import io.edgebid.lab.report.HtmlReport;
import io.edgebid.lab.report.Reporter;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.scenario.WorkloadEvent;
import io.edgebid.node.config.SecretFiles;
import io.edgebid.node.http.ApiConversions;
import io.edgebid.node.http.SiteConversions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** Opens the report and the dashboard in a real browser, on a city in which every id contains markup. */
class BrowserTest {
    private static final String ORIGIN = "origin" + MARKUP;
    private static final String HOST = "host" + MARKUP;
    private static final String TASK = "<script><!--task%+; $1 @SCRIPT@ é" + MARKUP;
    private static final String MODEL = "model" + MARKUP;
    private static final City CITY = new City(
            "</script>city" + MARKUP,
            Stream.of(ORIGIN, HOST)
                    .map(id -> City.CitySite.of(id, MARKUP, 1_000, List.of(new City.MachineGroup(3, 2, 65_536))))
                    .toList(),
            List.of(new City.CityLink(ORIGIN, HOST, 10, null)));

    @AutoClose
    private static Browser browser;

    @TempDir
    Path directory;

    @BeforeAll
    static void startBrowser() {
        browser = new Browser();
    }

    @BeforeEach
    void resetBrowser() {
        browser.openPage(URI.create("about:blank"));
        browser.drainConsole();
    }

    @Test
    void reportShowsTheVerdictChartsAndViolations() throws Exception {
        List<WorkloadEvent> events = List.of(createSubmit(TASK, 1), new WorkloadEvent.Offload(0.0, TASK, ORIGIN));
        Scenario.of(CITY, events).write(directory.resolve("scenario"), false);
        new CommandProcesses(directory).runCommand(0, "simulate scenario --output run");

        browser.openPage(directory.resolve("run/report.html").toUri());
        browser.waitForText("#wait-distribution", "100 ms");
        assertThat(browser.getText("body"))
                .contains(
                        CITY.name(),
                        "Passed: no violations",
                        "on 1 route",
                        "Service gap, p99",
                        "Source release, p99",
                        "Time to ready, p99");
        assertThat(browser.countElements(".marker")).isEqualTo(2);
        assertThat(browser.countElements(".chart svg")).isEqualTo(3);
        browser.checkNoErrorOrInjection();

        RunRecord run = new RunDirectory(directory.resolve("run")).readRecord();
        RunRecord withoutExecutions =
                new RunRecord(CITY, run.metadata(), run.history(), List.of(), run.ledgers(), Map.of());
        browser.openPage(HtmlReport.writeReport(withoutExecutions, Reporter.createReport(withoutExecutions), directory)
                .toUri());
        browser.waitForText("#verdict", "Failed");
        assertThat(browser.getText("#violations")).contains(TASK, "task lost");
        browser.checkNoErrorOrInjection();
    }

    @Test
    void dashboardShowsWhatIsWrongWithASiteAndATask() throws Exception {
        SiteView site = SiteView.newBuilder()
                .setFailingTaskCount(1)
                .setUnreachableTaskCount(2)
                .setDelayedMoveCount(3)
                .setQuarantinedMachineCount(4)
                .setQuarantinedSlotCount(5)
                .build();
        TaskView task = TaskView.newBuilder()
                .setNotReadyReason(MARKUP)
                .setUnreachableSinceUnixMillis(1)
                .setDelayedMove(MoveCause.MOVE_CAUSE_OFFLOAD)
                .setFailureCount(6)
                .setLastFailure("exit 1")
                .setCheckpointError("too large")
                .build();
        TaskEvent event = new TaskEvent(
                EventType.NOT_READY,
                "1-1",
                "2027-01-08T00:00:00Z",
                "gate",
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                "no heartbeat",
                null,
                null,
                null,
                null);
        Map<String, Object> bodiesByPath = Map.of(
                "/v1/site",
                SiteConversions.toSiteStatus(site),
                "/v1/machines",
                new MachineListing(List.of()),
                "/v1/events",
                event,
                "/v1/tasks/gate",
                ApiConversions.toTaskStatus(task),
                "/v1/tasks/gate/history",
                new TaskHistory("gate", List.of(event), false));
        HttpServer node =
                HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", exchange -> {
                    byte[] body = Json.toBytes(
                            bodiesByPath.get(exchange.getRequestURI().getPath()));
                    exchange.sendResponseHeaders(200, body.length);
                    exchange.getResponseBody().write(body);
                    exchange.close();
                });
        node.start();
        List<URI> urls =
                List.of(URI.create("http://127.0.0.1:" + node.getAddress().getPort()));
        ClientConfig city = new ClientConfig(
                ClientConfig.VERSION,
                null,
                "unused",
                List.of(new ClientConfig.Site("a", null, null, null, urls, "unused")));
        try (ClientTransport transport = new ClientTransport(1);
                Dashboard dashboard = new Dashboard(
                        city, List.of(new SiteAccess("a", urls, "secret", null)), transport, 0, Map.of())) {
            browser.openPage(dashboard.getUrl());
            browser.waitForText("#sites", "4 machines quarantined");
            browser.findElement("#sites button").sendKeys(Keys.ENTER);
            browser.waitForText("#site-detail", "5 slots quarantined");
            assertThat(browser.getText("#site-detail"))
                    .contains("1 task failing", "2 tasks unreachable", "3 moves delayed");

            browser.pressKeys("/", "gate", Keys.ENTER);
            browser.waitForText("#task-body", "no: " + MARKUP);
            assertThat(browser.getText("#task-body"))
                    .contains(
                            "unreachable since",
                            "offload not yet started (fault)",
                            "6 in a row, last: exit 1",
                            "not stored: too large",
                            "no heartbeat");
            browser.checkNoErrorOrInjection();
        } finally {
            node.stop(0);
        }
    }

    @Test
    @Tag("slow")
    void dashboardFollowsARealCity() throws Exception {
        AotCache cache = new AotCache(List.of(), AotCache.Mode.OFF, _ -> {});
        try (Cluster cluster =
                        new ClusterLauncher(cache, _ -> {}).startCity(ClusterSpec.of(CITY), directory.resolve("city"));
                ClientTransport transport = new ClientTransport(1)) {
            ClusterManifest manifest =
                    ClusterManifest.read(cluster.getDirectory().root());
            SiteClient origin =
                    new SiteClient(transport, manifest.listSiteAccess().getFirst());
            assertThat(origin.submitTask(createSubmit(TASK, 1).toSubmission())
                            .join()
                            .outcome())
                    .isEqualTo(Outcome.PLACED);
            assertThat(origin.offloadTask(TASK).join().outcome()).isEqualTo(Outcome.PLACED);
            checkDashboardCommand(origin);

            resetBrowser();
            DemoActions actions = new DemoActions(cluster, manifest, transport);
            try (Dashboard dashboard =
                    DashboardCommand.startDashboard(directory.resolve("city"), transport, 0, actions.listActions())) {
                browser.openPage(dashboard.getUrl());
                checkDemoActions(actions);
            }
        }
    }

    private void checkDashboardCommand(SiteClient origin) throws Exception {
        writeConfigWithRejectedToken();
        Process dashboard = new CommandProcesses(directory).startCommand("dashboard --dir client.json --port 0");
        try {
            Path log = directory.resolve("command.log");
            CommandProcesses.waitUntil(
                    "the dashboard prints its URL", () -> Files.readString(log).endsWith("/\n"));
            browser.openPage(URI.create(Files.readAllLines(log).getLast()));
            browser.waitForText("#health", "2 of 3");
            browser.waitForText("#sites", "Token rejected");
            assertThat(browser.findElement("#demo").isDisplayed()).isFalse();
            assertThat(browser.getText("#map")).contains("Schematic");

            origin.submitTask(createSubmit("too-large", 3).toSubmission()).join();
            browser.waitForText("#refusals", "no capacity");
            assertThat(browser.getText("#figures")).contains("Placed\n2\n", "Refused\n1\n");
            assertThat(browser.getText("#feed")).contains("too-large", TASK, ORIGIN, HOST);
            assertThat(browser.getText("#notice")).isEmpty();
            checkKeyboardNavigation();
            origin.setDraining(null, true, "drain").join();
            browser.waitForText("#sites", "Draining");
            origin.setDraining(null, false, "undrain").join();
            browser.checkNoErrorOrInjection();
        } finally {
            dashboard.destroy();
        }
        browser.waitForText("#notice", "does not answer");
    }

    private void writeConfigWithRejectedToken() throws IOException {
        ClientConfig config =
                ClientConfig.read(new ClusterDirectory(directory.resolve("city")).getReadOnlyClientFile());
        SecretFiles.writeSecret(directory.resolve("wrong-token"), "wrong");
        List<ClientConfig.Site> sites = new ArrayList<>(config.sites());
        sites.add(new ClientConfig.Site(
                "rejected", null, null, null, sites.getFirst().apiUrls(), "wrong-token"));
        JsonFiles.write(
                directory.resolve("client.json"),
                new ClientConfig(ClientConfig.VERSION, config.name(), config.authorityFile(), sites));
    }

    private static void checkKeyboardNavigation() throws Exception {
        browser.findElement("#site-filter").sendKeys(Keys.TAB);
        browser.pressKeys(Keys.ARROW_DOWN, Keys.ARROW_DOWN, Keys.ENTER);
        assertThat(browser.getText("#site-detail"))
                .as("the least urgent site")
                .contains(ORIGIN, "Crashes tolerated\n1");

        browser.pressKeys("/", TASK, Keys.ENTER);
        browser.waitForText("#task-body", MODEL);
        assertThat(browser.getText("#task-title")).isEqualTo(TASK);
        assertThat(browser.getText(".offers")).contains("Round", HOST, "won");

        browser.pressKeys(Keys.ESCAPE);
        browser.findElement("#feed button").sendKeys(Keys.ENTER);
        browser.waitForText("#task-body", "accelerator slots");

        browser.pressKeys(Keys.ESCAPE, "/", "missing", Keys.ENTER);
        browser.waitForText("#task-body", "Found no task");
        assertThat(browser.getText("#task-body")).contains("1 site did not answer");
    }

    private static void checkDemoActions(DemoActions actions) throws Exception {
        browser.waitForText("#demo", ORIGIN);
        browser.clickButton("Kill the leader");
        browser.waitForText("#demo-message", "still being checked");
        assertThat(browser.drainConsole()).singleElement().asString().contains("status of 400");

        actions.enableActions();
        browser.clickButton("Kill the leader");
        browser.waitForText("#sites", "1 machine down");
        browser.clickButton("Start a burst");
        browser.waitForText("#feed", "burst-1-camera");
        browser.clickButton("Kill the leader");
        browser.waitForText("#health", "1 unreachable");
        browser.clickButton("Restart killed nodes");
        browser.waitForText("#health", "2 of 2");
        browser.checkNoErrorOrInjection();
    }

    private static WorkloadEvent.Submit createSubmit(String task, int slotCount) {
        String json = """
                {"op": "submit", "task": %s, "site": %s, "model": %s, "accelerator_slots": %d, "kind": "camera",
                 "memory_mib": 512, "uplink_mbps": 2, "latency_limit_ms": 1000, "duration_s": 3600}
                """.formatted(Json.toText(task), Json.toText(ORIGIN), Json.toText(MODEL), slotCount);
        return Json.parse(json.getBytes(UTF_8), WorkloadEvent.Submit.class, "submission");
    }
}
