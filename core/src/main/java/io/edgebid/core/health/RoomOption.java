package io.edgebid.core.health;

import io.edgebid.core.model.Resources;
import io.edgebid.core.proto.Reservation;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A machine, or devices of it, on which a task fits once {@code room} has grown to its size.
 *
 * @param deviceIds where slots must be freed, or empty if that does not matter
 * @param addedWeightsMib the weights of the server that the task would start, which {@code room} leaves free
 * @param fullServer the model server that one task must leave too, since it has {@code max_tasks}; or null
 */
public record RoomOption(
        int machine,
        List<String> deviceIds,
        Resources room,
        int addedWeightsMib,
        @Nullable Server fullServer) {
    public record Server(String model, List<String> deviceIds) {}

    public boolean isOnFullServer(Reservation reservation) {
        return reservation.getMachine() == machine
                && new Server(reservation.getSpec().getModel(), reservation.getDeviceIdsList()).equals(fullServer);
    }

    /** Returns whether {@code room} grows when the reservation ends. */
    public boolean isUsedBy(Reservation reservation) {
        return reservation.getMachine() == machine
                && (deviceIds.isEmpty() || !Collections.disjoint(deviceIds, reservation.getDeviceIdsList()));
    }
}
