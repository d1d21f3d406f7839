package io.edgebid.cli;

import static io.edgebid.cli.Browser.MARKUP;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.ClientConfig;
import io.edgebid.api.GuestListing;
import io.edgebid.api.MachineListing;
import io.edgebid.api.Outcome;
import io.edgebid.api.ProblemType;
import io.edgebid.api.TaskEvent;
import io.edgebid.api.TaskHistory;
import io.edgebid.api.TaskListing;
import io.edgebid.api.TaskStatus;
import io.edgebid.api.json.Json;
import io.edgebid.api.json.JsonFiles;
import io.edgebid.cli.operations.DashboardCommand;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteClient;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.SiteView;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskState;
import io.edgebid.core.proto.TaskView;
import io.edgebid.dashboard.Dashboard;
import io.edgebid.lab.aot.AotCache;
import io.edgebid.lab.check.RunIndex;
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
import io.edgebid.lab.scenario.MachineSelector;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.scenario.WorkloadEvent;
import io.edgebid.node.config.SecretFiles;
import io.edgebid.node.http.ApiConversions;
import io.edgebid.node.http.SiteConversions;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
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
        browser.setViewportWidth(1_366);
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
                        "Moves\n1\n",
                        "Service gap, p99",
                        "Source release, p99",
                        "Time to ready, p99");
        assertThat(browser.countElements(".marker")).isEqualTo(2);
        assertThat(browser.countElements(".chart svg")).isEqualTo(3);
        assertThat(browser.getText("#sites tr:nth-child(2)")).contains(ORIGIN, " ms");
        browser.pressKeys(Keys.TAB, Keys.ENTER);
        browser.waitForText("#map-selection", "1 tasks out, 0 in");
        browser.checkNoErrorOrInjection();

        RunRecord run = new RunDirectory(directory.resolve("run")).readRecord();
        RunRecord withoutExecutions =
                new RunRecord(CITY, run.metadata(), run.history(), List.of(), run.ledgers(), Map.of());
        browser.openPage(HtmlReport.writeReport(
                        new RunIndex(withoutExecutions), Reporter.createReport(withoutExecutions), directory)
                .toUri());
        browser.waitForText("#verdict", "Failed");
        assertThat(browser.getText("#violations")).contains(TASK, "task lost");
        browser.checkNoErrorOrInjection();
    }

    @Test
    @Tag("slow")
    void reportShowsFaultsAndExcusedRequests() throws Exception {
        List<WorkloadEvent> events = List.of(
                createSubmit(TASK, 1),
                new WorkloadEvent.Kill(0.0, ORIGIN, new MachineSelector.Index(1)),
                new WorkloadEvent.Pause(0.0, ORIGIN, new MachineSelector.Index(2)),
                new WorkloadEvent.Offload(1_000.0, TASK, ORIGIN),
                new WorkloadEvent.Resume(5_000.0, ORIGIN, new MachineSelector.Index(2)));
        Scenario.of(CITY, events).write(directory.resolve("scenario"), false);
        new CommandProcesses(directory).runCommand(0, "simulate scenario --output run");

        browser.setViewportWidth(360);
        browser.openPage(directory.resolve("run/report.html").toUri());
        browser.waitForText("#answer-chart", "/s");
        assertThat(browser.getText("#unanswered")).contains(ORIGIN, "Excused: too many of the site's voters");
        assertThat(browser.getText("#faults")).contains("kill machine 1 of " + ORIGIN, "5 s resume machine 2");
        assertThat(browser.findElement("#answer-chart .mark").getDomAttribute("d"))
                .matches("(M[^M]+){3}");
        browser.findElement("#wait-chart").sendKeys(Keys.TAB);
        assertThat(browser.getText("#answer-chart .tooltip")).contains("1 unanswered");
        assertThat(browser.getText("#wait-chart + span")).contains("Without 1 unanswered request");
        assertThat(browser.getText("#summary")).doesNotContain("{");
        assertThat(browser.isContentTooWide("html")).isFalse();
        browser.checkNoErrorOrInjection();
    }

    @Test
    @Tag("slow")
    void reportListsFaultsAtTheScenariosTimes() throws Exception {
        List<WorkloadEvent> events = List.of(
                new WorkloadEvent.Pause(130_000.0, ORIGIN, new MachineSelector.Index(2)),
                new WorkloadEvent.Resume(130_200.0, ORIGIN, new MachineSelector.Index(2)));
        Scenario.of(CITY, events).write(directory.resolve("scenario"), false);
        new CommandProcesses(directory).runCommand(0, "simulate scenario --output run");
        browser.openPage(directory.resolve("run/report.html").toUri());

        browser.waitForText("#faults", "resume");
        assertThat(browser.getText("#faults")).contains("130 s pause", "130.2 s resume");
    }

    @Test
    @Tag("slow")
    void dialogsFollowANewTaskAndARejectedToken() throws Exception {
        try (StubSite site = startDegradedSite();
                Dashboard dashboard = site.startDashboard(0, Map.of())) {
            browser.openPage(dashboard.getUrl().resolve("#task=later"));
            browser.waitForText("#dialog-body", "Found no task");

            TaskEvent refusal = site.addEvent("""
                    "type": "refused", "task": "later", "reason": "no_capacity", "move": {
                      "cause": "submission", "priority": 5, "latency_limit_ms": 12.5, "decision_ms": 1, "round_count": 0,
                      "offers": [], "candidates": [{"site": "b", "rtt_ms": 12.71, "reason": "latency"}]}
                    """);
            site.setBody("/v1/tasks/later/history", new TaskHistory("later", List.of(refusal), false));
            browser.waitForText("#dialog-body", "refused: no capacity");
            assertThat(browser.getText("#dialog-body")).contains("limit 12.5 ms", "12.71 ms");

            site.setBody("/v1/site", ProblemType.UNAUTHORIZED.createProblem("wrong token"));
            browser.openPage(dashboard.getUrl().resolve("#site=" + StubSite.ID));
            browser.waitForText("#dialog-body", "Cannot tell");
            assertThat(browser.getText("#dialog-body")).contains("rejects the token");
        }
    }

    @Test
    @Tag("slow")
    void disconnectedDashboardKeepsTheLabelsOfItsData() throws Exception {
        try (StubSite site = startDegradedSite();
                Dashboard dashboard = site.startDashboard(0, Map.of())) {
            browser.openPage(dashboard.getUrl());
            browser.waitForText("#sites", "quarantined");
        }
        browser.waitForText("#notice", "does not answer");

        browser.findElement("#sites button").click();

        browser.waitForText("#site-detail", StubSite.ID);
        assertThat(browser.getText("#feed-title")).doesNotContain(StubSite.ID);
        assertThat(browser.findElement("#period").isEnabled()).isFalse();
    }

    @Test
    void dashboardLeadsFromASitesCountsToItsMachinesAndTasks() throws Exception {
        try (StubSite site = startDegradedSite();
                Dashboard dashboard = site.startDashboard(0, Map.of())) {
            browser.setViewportWidth(360);
            browser.openPage(dashboard.getUrl());
            browser.waitForText("#sites", "4 machines quarantined");
            assertThat(browser.isContentTooWide("html, #sites .id")).isFalse();
            assertThat(browser.getText("#map")).contains("harbor-north");
            browser.findElement("#sites button").sendKeys(Keys.ENTER);
            browser.waitForText("#site-detail", "5 slots quarantined");
            assertThat(browser.getText("#site-detail"))
                    .contains("1 task failing", "2 tasks unreachable", "3 moves delayed");

            browser.findElement("#site-detail .pill").click();
            browser.waitForText("#dialog-body", "Quarantine (1)");
            assertThat(browser.getText("#dialog-body"))
                    .contains("device lost", "edgebid undrain", "Failing tasks (1)", "last: exit 1", "visitor")
                    .containsPattern("detector\\s2\\s0\\s3\\s");

            browser.findElement("#dialog-body a").click();
            browser.waitForText("#dialog-body", "no: " + MARKUP);
            assertThat(browser.getText("#dialog-body"))
                    .contains(
                            "unreachable since",
                            "offload not yet started (fault)",
                            "6 in a row, last: exit 1",
                            "not stored: too large",
                            "no heartbeat");
            site.setBody(
                    "/v1/tasks/gate",
                    ApiConversions.toTaskStatus(createRunningTask().build()));
            browser.waitForText("#dialog-body", "it is loading its model");
            browser.checkNoErrorOrInjection();
        }
    }

    @Test
    @Tag("slow")
    void feedFiltersPagesAndSaysWhenItIsPaused() throws Exception {
        try (StubSite site = startDegradedSite();
                Dashboard dashboard = site.startDashboard(0, Map.of())) {
            TaskEvent refusal = addRefusal(site, "Too-Large", "submission");
            site.setBody("/v1/tasks/Too-Large/history", new TaskHistory("Too-Large", List.of(refusal), false));
            for (int index = 0; index < 50; index++) {
                addRefusal(site, "automatic-" + index, "watermark");
            }
            browser.openPage(dashboard.getUrl());
            browser.waitForText("#feed-page", "1 older");
            browser.clickButton("Older");
            browser.waitForText("#feed", "Too-Large");
            browser.clickButton("Newer");
            browser.waitForText("#feed", "site above its watermark");
            browser.findElement("#cause-filter").sendKeys("Clients");
            browser.waitForText("#feed", "Too-Large");

            browser.findElement("#feed button").click();
            browser.waitForText("#dialog-body", "refused: no capacity");
            assertThat(browser.getText("#dialog-body"))
                    .contains("needs 16 slots, 8 free on the best machine", "needs 2,000 Mbit/s, 900 free");
            browser.pressKeys(Keys.ESCAPE);
            addRefusal(site, "after-escape", "offload");
            browser.waitForText("#feed", "after-escape");
            browser.findElement("#refusals-only").sendKeys(Keys.TAB);
            browser.waitForText("#feed-paused", "Paused");

            browser.pressKeys(Keys.ESCAPE, "/", "o-lar", Keys.ENTER);
            browser.waitForText("#dialog-body", "Too-Large");
            browser.checkNoErrorOrInjection();
            resetBrowser();
            browser.openPage(dashboard.getUrl().resolve("#task=Too-Large"));
            browser.waitForText("#dialog-body", "refused: no capacity");
        }
    }

    @Test
    @Tag("slow")
    void dashboardShowsNothingStaleAsCurrent() throws Exception {
        AtomicInteger actionCount = new AtomicInteger();
        try (StubSite site = startDegradedSite()) {
            int port;
            try (Dashboard dashboard =
                    site.startDashboard(0, Map.of("Kill", _ -> "Killed " + actionCount.incrementAndGet()))) {
                port = dashboard.getUrl().getPort();
                browser.openPage(dashboard.getUrl());
                browser.waitForText("#demo", "Kill");
                browser.createActions()
                        .doubleClick(browser.findElement("#demo button"))
                        .perform();
                browser.waitForText("#demo-message", "Killed");
                browser.findElement(".marker > circle").click();
                browser.waitForText("#site-detail", "Crashes tolerated");
                browser.waitForText("#map .tooltip", "quarantined");

                site.stopAnswering();
                browser.waitForText("#map .tooltip", "Unreachable");
                assertThat(browser.getText("#site-detail"))
                        .contains("Last answered")
                        .doesNotContain("Voters", "free");
                assertThat(browser.getText("#capacity-scope")).isEqualTo("without 1 silent site");
                browser.pressKeys("/", "gate", Keys.ENTER);
                browser.waitForText("#dialog-body", "Cannot tell");
                browser.waitForText("#demo-message", "Choose a site");
                assertThat(actionCount).hasValue(1);
            }
            browser.waitForText("#notice", "run it again");
            browser.waitForText("#dialog-notice", "does not answer");
            assertThat(browser.findElement("#demo button").isEnabled()).isFalse();
            try (var _ = site.startDashboard(port, Map.of())) {
                browser.waitForText("#notice", "its URL has changed");
            }
        }
    }

    private static TaskView.Builder createRunningTask() {
        return TaskView.newBuilder()
                .setSpec(TaskSpec.newBuilder().setId("gate"))
                .setState(TaskState.TASK_STATE_RUNNING);
    }

    private static StubSite startDegradedSite() throws IOException {
        StubSite site = new StubSite();
        site.setBody(
                "/v1/site",
                SiteConversions.toSiteStatus(SiteView.newBuilder()
                        .setFailingTaskCount(1)
                        .setUnreachableTaskCount(2)
                        .setDelayedMoveCount(3)
                        .setQuarantinedMachineCount(4)
                        .setQuarantinedSlotCount(5)
                        .build()));
        TaskStatus task = ApiConversions.toTaskStatus(createRunningTask()
                .setNotReadyReason(MARKUP)
                .setUnreachableSinceUnixMillis(1)
                .setDelayedMove(MoveCause.MOVE_CAUSE_OFFLOAD)
                .setFailureCount(6)
                .setLastFailure("exit 1")
                .setCheckpointError("too large")
                .build());
        List<MachineListing.Model> models = List.of(new MachineListing.Model("detector", 10, true, null, null));
        site.setBody(
                "/v1/machines",
                new MachineListing(List.of(
                        new MachineListing.Machine(0, 0, true, false, 8, 100, 3, 50, false, null, null, null, models),
                        new MachineListing.Machine(
                                1, 1, true, false, 8, 100, 8, 100, true, null, "device lost", null, models))));
        site.setBody(
                "/v1/guests",
                new GuestListing(List.of(new GuestListing.Guest(ORIGIN, "visitor", MODEL, 5, 0, 1, 1, 1, true)), null));
        site.setBody("/v1/tasks", new TaskListing(List.of(task), null));
        site.setBody("/v1/tasks/gate", task);
        TaskEvent event = site.addEvent("""
                "type": "not_ready", "task": "gate", "detail": "no heartbeat"
                """);
        site.setBody("/v1/tasks/gate/history", new TaskHistory("gate", List.of(event), false));
        return site;
    }

    private static TaskEvent addRefusal(StubSite site, String task, String cause) {
        return site.addEvent("""
                "type": "refused", "task": "%s", "reason": "no_capacity", "move": {
                  "cause": "%s", "priority": 5, "latency_limit_ms": 20, "decision_ms": 1, "round_count": 0, "offers": [],
                  "candidates": [{"site": "b", "reason": "uplink", "shortages": [
                    {"resource": "uplink", "required": 2000, "available": 900, "unit": "Mbit/s", "scope": "site"},
                    {"resource": "accelerator_slots", "required": 16, "available": 8, "unit": "slots",
                     "scope": "best_machine"}]}]}
                """.formatted(task, cause));
    }

    @Test
    @Tag("slow")
    void dashboardFollowsARealCity() throws Exception {
        AotCache cache = new AotCache(null, List.of(), AotCache.Mode.OFF, _ -> {});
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
                restartByHand(manifest.nodes().getLast());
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
        browser.waitForText("#dialog-body", MODEL);
        assertThat(browser.getText("#dialog-title")).isEqualTo(TASK);
        assertThat(browser.getText(".offers")).contains("Round", HOST, "won");

        browser.pressKeys(Keys.ESCAPE);
        browser.findElement("#feed button").sendKeys(Keys.ENTER);
        browser.waitForText("#dialog-body", "accelerator slots");

        browser.pressKeys(Keys.ESCAPE, "/", "missing", Keys.ENTER);
        browser.waitForText("#dialog-body", "Cannot tell");
        assertThat(browser.getText("#dialog-body")).contains("1 site did not answer");
    }

    /** As a user may, with what cluster.json says about {@code node}. Closing the cluster stops the new process. */
    private static void restartByHand(ClusterManifest.Node node) throws Exception {
        ProcessHandle process = ProcessHandle.of(node.pid()).orElseThrow();
        process.destroyForcibly();
        process.onExit().get();
        new ProcessBuilder(node.command())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        browser.waitForText("#sites", "1 machine down");
        browser.waitForText("#health", "2 of 2");
    }

    private static void checkDemoActions(DemoActions actions) throws Exception {
        browser.waitForText("#demo", ORIGIN);
        browser.waitForText("#demo-message", "still being checked");
        assertThat(browser.countElements("#demo button:enabled")).isZero();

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
