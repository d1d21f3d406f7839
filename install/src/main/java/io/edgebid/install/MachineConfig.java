package io.edgebid.install;

import io.edgebid.core.model.Machine;
import io.edgebid.node.config.ProcessExecutorConfig;
import org.jspecify.annotations.Nullable;

/** One machine of a {@link MachineEntry}. A null component is inherited from its site or city. */
public record MachineConfig(
        Machine capacity,
        NodeAddress address,
        @Nullable String configDirectory,
        @Nullable ProcessExecutorConfig processExecutor) {
    /** An installed machine is its own node. */
    public int index() {
        return capacity.node();
    }

    public String host() {
        return address.host();
    }
}
