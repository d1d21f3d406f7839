package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.proto.ListTasks;
import io.edgebid.core.proto.TaskPage;
import io.edgebid.core.proto.TaskState;
import io.edgebid.core.proto.TaskView;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One machine's tasks are larger than a frame. The simulated network rejects a frame that is over the limit. */
class FrameSizeTest {
    private static final int TASK_COUNT = 600;
    private static final int BATCH_SIZE = 50;
    private static final int DURATION_MS = 20_000;
    private static final String DISTRICT = "d".repeat(256);

    private final CityFixture city = CityFixture.builder()
            .addSite(CitySite.of("a", DISTRICT, 100_000, List.of(new MachineGroup(3, 1000, 2_000_000))))
            .startCity();

    @BeforeEach
    void submitTasks() {
        for (int start = 0; start < TASK_COUNT; start += BATCH_SIZE) {
            IntStream.range(start, start + BATCH_SIZE)
                    .mapToObj(this::startSubmit)
                    .toList()
                    .forEach(reply ->
                            assertThat(city.awaitAnswer(reply).getStarted()).isTrue());
        }
    }

    @Test
    void tasksRunAgainAfterTheSiteRestarts() {
        city.listNodes("a").forEach(node -> node.restart(DiskState.INTACT));
        city.advanceMillis(8000);

        assertThat(listTasks())
                .hasSize(TASK_COUNT)
                .allMatch(task -> task.getState() == TaskState.TASK_STATE_RUNNING && task.getReady());
    }

    @Test
    void completionsThatAccumulateAreReported() {
        city.advanceMillis(DURATION_MS - 2000);
        CityFixture.FrameCapture reports =
                city.interceptFrames(transmission -> transmission.frame().getWorkerReport().getExecutionsList().stream()
                        .anyMatch(ExecutionStatus::hasAssignment));
        reports.awaitFrame();
        city.advanceMillis(1500);
        reports.stopCapture();
        city.advanceMillis(2000);

        assertThat(listTasks()).hasSize(TASK_COUNT).allMatch(task -> task.getState() == TaskState.TASK_STATE_COMPLETED);
    }

    private CompletableFuture<ClientReply> startSubmit(int index) {
        ClientRequest.Builder request = ClientRequest.newBuilder();
        request.getSubmitBuilder()
                .setMachine(city.getLeader("a").getId().index() == 0 ? 1 : 0)
                .setSpec(createTask("task-" + index)
                        .setDurationMs(DURATION_MS)
                        .setParameters("p".repeat(1024))
                        .addAllAllowedDistricts(Collections.nCopies(32, DISTRICT)));
        return city.startRequest("a", request);
    }

    private List<TaskView> listTasks() {
        List<TaskView> tasks = new ArrayList<>();
        TaskPage page;
        do {
            String afterId = tasks.isEmpty() ? "" : tasks.getLast().getSpec().getId();
            ClientRequest.Builder request = ClientRequest.newBuilder()
                    .setListTasks(ListTasks.newBuilder().setAfterId(afterId));
            page = city.awaitReply(city.startRequest("a", request)).getTasks();
            tasks.addAll(page.getTasksList());
        } while (page.getTruncated());
        return tasks;
    }
}
