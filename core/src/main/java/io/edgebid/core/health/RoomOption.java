package io.edgebid.core.health;

import io.edgebid.core.model.Resources;
import io.edgebid.core.proto.Reservation;
import java.util.Collections;
import java.util.List;

/**
 * A machine, or devices of it, on which a task fits once {@code room} has grown to its size.
 *
 * @param deviceIds where slots must be freed, or empty if that does not matter
 * @param addedWeightsMib the weights of the server that the task would start, which {@code room} leaves free
 * @param server the model server that the task would join or start, if its model has servers
 * @param serverFull one task must leave that server too, since it has {@code max_tasks}
 */
public record RoomOption(
        int machine, List<String> deviceIds, Resources room, int addedWeightsMib, Server server, boolean serverFull) {
    public record Server(String model, List<String> deviceIds) {}

    public boolean isOnServer(Reservation reservation) {
        return reservation.getMachine() == machine
                && new Server(reservation.getSpec().getModel(), reservation.getDeviceIdsList()).equals(server);
    }

    /** Returns whether {@code room} grows when the reservation ends. */
    public boolean isUsedBy(Reservation reservation) {
        return reservation.getMachine() == machine
                && (deviceIds.isEmpty() || !Collections.disjoint(deviceIds, reservation.getDeviceIdsList()));
    }
}
