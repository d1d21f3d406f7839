package io.edgebid.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgebid.api.Sha256;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;

/**
 * The generated systemd unit beside a node's configuration file. It passes its own digest to the node, which can then
 * tell whether it was started by the latest one.
 */
public final class UnitFile {
    public static final String NAME = "edgebid.service";

    private static final String DIGEST_VARIABLE = "EDGEBID_UNIT_DIGEST";
    private static final String DIGEST_PREFIX = "Environment=" + DIGEST_VARIABLE + "=";

    private UnitFile() {}

    /** {@code unit} must end with its section {@code [Service]}. */
    public static String appendDigest(String unit) {
        return unit + DIGEST_PREFIX
                + HexFormat.of().formatHex(Sha256.createDigest().digest(unit.getBytes(UTF_8))) + "\n";
    }

    /** Returns an empty string if there is no unit or it has no digest. */
    public static String readDigest(Path configFile) throws IOException {
        Path file = configFile.resolveSibling(NAME);
        if (!Files.exists(file)) {
            return "";
        }
        return Files.readAllLines(file).stream()
                .filter(line -> line.startsWith(DIGEST_PREFIX))
                .map(line -> line.substring(DIGEST_PREFIX.length()))
                .findFirst()
                .orElse("");
    }

    /** Returns the digest of the unit that started this process or, without systemd, of the one that is on disk now. */
    public static String readRunningDigest(Path configFile, Map<String, String> environment) throws IOException {
        boolean startedBySystemd =
                Long.toString(ProcessHandle.current().pid()).equals(environment.get("SYSTEMD_EXEC_PID"));
        return environment.getOrDefault(DIGEST_VARIABLE, startedBySystemd ? "" : readDigest(configFile));
    }
}
