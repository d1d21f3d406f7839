package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A shutdown that ends a site's quorum moves no task to a machine whose lease ends with that quorum. */
class QuorumShutdownTest extends AbstractCheckpointTest {
    /** The leader is the first. */
    private List<SimulatedNode> voters = List.of();

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void taskKeepsItsFinalStateBesideADeadVoter(int voterIndex) {
        startTaskOnVoter(3, voterIndex);
        voters.getLast().cutPower();
        city.advanceMillis(4000);

        shutDown(voters.get(voterIndex));

        assertTaskContinuesAfterRestart();
    }

    @ParameterizedTest
    @CsvSource({"3, 0, 1", "3, 0, 2", "3, 1, 0", "3, 2, 0", "3, 1, 2", "4, 0, 1", "4, 1, 0", "4, 1, 2"})
    void taskKeepsItsFinalStateWhenTwoVotersShutDown(int nodeCount, int voterIndex, int otherVoterIndex) {
        startTaskOnVoter(nodeCount, voterIndex);

        voters.get(otherVoterIndex).shutDown();
        shutDown(voters.get(voterIndex));

        assertTaskContinuesAfterRestart();
    }

    /** The other machines of a site of five keep their fallback leases. */
    @ParameterizedTest
    @CsvSource({"3, 0, 0", "3, 1, 1", "4, 0, 0", "5, 0, 1", "5, 1, 2"})
    void taskMovesToAMachineThatKeepsALease(int nodeCount, int firstVoterIndex, int lastVoterIndex) {
        startTaskOnVoter(nodeCount, firstVoterIndex);

        voters.subList(firstVoterIndex, lastVoterIndex + 1).forEach(SimulatedNode::shutDown);
        city.advanceMillis(10_000);

        assertThat(city.listExecutions(TASK)).hasSize(2);
        assertThat(city.listRunningSites(TASK)).containsExactly(ORIGIN);
        assertNoStateLost(TASK);
    }

    /** Fallback leases cover no guest. */
    @ParameterizedTest
    @CsvSource({"0, 1", "1, 0", "1, 2"})
    void guestKeepsItsFinalStateWhenTwoVotersOfFiveNodesShutDown(int voterIndex, int otherVoterIndex) {
        stateSize = 100;
        startCity(CityFixture.builder().addSite(ORIGIN, 3, 4).addSite(HOST, 5, 4));
        voters = listVoters(HOST);
        int machine = city.listNodes(HOST).indexOf(voters.get(voterIndex));
        SubmitTask.Builder submission =
                SubmitTask.newBuilder().setSpec(createTask(TASK)).setHost(HOST).setMachine(machine);
        assertPlaced(
                sendRequest(ORIGIN, ClientRequest.newBuilder().setSubmit(submission))
                        .getAnswer(),
                HOST);
        city.advanceMillis(6000);

        voters.get(otherVoterIndex).shutDown();
        shutDown(voters.get(voterIndex));

        assertTaskContinuesAfterRestart();
    }

    private List<SimulatedNode> listVoters(String site) {
        return city.listNodes(site).stream()
                .filter(node -> node.getStatus().voter())
                .sorted(Comparator.comparing(node -> !node.getStatus().leader()))
                .toList();
    }

    private void startTaskOnVoter(int nodeCount, int voterIndex) {
        stateSize = 100;
        startCity(CityFixture.builder().addSite(ORIGIN, nodeCount, 4));
        voters = listVoters(ORIGIN);
        int machine = city.listNodes(ORIGIN).indexOf(voters.get(voterIndex));
        assertPlaced(city.submitPinnedTask(ORIGIN, createTask(TASK), machine), ORIGIN);
        city.advanceMillis(6000);
    }

    private void assertTaskContinuesAfterRestart() {
        city.advanceMillis(8000);
        voters.stream().filter(node -> !node.isAlive()).forEach(node -> node.restart(DiskState.INTACT));
        city.advanceMillis(10_000);

        assertThat(city.listExecutions(TASK)).extracting(Execution::stopReason).doesNotContain(Reason.LEASE_EXPIRED);
        assertNoStateLost(TASK);
        assertThat(city.listRunningSites(TASK)).containsExactly(ORIGIN);
    }
}
