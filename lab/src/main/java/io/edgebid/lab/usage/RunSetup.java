package io.edgebid.lab.usage;

import io.edgebid.core.model.NodeId;
import java.util.List;
import java.util.Map;

/**
 * The content of {@code usage/setup.json}: what the load driver knows about a run on real nodes.
 *
 * @param nodesByHost empty if all nodes ran on the driver's host
 * @param networkRttMs the round trip of the real network to the median host; 0 on one host
 * @param jvmOptions each distinct set that a node reported
 */
public record RunSetup(Map<String, List<NodeId>> nodesByHost, double networkRttMs, List<List<String>> jvmOptions) {
    public static final RunSetup NONE = new RunSetup(Map.of(), 0, List.of());
}
