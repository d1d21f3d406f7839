package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.DeclineReason.DECLINE_REASON_ACCELERATOR_SLOTS;
import static io.edgebid.core.proto.DeclineReason.DECLINE_REASON_LATENCY;
import static io.edgebid.core.proto.DeclineReason.DECLINE_REASON_MEMORY;
import static io.edgebid.core.proto.DeclineReason.DECLINE_REASON_UPLINK;
import static io.edgebid.core.proto.EventKind.EVENT_KIND_CANCELLED;
import static io.edgebid.core.proto.EventKind.EVENT_KIND_CANCELLING;
import static io.edgebid.core.proto.EventKind.EVENT_KIND_COMPLETED;
import static io.edgebid.core.proto.EventKind.EVENT_KIND_NOT_READY;
import static io.edgebid.core.proto.EventKind.EVENT_KIND_PENDING;
import static io.edgebid.core.proto.EventKind.EVENT_KIND_PLACED;
import static io.edgebid.core.proto.EventKind.EVENT_KIND_READY;
import static io.edgebid.core.proto.EventKind.EVENT_KIND_REFUSED;
import static io.edgebid.core.proto.EventKind.EVENT_KIND_RESUMED;
import static io.edgebid.core.proto.EventKind.EVENT_KIND_STARTED;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.edgebid.core.ledger.EventTable;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.CandidateView;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.ErrorCode;
import io.edgebid.core.proto.Event;
import io.edgebid.core.proto.EventCursor;
import io.edgebid.core.proto.EventDetails;
import io.edgebid.core.proto.EventGap;
import io.edgebid.core.proto.EventKind;
import io.edgebid.core.proto.EventPage;
import io.edgebid.core.proto.EventQuery;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.MoveTrace;
import io.edgebid.core.proto.OfferTrace;
import io.edgebid.core.proto.Shortage;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskView;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What an origin records about its tasks, and what a cursor means after a fault. */
class EventTest extends AbstractProtocolTest {
    private static final EventCursor FIRST = EventCursor.getDefaultInstance();

    @Test
    void historyFollowsATaskFromSubmissionToCompletion() {
        city = CityFixture.builder().addSites(ORIGIN, HOST).startCity();
        Answer submitted = city.submitTask(ORIGIN, createTask(TASK).setDurationMs(4000));
        Answer offloaded = city.offloadTask(ORIGIN, TASK);
        city.advanceMillis(10_000);

        assertThat(getHistory().getTruncated()).isFalse();
        assertThat(getHistory().getEventsList())
                .map(Event::getKind)
                .containsExactly(
                        EVENT_KIND_PLACED,
                        EVENT_KIND_STARTED,
                        EVENT_KIND_PLACED,
                        EVENT_KIND_STARTED,
                        EVENT_KIND_READY,
                        EVENT_KIND_COMPLETED);
        List<EventDetails> details = listHistoryDetails();
        assertThat(List.of(details.get(1), details.get(3)))
                .extracting(EventDetails::getSite, EventDetails::getMachine, EventDetails::getFencingToken)
                .containsExactly(
                        tuple(ORIGIN, submitted.getMachine(), submitted.getFencingToken()),
                        tuple(HOST, offloaded.getMachine(), offloaded.getFencingToken()));
        MoveTrace move = details.get(2).getMove();
        assertThat(move)
                .extracting(MoveTrace::getCause, MoveTrace::getFromSite)
                .containsExactly(MoveCause.MOVE_CAUSE_OFFLOAD, ORIGIN);
        OfferTrace offer = move.getOffers(0);
        assertThat(List.of(
                        offer.getAskedMicros() + 9_000,
                        offer.getRepliedMicros(),
                        move.getDecisionMicros(),
                        details.get(3).getWaitMicros() - 9_000))
                .as("times, with a round trip of 10 ms for the bid and one for the confirm")
                .isSorted();
    }

    @Test
    void moveListsEachDeclineWithItsReason() {
        city = CityFixture.builder()
                .addSite(ORIGIN, 3, 0)
                .addSite(HOST, 3, 1)
                .addSite(SPARE, 3, 1)
                .startCity();
        FrameCapture announcements = city.interceptFrames(hasMessage(SiteMessage::hasAnnouncement));
        CompletableFuture<ClientReply> reply = city.startSubmit(ORIGIN, createTask(TASK));
        announcements.awaitFrame();
        placeTasks(HOST, "host", 3, HOST);
        placeTasks(SPARE, "spare", 3, SPARE);
        announcements.deliverFrames();
        city.awaitAnswer(reply);

        assertThat(listHistoryDetails().getFirst().getMove().getOffersList())
                .isNotEmpty()
                .extracting(OfferTrace::getReason, OfferTrace::hasPrice, OfferTrace::hasRepliedMicros)
                .containsOnly(tuple(DECLINE_REASON_ACCELERATOR_SLOTS, false, true));
    }

    @Test
    void moveListsARoundWithoutReplyAndTheWinningBid() {
        city = CityFixture.builder()
                .addSite(ORIGIN, 3, 0)
                .addSites("a", "b", "c", "d", "e", "f")
                .startCity();
        FrameCapture announcements = city.interceptFrames(hasMessage(SiteMessage::hasAnnouncement));
        CompletableFuture<ClientReply> reply = city.startSubmit(ORIGIN, createTask(TASK));
        announcements.awaitFrame();
        announcements.stopCapture();
        Answer answer = city.awaitAnswer(reply);

        List<OfferTrace> offers = listHistoryDetails().getFirst().getMove().getOffersList();
        assertThat(offers)
                .filteredOn(offer -> offer.getRound() == 1)
                .isNotEmpty()
                .noneMatch(OfferTrace::hasRepliedMicros);
        assertThat(offers)
                .filteredOn(OfferTrace::getWon)
                .extracting(OfferTrace::getRound, OfferTrace::getSite, offer -> offer.getPrice() > 0)
                .containsExactly(tuple(2, answer.getSite(), true));
    }

    @Test
    void refusalStatesEveryResourceThatASiteLacks() {
        city = CityFixture.builder()
                .addSite(CitySite.of(ORIGIN, null, 1_000, List.of(new MachineGroup(3, 8, 16_384))))
                .startCity();

        CandidateView origin = city.submitTask(
                        ORIGIN,
                        createTask(TASK)
                                .setAcceleratorSlots(16)
                                .setMemoryMib(400_000)
                                .setUplinkMbps(2_000))
                .getCandidates(0);

        assertThat(origin.getShortage().getResource()).isEqualTo(DECLINE_REASON_UPLINK);
        assertThat(origin.getFurtherShortagesList())
                .extracting(Shortage::getResource, Shortage::getRequired, Shortage::getAvailable)
                .containsExactly(
                        tuple(DECLINE_REASON_ACCELERATOR_SLOTS, 16L, 8L),
                        tuple(DECLINE_REASON_MEMORY, 400_000L, 16_384L));
        assertThat(city.submitTask(ORIGIN, createTask(TASK).setAcceleratorSlots(16))
                        .getCandidates(0)
                        .getFurtherShortagesList())
                .as("memory is sufficient, although no machine has the slots")
                .isEmpty();
    }

    @Test
    void refusalOfASubmissionStatesEachShortage() {
        city = CityFixture.builder()
                .addSite(ORIGIN, 3, 0)
                .addSites("far")
                .addSite("slots", 3, 1)
                .addSite(CitySite.of(
                        "memory", null, 1000, List.of(new MachineGroup(2, 4, 700), new MachineGroup(1, 1, 9000))))
                .addSite(CitySite.of("uplink", null, 9, List.of(new MachineGroup(3, 4, 16_384))))
                .addLink(ORIGIN, "far", 110)
                .startCity();
        assertError(requestHistory(), ErrorCode.ERROR_CODE_TASK_NOT_FOUND);

        Answer answer = city.submitTask(ORIGIN, createTask(TASK).setAcceleratorSlots(2));

        assertThat(getHistory().getEventsList()).map(Event::getKind).containsExactly(EVENT_KIND_REFUSED);
        MoveTrace move = listHistoryDetails().getFirst().getMove();
        assertThat(move.getReason()).isEqualTo(answer.getReason());
        assertThat(move.getCandidatesList())
                .extracting(
                        CandidateView::getSite,
                        CandidateView::getReason,
                        candidate -> candidate.getShortage().getRequired(),
                        candidate -> candidate.getShortage().getAvailable())
                .contains(
                        tuple("slots", DECLINE_REASON_ACCELERATOR_SLOTS, 2L, 1L),
                        tuple("memory", DECLINE_REASON_MEMORY, 1024L, 700L),
                        tuple("uplink", DECLINE_REASON_UPLINK, 10L, 9L),
                        tuple("far", DECLINE_REASON_LATENCY, 0L, 0L));
    }

    @Test
    void restartOnAnotherMachineOfTheHostIsAnEvent() {
        city = CityFixture.builder().addSite(ORIGIN, 3, 0).addSites(HOST).startCity();
        Answer answer = city.submitTask(ORIGIN, createTask(TASK));
        awaitReady(TASK);

        city.getNode(HOST, answer.getMachine()).cutPower();
        city.advanceMillis(10_000);

        TaskView task = city.getTask(ORIGIN, TASK);
        assertThat(task.getMachine()).isNotEqualTo(answer.getMachine());
        assertThat(getHistory().getEventsList())
                .map(Event::getKind)
                .containsExactly(
                        EVENT_KIND_PLACED,
                        EVENT_KIND_STARTED,
                        EVENT_KIND_READY,
                        EVENT_KIND_NOT_READY,
                        EVENT_KIND_STARTED,
                        EVENT_KIND_READY);
        assertThat(listHistoryDetails().getLast())
                .extracting(EventDetails::getSite, EventDetails::getMachine, EventDetails::getFencingToken)
                .containsExactly(HOST, task.getMachine(), task.getFencingToken());
    }

    @Test
    void moveWhoseHoldExpiresIsFollowedByAResumptionAndAnotherPlacement() {
        city = CityFixture.builder().addSites(ORIGIN, HOST).startCity();
        city.submitTask(ORIGIN, createTask(TASK));
        FrameCapture confirms = city.interceptFrames(hasMessage(SiteMessage::hasConfirm));
        city.offloadTask(ORIGIN, TASK);
        city.advanceMillis(1200);
        confirms.stopCapture();
        city.advanceMillis(10_000);

        assertThat(getHistory().getEventsList())
                .map(Event::getKind)
                .endsWith(
                        EVENT_KIND_RESUMED,
                        EVENT_KIND_STARTED,
                        EVENT_KIND_READY,
                        EVENT_KIND_PLACED,
                        EVENT_KIND_STARTED,
                        EVENT_KIND_READY);
        assertThat(listHistoryDetails()).map(EventDetails::getSite).endsWith(ORIGIN, ORIGIN, ORIGIN, HOST, HOST, HOST);
    }

    @Test
    void retriesOfAPendingTaskAreRecordedOnce() {
        city = CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 1))
                .addSite(HOST, 3, 0)
                .startCity();
        city.submitTask(ORIGIN, createTask(TASK));
        awaitReady(TASK);

        city.getNode(ORIGIN, 3).cutPower();
        city.advanceMillis(20_000);
        city.cancelTask(ORIGIN, TASK);

        assertThat(getHistory().getEventsList())
                .map(Event::getKind)
                .containsExactly(
                        EVENT_KIND_PLACED,
                        EVENT_KIND_STARTED,
                        EVENT_KIND_READY,
                        // Its machine is silent, and then its execution is over.
                        EVENT_KIND_NOT_READY,
                        EVENT_KIND_NOT_READY,
                        EVENT_KIND_PENDING,
                        EVENT_KIND_REFUSED,
                        EVENT_KIND_CANCELLED);
        assertThat(listHistoryDetails().get(6).getMove().getCause()).isEqualTo(MoveCause.MOVE_CAUSE_RECOVERY);
    }

    @Test
    void waitingQueryEndsAtTheFirstMatchOrEmptyAtItsTimeout() {
        city = CityFixture.builder().addSites(ORIGIN).startCity();
        CompletableFuture<ClientReply> matching = startWaitingQuery(TASK, FIRST);
        CompletableFuture<ClientReply> other = startWaitingQuery("other", FIRST);
        city.advanceMillis(500);
        assertThat(matching).isNotDone();

        city.submitTask(ORIGIN, createTask(TASK));
        city.runUntil(matching::isDone, 10);

        assertThat(matching.resultNow().getEvents().getEvents(0).getKind()).isEqualTo(EVENT_KIND_PLACED);
        assertThat(other).isNotDone();
        EventPage empty = city.awaitReply(other).getEvents();
        assertThat(empty.getEventsList()).isEmpty();
        assertThat(empty.getEnd()).isEqualTo(listAfter(FIRST).getEnd());
    }

    @Test
    void uncommittedEventIsNeverPublished() {
        city = CityFixture.builder().addSite(createSiteWithOneWorker(ORIGIN, 4)).startCity();
        city.submitTask(ORIGIN, createTask(TASK));
        awaitReady(TASK);
        EventCursor cursor = listAfter(FIRST).getEnd();
        SimulatedNode leader = city.getLeader(ORIGIN);
        CompletableFuture<ClientReply> reply = new CompletableFuture<>();

        city.isolateNode(leader);
        leader.sendRequest(createWaitingQuery(TASK, cursor).build(), reply::complete);
        leader.sendRequest(ClientRequest.newBuilder().setCancelTaskId(TASK).build(), _ -> {});

        assertError(city.awaitReply(reply), ErrorCode.ERROR_CODE_UNAVAILABLE);
        city.healCuts();
        assertThat(listAfter(cursor))
                .extracting(EventPage::getEventsCount, EventPage::getEnd)
                .containsExactly(0, cursor);
    }

    @Test
    void eventsAndCursorsSurviveAFailoverAndASiteRestart() {
        city = CityFixture.builder().addSite(createSiteWithOneWorker(ORIGIN, 1)).startCity();
        city.submitTask(ORIGIN, createTask(TASK));
        city.submitTask(ORIGIN, createTask("refused"));
        EventPage before = listAfter(FIRST);

        city.getLeader(ORIGIN).cutPower();
        city.cancelTask(ORIGIN, TASK);
        city.advanceMillis(10_000);
        restartSite(ORIGIN);
        city.submitTask(ORIGIN, createTask("later"));

        EventPage after = listAfter(before.getEnd());
        assertThat(after.getGap()).isEqualTo(EventGap.EVENT_GAP_NONE);
        assertThat(after.getEventsList())
                .map(Event::getKind)
                .containsExactly(EVENT_KIND_CANCELLING, EVENT_KIND_CANCELLED, EVENT_KIND_PLACED, EVENT_KIND_STARTED);
        assertThat(listAfter(FIRST).getEventsList().subList(0, 3)).isEqualTo(before.getEventsList());
    }

    @Test
    void cursorOfAnEventThatAForcedRecoveryLostIsAGap() {
        city = CityFixture.builder().addSite(ORIGIN, 4, 0).startCity();
        SimulatedNode survivor =
                city.getNode(ORIGIN, (city.getLeader(ORIGIN).getId().index() + 1) % 3);
        city.isolateNode(survivor);
        city.submitTask(ORIGIN, createTask("lost"));
        EventCursor cursor = listAfter(FIRST).getEnd();

        city.listNodes(ORIGIN).subList(0, 3).stream()
                .filter(node -> !node.equals(survivor))
                .forEach(SimulatedNode::cutPower);
        city.healCuts();
        city.advanceMillis(5000);
        survivor.forceRecovery(_ -> {});
        city.advanceMillis(5000);
        city.submitTask(ORIGIN, createTask("later"));

        EventPage page = listAfter(cursor);
        assertThat(page.getGap()).isEqualTo(EventGap.EVENT_GAP_UNKNOWN_CURSOR);
        assertThat(page.getEventsList()).map(Event::getTaskId).containsExactly("later");
    }

    private static ClientRequest.Builder createWaitingQuery(String taskId, EventCursor cursor) {
        return ClientRequest.newBuilder()
                .setListEvents(EventQuery.newBuilder()
                        .setAfter(cursor)
                        .setTaskId(taskId)
                        .setWait(true));
    }

    private CompletableFuture<ClientReply> startWaitingQuery(String taskId, EventCursor cursor) {
        return city.startRequest(ORIGIN, createWaitingQuery(taskId, cursor));
    }

    private EventPage listAfter(EventCursor cursor) {
        return sendRequest(
                        ORIGIN,
                        ClientRequest.newBuilder()
                                .setListEvents(EventQuery.newBuilder().setAfter(cursor)))
                .getEvents();
    }

    private ClientReply requestHistory() {
        return sendRequest(ORIGIN, ClientRequest.newBuilder().setGetHistoryTaskId(TASK));
    }

    private EventPage getHistory() {
        return requestHistory().getEvents();
    }

    private List<EventDetails> listHistoryDetails() {
        return getHistory().getEventsList().stream()
                .map(EventTable::parseDetails)
                .toList();
    }

    @Test
    void submissionWhoseHoldExpiresAfterItsPlacementIsPlacedAgain() {
        city = CityFixture.builder().addSite(ORIGIN, 3, 0).addSites(HOST).startCity();
        FrameCapture confirms = city.interceptFrames(hasMessage(SiteMessage::hasConfirm));
        var _ = city.startSubmit(ORIGIN, createTask(TASK).setForwardingMbps(5));
        confirms.awaitFrame();

        city.listNodes(ORIGIN).forEach(SimulatedNode::cutPower);
        confirms.stopCapture();
        city.advanceMillis(3000);
        restartSite(ORIGIN);
        city.advanceMillis(1000);

        assertThat(listEventKinds(TASK))
                .filteredOn(kind -> kind != EventKind.EVENT_KIND_HOST_UNREACHABLE)
                .startsWith(EVENT_KIND_PLACED, EventKind.EVENT_KIND_PENDING)
                .containsSubsequence(EventKind.EVENT_KIND_PENDING, EVENT_KIND_PLACED, EventKind.EVENT_KIND_STARTED);
        assertThat(listEventKinds(TASK)).doesNotContain(EVENT_KIND_REFUSED);
        assertRunningAt(TASK, HOST);
        city.cancelTask(ORIGIN, TASK);
        assertCommittedTaskCount(ORIGIN, 0);
    }
}
