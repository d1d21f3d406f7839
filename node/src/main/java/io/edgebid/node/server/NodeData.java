package io.edgebid.node.server;

import io.edgebid.node.config.ResolvedConfig;
import io.edgebid.node.config.UnitFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A node's data directory, for the commands that use it from outside the node's process. */
public final class NodeData {
    /** The subdirectory with the replicated log. */
    public static final String LOG_DIRECTORY_NAME = "raft";

    /** If this file exists at a start, the log is a backup from which the site is to continue. */
    public static final String RESTORED_FILE_NAME = "restored";

    private final ResolvedConfig config;
    private final DataOwner owner;

    public NodeData(Path configFile) throws IOException {
        this.config = ResolvedConfig.load(configFile);
        this.owner = LoadedConfig.load(config, UnitFile.readDigest(configFile)).toDataOwner();
    }

    public ResolvedConfig getConfig() {
        return config;
    }

    public Path getDirectory() {
        return config.resolvePath(config.declared().dataDirectory());
    }

    /** Returns the ids of the authorities that the node trusts. Data belongs to the city if it shares one. */
    public List<String> listCityIds() {
        return owner.cityIds();
    }

    /** Returns whether the directory has the data of this node and city. */
    public boolean isOwned() throws IOException {
        return owner.ownsDirectory(getDirectory());
    }

    /** Creates the directory if needed, and keeps the node from starting. Refuses if it runs, or the data is another's. */
    public Closeable lockDirectory() throws IOException {
        return new DataDirectory(getDirectory(), owner);
    }
}
