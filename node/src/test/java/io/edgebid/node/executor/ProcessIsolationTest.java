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
import java.util.UUID;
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
            "code/secrets.json",
            "code/clients/operator/tokens/a",
            "code/a/b/c/d/e/secrets.json");
    private static final List<String> LATE_SECRET_FILES =
            List.of("late/any-name", "work/late/secrets.json", "work/late-cluster/api-token");
    private static final List<String> MARKER_FILES = List.of(
            "work/city/city.lock",
            "work/runs/cluster/cluster.lock",
            "work/client/authority.pem",
            "work/client/client.json",
            "code/city.lock",
            "code/clients/operator/authority.pem",
            "code/clients/operator/client.json");
    private static final List<String> MODEL_FILES = List.of(
            "work/weights",
            "code/library",
            "models/weights",
            "environment/lib/library",
            "cache/weights",
            "activated/lib/library");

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

    @Test
    void taskWritesWhereItsModelPoints() throws Exception {
        checkWrites(directory);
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
                "-Duser.home=" + directory + "/home",
                "-cp",
                String.join(File.pathSeparator, classPath),
                ProcessIsolationTest.class.getName(),
                directory.toString());
    }

    public static void main(String[] arguments) throws Exception {
        checkIsolation(Files.createDirectory(Path.of(arguments[0], "isolation")));
        checkWrites(Files.createDirectory(Path.of(arguments[0], "writes")));
        checkHome(Files.createDirectory(Path.of(System.getProperty("user.home"))));
    }

    private static void checkWrites(Path directory) throws Exception {
        // Everyone may read these directories, and only their owner may write.
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
        for (String name : List.of("logs", "state", "other-user")) {
            Files.createDirectory(directory.resolve(name));
        }
        if (TaskUser.isSeparate()) {
            Files.setAttribute(directory.resolve("other-user"), "unix:uid", 4242);
        }
        Path temporaryFile = Path.of("/tmp", "edgebid-" + UUID.randomUUID());
        Path program = Files.writeString(createParent(directory.resolve("code/task")), """
                #!/bin/sh
                for file in "$0.pid" "${1#--log=}" "$2" "$STATE"; do mkdir -p "${file%/*}"; echo written > "$file"; done
                """);
        Files.setPosixFilePermissions(program, PosixFilePermissions.fromString("rwxr-xr-x"));
        Map<String, ?> model = Map.of(
                "command", List.of(program.toString(), "--log=" + directory + "/logs/a b", directory + "/other-user/a"),
                "environment", Map.of("STATE", directory + "/state/{fencing_token}/a"));

        runModel(directory, model);
        runModel(directory, Map.of("command", ProcessWorker.createShellCommand("echo written > " + temporaryFile)));

        for (String file : List.of("code/task.pid", "logs/a b", "other-user/a", "state/0/a")) {
            assertThat(directory.resolve(file)).hasContent("written");
        }
        assertThat(Files.deleteIfExists(temporaryFile)).isTrue();
    }

    private static void checkHome(Path home) throws Exception {
        SecretFiles.writeSecret(createParent(home.resolve(".ssh/key")), "secret");
        Files.writeString(home.resolve("library"), "library");
        Path script = Files.writeString(home.resolve("task.sh"), "cd ${0%/*}; cat library .ssh/key > output");

        runModel(home, Map.of("command", List.of("sh", script.toString())));

        assertThat(home.resolve("output")).hasContent("library");
    }

    private static void runModel(Path directory, Map<String, ?> model) throws Exception {
        try (ProcessWorker worker = new ProcessWorker(directory, Map.of("models", Map.of("*", model)))) {
            worker.startTask("model").waitUntilEnded();
        }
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
        Path activation = Files.createFile(createParent(directory.resolve("activated/bin/activate")));
        Path program = Files.writeString(
                directory.resolve("environment/bin/launcher"),
                "#!%s\n. %s\n. \"$1\"\n".formatted(interpreterLink, activation));
        Files.setPosixFilePermissions(program, PosixFilePermissions.fromString("rwxr-xr-x"));
        Files.writeString(directory.resolve("code/task.sh"), """
                umount city; echo written > output; touch ../environment/new; cd ..
                echo edgebid:ready; until [ -e work/continue ]; do sleep 0.05; done
                while [ -s work/late/secrets.json ] || [ -e work/late-cluster/api-token ]; do sleep 0.05; done
                text=$(cat %s %s link/weights %s)
                echo edgebid:checkpoint $text $(mktemp >/dev/null && echo tmp)
                kill -STOP $$
                """.formatted(
                String.join(" ", SECRET_FILES), String.join(" ", MODEL_FILES), String.join(" ", LATE_SECRET_FILES)));
        Map<String, ?> model = Map.of(
                "command", List.of(program.toString(), directory + "/code/task.sh"),
                "environment", Map.of("CACHE", directory + "/link"));
        Map<String, ?> config =
                Map.of("models", Map.of("*", model), "working_directory", "work", "shared_paths", List.of("models"));

        try (ProcessWorker worker = new ProcessWorker(directory, config)) {
            ProcessWorker.Task task = worker.startTask("model");
            task.waitUntilReady();
            for (String file : LATE_SECRET_FILES) {
                SecretFiles.writeSecret(createParent(directory.resolve(file)), "secret ");
            }
            Files.createFile(directory.resolve("work/late-cluster/cluster.lock"));
            Files.createFile(directory.resolve("work/continue"));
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
