package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.ledger.EventTable;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.Event;
import io.edgebid.core.proto.EventKind;
import io.edgebid.core.proto.TaskKind;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.simulation.CityFixture;
import java.util.List;

/** A city whose sites cache no model, so that every winner must prepare. */
abstract class AbstractCutoverTest extends AbstractCheckpointTest {
    static final SitePolicy NO_CACHE = SitePolicy.NONE.withCacheFraction(0);

    /** Of {@link #createCamera}. */
    static final double CAMERA_LOAD_MILLIS = 3000;

    /** The default deadline of 9 s, on a clock that is 1% fast. */
    static final double MIN_CUTOVER_MILLIS = 9000 / 1.01;

    /** One way over a link, and a commit at each end. */
    static final double MAX_GAP_MILLIS = 20;

    static TaskSpec.Builder createCamera() {
        return createTask(TASK).setMemoryMib(12_288);
    }

    /** Returns a task that loads for 16.7 s, and prefills each turn for 113 ms. A turn begins every 31.8 s. */
    static TaskSpec.Builder createChat() {
        return createTask(TASK)
                .setKind(TaskKind.TASK_KIND_CHAT)
                .setModel("chat")
                .setMemoryMib(16_384);
    }

    static CitySite createColdSite(String id) {
        return createSiteWithPolicy(id, 1, NO_CACHE);
    }

    /** Starts the origin and the other sites, and runs the task at the origin until it is ready. */
    void startReadyTask(TaskSpec.Builder task, String... otherSites) {
        CityFixture.Builder builder = CityFixture.builder().addSite(createColdSite(ORIGIN));
        List.of(otherSites).forEach(site -> builder.addSite(createColdSite(site)));
        city = builder.startCity();
        assertPlaced(city.submitTask(ORIGIN, task), ORIGIN);
        awaitReady(TASK);
    }

    void failPreparations(String site, double delayMillis) {
        city.listNodes(site)
                .forEach(node -> node.getProcessModel().setPreparationFailures(_ -> Timing.fromMillis(delayMillis)));
    }

    /** Advances time until the task's execution with this index is ready, and returns the service gap before it. */
    double awaitGapMillis(int executionIndex, double timeoutMillis) {
        for (double endMillis = city.getTimeMillis() + timeoutMillis;
                city.getTimeMillis() < endMillis
                        && city.listExecutions(TASK).stream()
                                .skip(executionIndex)
                                .noneMatch(Execution::wasReady); ) {
            city.advanceMillis(200);
        }
        List<Execution> executions = city.listExecutions(TASK);
        assertThat(executions).hasSize(executionIndex + 1).last().matches(Execution::wasReady);
        return (executions.getLast().readyUs()
                        - executions.get(executionIndex - 1).stopUs())
                / 1000.0;
    }

    double getFirstStopMillis() {
        return city.listExecutions(TASK).getFirst().stopUs() / 1000.0;
    }

    /** Returns the task's events since its first readiness, each with the details of a preparation. */
    List<String> describeMoveEvents() {
        return sendRequest(ORIGIN, ClientRequest.newBuilder().setGetHistoryTaskId(TASK))
                .getEvents()
                .getEventsList()
                .stream()
                .dropWhile(event -> event.getKind() != EventKind.EVENT_KIND_READY)
                .skip(1)
                .map(AbstractCutoverTest::describeEvent)
                .toList();
    }

    private static String describeEvent(Event event) {
        var details = EventTable.parseDetails(event);
        return event.getKind().name().replace("EVENT_KIND_", "") + " " + details.getSite()
                + (details.getPreparing() ? " preparing" : "") + (details.getForced() ? " forced" : "");
    }
}
