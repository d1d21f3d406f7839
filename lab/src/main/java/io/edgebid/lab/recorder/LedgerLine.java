package io.edgebid.lab.recorder;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.edgebid.core.ledger.CapacityChange;
import io.edgebid.core.proto.DeviceClaim;
import io.edgebid.core.proto.MoveCause;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link CapacityChange}, with the time at which a replica applied it.
 *
 * @param id the reservation, as a string because 64 bits do not fit a JSON number
 * @param machine null for forwarding uplink
 * @param devices null unless the machine lists its devices and the task has slots
 * @param server null unless the task runs in a model server with weights
 * @param deviceMemory null unless the task or its model needs any
 */
public record LedgerLine(
        long timeUs,
        long logIndex,
        CapacityChange.Kind event,
        String id,
        String task,
        @Nullable String origin,
        @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable Integer machine,
        long acceleratorSlots,
        long memoryMib,
        long uplinkMbps,
        @Nullable Cause cause,
        @Nullable List<String> devices,
        @Nullable Server server,
        @Nullable DeviceMemory deviceMemory) {
    /** The weights take memory once for all reservations of the model on the same machine and devices. */
    public record Server(String model, int weightsMib) {}

    /** {@code serverMib} counts once, as the weights do. */
    public record DeviceMemory(String model, int taskMib, int serverMib) {
        static @Nullable DeviceMemory of(CapacityChange change) {
            DeviceClaim claim = change.deviceClaim();
            return claim.getMemoryMib() == 0 && claim.getServerMemoryMib() == 0
                    ? null
                    : new DeviceMemory(change.model(), claim.getMemoryMib(), claim.getServerMemoryMib());
        }
    }

    public List<String> listDevices() {
        return devices == null ? List.of() : devices;
    }

    /** Why the task got this reservation. The constants are those of {@link MoveCause}. */
    public enum Cause {
        SUBMISSION,
        OFFLOAD,
        RECALL,
        WATERMARK,
        MAKE_ROOM,
        RETURN,
        DRAIN,
        LATENCY,
        RECOVERY,
        FAILURE,
        UPDATE,
        UNSPECIFIED;

        static Cause of(MoveCause cause) {
            return valueOf(cause.name().substring("MOVE_CAUSE_".length()));
        }
    }
}
