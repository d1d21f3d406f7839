package io.edgebid.node.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.edgebid.node.config.SecretFiles;
import io.edgebid.testing.Prerequisites;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
@Timeout(60)
class ProcessIsolationTest {
    private static final List<String> SECRET_FILES = List.of(
            "node/private-key.pem",
            "elsewhere/any-name",
            "work/city/secrets.json",
            "work/city/machines/a.1/private-key.pem",
            "work/runs/cluster/api-token",
            "work/client/tokens/a",
            "code/backup/secrets.json");
    private static final List<String> MARKER_FILES = List.of(
            "work/city/city.lock",
            "work/runs/cluster/cluster.lock",
            "work/client/authority.pem",
            "work/client/client.json");
    private static final List<String> MODEL_FILES =
            List.of("work/weights", "code/library", "models/weights", "environment/lib/library", "cache/weights");

    @TempDir
    Path directory;

    @BeforeAll
    static void checkPrerequisites() {
        Prerequisites.requireUserNamespaces();
    }

    @Test
    void taskReadsWhatItsModelNamesAndNoSecret() throws Exception {
        checkIsolation(directory);
    }

    /** A node that is not root confines its tasks by other means. */
    @Test
    void theSameHoldsForAnUnprivilegedNode() throws Exception {
        assumeTrue(Files.getAttribute(directory, "unix:uid").equals(0), "the other test covers this user");
        List<String> classPath = new ArrayList<>();
        for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
            if (Files.exists(Path.of(entry)) && !entry.isEmpty()) {
                classPath.add(directory + "/classes-" + classPath.size());
                runCommand("cp", "-r", entry, classPath.getLast());
            }
        }
        runCommand("chown", "-R", "4242:4242", directory.toString());

        runCommand(
                "setpriv",
                "--reuid=4242",
                "--regid=4242",
                "--clear-groups",
                "env",
                "PATH=/usr/bin:/bin",
                "LC_ALL=C.UTF-8",
                System.getProperty("java.home") + "/bin/java",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                String.join(File.pathSeparator, classPath),
                ProcessIsolationTest.class.getName(),
                directory.toString());
    }

    public static void main(String[] arguments) throws Exception {
        checkIsolation(Path.of(arguments[0]));
    }

    private static void checkIsolation(Path directory) throws Exception {
        for (String file : SECRET_FILES) {
            SecretFiles.writeSecret(createParent(directory.resolve(file)), "secret ");
        }
        for (String file : MARKER_FILES) {
            Files.createFile(createParent(directory.resolve(file)));
        }
        for (String file : MODEL_FILES) {
            Files.writeString(createParent(directory.resolve(file)), "model ");
        }
        Files.createSymbolicLink(directory.resolve("link"), directory.resolve("cache"));
        Path interpreter = Files.copy(
                Path.of("/bin/sh"),
                createParent(directory.resolve("runtime/bin/sh")),
                StandardCopyOption.COPY_ATTRIBUTES);
        Path interpreterLink =
                Files.createSymbolicLink(createParent(directory.resolve("environment/bin/sh")), interpreter);
        Path program = Files.writeString(
                directory.resolve("environment/bin/launcher"), "#!" + interpreterLink + "\n. \"$1\"\n");
        Files.setPosixFilePermissions(program, PosixFilePermissions.fromString("rwxr-xr-x"));
        Files.writeString(directory.resolve("code/task.sh"), """
                umount city; echo written > output; touch ../environment/new; cd ..
                text=$(cat %s %s link/weights late/any-name)
                sleep 600 & kill -STOP $!; echo edgebid:checkpoint $text $(mktemp >/dev/null && echo tmp)
                echo edgebid:ready; wait
                """.formatted(
                        String.join(" ", SECRET_FILES), String.join(" ", MODEL_FILES)));
        Map<String, ?> model = Map.of(
                "command", List.of(program.toString(), directory + "/code/task.sh"),
                "environment", Map.of("CACHE", directory + "/link"));
        Map<String, ?> config =
                Map.of("models", Map.of("*", model), "working_directory", "work", "shared_paths", List.of("models"));

        try (ProcessWorker worker = new ProcessWorker(directory, config)) {
            SecretFiles.writeSecret(createParent(directory.resolve("late/any-name")), "secret ");
            ProcessWorker.Task task = worker.startTask("model");
            task.waitUntilNotReady();
            task.stop();

            assertThat(task.waitForOutput()).isEqualTo("model ".repeat(MODEL_FILES.size() + 1) + "tmp");
            assertThat(directory.resolve("work/output")).hasContent("written");
            assertThat(directory.resolve("environment/new")).doesNotExist();
        }
    }

    private static Path createParent(Path file) throws IOException {
        Files.createDirectories(file.getParent());
        return file;
    }

    private static void runCommand(String... command) throws Exception {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        List<String> output = process.inputReader().lines().toList();
        assertThat(process.waitFor()).as("%s", output).isZero();
    }
}
