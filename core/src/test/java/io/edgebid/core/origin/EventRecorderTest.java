package io.edgebid.core.origin;

import static io.edgebid.core.proto.EventKind.EVENT_KIND_COMPLETED;
import static io.edgebid.core.proto.EventKind.EVENT_KIND_READY;
import static io.edgebid.core.proto.EventKind.EVENT_KIND_STARTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.edgebid.core.leader.EventWriter;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.EventTable;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.core.proto.Event;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskState;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EventRecorderTest {
    private static final Site SITE = new Site("a", "", 100, List.of(new Machine(0, 4, 1000)));

    private final LeaderContext context = new LeaderContext(
            new NodeId("a", 0),
            new Directory(List.of(SITE)),
            Ledger.restore(SITE, Ledger.EMPTY, 0, _ -> {}),
            new SplittableRandom(1),
            0);
    private final EventRecorder recorder = new EventRecorder(context, new EventWriter(context, () -> 0));

    @Test
    void eachEndpointIsPublishedWithTheTokenOfItsExecution() {
        List<TaskRecord.Builder> versions = List.of(
                createTask(0, ""),
                createTask(1, "host:1"),
                createTask(1, "host:1"),
                createTask(1, "host:2"),
                createTask(2, "host:3"),
                createTask(3, "host:3").setState(TaskState.TASK_STATE_COMPLETED));

        for (int index = 1; index < versions.size(); index++) {
            recorder.recordUpdate(
                    versions.get(index - 1).build(), versions.get(index).build());
        }

        assertThat(context.getLedger().getEvents().findHistory("gate").getEventsList())
                .extracting(
                        Event::getKind,
                        event -> EventTable.parseDetails(event).getFencingToken(),
                        event -> EventTable.parseDetails(event).getEndpoint())
                .containsExactly(
                        tuple(EVENT_KIND_STARTED, 1L, "host:1"),
                        tuple(EVENT_KIND_READY, 1L, "host:2"),
                        tuple(EVENT_KIND_STARTED, 2L, "host:3"),
                        tuple(EVENT_KIND_STARTED, 3L, ""),
                        tuple(EVENT_KIND_COMPLETED, 0L, ""));
    }

    private static TaskRecord.Builder createTask(long fencingToken, String endpoint) {
        return TaskRecord.newBuilder()
                .setSpec(TaskSpec.newBuilder().setId("gate"))
                .setState(TaskState.TASK_STATE_RUNNING)
                .setPlacement(Placement.newBuilder()
                        .setSite("a")
                        .setFencingToken(fencingToken)
                        .setEndpoint(endpoint)
                        .setReady(endpoint.equals("host:2")));
    }
}
