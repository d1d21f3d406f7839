package io.edgebid.lab.simulation.random;

import io.edgebid.lab.simulation.SimulationListener;
import io.edgebid.lab.simulation.Transmission;
import java.util.function.Consumer;

/** A node survives a log that it cannot apply. All simulated nodes run one release, so here that shows a defect. */
final class WithdrawalCheck implements SimulationListener {
    private final Consumer<String> onFailure;
    private boolean reported;

    WithdrawalCheck(Consumer<String> onFailure) {
        this.onFailure = onFailure;
    }

    @Override
    public void onTransmissionEnded(Transmission transmission, boolean delivered) {
        if (!reported
                && transmission.frame().hasReplication()
                && transmission.parseReplication().getStatus().getWithdrawn()) {
            reported = true;
            onFailure.accept(transmission.sender() + " could not apply its site's log; the cause is logged");
        }
    }
}
