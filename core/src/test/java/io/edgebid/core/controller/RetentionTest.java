package io.edgebid.core.controller;

import static io.edgebid.core.proto.RequestClass.REQUEST_CLASS_CONTROL;
import static io.edgebid.core.proto.RequestClass.REQUEST_CLASS_MOVE;
import static io.edgebid.core.proto.RequestClass.REQUEST_CLASS_SHED;
import static io.edgebid.core.proto.RequestClass.REQUEST_CLASS_SUBMISSION;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.leader.Output;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.ledger.OutcomeTable;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.IdempotencyKeys;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Replies;
import io.edgebid.core.model.RequestClasses;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.origin.RequestTable;
import io.edgebid.core.proto.CandidateView;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.LedgerSnapshot;
import io.edgebid.core.proto.OpenRequest;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.RequestClass;
import io.edgebid.core.proto.StoredOutcome;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskState;
import io.edgebid.core.proto.TaskView;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Stored answers and ended tasks at the rates that the limits allow for, and past them. */
class RetentionTest {
    private static final Site SITE = new Site("a", "", 100, List.of(new Machine(0, 4, 1000)));
    private static final RequestTable.Caller CALLER = new RequestTable.Caller(0, 0);
    private static final int SUSTAINED_SECONDS = 660;

    private final SplittableRandom random = new SplittableRandom(1);
    private LeaderContext context = createContext(Ledger.EMPTY, 0);
    private final RequestTable requests = new RequestTable(context);

    @Test
    @Tag("slow")
    void shedOf3000RefusalsEvery2SecondsStaysWithinItsLimit() {
        List<String> taskIds = Stream.generate(this::generateId).limit(3000).toList();
        for (int second = 0; second < SUSTAINED_SECONDS; second += 2) {
            String key = generateId();
            ClientReply.Builder plan = ClientReply.newBuilder();
            plan.getShedPlanBuilder().addAllTaskIds(taskIds);
            executeRequest(REQUEST_CLASS_SHED, key, plan.build());
            List<CandidateView> candidates =
                    IntStream.range(0, 16).mapToObj(this::createCandidate).toList();
            for (int index = 0; index < taskIds.size(); index++) {
                executeRequest(
                        REQUEST_CLASS_SHED,
                        IdempotencyKeys.deriveKey(key, index),
                        Replies.createRefusal(
                                TaskSpec.newBuilder().setId(taskIds.get(index)).build(),
                                RefusalReason.REFUSAL_REASON_NO_CAPACITY,
                                1,
                                candidates));
            }
            advanceSeconds(2);
        }
    }

    @Test
    @Tag("slow")
    void sessionsAt300PerSecondKeepTheirStatusAndAnswersFor10Minutes() {
        List<String> firstIds =
                Stream.generate(this::generateId).limit(SUSTAINED_SECONDS).toList();
        for (int second = 0; second < SUSTAINED_SECONDS; second++) {
            for (int index = 0; index < 300; index++) {
                runSession(index == 0 ? firstIds.get(second) : generateId());
            }
            advanceSeconds(1);
            String oldId = firstIds.get(Math.max(0, second - 600));
            assertThat(getTasks().isFull()).isFalse();
            assertThat(getTasks().findById(oldId)).isNotNull();
            assertThat(getOutcomes().findByKey("submit-" + oldId)).isNotNull();
            assertThat(getOutcomes().findByKey("cancel-" + oldId)).isNotNull();
        }
        assertThat(getTasks().findById(firstIds.getFirst())).isNull();
    }

    @Test
    void fullClassRejectsOnlyItsOwnNewRequests() {
        executeRequest(REQUEST_CLASS_MOVE, "stored", ClientReply.getDefaultInstance());
        fillClass(REQUEST_CLASS_MOVE);

        assertThat(openRequest(REQUEST_CLASS_MOVE, "rejected")).isFalse();
        assertThat(takeLastReply().getError().getDetail()).contains("offloads and recalls", "32 MiB");
        assertThat(openRequest(REQUEST_CLASS_MOVE, "stored")).isFalse();
        assertThat(takeLastReply()).isEqualTo(ClientReply.getDefaultInstance());
        assertThat(List.of(REQUEST_CLASS_SUBMISSION, REQUEST_CLASS_SHED, REQUEST_CLASS_CONTROL))
                .allMatch(requestClass -> openRequest(requestClass, requestClass.name()));
        advanceSeconds(620);
        advanceSeconds(0);
        assertThat(openRequest(REQUEST_CLASS_MOVE, "rejected")).isTrue();
    }

    @Test
    void controlAnswersAreNeverDisplacedAndFinallyStopSubmissions() {
        executeRequest(REQUEST_CLASS_CONTROL, "oldest", ClientReply.getDefaultInstance());
        fillClass(REQUEST_CLASS_CONTROL);

        assertThat(openRequest(REQUEST_CLASS_CONTROL, "without-effect")).isFalse();
        assertThat(openExemptRequest("cancel")).isTrue();
        assertThat(openRequest(REQUEST_CLASS_SUBMISSION, "accepted")).isTrue();
        fillClass(REQUEST_CLASS_CONTROL);
        advanceSeconds(1);

        assertThat(getOutcomes().findByKey("oldest")).isNotNull();
        assertThat(openRequest(REQUEST_CLASS_SUBMISSION, "rejected")).isFalse();
        assertThat(openExemptRequest("later-cancel")).isTrue();
    }

    @Test
    @Tag("slow")
    void cancelAndAnAcceptedShedRunPastEveryLimit() {
        RequestClasses.ALL.forEach(this::fillClass);

        assertThat(openRequest(REQUEST_CLASS_SHED, "shed")).isFalse();
        assertThat(openRequest(REQUEST_CLASS_SHED, IdempotencyKeys.deriveKey("accepted", 0)))
                .isTrue();
        assertThat(openExemptRequest("cancel")).isTrue();
    }

    @Test
    void endedTasksDisplaceTheOldestAndNeverBlockAdmission() {
        String largeModel = "m".repeat(100_000);
        for (int index = 0; index < 1000; index++) {
            endTask(TaskSpec.newBuilder().setId("task-" + index).setModel(largeModel));
        }
        assertThat(getTasks().isFull()).isFalse();

        advanceSeconds(1);

        assertThat(getTasks().streamAfter("").count()).isBetween(450L, 510L);
        assertThat(getTasks().findById("task-0")).isNull();
        assertThat(getTasks().findById("task-999")).isNotNull();
        assertThat(getTasks().getEpochFloor()).isEqualTo(1);
    }

    @Test
    void endedTaskKeepsNeitherParametersNorCheckpoint() {
        runSession("session");

        assertThat(getTasks().findById("session"))
                .isEqualTo(TaskRecord.newBuilder()
                        .setSpec(TaskSpec.newBuilder().setId("session").setModel("chat"))
                        .setState(TaskState.TASK_STATE_CANCELLED)
                        .setEpoch(1)
                        .build());
        assertThat(takeSnapshot().toString()).doesNotContain("password");
    }

    @Test
    void restartDoesNotBeginTheRetentionAgain() {
        runSession("old");
        advanceSeconds(400);
        runSession("new");

        context = createContext(takeSnapshot(), Timing.fromMillis(-5_000_000));

        advanceSeconds(200);
        assertThat(getTasks().streamAfter("")).hasSize(2);
        assertThat(getOutcomes().findByKey("submit-old")).isNotNull();
        advanceSeconds(20);
        assertThat(getTasks().streamAfter(""))
                .map(task -> task.getSpec().getId())
                .containsExactly("new");
        assertThat(getOutcomes().findByKey("submit-old")).isNull();
        assertThat(getOutcomes().findByKey("submit-new")).isNotNull();
    }

    private void runSession(String taskId) {
        TaskSpec.Builder spec = TaskSpec.newBuilder().setId(taskId).setModel("chat");
        ClientReply.Builder reply = ClientReply.newBuilder();
        reply.getAnswerBuilder()
                .setTaskId(taskId)
                .setSite("a")
                .setEndpoint("http://10.0.0.1:" + random.nextInt(65_536));
        executeRequest(REQUEST_CLASS_SUBMISSION, "submit-" + taskId, reply.build());
        executeRequest(
                REQUEST_CLASS_CONTROL,
                "cancel-" + taskId,
                reply.setTask(TaskView.newBuilder().setSpec(spec)).build());
        endTask(spec.setParameters("password".repeat(128)));
    }

    private void endTask(TaskSpec.Builder spec) {
        context.write(LedgerRecord.newBuilder()
                .setPutTask(TaskRecord.newBuilder()
                        .setSpec(spec)
                        .setState(TaskState.TASK_STATE_CANCELLED)
                        .setEpoch(1)
                        .setCheckpoint(Checkpoint.newBuilder().setState(ByteString.copyFrom(new byte[4096])))));
    }

    /** Stores incompressible replies until they exceed the limit. */
    private void fillClass(RequestClass requestClass) {
        byte[] reply = new byte[1 << 20];
        random.nextBytes(reply);
        StoredOutcome.Builder outcome =
                StoredOutcome.newBuilder().setRequestClass(requestClass).setReply(ByteString.copyFrom(reply));
        for (int index = 0; index < OutcomeTable.getLimitMib(requestClass); index++) {
            context.write(LedgerRecord.newBuilder().setPutOutcome(outcome.setIdempotencyKey(generateId())));
        }
    }

    private void executeRequest(RequestClass requestClass, String key, ClientReply reply) {
        assertThat(openRequest(requestClass, key)).isTrue();
        requests.answer(createRequest(requestClass, key), reply);
    }

    private boolean openRequest(RequestClass requestClass, String key) {
        return requests.open(createRequest(requestClass, key), CALLER, /* limitExempt= */ false);
    }

    private boolean openExemptRequest(String key) {
        return requests.open(createRequest(REQUEST_CLASS_CONTROL, key), CALLER, /* limitExempt= */ true);
    }

    private static OpenRequest createRequest(RequestClass requestClass, String key) {
        return OpenRequest.newBuilder()
                .setIdempotencyKey(key)
                .setFingerprint(new SplittableRandom(key.hashCode()).nextLong())
                .setRequestClass(requestClass)
                .build();
    }

    private CandidateView createCandidate(int index) {
        return CandidateView.newBuilder()
                .setSite("harbor-" + index)
                .setReason(DeclineReason.DECLINE_REASON_ACCELERATOR_SLOTS)
                .setRttMs(index + random.nextDouble())
                .build();
    }

    private ClientReply takeLastReply() {
        Output output = context.takeOutput();
        return output.getNodeFrames().getLast().frame().getReply().getReply();
    }

    private void advanceSeconds(int seconds) {
        context.setTime(context.getNowNanos() + Timing.fromMillis(1000.0 * seconds));
        Retention.removeExpiredRows(context);
        context.takeOutput();
    }

    private LedgerSnapshot takeSnapshot() {
        LedgerSnapshot.Builder snapshot = LedgerSnapshot.newBuilder();
        return snapshot.mergeFrom(context.getLedger().exportSnapshot(snapshot::addRecords))
                .build();
    }

    private String generateId() {
        return new UUID(random.nextLong(), random.nextLong()).toString();
    }

    private TaskTable getTasks() {
        return context.getLedger().getTasks();
    }

    private OutcomeTable getOutcomes() {
        return context.getLedger().getOutcomes();
    }

    private static LeaderContext createContext(LedgerSnapshot snapshot, long nowNanos) {
        return new LeaderContext(
                new NodeId("a", 0),
                new Directory(List.of(SITE)),
                Ledger.restore(SITE, snapshot, nowNanos, _ -> {}),
                new SplittableRandom(1),
                nowNanos);
    }
}
