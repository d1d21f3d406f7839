package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.recorder.ExecutionLine;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulationListener;
import io.edgebid.lab.simulation.Transmission;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The messages, capacity changes and executions of each path of a move, in order. Repetitions are listed once. */
class MoveTraceTest extends AbstractCutoverTest {
    private final Set<String> trace = new LinkedHashSet<>();
    private final Map<Long, Integer> revisionNumbers = new HashMap<>();
    private final Map<Long, Integer> requestNumbers = new HashMap<>();

    @Test
    void submissionToAnotherSite() {
        startCity(CityFixture.builder().addSites(ORIGIN, HOST), 1);
        startTrace();

        recordAnswer(submitTaskToHost());

        assertTrace("""
                origin > host: announcement
                host: hold capacity
                host > origin: bid, accepted
                origin > host: confirm epoch 1
                host: commit capacity
                host: start execution
                host > origin: status started, epoch 1
                answer: started
                """);
    }

    @Test
    void quickStop() {
        startTaskAtOrigin(150);
        startTrace();

        recordAnswer(city.offloadTask(ORIGIN, TASK));

        assertTrace("""
                origin > host: announcement
                host: hold capacity
                host > origin: bid, accepted
                origin: stop execution
                origin > host: confirm epoch 2
                host: commit capacity
                host: start execution
                host > origin: status started, epoch 2
                origin: release capacity
                answer: started
                """);
    }

    @Test
    void preparedCamera() {
        startReadyTask(createCamera(), HOST);
        startTrace();

        recordAnswer(city.offloadTask(ORIGIN, TASK));

        assertTrace("""
                origin > host: announcement
                host: hold capacity
                host > origin: bid, accepted
                origin > host: prepare revision 1
                host: commit capacity
                host > origin: status suspended, epoch 0
                answer: preparing
                host > origin: status suspended, epoch 0, prepared revision 1
                origin: stop execution
                origin > host: confirm epoch 2
                host: start execution
                host > origin: status ready, epoch 2
                origin: release capacity
                """);
    }

    @Test
    void chatThatCatchesUpFromAnotherSite() {
        city = CityFixture.builder()
                .addSite(createSiteWithPolicy(ORIGIN, 0, NO_CACHE))
                .addSite(createColdSite(HOST))
                .addSite(createColdSite(SPARE))
                .startCity();
        submitToHost(ORIGIN, createChat().setMemoryMib(3072), HOST);
        city.advanceMillis(100_000);
        startTrace();

        recordAnswer(city.offloadTask(ORIGIN, TASK));

        assertTrace("""
                origin > spare: announcement
                spare: hold capacity
                spare > origin: bid, accepted
                origin > spare: prepare revision 1
                spare: commit capacity
                spare > origin: status suspended, epoch 0
                answer: preparing
                spare > origin: status suspended, epoch 0, prepared revision 1
                origin > host: checkpoint request 1
                host > origin: status ready, epoch 1, checkpoint 1
                origin > spare: prepare revision 2
                spare > origin: status suspended, epoch 0, prepared revision 2
                origin > host: checkpoint request 2
                host > origin: status ready, epoch 1, checkpoint 2
                origin > host: suspend epoch 1
                host: stop execution
                host > origin: status suspended, epoch 1
                origin > spare: confirm epoch 2
                spare: start execution
                spare > origin: status ready, epoch 2
                origin > host: release
                host: release capacity
                """);
    }

    @Test
    void forcedCutover() {
        startReadyTask(createChat(), HOST);
        startTrace();

        recordAnswer(city.awaitAnswer(startOffload(TASK, 2000)));

        assertTrace("""
                origin > host: announcement
                host: hold capacity
                host > origin: bid, accepted
                origin > host: prepare revision 1
                host: commit capacity
                host > origin: status suspended, epoch 0
                answer: preparing
                origin: stop execution
                origin > host: confirm epoch 2
                host: start execution
                host > origin: status started, epoch 2
                origin: release capacity
                """);
    }

    @Test
    void failedWinner() {
        startReadyTask(createTask(TASK), HOST, SPARE);
        failPreparations(HOST, 500);
        city.sendDrainRequest(SPARE, DrainRequest.newBuilder().setDraining(true));
        city.offloadTask(ORIGIN, TASK);
        city.sendDrainRequest(SPARE, DrainRequest.newBuilder().setDraining(false));
        startTrace();

        // The origin's last report of the spare site still shows the drain, so it asks both.
        assertTrace("""
                host > origin: status suspended, epoch 0, failed
                origin > host: release
                origin > host: announcement
                origin > spare: announcement
                spare: hold capacity
                host > origin: decline
                spare > origin: bid, accepted
                origin > spare: prepare revision 1
                spare: commit capacity
                spare > origin: status suspended, epoch 0
                host: release capacity
                spare > origin: status suspended, epoch 0, prepared revision 1
                origin: stop execution
                origin > spare: confirm epoch 2
                spare: start execution
                spare > origin: status ready, epoch 2
                origin: release capacity
                """);
    }

    @Test
    void slowStop() {
        startTaskAtOrigin(3000);
        startTrace();

        recordAnswer(city.offloadTask(ORIGIN, TASK));

        assertTrace("""
                origin > host: announcement
                host: hold capacity
                host > origin: bid, accepted
                origin > host: prepare
                host: commit capacity
                host > origin: status suspended, epoch 0
                answer: preparing
                origin: stop execution
                origin > host: confirm epoch 2
                host: start execution
                host > origin: status ready, epoch 2
                origin: release capacity
                """);
    }

    @Test
    void slowStopAtAnotherSite() {
        startCity(CityFixture.builder().addSites(ORIGIN, HOST), 3000);
        submitTaskToHost();
        startTrace();

        recordAnswer(city.recallTask(ORIGIN, TASK));

        assertTrace("""
                origin: hold capacity
                origin > host: suspend epoch 1
                host > origin: status started, epoch 1
                origin: commit capacity
                answer: preparing
                host: stop execution
                host > origin: status suspended, epoch 1
                origin: start execution
                origin > host: release
                host: release capacity
                """);
    }

    @Test
    void cancelDuringASlowStop() {
        startTaskAtOrigin(3000);
        city.offloadTask(ORIGIN, TASK);
        startTrace();

        city.cancelTask(ORIGIN, TASK);

        assertTrace("""
                origin > host: release
                host: release capacity
                origin: stop execution
                origin: release capacity
                """);
    }

    private void startTrace() {
        city.advanceMillis(100);
        city.getSimulation().addListener(new SimulationListener() {
            @Override
            public void onTransmissionEnded(Transmission transmission, boolean delivered) {
                transmission.listSiteMessages().stream()
                        .map(message -> describeMessage(message))
                        .filter(description -> !description.isEmpty())
                        .forEach(description -> trace.add("%s > %s: %s"
                                .formatted(
                                        transmission.sender().site(),
                                        transmission.receiver().site(),
                                        description)));
            }

            @Override
            public void onExecutionLine(NodeId node, ExecutionLine line) {
                if (line.event() == ExecutionLine.Event.START || line.event() == ExecutionLine.Event.STOP) {
                    trace.add("%s: %s execution".formatted(node.site(), formatName(line.event())));
                }
            }

            @Override
            public void onLedgerLine(NodeId node, LedgerLine line) {
                if (node.equals(city.getLeader(node.site()).getId())) {
                    trace.add("%s: %s capacity".formatted(node.site(), formatName(line.event())));
                }
            }
        });
    }

    private void recordAnswer(Answer answer) {
        trace.add("answer: " + (answer.getStarted() ? "started" : answer.getPreparing() ? "preparing" : answer));
    }

    private void assertTrace(String expected) {
        city.advanceMillis(4000);
        assertThat(trace).containsExactlyElementsOf(expected.lines().toList());
    }

    /** Returns an empty string for a background message. */
    private String describeMessage(SiteMessage message) {
        return switch (message.getBodyCase()) {
            case ANNOUNCEMENT, DECLINE, AWARD, RELEASE -> formatName(message.getBodyCase());
            case PREPARE ->
                "prepare" + formatId(" revision ", message.getPrepare().getRevision(), revisionNumbers);
            case CHECKPOINT_REQUEST ->
                formatId("checkpoint request ", message.getCheckpointRequest().getId(), requestNumbers);
            case BID -> message.getBid().getAccepted() ? "bid, accepted" : "bid";
            case CONFIRM ->
                "confirm epoch " + message.getConfirm().getEpoch()
                        + (message.getConfirm().hasLease() ? "" : ", without a lease");
            case SUSPEND -> "suspend epoch " + message.getSuspend().getEpoch();
            case STATUS -> describeStatus(message.getStatus());
            default -> "";
        };
    }

    private String describeStatus(PlacementStatus status) {
        return "status %s, epoch %d"
                        .formatted(formatName(status.getPhase()).replace("placement_phase_", ""), status.getEpoch())
                + formatId(", prepared revision ", status.getPreparation().getPreparedRevision(), revisionNumbers)
                + formatId(", checkpoint ", status.getCheckpointRequestId(), requestNumbers)
                + (status.getPreparation().getFailure().isEmpty() ? "" : ", failed");
    }

    /** Numbers the ids in their order of appearance. Returns an empty string for 0. */
    private static String formatId(String label, long id, Map<Long, Integer> numbers) {
        return id == 0 ? "" : label + numbers.computeIfAbsent(id, _ -> numbers.size() + 1);
    }

    private static String formatName(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }
}
