package io.edgebid.core.controller;

import static io.edgebid.core.proto.RequestClass.REQUEST_CLASS_CONTROL;
import static io.edgebid.core.proto.RequestClass.REQUEST_CLASS_MAINTENANCE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.leader.Output;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.ledger.OutcomeTable;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Quorum;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.negotiation.NegotiationPolicy;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.DrainProgress;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.DrainState;
import io.edgebid.core.proto.ErrorCode;
import io.edgebid.core.proto.ForwardedRequest;
import io.edgebid.core.proto.LeaderNotice;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.RequestClass;
import io.edgebid.core.proto.StoredOutcome;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskState;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Cancels, drains and site removals at the limits of their stored answers. */
class ControlRequestTest implements Quorum {
    private static final Site SITE = new Site("a", "", 100, List.of(new Machine(0, 4, 1000)));
    private static final Site SILENT_SITE = new Site("b", "", 100, List.of(new Machine(0, 4, 1000)));

    private final SplittableRandom random = new SplittableRandom(1);
    private final LeaderContext context = new LeaderContext(
            new NodeId("a", 0),
            new Directory(List.of(SITE, SILENT_SITE)),
            Ledger.restore(SITE, Ledger.EMPTY, 0, _ -> {}),
            random,
            0);
    private final SiteController controller =
            new SiteController(context, NegotiationPolicy.DEFAULT, LeaderNotice.getDefaultInstance(), 0, this, () -> 0);

    @BeforeEach
    void waitUntilTheOtherSiteIsRemovable() {
        advanceSeconds(8);
    }

    @Test
    void answersToCancelsBlockNoDrainOrSiteRemoval() {
        fillClass(REQUEST_CLASS_CONTROL, 2);

        for (boolean draining : List.of(true, true, false, false)) {
            assertThat(sendRequest(createDrain(draining)).hasDrain()).isTrue();
        }
        assertThat(sendRequest(createRemoval()).hasSite()).isTrue();
        assertThat(sendRequest(createRemoval()).hasSite()).isTrue();
    }

    @Test
    void onlyRequestsThatChangeSomethingPassAFullClass() {
        fillClass(REQUEST_CLASS_CONTROL, 1);
        fillClass(REQUEST_CLASS_MAINTENANCE, 1);
        context.write(LedgerRecord.newBuilder()
                .setPutTask(TaskRecord.newBuilder()
                        .setSpec(TaskSpec.newBuilder().setId("pending"))
                        .setState(TaskState.TASK_STATE_PENDING)));

        for (ClientRequest.Builder request : List.of(
                createDrain(true),
                createDrain(false),
                createRemoval(),
                ClientRequest.newBuilder().setCancelTaskId("pending"))) {
            assertThat(sendRequest(request).hasError()).as("%s", request).isFalse();
            assertThat(sendRequest(request).getError().getDetail()).contains("at their limit");
        }
    }

    @Test
    @ExpectedToFail(
            value = "Known issue: a cancel that finds no task needs room for its answer, which is never displaced",
            withExceptions = AssertionError.class)
    void cancelOfAnAbsentTaskIsAnsweredPastTheLimit() {
        fillClass(REQUEST_CLASS_CONTROL, 1);

        ClientReply reply = sendRequest(ClientRequest.newBuilder().setCancelTaskId("absent"));

        assertThat(reply.getError().getCode()).isEqualTo(ErrorCode.ERROR_CODE_TASK_NOT_FOUND);
    }

    @Test
    void drainCommitsWithItsKeyAlthoughItsAnswerTakesSeveralEntries() {
        context.write(LedgerRecord.newBuilder()
                .setPutDrainState(DrainState.newBuilder().addMachines(0)));
        for (int index = 0; index < 600; index++) {
            context.write(LedgerRecord.newBuilder()
                    .setPutDrainProgress(DrainProgress.newBuilder()
                            .setHoldId(index + 1)
                            .setOrigin(SILENT_SITE.id())
                            .setTaskId("t".repeat(250) + index)));
        }
        advanceSeconds(70);

        Output output = executeRequest(createDrain(true).setIdempotencyKey("drain"));

        assertThat(findReply(output).getDrain().getBlockedTasksCount()).isEqualTo(600);
        assertThat(output.getEntries()).hasSizeGreaterThan(1);
        Ledger successor = Ledger.restore(SITE, Ledger.EMPTY, 0, _ -> {});
        for (Output.Entry entry : output.getEntries()) {
            entry.logged().getRecordsList().forEach(record -> successor.apply(record, 0));
            assertThat(successor.getCapacity().getDrainState().getSite()).isTrue();
            assertThat(successor.getOutcomes().findByKey("drain")).isNotNull();
        }
        assertThat(findReply(executeRequest(createDrain(true).setIdempotencyKey("drain"))))
                .isEqualTo(findReply(output));
    }

    private static ClientRequest.Builder createDrain(boolean draining) {
        return ClientRequest.newBuilder().setDrain(DrainRequest.newBuilder().setDraining(draining));
    }

    private static ClientRequest.Builder createRemoval() {
        return ClientRequest.newBuilder().setRemoveSiteId(SILENT_SITE.id());
    }

    private void fillClass(RequestClass requestClass, int limitMultiple) {
        byte[] reply = new byte[1 << 20];
        random.nextBytes(reply);
        StoredOutcome.Builder outcome =
                StoredOutcome.newBuilder().setRequestClass(requestClass).setReply(ByteString.copyFrom(reply));
        for (int index = 0; index < limitMultiple * OutcomeTable.getLimitMib(requestClass); index++) {
            context.write(LedgerRecord.newBuilder().setPutOutcome(outcome.setIdempotencyKey("filler-" + index)));
        }
    }

    private void advanceSeconds(int seconds) {
        for (int tickCount = 0; tickCount < 10 * seconds; tickCount++) {
            controller.endBatch(context.getNowNanos() + Timing.TICK_INTERVAL);
        }
        var _ = controller.takeOutput();
    }

    private ClientReply sendRequest(ClientRequest.Builder request) {
        return findReply(executeRequest(request.setIdempotencyKey("key-" + random.nextLong())));
    }

    private Output executeRequest(ClientRequest.Builder request) {
        controller.handleRequest(
                0, ForwardedRequest.newBuilder().setRequest(request).build(), context.getNowNanos());
        controller.endBatch(context.getNowNanos());
        return requireNonNull(controller.takeOutput());
    }

    private static ClientReply findReply(Output output) {
        return output.getNodeFrames().getLast().frame().getReply().getReply();
    }

    @Override
    public List<Integer> getVoters() {
        return List.of(0);
    }

    @Override
    public int getCommitQuorum() {
        return 1;
    }

    @Override
    public int getRackTolerance() {
        return 0;
    }

    @Override
    public int getFailureTolerance() {
        return 0;
    }

    @Override
    public long getLastIndex() {
        return 0;
    }

    @Override
    public long getStoredIndex(int node) {
        return 0;
    }

    @Override
    public int getCommonFormatVersion() {
        return Ledger.FORMAT_VERSION;
    }
}
