package io.edgebid.node.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.Failures;
import io.edgebid.api.json.InvalidInputException;
import io.edgebid.core.model.NodeId;
import io.edgebid.node.config.ResolvedConfig;
import io.edgebid.node.config.SecretFiles;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records a node's {@code data_directory} outside that directory. Otherwise a changed path would look like a replaced
 * disk, and a site whose nodes all restart with it would start empty.
 */
final class DataLocation {
    private static final Logger LOG = LoggerFactory.getLogger(DataLocation.class);

    private final ResolvedConfig config;
    private final Path file;

    /** Under systemd the configuration's directory is read-only, and the unit provides a state directory. */
    DataLocation(ResolvedConfig config, Map<String, String> environment) {
        NodeId id = config.settings().id();
        this.config = config;
        this.file = config.resolvePath(environment.getOrDefault("STATE_DIRECTORY", ""))
                .resolve(URLEncoder.encode(id.site(), UTF_8) + "." + id.index() + ".data-directory");
    }

    /** Refuses a new path while a previous one still has the data of {@code owner}. */
    void checkUnchanged(DataOwner owner) throws IOException {
        if (Files.exists(file)) {
            checkVacated(config.resolvePath(DataFiles.readText(file).strip()), owner);
        }
        for (String previous : requireNonNullElse(config.declared().previousDataDirectories(), List.<String>of())) {
            checkVacated(config.resolvePath(previous), owner);
        }
    }

    private void checkVacated(Path previous, DataOwner owner) throws IOException {
        Path current = config.resolvePath(config.declared().dataDirectory());
        if (owner.ownsDirectory(previous) && !(Files.exists(current) && Files.isSameFile(previous, current))) {
            throw new InvalidInputException(
                    config.file(),
                    "data_directory has changed to " + current + ", but this node's data is in " + previous
                            + ": move that directory to the new path, or delete it to start with an empty disk");
        }
    }

    void recordLocation() {
        try {
            SecretFiles.writePublic(file, config.declared().dataDirectory() + "\n");
        } catch (IOException e) {
            LOG.warn("a change of data_directory will not be detected: {}", Failures.describeFailure(e));
        }
    }
}
