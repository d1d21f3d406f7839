package io.edgebid.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.Confirm;
import io.edgebid.core.proto.LeaseRequest;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.Prepare;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskProgress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InlineStateQueueTest {
    private static final String SITE = "b";
    private static final PlacementPhase READY = PlacementPhase.PLACEMENT_PHASE_READY;
    private static final PlacementPhase SUSPENDED = PlacementPhase.PLACEMENT_PHASE_SUSPENDED;

    private final InlineStateQueue queue = new InlineStateQueue();
    private long nowNanos;

    @Test
    void messagesPassUnchangedWhileTheWindowHasRoom() {
        List<SiteMessage> messages = List.of(createConfirm(1), createRenewal(createStatus(2, READY, 'a')));

        assertThat(queue.filterMessages(SITE, messages, nowNanos)).isEqualTo(messages);
        assertThat(queue.isEmpty()).isTrue();
    }

    @Test
    void renewalLeavesWithoutStatesAndWithoutStops() {
        fillWindow();
        PlacementStatus running = createStatus(1, READY, 'a');
        PlacementStatus stopped = createStatus(2, SUSPENDED, 'b');

        assertThat(sendMessage(createRenewal(running, stopped)))
                .containsExactly(createRenewal(running.toBuilder()
                        .setCheckpoint(Checkpoint.getDefaultInstance())
                        .build()));

        assertThat(acknowledgeAndTake()).containsExactly(toMessage(stopped), toMessage(running));
    }

    @Test
    void waitingConfirmCommitsItsHoldAndReplacesItsPrepareAndItsRepetitions() {
        fillWindow();
        Prepare commit = Prepare.newBuilder().setAttempt(createAttempt(1)).build();
        SiteMessage prepare = SiteMessage.newBuilder()
                .setPrepare(commit.toBuilder().setRevision(7).setCheckpoint(createCheckpoint('a')))
                .build();

        for (SiteMessage message : List.of(prepare, createConfirm(1), createConfirm(1))) {
            assertThat(sendMessage(message))
                    .containsExactly(SiteMessage.newBuilder().setPrepare(commit).build());
        }

        assertThat(acknowledgeAndTake()).containsExactly(createConfirm(1));
        assertThat(sendMessage(createConfirm(1))).noneMatch(SiteMessage::hasConfirm);
        assertThat(queue.isEmpty()).isTrue();
        nowNanos += Timing.REPLY_TIMEOUT;
        assertThat(sendMessage(createConfirm(1))).containsExactly(createConfirm(1));
    }

    @Test
    void fullWindowLetsOneAwaitedStateLeaveForEachOtherSite() {
        fillWindow();
        queue.filterMessages("c", List.of(createConfirm(1), createConfirm(2)), nowNanos);
        queue.filterMessages("d", List.of(toMessage(createStatus(3, READY, 'a')), createConfirm(4)), nowNanos);
        queue.filterMessages("e", List.of(toMessage(createStatus(5, READY, 'a'))), nowNanos);
        List<SiteMessage> taken = new ArrayList<>();

        queue.takeMessages(nowNanos, (_, message) -> taken.add(message));

        assertThat(taken).containsExactly(createConfirm(1), createConfirm(4));
    }

    @Test
    void newerStateTakesThePositionOfTheWaitingOne() {
        fillWindow();
        sendMessage(toMessage(createStatus(1, READY, 'a')));
        sendMessage(toMessage(createStatus(2, READY, 'a')));
        sendMessage(toMessage(createStatus(1, READY, 'b')));

        assertThat(acknowledgeAndTake())
                .containsExactly(toMessage(createStatus(1, READY, 'b')), toMessage(createStatus(2, READY, 'a')));
    }

    @Test
    void waitingStatusNeverFollowsALaterOne() {
        fillWindow();
        sendMessage(toMessage(createStatus(1, READY, 'a')));
        SiteMessage later = toMessage(PlacementStatus.newBuilder()
                .setAttempt(createAttempt(1))
                .setPhase(PlacementPhase.PLACEMENT_PHASE_STARTED)
                .build());

        assertThat(sendMessage(later)).containsExactly(later);
        assertThat(acknowledgeAndTake()).isEmpty();
    }

    @Test
    void periodicStatesWaitBehindAStopAndReplaceTheirPredecessors() {
        fillWindow();
        SiteMessage stop = toMessage(createStatus(3, SUSPENDED, 'c'));
        for (SiteMessage message :
                List.of(createProgress(1, 'a'), createProgress(2, 'a'), createProgress(1, 'b'), stop)) {
            assertThat(sendMessage(message)).isEmpty();
        }

        assertThat(acknowledgeAndTake()).containsExactly(stop, createProgress(1, 'b'), createProgress(2, 'a'));
    }

    private static SiteMessage createProgress(int holdId, char content) {
        return SiteMessage.newBuilder()
                .setProgress(TaskProgress.newBuilder().setHoldId(holdId).setCheckpoint(createCheckpoint(content)))
                .build();
    }

    /** Leaves the queue empty. */
    private void fillWindow() {
        int id = 100;
        while (!sendMessage(toMessage(createStatus(id, READY, 'z'))).isEmpty()) {
            id++;
        }
        sendMessage(toMessage(
                PlacementStatus.newBuilder().setAttempt(createAttempt(id)).build()));
    }

    private List<SiteMessage> sendMessage(SiteMessage message) {
        return queue.filterMessages(SITE, List.of(message), nowNanos);
    }

    private List<SiteMessage> acknowledgeAndTake() {
        queue.recordAcknowledgement(SITE, nowNanos, Timing.fromMillis(10), nowNanos);
        List<SiteMessage> taken = new ArrayList<>();
        queue.takeMessages(nowNanos, (_, message) -> taken.add(message));
        return taken;
    }

    private static SiteMessage createConfirm(int id) {
        return SiteMessage.newBuilder()
                .setConfirm(Confirm.newBuilder().setAttempt(createAttempt(id)).setCheckpoint(createCheckpoint('c')))
                .build();
    }

    private static SiteMessage createRenewal(PlacementStatus... statuses) {
        return SiteMessage.newBuilder()
                .setLeaseRequest(LeaseRequest.newBuilder().addAllStatuses(List.of(statuses)))
                .build();
    }

    private static PlacementStatus createStatus(int id, PlacementPhase phase, char content) {
        return PlacementStatus.newBuilder()
                .setAttempt(createAttempt(id))
                .setPhase(phase)
                .setCheckpoint(createCheckpoint(content))
                .build();
    }

    private static Checkpoint createCheckpoint(char content) {
        return Checkpoint.newBuilder()
                .setState(ByteString.copyFromUtf8(String.valueOf(content).repeat(Checkpoints.MAX_INLINE_BYTES)))
                .build();
    }

    private static Attempt createAttempt(int id) {
        return Attempt.newBuilder().setTaskId("task-" + id).setId(id).build();
    }

    private static SiteMessage toMessage(PlacementStatus status) {
        return SiteMessage.newBuilder().setStatus(status).build();
    }
}
