package io.edgebid.core.negotiation;

import static io.edgebid.core.negotiation.BidderFilter.Likelihood.HIGH;
import static io.edgebid.core.negotiation.BidderFilter.Likelihood.LOW;
import static io.edgebid.core.negotiation.BidderFilter.Likelihood.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.peer.LoadEstimate;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.LoadReport;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskSpec;
import java.util.List;
import org.junit.jupiter.api.Test;

class BidderFilterTest {
    private final LoadEstimate load = new LoadEstimate(new Site("b", "", 100, List.of(new Machine(0, 8, 1000))), false);
    private final TaskRecord.Builder task =
            TaskRecord.newBuilder().setSpec(TaskSpec.newBuilder().setAcceleratorSlots(2));
    private int siteCount = 14;
    private DeclineReason decline;

    @Test
    void expectsABidFromAnUnknownSiteOnlyIfAMachineIsLargeEnough() {
        assertThat(classifyAt(0)).isEqualTo(HIGH);
        task.getSpecBuilder().setAcceleratorSlots(9);
        assertThat(classifyAt(0)).isEqualTo(NONE);
    }

    @Test
    void excludesAFullSiteForLongerIfItHasLongFreedNothing() {
        load.setReport(createReport(1).build(), 0);
        assertThat(classifyAt(100)).isEqualTo(NONE);
        assertThat(classifyAt(300)).isEqualTo(LOW);

        load.setReport(createReport(1).build(), Timing.fromMillis(10_000));
        assertThat(classifyAt(11_000)).isEqualTo(NONE);
        assertThat(classifyAt(13_000)).isEqualTo(LOW);
    }

    @Test
    void alwaysAsksAFullSiteThatIsOneOfFewOrHasHolds() {
        load.setReport(createReport(1).setHoldCount(1).build(), 0);
        assertThat(classifyAt(1)).isEqualTo(LOW);

        load.setReport(createReport(1).build(), 0);
        siteCount = 4;
        assertThat(classifyAt(1)).isEqualTo(LOW);
    }

    @Test
    void asksASheddingSiteOnlyForATaskThatRunsNowhere() {
        load.setReport(createReport(8).setShedding(true).build(), 0);
        assertThat(classifyAt(1)).isEqualTo(LOW);

        task.setPlacement(Placement.newBuilder().setSite("a"));
        assertThat(classifyAt(1)).isEqualTo(NONE);
    }

    @Test
    void asksAgainOnlyAfterADeclineThatAReportCanCancel() {
        load.setReport(createReport(8).build(), 0);
        decline = DeclineReason.DECLINE_REASON_ACCELERATOR_SLOTS;
        assertThat(classifyAt(1)).isEqualTo(LOW);
        decline = DeclineReason.DECLINE_REASON_DRAINING;
        assertThat(classifyAt(1)).isEqualTo(NONE);
    }

    private static LoadReport.Builder createReport(int freeSlots) {
        return LoadReport.newBuilder().addFreeSlots(freeSlots).addFreeMemoryMib(1000);
    }

    private BidderFilter.Likelihood classifyAt(int startMillis) {
        Demand demand = Demand.ofTask(task.build(), MoveCause.MOVE_CAUSE_OFFLOAD, "a", 0);
        return BidderFilter.classify(
                demand, Resources.of(demand.spec()), load, Timing.fromMillis(startMillis), siteCount, decline);
    }
}
