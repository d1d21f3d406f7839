package io.edgebid.core.cache;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.proto.ModelServerLimits;
import io.edgebid.core.proto.Reservation;
import java.util.List;

/** Commits the weights of running tasks that were admitted without them: by release 0.3.0, or before their worker reported its servers. */
final class MissingWeights {
    private MissingWeights() {}

    /** {@code servers} are those that the machine's worker reports. */
    static void commitWeights(LeaderContext context, int machine, List<ModelServerLimits> servers) {
        if (servers.isEmpty()) {
            return;
        }
        for (Reservation reservation : context.getLedger().getReservations().listHostedOnMachine(machine)) {
            if (reservation.getExecutionId() == 0 || reservation.hasWeightsMib()) {
                continue;
            }
            for (ModelServerLimits server : servers) {
                if (server.getModel().equals(reservation.getSpec().getModel())) {
                    context.writeReservation(reservation.toBuilder().setWeightsMib(server.getWeightsMib()));
                    context.endTransaction();
                }
            }
        }
    }
}
