package io.edgebid.core.controller;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.leader.Output;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Quorum;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.core.negotiation.NegotiationPolicy;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.ForwardedRequest;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.LeaderNotice;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.WorkerReport;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** A new leader gets every open request of its site at once. */
class RequestInboxTest implements Quorum {
    private static final Site SITE = new Site("a", "", 100, List.of(new Machine(0, 4, 1000)));
    private static final long NOW_NANOS = Timing.fromMillis(50);

    private final LeaderContext context = new LeaderContext(
            new NodeId("a", 0),
            new Directory(List.of(SITE, new Site("b", "", 100, List.of(new Machine(0, 4, 4000))))),
            Ledger.restore(SITE, Ledger.EMPTY, 0, _ -> {}),
            new SplittableRandom(1),
            0);
    private long clockNanos = NOW_NANOS;
    private long tickNanos;
    private final SiteController controller =
            new SiteController(context, NegotiationPolicy.DEFAULT, LeaderNotice.getDefaultInstance(), 0, this, () -> 0);

    @Test
    void workerLeaseIsGrantedAheadOfEarlierRequests() {
        sendRequests(3_000);
        controller.handleWorkerReport(
                0,
                WorkerReport.newBuilder().setIncarnation(7).setHeartbeat(true).build(),
                NOW_NANOS);

        List<Frame> frames = runBatch();

        assertThat(frames).anyMatch(frame -> frame.getWorkerCommand().getWorkerLeaseNanos() > 0);
        assertThat(frames).filteredOn(Frame::hasReply).hasSize(WorkLimits.MAX_REQUESTS_PER_BATCH);
    }

    @Test
    void batchTakesOnlyTheRequestsThatFitInATimeSlice() {
        controller.endBatch(NOW_NANOS);
        context.setClock(() -> clockNanos += WorkLimits.TIME_SLICE / 4);
        sendRequests(3_000);

        assertThat(runBatch()).filteredOn(Frame::hasReply).hasSize(4);
    }

    @Test
    void tickThatOutlastsItsIntervalDoesNotRunBeforeEachInput() {
        context.setClock(() -> clockNanos);
        tickNanos = 2 * Timing.TICK_INTERVAL;
        controller.endBatch(clockNanos);
        long firstTickEndNanos = clockNanos;

        for (int count = 0; count < 100; count++) {
            controller.handleWorkerReport(0, WorkerReport.getDefaultInstance(), clockNanos);
        }

        assertThat(clockNanos).isGreaterThan(NOW_NANOS).isEqualTo(firstTickEndNanos);
    }

    @Test
    void repetitionsOfWaitingRequestsCauseNoWork() {
        sendRequests(3_000);
        sendRequests(3_000);

        assertThat(countReplies()).isEqualTo(3_000);
    }

    @Test
    void dropsRequestsPastItsLimit() {
        sendRequests(WorkLimits.MAX_BACKLOG_COUNT + 1);

        assertThat(countReplies()).isEqualTo(WorkLimits.MAX_BACKLOG_COUNT);
    }

    @Test
    void takesMoreSubmissionsInABatchOnceTheyOnlyJoinTheAdmissionQueue() {
        // At this age the admission queue has its least capacity.
        sendRequests(10_000, index -> createSubmission(index).setAgeNanos(Timing.fromMillis(900)));

        // Nine batches overfill the admission window, and three more the queue.
        for (int batchCount = 0; batchCount < 12; batchCount++) {
            controller.endBatch(NOW_NANOS);
        }
        var _ = controller.takeOutput();

        assertThat(runBatch())
                .filteredOn(Frame::hasReply)
                .hasSize(WorkLimits.MAX_OPEN_REQUEST_COUNT)
                .allMatch(frame ->
                        frame.getReply().getReply().getAnswer().getReason() == RefusalReason.REFUSAL_REASON_OVERLOADED);
    }

    @Test
    void takesNoMoreReadsInAnOverload() {
        sendRequests(5_000, RequestInboxTest::createSubmission);
        for (int batchCount = 0; batchCount < 50; batchCount++) {
            controller.endBatch(NOW_NANOS);
        }
        var _ = controller.takeOutput();
        sendRequests(3_000);

        assertThat(runBatch()).filteredOn(Frame::hasReply).hasSize(WorkLimits.MAX_REQUESTS_PER_BATCH);
    }

    /** The task does not fit here, and the other site never replies. */
    private static ClientRequest.Builder createSubmission(int index) {
        TaskSpec.Builder spec = TaskSpec.newBuilder()
                .setId("task-" + index)
                .setModel("model")
                .setAcceleratorSlots(1)
                .setMemoryMib(2000)
                .setUplinkMbps(1)
                .setLatencyLimitMs(100)
                .setDurationMs(1000);
        return ClientRequest.newBuilder()
                .setIdempotencyKey("key-" + index)
                .setSubmit(SubmitTask.newBuilder().setSpec(spec));
    }

    private void sendRequests(int requestCount) {
        sendRequests(requestCount, _ -> ClientRequest.newBuilder().setGetTaskId("task"));
    }

    private void sendRequests(int requestCount, IntFunction<ClientRequest.Builder> createRequest) {
        for (int callId = 0; callId < requestCount; callId++) {
            ClientRequest.Builder request = createRequest.apply(callId);
            controller.handleRequest(
                    0,
                    ForwardedRequest.newBuilder()
                            .setCallId(callId)
                            .setRequest(request)
                            .build(),
                    0);
        }
    }

    /** Runs batches for as long as the controller asks for one at once. */
    private long countReplies() {
        long replyCount = 0;
        while (controller.getNextDueNanos() <= NOW_NANOS) {
            replyCount += runBatch().stream().filter(Frame::hasReply).count();
        }
        return replyCount;
    }

    private List<Frame> runBatch() {
        controller.endBatch(NOW_NANOS);
        return requireNonNull(controller.takeOutput()).getNodeFrames().stream()
                .map(Output.NodeFrame::frame)
                .toList();
    }

    /** Each tick calls this. */
    @Override
    public List<Integer> getVoters() {
        clockNanos += tickNanos;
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
