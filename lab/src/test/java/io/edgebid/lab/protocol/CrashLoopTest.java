package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.EventKind.EVENT_KIND_FAILED;
import static io.edgebid.core.proto.EventKind.EVENT_KIND_PLACED;
import static io.edgebid.core.proto.EventKind.EVENT_KIND_READY;
import static io.edgebid.core.proto.EventKind.EVENT_KIND_STARTED;
import static io.edgebid.core.proto.TaskState.TASK_STATE_PENDING;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.Event;
import io.edgebid.core.proto.EventCursor;
import io.edgebid.core.proto.EventDetails;
import io.edgebid.core.proto.EventKind;
import io.edgebid.core.proto.EventQuery;
import io.edgebid.core.proto.ListTasks;
import io.edgebid.core.proto.SiteView;
import io.edgebid.core.proto.TaskView;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.node.executor.FaultInjector.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The listing, the counts and the events of an origin agree about tasks that keep failing, there or at a host. */
class CrashLoopTest extends AbstractProtocolTest {
    private static final int TASK_COUNT = 6;
    private static final List<String> TASK_IDS = createIds(TASK, TASK_COUNT);

    @ParameterizedTest
    @ValueSource(strings = {ORIGIN, HOST})
    void countsAgreeWithTheListing(String site) {
        startCrashLoop(site);

        int maxPendingCount = 0;
        for (int pollCount = 0; pollCount < 100; pollCount++) {
            maxPendingCount = Math.max(maxPendingCount, assertCountsAgree());
            city.advanceMillis(130);
        }
        assertThat(maxPendingCount).isEqualTo(TASK_COUNT);

        endCrashLoop(site);
        assertThat(assertCountsAgree()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {ORIGIN, HOST})
    void eachStartFailureAndReadinessHasAnEvent(String site) throws InvalidProtocolBufferException {
        startCrashLoop(site);
        city.advanceMillis(10_000);
        endCrashLoop(site);

        for (String taskId : TASK_IDS) {
            int failureCount = city.listExecutions(taskId).size() - 1;
            List<EventKind> expectedKinds = new ArrayList<>(List.of(EVENT_KIND_PLACED));
            for (int index = 0; index < failureCount; index++) {
                expectedKinds.addAll(List.of(EVENT_KIND_STARTED, EVENT_KIND_FAILED));
            }
            expectedKinds.addAll(List.of(EVENT_KIND_STARTED, EVENT_KIND_READY));
            List<Event> events = listEvents(taskId);

            assertThat(failureCount).isGreaterThan(3);
            assertThat(events)
                    .extracting(Event::getKind)
                    // The task tries to leave the site, and the other one has no slots.
                    .filteredOn(kind -> kind != EventKind.EVENT_KIND_REFUSED)
                    .isEqualTo(expectedKinds);
            for (Event event : events) {
                if (event.getKind() == EVENT_KIND_FAILED) {
                    assertThat(EventDetails.parseFrom(event.getDetails()).getDetail())
                            .contains("a simulated fault ended it");
                }
            }
        }
    }

    /** Only {@code site} has slots, and each execution there fails after 300 ms, before it is ready. */
    private void startCrashLoop(String site) {
        city = CityFixture.builder()
                .addSite(createSiteWithOneWorker(site, TASK_COUNT))
                .addSite(site.equals(ORIGIN) ? HOST : ORIGIN, 3, 0)
                .startCity();
        injectFault(site, new Fault(0, Timing.fromMillis(300)));
        TASK_IDS.forEach(taskId -> assertPlaced(city.submitTask(ORIGIN, createTask(taskId)), site));
    }

    private void endCrashLoop(String site) {
        injectFault(site, Fault.NONE);
        TASK_IDS.forEach(this::awaitReady);
    }

    private void injectFault(String site, Fault fault) {
        city.getNode(site, 3).getProcessModel().setFaults((_, _) -> fault);
    }

    /** Reads the listing and the counts at the same moment, and returns the number of pending tasks. */
    private int assertCountsAgree() {
        CompletableFuture<ClientReply> listing =
                city.startRequest(ORIGIN, ClientRequest.newBuilder().setListTasks(ListTasks.getDefaultInstance()));
        SiteView counts = city.getSite(ORIGIN);
        List<TaskView> tasks = city.awaitReply(listing).getTasks().getTasksList();

        assertThat(tasks).hasSize(TASK_COUNT);
        assertThat(tasks)
                .as("pending_task_count")
                .filteredOn(task -> task.getState() == TASK_STATE_PENDING)
                .hasSize(counts.getPendingTaskCount());
        assertThat(tasks)
                .as("failing_task_count")
                .filteredOn(task -> task.getFailureCount() > 0 && !task.getReady())
                .hasSize(counts.getFailingTaskCount());
        return counts.getPendingTaskCount();
    }

    private List<Event> listEvents(String taskId) {
        EventQuery.Builder query = EventQuery.newBuilder()
                .setAfter(EventCursor.getDefaultInstance())
                .setTaskId(taskId)
                .setLimit(100);
        return sendRequest(ORIGIN, ClientRequest.newBuilder().setListEvents(query))
                .getEvents()
                .getEventsList();
    }
}
