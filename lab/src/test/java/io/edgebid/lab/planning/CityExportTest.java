package io.edgebid.lab.planning;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.edgebid.api.MachineListing;
import io.edgebid.api.PeerListing;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.negotiation.NegotiationPolicy;
import io.edgebid.core.proto.ResourceView;
import io.edgebid.core.proto.SiteView;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskState;
import io.edgebid.core.proto.TaskView;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.record.RunRecord;
import io.edgebid.lab.replay.ReplayTiming;
import io.edgebid.lab.report.Report;
import io.edgebid.lab.report.Reporter;
import io.edgebid.lab.scenario.City.CityLink;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.scenario.Scenario.PinnedSubmit;
import io.edgebid.lab.scenario.WorkloadEvent.Location;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedReplay;
import io.edgebid.lab.simulation.SimulationSettings;
import io.edgebid.node.http.ApiConversions;
import io.edgebid.node.http.SiteConversions;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CityExportTest {
    private final Scenario scenario = CityExport.createScenario(List.of(
            createSnapshot(
                    "a",
                    "b",
                    4.0,
                    createRunningTask("hosted", "b", 1)
                            .mergeSpec(TaskSpec.newBuilder().setPriority(9).build()),
                    createRunningTask("same-id", "a", 1),
                    createRunningTask("draining", "a", 2),
                    createRunningTask("ended", "a", 0).setState(TaskState.TASK_STATE_COMPLETED)),
            createSnapshot("b", "a", 5.0, createRunningTask("same-id", "b", 0))));

    @Test
    void keepsCapacitiesPoliciesAndRoundTrips() {
        assertThat(scenario.city().links()).containsExactly(new CityLink("a", "b", 4.5, null));
        assertThat(scenario.city().sites().getFirst())
                .isEqualTo(CitySite.of(
                                "a",
                                "a-district",
                                100,
                                List.of(new MachineGroup(2, 2, 8192), new MachineGroup(1, 0, 0)))
                        .withPolicy(new SitePolicy(null, null, 0.25, 9, null, null, null)));
    }

    @Test
    void preloadsRunningTasksWhereTheyRunAndResubmitsTheOthers() {
        assertThat(scenario.preload())
                .map(PinnedSubmit::event)
                .extracting(Submit::task, Submit::site, Submit::location)
                .containsExactly(
                        tuple("same-id", "a", new Location("a", 1)),
                        tuple("duplicate:2", "b", new Location("b", 0)),
                        tuple("hosted", "a", new Location("b", 1)));
        assertThat(scenario.timedEvents())
                .map(Submit.class::cast)
                .extracting(Submit::task)
                .containsExactly("draining");
    }

    @Test
    void renamesAStoredIdThatASubmissionMayNotHave() {
        Scenario exported =
                CityExport.createScenario(List.of(createSnapshot("a", "b", 4.0, createRunningTask("x/../y", "a", 0))));

        assertThat(exported.preload()).extracting(task -> task.event().task()).containsExactly("renamed:0");
    }

    @Test
    void burstReportsWhatWouldBeRefusedAndWhy() {
        RunRecord record = SimulatedReplay.simulateScenario(
                new Burst(5, 5000, "b-district").addTo(scenario, 1),
                ReplayTiming.NO_WAITS,
                new SimulationSettings(1, 3, NegotiationPolicy.DEFAULT),
                null);
        Report report = Reporter.createReport(record);

        assertThat(report.violations()).isEmpty();
        assertThat(new RunIndex(record).getTask("hosted").executions())
                .extracting(Execution::site, Execution::machine)
                .containsExactly(tuple("b", 1));
        // Each site has three slots below its reserve, and four of those six are in use.
        assertThat(report.refusalGroups()).singleElement().satisfies(group -> {
            assertThat(group.countByOrigin()).isEqualTo(Map.of("b", 3L));
            assertThat(group.candidatesByReason()).containsOnlyKeys("reserved");
        });
    }

    @Test
    void burstNeedsATaskToCopy() {
        assertThatThrownBy(() -> new Burst(5, 1000, "harbor").addTo(scenario, 1))
                .hasMessageContaining("none in district harbor");
    }

    private static TaskView.Builder createRunningTask(String id, String host, int machine) {
        return TaskView.newBuilder()
                .setSpec(CityFixture.createTask(id))
                .setState(TaskState.TASK_STATE_RUNNING)
                .setSite(host)
                .setMachine(machine);
    }

    /** The site has three machines of two slots, and the last is draining. */
    private static SiteSnapshot createSnapshot(String site, String peer, double rttMs, TaskView.Builder... tasks) {
        SiteView view = SiteView.newBuilder()
                .setId(site)
                .setDistrict(site + "-district")
                .setCapacity(ResourceView.newBuilder().setUplinkMbps(100))
                .putPolicy("reserved_fraction", 0.25)
                .putPolicy("reserved_priority", 9)
                .build();
        return new SiteSnapshot(
                SiteConversions.toSiteStatus(view),
                new MachineListing(IntStream.range(0, 3)
                        .mapToObj(index -> new MachineListing.Machine(
                                index, index, true, index == 2, 2, 8192, 0, 0, false, null, null, null, null))
                        .toList()),
                new PeerListing(List.of(new PeerListing.Peer(peer, rttMs, true))),
                Stream.of(tasks)
                        .map(task -> ApiConversions.toTaskStatus(task.build()))
                        .toList());
    }
}
