package io.edgebid.lab.replay;

import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.NodeId;
import java.util.List;
import java.util.stream.IntStream;

/** Maps a process to its machines. */
public final class NodeMachines {
    private NodeMachines() {}

    /** Returns the indexes of the machines that {@code node} runs, in ascending order. */
    public static List<Integer> listMachines(Directory directory, NodeId node) {
        List<Machine> machines = directory.getSite(node.site()).machines();
        return IntStream.range(0, machines.size())
                .filter(index -> machines.get(index).node() == node.index())
                .boxed()
                .toList();
    }
}
