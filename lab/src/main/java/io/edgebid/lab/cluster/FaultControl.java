package io.edgebid.lab.cluster;

import io.edgebid.core.model.NodeId;
import io.edgebid.lab.emulation.LinkFaults;
import io.edgebid.lab.replay.ReplayTarget.ProcessFault;
import java.io.IOException;
import java.util.List;

/** Applies faults to real nodes. Each method blocks until the change is in force. */
public interface FaultControl {
    /** Copies the disks of running {@code nodes} for {@link ProcessFault#RESTART_STALE}. */
    void saveDisks(List<NodeId> nodes) throws IOException, InterruptedException;

    /** A restart returns once the processes exist, before they are ready. */
    void applyProcessFault(ProcessFault fault, List<NodeId> nodes) throws IOException, InterruptedException;

    void applyLinkFaults(LinkFaults faults);
}
