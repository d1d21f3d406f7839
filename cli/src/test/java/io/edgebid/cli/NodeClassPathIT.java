package io.edgebid.cli;

import static io.edgebid.cli.CommandProcesses.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.ExitCodes;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The archive's node runs without the laboratory, and loads it only for a benchmark's configuration. */
@Timeout(120)
class NodeClassPathIT {
    @TempDir
    Path root;

    @AutoClose
    private InstalledCity city;

    @BeforeEach
    void unpackArchive() throws Exception {
        city = new InstalledCity(root, Path.of(System.getProperty("archive")));
    }

    @Test
    void hasOnlyTheModulesOfANode() throws Exception {
        URL[] classPath = {root.resolve("opt/edgebid-node.jar").toUri().toURL()};
        try (URLClassLoader loader = new URLClassLoader(classPath, /* parent= */ null)) {
            assertThat(Collections.list(loader.getResources("io/edgebid")))
                    .map(url -> url.getPath().replaceFirst(".*/lib/edgebid-(\\w+)-.*", "$1"))
                    .containsExactlyInAnyOrder("core", "api", "node");
            assertThat(loader.getResource("io/edgebid/lab")).isNull();
        }
    }

    @Test
    @Tag("slow")
    void loadsThePluginToWriteARunRecord() throws Exception {
        Process node = startRecordingNode();

        waitUntil("the node starts or exits", () -> !node.isAlive() || readLog().contains("node harbor/0 started"));
        assertThat(readLog()).contains("node harbor/0 started");
        assertThat(root.resolve("record/executions")).isNotEmptyDirectory();
    }

    @Test
    @Tag("slow")
    @Timeout(900)
    void startsWithTheCacheThatTuneHasBuilt() throws Exception {
        Path tuneLog = root.resolve("tune.log");
        assertThat(city.startLauncher(tuneLog, "tune").waitFor())
                .as(Files.readString(tuneLog))
                .isZero();
        assertThat(city.startLauncher(tuneLog, "tune").waitFor()).isZero();
        assertThat(Files.readString(tuneLog)).contains("up to date");

        Process node = startRecordingNode();

        waitUntil("the node starts or exits", () -> !node.isAlive() || readLog().contains("node harbor/0 started"));
        assertThat(Files.readString(Path.of("/proc/" + node.pid() + "/maps"))).contains("/opt/node-aot/");
    }

    @Test
    void rejectsARunRecordWithoutThePlugin() throws Exception {
        try (DirectoryStream<Path> jars = Files.newDirectoryStream(root.resolve("opt/lib"), "edgebid-lab-*")) {
            Files.delete(jars.iterator().next());
        }

        assertThat(startRecordingNode().waitFor()).isEqualTo(ExitCodes.INVALID_INPUT);
        assertThat(readLog()).contains("node.json", "require the edgebid-lab jar");
    }

    private Process startRecordingNode() throws IOException {
        Path files = Files.createDirectory(root.resolve("harbor"));
        SingleNodeFiles.writeFiles(files, "harbor", 0, null);
        return city.startLauncher(root.resolve("log"), "node", "--config=" + files.resolve("node.json"));
    }

    private String readLog() throws IOException {
        return Files.readString(root.resolve("log"));
    }
}
