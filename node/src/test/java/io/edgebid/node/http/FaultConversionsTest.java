package io.edgebid.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.json.Json;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.Event;
import io.edgebid.core.proto.EventDetails;
import io.edgebid.core.proto.EventKind;
import io.edgebid.core.proto.EventPage;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.TaskView;
import java.util.Locale;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The JSON that tells a client about a fault. */
class FaultConversionsTest {
    @Test
    void givesNoTokenOrEndpointBeforeTheStart() {
        Answer answer = Answer.newBuilder()
                .setTaskId("a")
                .setOutcome(Outcome.OUTCOME_PLACED)
                .setSite("b")
                .setFencingToken(9)
                .setEndpoint("b:1")
                .build();

        assertThat(Json.toText(ApiConversions.toPlacementAnswer(answer))).isEqualTo("""
                {"id":"a","outcome":"placed","started":false,"delay":"fault","site":"b","machine":0,"rtt_ms":0.0,\
                "round_count":0}""");
    }

    @Test
    void reportsADelayAndAnUnreachableHostOnlyWhileTheyLast() {
        TaskView delayed = TaskView.newBuilder()
                .setUnreachableSinceUnixMillis(1_500)
                .setDelayedMove(MoveCause.MOVE_CAUSE_RECALL)
                .build();

        assertThat(Json.toText(ApiConversions.toTaskStatus(delayed))).contains("""
                "host_unreachable_since":"1970-01-01T00:00:01.500Z","delay":"fault","delayed_move":"recall",""");
        assertThat(Json.toText(ApiConversions.toTaskStatus(TaskView.getDefaultInstance())))
                .contains("""
                "not_ready_reason":null,"host_unreachable_since":null,"delay":null,"delayed_move":null,""");
    }

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"UNRECOGNIZED", "EVENT_KIND_GAP"})
    void namesEveryKindOfEventAsTheFilterDoes(EventKind kind) {
        String type = kind.name().replace("EVENT_KIND_", "").toLowerCase(Locale.ROOT);

        assertThat(formatEvent(Event.newBuilder().setKind(kind), EventDetails.newBuilder()))
                .startsWith("{\"type\":\"" + type + "\"");
        assertThat(EventConversions.parseKinds(type)).isEqualTo(Set.of(kind));
    }

    @Test
    void describesAFailureAndAQuarantine() {
        EventDetails.Builder details =
                EventDetails.newBuilder().setSite("a").setMachine(2).setDetail("exit 1");

        assertThat(formatEvent(
                        Event.newBuilder().setKind(EventKind.EVENT_KIND_FAILED).setTaskId("gate"),
                        details.clone().setFailureCount(3)))
                .endsWith("""
                "task":"gate","site":"a","machine":2,"detail":"exit 1","failure_count":3}""");
        assertThat(formatEvent(Event.newBuilder().setKind(EventKind.EVENT_KIND_QUARANTINED), details.addSlots(0)))
                .doesNotContain("task")
                .endsWith("""
                "site":"a","machine":2,"detail":"exit 1","slots":[0]}""");
    }

    private static String formatEvent(Event.Builder event, EventDetails.Builder details) {
        EventPage page = EventPage.newBuilder()
                .addEvents(event.setDetails(details.build().toByteString()))
                .build();
        return Json.toText(EventConversions.toStreamLines(page, 0).getFirst());
    }
}
