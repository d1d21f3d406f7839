package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.RequestError;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.lab.check.Checker;
import io.edgebid.lab.check.Rule;
import io.edgebid.lab.check.Violation;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.lab.simulation.StateRecorder;
import io.edgebid.lab.simulation.StateRecorder.RecordedExecution;
import io.edgebid.node.executor.SimulatedStates;
import java.util.List;
import org.junit.jupiter.api.AfterEach;

/** Tasks with {@code on_origin_unreachable: failover}, whose origin is "home" and whose witnesses are "a", "b" and "c". */
abstract class AbstractFailoverTest {
    static final List<String> WITNESSES = List.of("a", "b", "c");

    CityFixture city = startCity(CityFixture.builder(), SitePolicy.NONE);
    boolean rolledBack;

    @AfterEach
    void checkSafety() {
        // A site whose disks were rolled back reuses the log indexes by which the other rules read its ledger.
        assertThat(Checker.findViolations(city.getSimulation().createRecord(List.of())))
                .extracting(Violation::rule)
                .doesNotContain(Rule.OVERLAPPING_EXECUTIONS, Rule.FENCING_TOKEN_ORDER);
        if (!rolledBack) {
            city.assertSafety();
        }
    }

    /** The task "camera" must have restarted once, from a state that was at most 10 s old at {@code cutNanos}. */
    static void assertStateIsRecent(StateRecorder states, long cutNanos) {
        List<RecordedExecution> executions = states.listExecutions("camera");
        assertThat(executions).hasSize(2);
        ByteString oldest = executions.getFirst().getStateAt(cutNanos - Timing.fromMillis(10_000));
        assertThat(SimulatedStates.readResultCount(executions.getLast().getInitialState())
                        .orElse(0))
                .isGreaterThan(SimulatedStates.readResultCount(oldest).orElseThrow());
    }

    void cutPower(String site) {
        city.listNodes(site).forEach(SimulatedNode::cutPower);
    }

    RequestError getError(String site, ClientRequest.Builder request) {
        ClientReply reply = city.awaitReply(city.startRequest(site, request));
        assertThat(reply.hasError()).as("error in reply %s", reply).isTrue();
        return reply.getError();
    }

    String getPutError(String site, TaskSpec.Builder spec) {
        return getError(
                        site,
                        ClientRequest.newBuilder()
                                .setPutTask(SubmitTask.newBuilder().setSpec(spec)))
                .getDetail();
    }

    ClientReply askWitness(String witness, ClientRequest.Builder request) {
        return city.callSite(witness, request.setOrigin("home"));
    }

    static TaskSpec.Builder createFailoverTask(String id) {
        return createTask(id).setFailover(true);
    }

    static CityFixture startCity(CityFixture.Builder builder, SitePolicy policy) {
        CityFixture city = builder.addSite(CitySite.of("home", null, 1000, List.of(new MachineGroup(3, 4, 16_384)))
                        .withPolicy(policy.withFailoverWitnesses(WITNESSES)))
                .addSites("a", "b", "c", "d")
                .startCity();
        // A witness that has just started waits out the leases that it may have forgotten.
        city.advanceMillis(3500);
        return city;
    }
}
