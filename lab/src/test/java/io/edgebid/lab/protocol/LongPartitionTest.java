package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.LOAD_MILLIS;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.ResourceView;
import io.edgebid.core.proto.TaskState;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.simulation.CityFixture;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A task ends while its host is partitioned for longer than the site lease. */
class LongPartitionTest {
    private final CityFixture city = CityFixture.builder()
            .addSite(AbstractProtocolTest.createSiteWithOneWorker("origin", 4))
            .addSites("host")
            .startCity();

    @BeforeEach
    void partitionHostOfTask() {
        city.submitTask("origin", createTask("camera").setDurationMs(3000).setForwardingMbps(5));
        city.offloadTask("origin", "camera");
        city.advanceMillis(LOAD_MILLIS + 100);
        city.partitionSites("host");
    }

    @Test
    void rerunStopsAsSoonAsTheCompletionArrives() {
        city.advanceMillis(6000);
        assertThat(city.listRunningSites("camera")).containsExactly("origin");

        city.healCuts();
        city.advanceMillis(700);

        assertTaskEnded(TaskState.TASK_STATE_COMPLETED, "origin", "host", "origin");
    }

    @Test
    void taskIsNotCompletedWhileItsRerunMayBeWorking() {
        city.advanceMillis(6000);
        int machine = city.getTask("origin", "camera").getMachine();
        city.healCuts();
        city.interceptFrames(frame -> frame.receiver().equals(new NodeId("origin", machine))
                && frame.frame().hasWorkerCommand());
        city.advanceMillis(700);

        assertThat(city.listRunningSites("camera")).containsExactly("origin");
        assertThat(city.getTask("origin", "camera").getState()).isEqualTo(TaskState.TASK_STATE_CANCELLING);
        city.advanceMillis(4000);
        assertTaskEnded(TaskState.TASK_STATE_COMPLETED, "origin", "host", "origin");
    }

    @Test
    void cancelledTaskDoesNotRunAgain() {
        city.cancelTask("origin", "camera");
        city.advanceMillis(6000);

        city.healCuts();
        city.advanceMillis(700);

        assertTaskEnded(TaskState.TASK_STATE_CANCELLED, "origin", "host");
    }

    private void assertTaskEnded(TaskState expectedState, String... expectedSites) {
        assertThat(city.getTask("origin", "camera").getState()).isEqualTo(expectedState);
        assertThat(city.listRunningSites("camera")).isEmpty();
        assertThat(city.listExecutions("camera")).map(Execution::site).containsExactly(expectedSites);
        for (String site : List.of("origin", "host")) {
            assertThat(city.getSite(site).getCommitted()).isEqualTo(ResourceView.getDefaultInstance());
        }
        city.assertSafety();
    }
}
