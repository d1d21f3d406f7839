package io.edgebid.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.ledger.EventTable;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.EventKind;
import io.edgebid.lab.simulation.SimulatedNode;
import org.junit.jupiter.api.Test;

class MoveEventTest extends AbstractCutoverTest {
    @Test
    void onlyTheRetryOfAPendingMoveIsAutomatic() {
        startReadyTask(createCamera(), HOST, SPARE);

        city.listNodes(city.offloadTask(ORIGIN, TASK).getSite()).forEach(SimulatedNode::cutPower);
        city.advanceMillis(15_000);

        assertThat(sendRequest(ORIGIN, ClientRequest.newBuilder().setGetHistoryTaskId(TASK))
                        .getEvents()
                        .getEventsList())
                .filteredOn(event -> event.getKind() == EventKind.EVENT_KIND_PLACED)
                .map(event -> EventTable.parseDetails(event).getMove().getAutomatic())
                .containsExactly(false, false, true);
    }
}
