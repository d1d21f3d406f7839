package io.edgebid.node.config;

import io.edgebid.api.HttpCalls;
import io.edgebid.api.json.Json;
import io.edgebid.node.config.ProcessExecutorConfig.Adapter;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the command of an adapter, which this release's JDK and jars run. A sandbox gets each path that it names. */
final class AdapterCommands {
    private static final String MAIN_CLASS = "io.edgebid.gateway.adapter.AdapterMain";

    private AdapterCommands() {}

    static List<String> createCommand(Adapter adapter, @Nullable HttpCalls calls) {
        Path javaHome = Path.of(System.getProperty("java.home"));
        return List.of(
                javaHome.resolve("bin/java").toString(),
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Xms16m",
                "-XX:-UsePerfData",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+DisplayVMOutputToStderr",
                "-Dio.netty.leakDetection.level=disabled",
                "--sun-misc-unsafe-memory-access=allow",
                "--enable-native-access=ALL-UNNAMED",
                // Nothing reads these. They name the directory in /etc to which a distribution's JDK links, and that of
                // the
                // jars, which a sandbox would not find in a class path that has spaces.
                "-DjdkSettings=" + findSettingsDirectory(javaHome),
                "-Djars=" + findJarDirectory(),
                "-cp",
                formatClassPath(),
                MAIN_CLASS,
                adapter.name().toLowerCase(Locale.ROOT),
                // Encoded, since its placeholders are not the node's.
                Base64.getUrlEncoder().encodeToString(calls == null ? new byte[1] : Json.toBytes(calls)),
                "{port}");
    }

    private static Path findSettingsDirectory(Path javaHome) {
        try {
            return javaHome.resolve("conf/security/java.security")
                    .toRealPath()
                    .resolve("../..")
                    .normalize();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Path findJarDirectory() {
        return Path.of(URI.create(AdapterCommands.class
                        .getProtectionDomain()
                        .getCodeSource()
                        .getLocation()
                        .toString()))
                .resolveSibling("");
    }

    /** An installed node does not have the adapters on its own class path. Their jar lies beside its own. */
    private static String formatClassPath() {
        Path jarDirectory = findJarDirectory();
        return Stream.concat(
                        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                                .map(Path::of),
                        Stream.of(jarDirectory, jarDirectory.resolve("*")))
                .map(path -> path.toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
