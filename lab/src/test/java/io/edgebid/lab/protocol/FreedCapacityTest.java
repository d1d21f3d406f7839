package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.DeclineReason.DECLINE_REASON_CLAIMED;
import static io.edgebid.core.proto.Outcome.OUTCOME_PLACED;
import static io.edgebid.core.proto.Outcome.OUTCOME_REFUSED;
import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_NO_CAPACITY;
import static io.edgebid.core.proto.TaskState.TASK_STATE_PENDING;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.Answer;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.simulation.CityFixture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Freed capacity goes to a pending task before it goes to tasks with a lower priority. */
class FreedCapacityTest extends AbstractProtocolTest {
    private int smallTaskCount;

    /** The task loses the only machine with room. Machine 3 of {@code fullSite} has as many slots, all taken. */
    private void makeTaskPending(String fullSite) {
        CitySite full = createSiteWithOneWorker(fullSite, 4);
        CityFixture.Builder builder = CityFixture.builder().addSite(full).addSite(createSiteWithOneWorker(SPARE, 4));
        city = (fullSite.equals(ORIGIN) ? builder : builder.addSite(ORIGIN, 3, 0)).startCity();
        for (int index = 0; index < 4; index++) {
            assertPlaced(submitSmallTask(fullSite, 0), fullSite);
        }
        assertPlaced(
                city.submitTask(ORIGIN, createTask(TASK).setAcceleratorSlots(4).setPriority(9)), SPARE);
        city.getNode(SPARE, 3).cutPower();
        city.advanceMillis(5000);
        assertThat(city.getTask(ORIGIN, TASK).getState()).isEqualTo(TASK_STATE_PENDING);
    }

    @ParameterizedTest
    @ValueSource(strings = {ORIGIN, HOST})
    void smallTasksDoNotTakeTheSlotsThatALargeOneIsWaitingFor(String fullSite) {
        makeTaskPending(fullSite);

        for (int index = 0; index < 3; index++) {
            city.cancelTask(fullSite, "small-" + index);
            Answer answer = submitSmallTask(fullSite, 0);
            assertRefused(answer, REFUSAL_REASON_NO_CAPACITY);
            assertThat(answer.getCandidates(0).getReason()).isEqualTo(DECLINE_REASON_CLAIMED);
            city.advanceMillis(7000);
        }
        city.cancelTask(fullSite, "small-3");
        assertThat(submitSmallTask(fullSite, 0).getOutcome()).isEqualTo(OUTCOME_REFUSED);
        city.advanceMillis(2000);

        assertRunningAt(TASK, fullSite);
    }

    @Test
    void claimThatHasEndedWithoutProgressWaitsLongerNextTime() {
        makeTaskPending(HOST);

        for (int index = 0; index < 5; index++) {
            city.advanceMillis(70_000);
            city.cancelTask(HOST, "small-" + index);
            assertThat(submitSmallTask(HOST, 0).getOutcome()).isEqualTo(index == 0 ? OUTCOME_PLACED : OUTCOME_REFUSED);
        }
        city.advanceMillis(2000);

        assertRunningAt(TASK, HOST);
    }

    @Test
    void claimYieldsToAnEqualPriorityAndEndsWithItsTask() {
        makeTaskPending(HOST);
        city.cancelTask(HOST, "small-0");
        city.cancelTask(HOST, "small-1");

        assertPlaced(submitSmallTask(HOST, 9), HOST);
        assertRefused(submitSmallTask(HOST, 8), REFUSAL_REASON_NO_CAPACITY);
        city.cancelTask(ORIGIN, TASK);
        city.advanceMillis(200);

        assertPlaced(submitSmallTask(HOST, 0), HOST);
    }

    @Test
    void claimOfAnOriginThatIsCutOffExpires() {
        makeTaskPending(HOST);
        city.cancelTask(HOST, "small-0");
        city.partitionSites(ORIGIN);
        city.advanceMillis(2500);

        assertPlaced(submitSmallTask(HOST, 0), HOST);
    }

    @Test
    void taskThatNoMachineOfASiteCouldRunClaimsNothingThere() {
        city = CityFixture.builder()
                .addSite(ORIGIN, 3, 2)
                .addSite(createSiteWithOneWorker(SPARE, 4))
                .startCity();
        assertPlaced(
                city.submitTask(ORIGIN, createTask(TASK).setAcceleratorSlots(4).setPriority(9)), SPARE);
        city.getNode(SPARE, 3).cutPower();
        city.advanceMillis(5000);

        placeTasks(ORIGIN, "small", 6, ORIGIN);
    }

    private Answer submitSmallTask(String site, int priority) {
        return city.submitTask(site, createTask("small-" + smallTaskCount++).setPriority(priority));
    }
}
