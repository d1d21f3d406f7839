package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.Outcome.OUTCOME_PLACED;
import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_NO_CAPACITY;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.Answer;
import io.edgebid.lab.simulation.CityFixture;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site that is offloading bids for running tasks only if it had ample room to begin with. */
class SimultaneousOffloadTest extends AbstractProtocolTest {
    private static final List<String> SITES = List.of(ORIGIN, HOST, SPARE);

    @Test
    void sitesWithAmpleRoomTakeEachOthersTasks() {
        assertThat(offloadAtEverySite(3)).extracting(Answer::getOutcome).containsOnly(OUTCOME_PLACED);
    }

    @Test
    void nearlyFullSitesDoNotSwapTasks() {
        offloadAtEverySite(11).forEach(answer -> assertRefused(answer, REFUSAL_REASON_NO_CAPACITY));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void roomThatABurstHasFreedIsNotOffered(boolean prepared) {
        city = CityFixture.builder().addSites(ORIGIN, HOST).startCity();
        placeTasks(ORIGIN, ORIGIN, 10, ORIGIN);
        placeTasks(HOST, HOST, 1, HOST);
        for (String taskId : createIds(ORIGIN, 10)) {
            assertThat(city.awaitAnswer(prepared ? city.startOffload(ORIGIN, taskId) : startOffload(taskId, 0)))
                    .extracting(
                            Answer::getOutcome,
                            Answer::getSite,
                            answer -> answer.getStarted() || (prepared && answer.getPreparing()))
                    .containsExactly(OUTCOME_PLACED, HOST, true);
            city.advanceMillis(250);
        }

        assertRefused(city.offloadTask(HOST, HOST + "-0"), REFUSAL_REASON_NO_CAPACITY);
    }

    /** Each site has 12 slots, and offloads one of its tasks. */
    private List<Answer> offloadAtEverySite(int taskCountPerSite) {
        city = CityFixture.builder().addSites(ORIGIN, HOST, SPARE).startCity();
        SITES.forEach(site -> placeTasks(site, site, taskCountPerSite, site));
        return awaitAnswers(
                SITES.stream().map(site -> city.startOffload(site, site + "-0")).toList());
    }
}
