package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A forced recovery that loses committed entries, which the checker would reject as a divergence. */
class LostEntriesTest {
    private static final String SITE = "origin";

    /** The voters that survive have not heard that the task moved to machine 4, where it is slow to stop. */
    @Test
    void recoveredSiteStartsNothingBesideAnExecutionThatItLost() {
        CityFixture city = CityFixture.builder()
                .addSite(
                        CitySite.of(SITE, null, 1000, List.of(new MachineGroup(3, 0, 0), new MachineGroup(2, 1, 1024))))
                .startCity();
        city.getNode(SITE, 4).getProcessModel().setStopNanos(Timing.fromMillis(5000));
        city.submitPinnedTask(SITE, createTask("camera"), 3);
        city.advanceMillis(3000);
        FrameCapture appends = city.interceptFrames(
                sent -> sent.frame().hasReplication() && sent.receiver().index() >= 3);
        city.sendDrainRequest(SITE, DrainRequest.newBuilder().setDraining(true).setMachine(3));
        city.advanceMillis(3500);
        assertThat(city.listExecutions("camera")).extracting(Execution::machine).containsExactly(3, 4);
        city.listNodes(SITE).subList(0, 3).forEach(SimulatedNode::cutPower);
        appends.stopCapture();
        // The recovery ends within the worker lease.
        city.advanceMillis(500);

        city.getNode(SITE, 3).forceRecovery(_ -> {});
        city.advanceMillis(15_000);

        List<Execution> executions = city.listExecutions("camera");
        assertThat(executions).extracting(Execution::machine).containsExactly(3, 4, 3);
        assertThat(executions.get(2).startUs()).isGreaterThan(executions.get(1).endUs());
    }
}
