package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_NO_CAPACITY;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.GuestPage;
import io.edgebid.core.proto.ListGuests;
import io.edgebid.core.proto.Outcome;
import io.edgebid.lab.simulation.CityFixture;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A site's control over the tasks that it hosts for other origins. */
class GuestTest extends AbstractProtocolTest {
    @Test
    void listsOnlyOtherOriginsTasksInPages() {
        startCity(SitePolicy.NONE);
        placeTasks(HOST, "own", 1, HOST);
        assertPlaced(city.submitTask(SPARE, createTask("a")), HOST);
        assertPlaced(city.submitTask(ORIGIN, createTask("y").setParameters("secret")), HOST);
        assertPlaced(city.submitTask(ORIGIN, createTask("x")), HOST);

        GuestPage first = listGuests("");
        GuestPage second = listGuests(ORIGIN + "/y");

        assertThat(first.getTasksList())
                .extracting(guest -> guest.getOrigin() + "/" + guest.getSpec().getId())
                .containsExactly(ORIGIN + "/x", ORIGIN + "/y");
        assertThat(first.getTasksList())
                .allMatch(guest ->
                        guest.getRunning() && guest.getSpec().getParameters().isEmpty());
        assertThat(first.getTruncated()).isTrue();
        assertThat(second.getTasksList())
                .singleElement()
                .matches(guest -> guest.getOrigin().equals(SPARE));
        assertThat(second.getTruncated()).isFalse();
    }

    @Test
    void capsEachOriginByItself() {
        startCity(SitePolicy.NONE.withOriginLimits(null, Map.of("*", 0.2, SPARE, 0.3)));

        placeTasks(ORIGIN, "first", 2, HOST);
        assertRefused(city.submitTask(ORIGIN, createTask(TASK)), REFUSAL_REASON_NO_CAPACITY);
        placeTasks(SPARE, "second", 3, HOST);
        assertRefused(city.submitTask(SPARE, createTask(TASK)), REFUSAL_REASON_NO_CAPACITY);
        placeTasks(HOST, "own", 5, HOST);
        city.cancelTask(ORIGIN, createIds("first", 1).getFirst());
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), HOST);
    }

    @Test
    void servesOnlyTheNamedOrigins() {
        startCity(SitePolicy.NONE.withOriginLimits(List.of(SPARE), null));

        assertThat(city.submitTask(ORIGIN, createTask(TASK)).getOutcome()).isEqualTo(Outcome.OUTCOME_REFUSED);
        placeTasks(SPARE, "served", 9, HOST);
        placeTasks(HOST, "own", 1, HOST);
    }

    /** Five guests that fit nowhere else and four own tasks are over the watermark of 8, and 4 over the low one. */
    @ParameterizedTest
    @CsvSource({"9, 0", "5, 4", "1, 4"})
    void immovableGuestsDisplaceOnlyOwnTasksThatAreNotMoreImportant(int ownPriority, int expectedShedCount) {
        city = CityFixture.builder()
                .addSite(ORIGIN, 3, 0)
                .addSite(createSiteWithPolicy(HOST, 10, new SitePolicy(0.8, 0.5, null, null, null, 1.0, null)))
                .addSite(createSiteWithOneWorker(SPARE, 10))
                .startCity();
        createIds("guest", 5)
                .forEach(id ->
                        assertPlaced(city.submitTask(ORIGIN, createTask(id).addAllowedDistricts(HOST)), HOST));
        createIds("own", 4).forEach(id -> city.submitTask(HOST, createTask(id).setPriority(ownPriority)));

        city.advanceMillis(20_000);

        assertCommittedTaskCount(SPARE, expectedShedCount);
    }

    @Test
    void protectedTaskDoesNotKeepALessImportantOneFromBeingShed() {
        city = CityFixture.builder()
                .addSite(ORIGIN, 3, 0)
                .addSite(createSiteWithPolicy(HOST, 10, new SitePolicy(0.8, 0.5, null, null, null, 1.0, null)))
                .addSite(createSiteWithOneWorker(SPARE, 10))
                .startCity();
        city.submitTask(ORIGIN, createTask("guest").setAcceleratorSlots(4).addAllowedDistricts(HOST));
        city.submitTask(HOST, createTask("large").setAcceleratorSlots(4).setPriority(9));
        city.submitTask(HOST, createTask("small").setPriority(1));

        city.advanceMillis(20_000);

        assertExecutionSites("small", HOST, SPARE);
        assertExecutionSites("large", HOST);
    }

    @Test
    void recoveredTasksOfOneOriginSpreadOverEquallyWarmMachines() {
        city = CityFixture.builder()
                .addSite(ORIGIN, 3, 0)
                .addSite(HOST, 5, 8)
                .addSite(SPARE, 3, 0)
                .startCity();
        List<String> taskIds = createIds(TASK, 8);
        taskIds.forEach(id -> assertPlaced(city.submitTask(ORIGIN, createTask(id)), HOST));
        int machine = city.getTask(ORIGIN, taskIds.getFirst()).getMachine();
        assertThat(taskIds).allMatch(id -> city.getTask(ORIGIN, id).getMachine() == machine);
        city.advanceMillis(60_000);

        city.listNodes(HOST).get(machine).kill();
        city.advanceMillis(8000);

        assertThat(taskIds.stream()
                        .collect(groupingBy(id -> city.getTask(ORIGIN, id).getMachine(), counting())))
                .doesNotContainKey(machine)
                .hasSize(4)
                .allSatisfy((_, taskCount) -> assertThat(taskCount).isEqualTo(2));
    }

    private GuestPage listGuests(String afterId) {
        return city.callSite(
                        HOST,
                        ClientRequest.newBuilder()
                                .setListGuests(ListGuests.newBuilder()
                                        .setAfterId(afterId)
                                        .setLimit(2)))
                .getGuests();
    }

    private void startCity(SitePolicy hostPolicy) {
        city = CityFixture.builder()
                .addSite(ORIGIN, 3, 0)
                .addSite(createSiteWithPolicy(HOST, 10, hostPolicy))
                .addSite(SPARE, 3, 0)
                .startCity();
    }
}
