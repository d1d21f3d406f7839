package io.edgebid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.ClientConfig;
import io.edgebid.api.RecoveryLoss;
import io.edgebid.api.json.JsonFiles;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.DrainView;
import io.edgebid.core.proto.Event;
import io.edgebid.core.proto.EventDetails;
import io.edgebid.core.proto.EventKind;
import io.edgebid.core.proto.EventPage;
import io.edgebid.core.proto.MachineList;
import io.edgebid.core.proto.MachineView;
import io.edgebid.core.proto.ModelStatus;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.RequestError;
import io.edgebid.core.proto.ResourceView;
import io.edgebid.core.proto.ShedResult;
import io.edgebid.core.proto.SiteView;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskKind;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskState;
import io.edgebid.core.proto.TaskView;
import io.edgebid.node.config.SecretFiles;
import io.edgebid.node.config.TokenFile;
import io.edgebid.node.http.ApiServer;
import io.edgebid.node.replication.ReplicatedLog.RecoveryResult;
import io.edgebid.node.runtime.NodeService;
import io.edgebid.node.runtime.NodeStatus;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the commands through the real client and HTTP server, over a service with one fixed reply. */
class ClientCommandTest implements NodeService {
    private static final String SUBMIT =
            "submit gate --kind chat --model m --accelerator-slots 1 --memory-mib 2 --uplink-mbps 3"
                    + " --latency-limit-ms 4 --duration-s 5 --dir DIR --site a";

    private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final List<ClientRequest> requests = new CopyOnWriteArrayList<>();
    private final StringWriter output = new StringWriter();
    private final StringWriter errorOutput = new StringWriter();
    private final ClientReply.Builder reply = ClientReply.newBuilder();

    @AutoClose
    private final Socket notListening = new Socket();

    @TempDir
    private Path directory;

    private URI url;
    private volatile boolean recoveryRequested;

    @BeforeEach
    void startServer() throws IOException {
        var address = (InetSocketAddress) new ServerBootstrap()
                .group(loop)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ApiServer(TokenFile.ofOperator("secret"), this))
                .bind("127.0.0.1", 0)
                .syncUninterruptibly()
                .channel()
                .localAddress();
        url = URI.create("http://127.0.0.1:" + address.getPort());
        notListening.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
        URI stoppedUrl = URI.create("http://127.0.0.1:" + notListening.getLocalPort());
        SecretFiles.writeSecret(directory.resolve("token"), "secret\r\n");
        Files.createFile(directory.resolve("authority.pem"));
        JsonFiles.write(
                directory.resolve(ClientConfig.FILE_NAME),
                new ClientConfig(
                        1,
                        null,
                        "authority.pem",
                        List.of(createSite("a", stoppedUrl, url), createSite("stopped", stoppedUrl))));
    }

    @AfterEach
    void stopServer() {
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void submitsTaskThroughTheLiveNode() {
        reply.setAnswer(
                createAnswer(Outcome.OUTCOME_PLACED).setSite("b").setMachine(3).setStarted(true));
        assertThat(runCommand(SUBMIT + " --priority 6 --forwarding-mbps 7 --machine 8"))
                .isZero();
        assertThat(output.toString()).startsWith("gate: placed at b, machine 3 (");
        TaskSpec.Builder expected = TaskSpec.newBuilder()
                .setId("gate")
                .setKind(TaskKind.TASK_KIND_CHAT)
                .setModel("m")
                .setAcceleratorSlots(1)
                .setMemoryMib(2)
                .setUplinkMbps(3)
                .setLatencyLimitMs(4)
                .setDurationMs(5_000)
                .setPriority(6)
                .setForwardingMbps(7);
        assertThat(requests.getFirst().getSubmit())
                .isEqualTo(
                        SubmitTask.newBuilder().setSpec(expected).setMachine(8).build());
    }

    @Test
    void exitsWithThreeOnRefusal() {
        reply.setAnswer(createAnswer(Outcome.OUTCOME_REFUSED).setReason(RefusalReason.REFUSAL_REASON_NO_CAPACITY));
        assertThat(runCommand("offload @a/é+?% --json --token-file DIR/token --url " + url))
                .isEqualTo(3);
        assertThat(output.toString()).contains("\"reason\":\"no_capacity\"");
        assertThat(requests.getFirst().getOffloadTaskId()).isEqualTo("@a/é+?%");
    }

    @Test
    void saysThatAFaultDelaysTheStart() {
        reply.setAnswer(createAnswer(Outcome.OUTCOME_PLACED)
                .setSite("b")
                .setFencingToken(7)
                .setEndpoint("b:1"));
        assertThat(runCommand("offload gate --dir DIR --site a")).isZero();
        assertThat(output.toString()).contains("not yet started, delay: fault").doesNotContain("token", "endpoint");
    }

    @Test
    void namesAnUnknownModel() {
        reply.setAnswer(createAnswer(Outcome.OUTCOME_REFUSED)
                .setReason(RefusalReason.REFUSAL_REASON_UNKNOWN_MODEL)
                .setModel("detctor"));
        assertThat(runCommand(SUBMIT)).isEqualTo(3);
        assertThat(runCommand(SUBMIT + " --dry-run")).isEqualTo(3);
        assertThat(output.toString())
                .contains(
                        "gate: refused: unknown_model \"detctor\"",
                        "gate: would be refused: unknown_model \"detctor\"");
    }

    @ParameterizedTest
    @CsvSource({"TASK_STATE_CANCELLING, cancelling, true", "TASK_STATE_CANCELLED, cancelled, false"})
    void saysWhetherACancelledTaskMayStillWork(TaskState state, String expectedState, boolean expectsWarning) {
        reply.setTask(TaskView.newBuilder().setState(state).setSite("b"));
        assertThat(runCommand("cancel gate --dir DIR --site a")).isZero();
        assertThat(output.toString()).contains(expectedState);
        assertThat(errorOutput.toString().contains("may still be working at b")).isEqualTo(expectsWarning);
    }

    @Test
    void showsWhatIsWrongWithATask() {
        reply.setTask(TaskView.newBuilder()
                .setSite("b")
                .setNotReadyReason("no heartbeat")
                .setUnreachableSinceUnixMillis(1_000)
                .setDelayedMove(MoveCause.MOVE_CAUSE_SUBMISSION)
                .setCheckpointError("too large"));
        assertThat(runCommand("status gate --dir DIR --site a")).isZero();
        assertThat(output.toString())
                .contains(
                        "host unreachable since 1970-01-01T00:00:01.000Z; submission delayed (fault); not ready: no heartbeat; checkpoint not stored: too large");
    }

    @Test
    void showsWhatIsWrongWithASiteAndItsMachines() {
        reply.setSite(SiteView.newBuilder()
                .setFailingTaskCount(1)
                .setUnreachableTaskCount(2)
                .setDelayedMoveCount(3)
                .setQuarantinedMachineCount(4)
                .setQuarantinedSlotCount(5));
        assertThat(runCommand("status --dir DIR --site a")).isZero();
        reply.setMachines(MachineList.newBuilder()
                .addMachines(MachineView.newBuilder().setQuarantined(true).setQuarantineReason("exit 1"))
                .addMachines(MachineView.newBuilder()
                        .addQuarantinedSlots(2)
                        .addQuarantinedSlots(3)
                        .setQuarantineReason("exit 2")
                        .addModels(ModelStatus.newBuilder().setModel("detector"))
                        .addModels(ModelStatus.newBuilder()
                                .setModel("chat")
                                .addDeviceIds("0")
                                .setRemainingNanos(1))));
        assertThat(runCommand("status --machines --dir DIR --site a")).isZero();
        assertThat(output.toString())
                .contains(
                        "failing tasks: 1; unreachable tasks: 2; delayed moves: 3; quarantined machines: 4; quarantined slots: 5",
                        "machine (exit 1)",
                        "slots 2,3 (exit 2)",
                        "detector, chat on 0 (loading)");
    }

    @Test
    void showsTheCauseOfAFailureInTheHistory() {
        EventDetails details = EventDetails.newBuilder()
                .setDetail("exit \"1\"\n")
                .setFailureCount(2)
                .build();
        reply.setEvents(EventPage.newBuilder()
                .addEvents(Event.newBuilder()
                        .setKind(EventKind.EVENT_KIND_FAILED)
                        .setTaskId("gate")
                        .setDetails(details.toByteString())));
        assertThat(runCommand("history gate --dir DIR --site a")).isZero();
        assertThat(output.toString())
                .hasLineCount(1)
                .contains("failed task=gate failure_count=2 detail=\"exit \\\"1\\\"\\n\"");
    }

    @Test
    void waitsForADrainUntilItsTasksAreReady() {
        reply.setDrain(DrainView.newBuilder().setDraining(true).setLoadingTaskCount(2));
        assertThat(runCommand("drain --timeout-s 1 --dir DIR --site a")).isEqualTo(3);
        assertThat(errorOutput.toString()).contains("tasks left: 2, blocked: 0, moved but not yet ready: 2");
    }

    @Test
    void printsTheKeyOfUnknownOutcome() {
        reply.setError(RequestError.newBuilder().setDetail("no leader"));
        assertThat(runCommand("cancel gate --json --dir DIR --site a")).isEqualTo(4);
        assertThat(output.toString()).contains("\"outcome\":\"unknown\"");
        assertThat(errorOutput.toString())
                .contains(
                        "no leader", "--idempotency-key " + requests.getFirst().getIdempotencyKey());
    }

    @ParameterizedTest
    @CsvSource({"OUTCOME_PLACED, 1, 0", "OUTCOME_PLACED, 2, 3", "OUTCOME_REFUSED, 1, 3", "OUTCOME_UNKNOWN, 1, 4"})
    void derivesShedExitCodeFromResults(Outcome outcome, int taskCount, int expectedExitCode) {
        reply.setShed(ShedResult.newBuilder().addResults(createAnswer(outcome)));
        assertThat(runCommand("shed " + taskCount + " --dir DIR --site a")).isEqualTo(expectedExitCode);
    }

    @Test
    void escapesControlCharactersInTaskId() {
        reply.setTask(TaskView.newBuilder().setSpec(TaskSpec.newBuilder().setId("a\u001b[2J\n%s")));
        assertThat(runCommand("status a --dir DIR --site a")).isZero();
        assertThat(output.toString()).hasLineCount(2).contains("a\\x1b[2J\\x0a%s  pending");
    }

    @Test
    void showsCityAndNamesUnavailableSite() {
        reply.setSite(SiteView.newBuilder()
                .setId("a")
                .setCapacity(createSlots(8))
                .setCommitted(createSlots(5))
                .setHeld(createSlots(1)));
        assertThat(runCommand("status --dir DIR")).isEqualTo(1);
        assertThat(output.toString()).hasLineCount(2).contains("5+1/8");
        assertThat(errorOutput.toString()).startsWith("edgebid: stopped: the node did not answer");
    }

    @Test
    void reportsFailureWhenNoNodeIsReachable() {
        assertThat(runCommand("offload gate --dir DIR --site stopped")).isEqualTo(1);
        assertThat(errorOutput.toString()).hasLineCount(1).contains("not sent");
    }

    @Test
    void reportsUnansweredReadAsFailure() {
        reply.setError(RequestError.newBuilder().setDetail("no leader"));
        assertThat(runCommand("status --dir DIR --site a")).isEqualTo(1);
    }

    @Test
    void repairsSiteWhenForced() {
        assertThat(runCommand("site recover --force --dir DIR --site a")).isZero();
        assertThat(recoveryRequested).isTrue();
        reply.setSite(SiteView.newBuilder().setId("a"));
        assertThat(runCommand("site remove stopped --force --dir DIR --site a")).isZero();
        assertThat(requests.getFirst().getRemoveSiteId()).isEqualTo("stopped");
    }

    @Test
    void sendsRemovalToEveryOtherSiteAndNamesTheUnavailableOnes() {
        reply.setSite(SiteView.newBuilder().setId("a"));
        assertThat(runCommand("site remove stopped --force --dir DIR")).isZero();
        assertThat(runCommand("site remove a --force --json --dir DIR")).isEqualTo(1);
        assertThat(requests).map(ClientRequest::getRemoveSiteId).containsExactly("stopped");
        assertThat(output.toString()).contains("\"unavailable\":{\"stopped\":");
    }

    @ParameterizedTest
    @CsvSource({
        "site recover --dir DIR --site a, can run twice",
        "site remove stopped --dir DIR --site a, can run twice",
        "offload gate, either --dir",
        "cancel caf\uFFFD --dir DIR --site a, argument 2 is not valid",
        "offload gate --dir DIR, --site is required",
        "offload gate --dir DIR --site other, no site other",
        "status --dir DIR/missing, missing",
        "status --url https://ADDRESS  --token-file DIR/token, needs --site and --authority-file",
        "status gate --tasks --dir DIR --site a, at most one",
        "offload gate --max-preparation-s 7d --dir DIR --site a, not a number without a unit",
        "shed 0 --dir DIR --site a, task_count",
        "shed many --dir DIR --site a, edgebid shed --help",
        SUBMIT + " --priority 10, priority"
    })
    void rejectsInvalidUsageInOneLine(String arguments, String expectedMessage) {
        assertThat(runCommand(arguments)).isEqualTo(2);
        assertThat(errorOutput.toString()).hasLineCount(1).contains(expectedMessage);
        assertThat(requests).isEmpty();
        assertThat(recoveryRequested).isFalse();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void failsIfStandardOutputCannotBeWritten() throws Exception {
        reply.setAnswer(createAnswer(Outcome.OUTCOME_PLACED).setSite("b"));
        Process process = new CommandProcesses(directory)
                .createBuilder("offload gate --json --dir . --site a")
                .redirectErrorStream(false)
                .redirectOutput(new File("/dev/full"))
                .start();

        assertThat(process.errorReader().lines()).contains("edgebid: cannot write to standard output");
        assertThat(process.waitFor()).isOne();
    }

    @Test
    void listsSubcommandsWhenNoneIsGiven() {
        assertThat(runCommand("site")).isEqualTo(2);
        assertThat(errorOutput.toString()).contains("Commands:", "recover", "remove");
    }

    @Override
    public void handleRequest(ClientRequest request, Consumer<ClientReply> onReply) {
        requests.add(request);
        onReply.accept(reply.build());
    }

    @Override
    public NodeStatus getStatus() {
        return new NodeStatus(null, true, true);
    }

    @Override
    public void forceRecovery(RecoveryLoss acceptedLoss, Consumer<RecoveryResult> onResult) {
        recoveryRequested = true;
        onResult.accept(new RecoveryResult(RecoveryResult.Status.RECOVERED, "recovered"));
    }

    private int runCommand(String commandLine) {
        String[] arguments = Stream.of(commandLine.split(" "))
                .map(word -> word.replace("DIR", directory.toString()).replace("ADDRESS", url.getAuthority()))
                .toArray(String[]::new);
        return Main.createCommandLine(arguments)
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errorOutput))
                .execute(arguments);
    }

    private static ClientConfig.Site createSite(String site, URI... urls) {
        return new ClientConfig.Site(site, null, null, null, List.of(urls), "token");
    }

    private static Answer.Builder createAnswer(Outcome outcome) {
        return Answer.newBuilder().setTaskId("gate").setOutcome(outcome);
    }

    private static ResourceView.Builder createSlots(int count) {
        return ResourceView.newBuilder().setAcceleratorSlots(count);
    }
}
