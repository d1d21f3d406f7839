package io.edgebid.lab.cluster;

import io.edgebid.core.model.Directory;
import io.edgebid.core.model.NodeId;
import io.edgebid.node.replication.GroupSize;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The JVMs of a host's nodes: one for the initial voters, and one that starts faster for the other machines. */
record HostJvms(ClusterDirectory directory, Directory city, NodeJvm voterJvm, NodeJvm workerJvm) {
    boolean isVoter(NodeId node) {
        return GroupSize.listFirstVoters(city.getSite(node.site())).contains(node.index());
    }

    void writeOptionsFiles() throws IOException {
        voterJvm.writeOptionsFile(directory.getJvmOptionsFile());
        workerJvm.writeOptionsFile(directory.getWorkerOptionsFile());
    }

    List<String> createCommand(NodeId node) {
        Path configFile = directory.getConfigFile(node);
        return isVoter(node)
                ? voterJvm.createCommand(directory.getJvmOptionsFile(), configFile)
                : workerJvm.createCommand(directory.getWorkerOptionsFile(), configFile);
    }
}
