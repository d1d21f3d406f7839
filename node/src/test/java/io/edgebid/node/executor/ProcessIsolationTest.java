package io.edgebid.node.executor;

import static io.edgebid.node.executor.ProcessWorker.createShellCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.edgebid.api.json.Json;
import io.edgebid.core.proto.Assignment;
import io.edgebid.node.config.ProcessExecutorConfig;
import io.edgebid.node.config.SecretFiles;
import io.edgebid.node.executor.driver.SandboxDriver;
import io.edgebid.node.executor.driver.TaskDriver;
import io.edgebid.node.executor.driver.TaskHandle;
import io.edgebid.node.executor.fencing.Watchdog;
import io.edgebid.node.executor.resource.ProcessLimits;
import io.edgebid.node.executor.sandbox.Namespaces;
import io.edgebid.node.executor.sandbox.TaskFileSystem;
import io.edgebid.node.executor.sandbox.TaskUser;
import io.edgebid.testing.Prerequisites;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each task runs the script in its parameters, so the script's paths are not part of the configuration. */
@EnabledOnOs(OS.LINUX)
@Timeout(60)
class ProcessIsolationTest {
    private static final String RUN_PARAMETERS = "eval \"$(cut -d '\"' -f 16)\"";
    private static final int OTHER_UID = 4242;

    @TempDir
    Path directory;

    @BeforeAll
    static void checkPrerequisites() {
        Prerequisites.requireUserNamespaces();
    }

    @Test
    void taskOnlyReadsWhatItsModelNames() throws Exception {
        writeFiles("code/camera.py", "code/other", "log/x.log", "log/auth.log", "data set/a", "other-model/weights");
        writeFiles("alice/model.bin", "alice/.ssh/key", "home/.ssh/key");
        if (TaskUser.isSeparate()) {
            runCommand("chown", "-R", Integer.toString(OTHER_UID), directory + "/alice");
        }
        Map<String, ?> models = Map.of(
                "*",
                createModel(
                        Map.of("MODEL", directory + "/alice/model.bin", "HOME", directory + "/home"),
                        directory + "/code/camera.py",
                        "--log=" + directory + "/log/x.log",
                        directory + "/data set"),
                "other",
                createModel(Map.of("MODEL", directory + "/other-model")));

        try (ProcessWorker worker = new ProcessWorker(directory, Map.of("models", models))) {
            assertThat(runScript(worker, "cat */* */.ssh/key"))
                    .isEqualTo("alice/model.bin code/camera.py data set/a log/x.log");
            assertThat(runScript(worker, "find code/* log/* alice/* data* / /etc /usr ~ -maxdepth 0 -writable"))
                    .isEqualTo(directory + "/home");
        }
    }

    @Test
    void writesToSharedPathsReachTheHostWhateverTheirNames() throws Exception {
        writeFiles("work/input", "cache/input");
        Map<String, ?> settings = Map.of("working_directory", "work", "shared_paths", List.of("cache"));

        try (ProcessWorker worker = createWorker(settings, Map.of())) {
            runScript(worker, "for name in work cache; do cat $name/input > $name/secrets.json; done");
        }
        try (ProcessWorker worker = createWorker(settings, Map.of())) {
            runScript(worker, "for name in work cache; do echo again >> $name/secrets.json; done");
        }

        assertThat(directory.resolve("work/secrets.json")).hasContent("work/input\nagain");
        assertThat(directory.resolve("cache/secrets.json")).hasContent("cache/input\nagain");
    }

    @Test
    void taskHasALowerPriorityThanItsNode() throws Exception {
        int nodeNiceness = Integer.parseInt(runCommand("nice").getFirst());

        try (ProcessWorker worker = createWorker(Map.of(), Map.of())) {
            assertThat(Integer.parseInt(runScript(worker, "nice"))).isEqualTo(Math.min(19, nodeNiceness + 10));
            if (TaskUser.isSeparate() && Files.exists(Path.of("/proc/self/autogroup"))) {
                assertThat(runScript(worker, "cat /proc/self/autogroup")).endsWith(" nice 10");
            }
        }
    }

    /** The kernel allows all unprivileged users together one such write in 100 ms, so its effect cannot be asserted. */
    @Test
    void unprivilegedNodeLowersOnlyTheSessionOfTheCommand() throws Exception {
        assertThat(Namespaces.wrapCommand(List.of("true"), Map.of()))
                .filteredOn(word -> word.contains("/autogroup"))
                .hasSize(TaskUser.isSeparate() ? 0 : 1);
    }

    @Test
    void taskHasNoPrivilegeAndNoDescriptorOrMountOfItsNode() throws Exception {
        try (ProcessWorker worker = createWorker(Map.of(), Map.of())) {
            assertThat(runScript(worker, "grep -E '^(Cap(Inh|Prm|Eff|Amb)|NoNewPrivs|SigBlk)' /proc/self/status"))
                    .isEqualTo("SigBlk: Z CapInh: Z CapPrm: Z CapEff: Z CapAmb: Z NoNewPrivs: 1"
                            .replace("Z", "0".repeat(16)));
            assertThat(runScript(worker, "grep ^Uid /proc/self/status")).matches("Uid: ([1-9]\\d*) \\1 \\1 \\1");
            // The script has opened 3, and ls has opened 4.
            assertThat(runScript(worker, "ls /proc/self/fd")).isEqualTo("0 1 2 3 4");
            assertThat(runScript(worker, "echo none; readlink /proc/1/root /proc/1/fd/0"))
                    .isEqualTo("none");
            assertThat(runScript(
                            worker,
                            "echo none; grep -v nosuid /proc/mounts; grep -E '^[^ ]+ /(usr)? [^ ]+ rw' /proc/mounts"))
                    .isEqualTo("none");
            assertThat(runScript(
                            worker, "echo none; find /proc/sys/kernel/core_pattern /sys/kernel -maxdepth 1 -writable"))
                    .isEqualTo("none");
        }
    }

    @Test
    void privateDirectoriesEndWithTheirTask() throws Exception {
        List<Path> files = Stream.of("/tmp", "/var/tmp", "/dev/shm")
                .map(parent -> Path.of(parent, "edgebid-" + UUID.randomUUID()))
                .toList();
        String names = "%s %s %s $start/output".formatted(files.toArray());

        try (ProcessWorker worker = createWorker(Map.of(), Map.of())) {
            assertThat(runScript(worker, "echo written | tee %1$s > /dev/null; cat %1$s".formatted(names)))
                    .isEqualTo("written written written written");
            assertThat(runScript(worker, "echo none; cat " + names)).isEqualTo("none");
            assertThat(files).noneMatch(Files::exists);
        } finally {
            files.forEach(file -> file.toFile().delete());
        }
    }

    @Test
    void relativeScriptRunsInAPrivateCopyOfItsDirectory() throws Exception {
        writeFiles("code/other");
        writeProgram("code/task.sh", "echo written > output; echo edgebid:checkpoint *");
        Map<String, ?> model = Map.of("command", createShellCommand("sh task.sh; exit $?"));

        try (ProcessWorker worker =
                new ProcessWorker(directory, Map.of("models", Map.of("*", model), "private_directory", "code"))) {
            assertThat(worker.startTask("model").waitForOutput()).isEqualTo("output task.sh");
        }
        assertThat(directory.resolve("code/output")).doesNotExist();
    }

    @Test
    void eachStartResolvesSymbolicLinks() throws Exception {
        writeFiles("models/v1/weights", "models/v2/weights", "state/v1/input", "state/v2/input");
        Map<String, ?> settings = Map.of("shared_paths", List.of("state/current"));
        createLink("models/current", "v1");
        createLink("state/current", "v1");

        try (ProcessWorker worker = createWorker(settings, Map.of("MODEL", directory + "/models/current"))) {
            assertThat(runScript(worker, "cat */current/*")).isEqualTo("models/v1/weights state/v1/input");
            createLink("models/current", "v2");
            createLink("state/current", "v2");

            assertThat(runScript(worker, "cat */current/* */v1/*")).isEqualTo("models/v2/weights state/v2/input");
        }
    }

    @Test
    void linkOrScriptInAWritablePathSharesNothingMore() throws Exception {
        writeFiles("work/model/a", "work/cache/a", "unlisted/lib/a");
        writeProgram("unlisted/bin/tool", "");
        Map<String, ?> settings = Map.of("working_directory", "work", "shared_paths", List.of("work/cache"));
        Map<String, String> environment = Map.of("MODEL", directory + "/work/model", "SCRIPT", "./script");

        try (ProcessWorker worker = createWorker(settings, environment)) {
            String script = "cd work; rm -r model cache; ln -s ../unlisted model; ln -s ../unlisted cache;"
                    + " echo '#!%s/unlisted/bin/tool' > script; chmod +x script; ls".formatted(directory);
            assertThat(runScript(worker, script)).isEqualTo("cache model script");

            assertThat(runScript(worker, "ls; cat unlisted/lib/a work/*/lib/a")).isEqualTo("work");
        }
    }

    @Test
    void nodeFilesBelowAReadOnlyPathStayHiddenWhenReplaced() throws Exception {
        writeFiles("node/key", "models/weights");
        Files.createDirectory(directory.resolve("signals"));

        try (ProcessWorker worker = createWorker(Map.of(), Map.of("ROOT", directory.toString()))) {
            ProcessWorker.Task running = startScript(
                    worker, "echo edgebid:ready >&3; until [ -e signals/go ]; do sleep 0.02; done; cat */key models/*");
            running.waitUntilReady();
            replaceDirectory("node");
            writeFiles("signals/go");

            assertThat(running.waitForOutput()).isEqualTo("models/weights");
            assertThat(runScript(worker, "cat */key models/*")).isEqualTo("models/weights");
        }
    }

    @Test
    void nodeFilesBelowAWritablePathStayHiddenWhenReplaced() throws Exception {
        writeFiles("node/key", "etc/cameras/key", "etc/app/settings");
        Map<String, Object> model = new HashMap<>(createModel(Map.of()));
        model.put("secret_directory", "etc/cameras");
        Map<String, ?> config = Map.of("models", Map.of("*", model), "working_directory", ".");
        String readFiles = "cat */key */*/key etc/app/*";

        try (ProcessWorker worker = new ProcessWorker(directory, config)) {
            ProcessWorker.Task running = startScript(
                    worker,
                    "mv etc moved; mv node moved; echo edgebid:ready >&3; until [ -e go ]; do sleep 0.02; done;"
                            + " echo written > etc/app/output; " + readFiles);
            running.waitUntilReady();
            replaceDirectory("etc/cameras");
            writeFiles("go");
            assertThat(running.waitForOutput()).isEqualTo("written etc/app/settings");

            // No mount outlasts the replacement of a direct child, so the task must end.
            ProcessWorker.Task exposed = startScript(worker, "echo edgebid:ready >&3; sleep 600");
            exposed.waitUntilReady();
            replaceDirectory("node");
            exposed.waitUntilEnded();

            assertThat(runScript(worker, readFiles)).isEqualTo("written etc/app/settings");
        }
    }

    @Test
    void secretDirectoryStaysHiddenWhenItsLinkIsReplaced() throws Exception {
        writeFiles("node/key", "shared/vault/first/key");
        createLink("cameras", directory + "/shared/vault/first");
        Map<String, Object> model = new HashMap<>(createModel(Map.of()));
        model.put("secret_directory", "cameras");
        Map<String, ?> config = Map.of("models", Map.of("*", model), "working_directory", "shared");

        try (ProcessWorker worker = new ProcessWorker(directory, config)) {
            ProcessWorker.Task covered = startScript(
                    worker,
                    "cd shared; echo edgebid:ready >&3; until [ -e go ]; do sleep 0.02; done; sleep 2; echo vault/*");
            covered.waitUntilReady();
            relinkSecrets("shared/vault/second");
            writeFiles("shared/go");
            assertThat(covered.waitForOutput()).isEqualTo("vault/first");

            ProcessWorker.Task exposed = startScript(worker, "echo edgebid:ready >&3; sleep 600");
            exposed.waitUntilReady();
            relinkSecrets("shared/third");
            exposed.waitUntilEnded();

            assertThat(runScript(worker, "cat shared/*/key shared/*/*/key")).isEmpty();
        }
    }

    /** Without the monitor, as in the second before its next poll. */
    @Test
    @ExpectedToFail(
            value = "Known issue: a shared path takes new files, so it shows a new directory",
            withExceptions = AssertionError.class)
    void replacedSecretDirectoryInASharedPathIsNeverVisible() throws Exception {
        writeFiles("node/key", "shared/vault/key");
        Map<String, Object> model = new HashMap<>(createModel(Map.of()));
        model.put("secret_directory", "shared/vault");
        ProcessExecutorConfig config = Json.parse(
                Json.toBytes(Map.of("models", Map.of("*", model), "working_directory", "shared")),
                ProcessExecutorConfig.class,
                "config");

        try (Watchdog watchdog = new Watchdog(System::nanoTime);
                TaskFileSystem fileSystem = new TaskFileSystem(config, directory, List.of(directory.resolve("node")))) {
            watchdog.start();
            TaskHandle task = new SandboxDriver(SandboxDriver.createHostPlanner(fileSystem))
                    .startTask(
                            watchdog.armTimer(),
                            new TaskDriver.TaskConfig(
                                    createShellCommand("echo started; read -r _; cat vault/key"),
                                    Map.of(),
                                    new ProcessLimits(0, 0)));
            BufferedReader output = new BufferedReader(new InputStreamReader(task.getStandardOutput(), UTF_8));
            task.releaseTask();
            Objects.requireNonNull(output.readLine(), "the task did not start");
            replaceDirectory("shared/vault");
            task.getStandardInput().close();
            task.waitForTask().join();
            task.destroyTask();

            assertThat(output.lines()).isEmpty();
        }
    }

    @Test
    void privateDirectoriesTogetherHoldAtMostTheDeclaredMemory() throws Exception {
        String script =
                "for path in /tmp /var/tmp /dev/shm $HOME; do head -c 30M /dev/zero > $path/data && echo written || echo full; done";

        try (ProcessWorker worker = createWorker(Map.of(), Map.of("HOME", "/home/task"))) {
            assertThat(runScript(worker, script)).isEqualTo("written written full full");

            Assignment.Builder assignment =
                    ProcessWorker.createAssignment("model", "echo edgebid:checkpoint $(%s)".formatted(script), 60_000);
            assignment.getSpecBuilder().setMemoryMib(100);
            assertThat(worker.startTask(assignment).waitForOutput()).isEqualTo("written written written full");
        }
    }

    private void relinkSecrets(String target) throws IOException {
        writeFiles(target + "/key");
        Files.delete(directory.resolve("cameras"));
        createLink("cameras", directory + "/" + target);
    }

    @Test
    void scriptFindsItsVirtualEnvironmentAndBaseInterpreter() throws Exception {
        writeFiles("home/.pyenv/3/lib/library", "home/.ssh/key", "venv/lib/package");
        writeProgram("home/.pyenv/3/bin/python3", "#!/bin/sh\n" + RUN_PARAMETERS);
        Files.writeString(directory.resolve("venv/pyvenv.cfg"), "home = " + directory + "/home/.pyenv/3/bin\n");
        createLink("venv/bin/python", directory + "/home/.pyenv/3/bin/python3");
        writeProgram("code/task", "#!" + directory + "/venv/bin/python");
        List<Map<String, ?>> models = List.of(
                Map.of("command", List.of(directory + "/code/task")),
                createModel(Map.of("VIRTUAL_ENV", directory + "/venv")),
                createModel(Map.of("PATH", directory + "/venv/bin:/usr/bin:/bin")));
        Map<String, ?> config = Map.of("models", Map.of("0", models.get(0), "1", models.get(1), "2", models.get(2)));

        try (ProcessWorker worker = new ProcessWorker(directory, config)) {
            for (String model : List.of("0", "1", "2")) {
                assertThat(startScript(worker, model, "cat home/.pyenv/3/lib/* home/.ssh/key venv/lib/*")
                                .waitForOutput())
                        .as("model %s", model)
                        .isEqualTo("home/.pyenv/3/lib/library venv/lib/package");
            }
        }
    }

    @Test
    void environmentReachesOnlyTheCommand() throws Exception {
        String text = "a 'b' \"c\" $d \\e #f";
        Files.createDirectory(directory.resolve("work"));
        // With LD_DEBUG_OUTPUT, each program that is loaded writes a file.
        Map<String, ?> model = Map.of(
                "command", createShellCommand("printf 'edgebid:checkpoint %s %s\\n' \"$TEXT\" ${EMPTY+set}"),
                "environment",
                        Map.of(
                                "TEXT",
                                text,
                                "EMPTY",
                                "",
                                "LD_DEBUG",
                                "libs",
                                "LD_DEBUG_OUTPUT",
                                directory + "/work/log"));

        try (ProcessWorker worker =
                new ProcessWorker(directory, Map.of("models", Map.of("*", model), "working_directory", "work"))) {
            assertThat(worker.startTask("model").waitForOutput()).isEqualTo(text + " set");
        }
        assertThat(directory.resolve("work").toFile().listFiles())
                .singleElement()
                .satisfies(log -> assertThat(Files.readAllLines(log.toPath()))
                        .filteredOn(line -> line.contains("transferring control"))
                        .singleElement()
                        .asString()
                        .endsWith(" sh"));
    }

    @Test
    void systemFilesWorkAsOnTheHost() throws Exception {
        String script = "getent hosts localhost; date +%Z; cat /etc/resolv.conf /etc/ssl/certs/*.crt | cksum;"
                + " ls /dev /sys/class | cksum; head -c 1 /dev/urandom | wc -c; awk 'BEGIN { print 1 }'";
        List<String> expected =
                runCommand("env", "-u", "TZ", "LC_ALL=C", "sh", "-c", "echo $( (%s) 2>/dev/null)".formatted(script));

        try (ProcessWorker worker = createWorker(Map.of(), Map.of())) {
            assertThat(runScript(worker, script)).isEqualTo(expected.getFirst());
        }
    }

    @Test
    void failureHasTheLastErrorLineWithoutParametersOrSecrets() throws Exception {
        writeFiles("cameras/gate");
        String script = "seq 150 >&2; echo cannot open $(cut -d '\"' -f 16) >&2; echo >&2; echo bye; exit 3";
        Map<String, ?> model = Map.of("command", createShellCommand(script), "secret_directory", "cameras");

        try (ProcessWorker worker = new ProcessWorker(directory, Map.of("models", Map.of("*", model)))) {
            assertThat(worker.startTask("model", "rtsp://u:{secret:gate}@camera", 60_000)
                            .waitUntilEnded()
                            .getFailure())
                    .isEqualTo("the command exited with status 3; its last line: cannot open {parameters}");
        }
    }

    /** Runs {@link #main} as another user. */
    @Test
    @Tag("slow")
    void theSameHoldsForAnUnprivilegedNode() throws Exception {
        assumeTrue(TaskUser.isSeparate(), "the other tests cover this user");
        List<String> classPath = new ArrayList<>();
        for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
            if (Files.exists(Path.of(entry)) && !entry.isEmpty()) {
                classPath.add(directory + "/classes-" + classPath.size());
                runCommand("cp", "-r", entry, classPath.getLast());
            }
        }
        runCommand("chown", "-R", OTHER_UID + ":" + OTHER_UID, directory.toString());

        runCommand(
                "setpriv",
                "--reuid=" + OTHER_UID,
                "--regid=" + OTHER_UID,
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
        for (Method method : ProcessIsolationTest.class.getDeclaredMethods()) {
            if (method.isAnnotationPresent(Test.class)
                    && !method.isAnnotationPresent(Tag.class)
                    && !method.isAnnotationPresent(ExpectedToFail.class)) {
                ProcessIsolationTest test = new ProcessIsolationTest();
                test.directory = Files.createDirectory(Path.of(arguments[0], method.getName()));
                method.invoke(test);
            }
        }
    }

    private static Map<String, ?> createModel(Map<String, String> environment, String... arguments) {
        return Map.of(
                "command",
                Stream.concat(createShellCommand(RUN_PARAMETERS).stream(), Stream.of(arguments))
                        .toList(),
                "environment",
                environment);
    }

    private ProcessWorker createWorker(Map<String, ?> settings, Map<String, String> environment) throws IOException {
        Map<String, Object> config = new HashMap<>(settings);
        config.put("models", Map.of("*", createModel(environment)));
        return new ProcessWorker(directory, config);
    }

    private String runScript(ProcessWorker worker, String script) throws InterruptedException {
        return startScript(worker, script).waitForOutput();
    }

    private ProcessWorker.Task startScript(ProcessWorker worker, String script) {
        return startScript(worker, "model", script);
    }

    /** {@code script} has no double quote or backslash. Its output becomes the checkpoint, and descriptor 3 takes reports. */
    private ProcessWorker.Task startScript(ProcessWorker worker, String model, String script) {
        return worker.startTask(
                model,
                "exec 3>&1; start=$PWD; cd %s; echo edgebid:checkpoint $(%s)".formatted(directory, script),
                60_000);
    }

    /** Each file contains its name, and only its owner can read it. */
    private void writeFiles(String... names) throws IOException {
        for (String name : names) {
            SecretFiles.writeSecret(createParent(name), name + "\n");
            if (name.contains("/lib/")) {
                Files.setPosixFilePermissions(directory.resolve(name), PosixFilePermissions.fromString("rw-r--r--"));
            }
        }
    }

    private void writeProgram(String name, String text) throws IOException {
        Files.setPosixFilePermissions(
                Files.writeString(createParent(name), text + "\n"), PosixFilePermissions.fromString("rwxr-xr-x"));
    }

    private void createLink(String name, String target) throws IOException {
        Files.deleteIfExists(createParent(name));
        Files.createSymbolicLink(directory.resolve(name), Path.of(target));
    }

    private void replaceDirectory(String name) throws IOException {
        Files.move(directory.resolve(name), directory.resolve(name + ".old"));
        writeFiles(name + "/key");
    }

    private Path createParent(String name) throws IOException {
        Files.createDirectories(directory.resolve(name).getParent());
        return directory.resolve(name);
    }

    private static List<String> runCommand(String... command) throws Exception {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        List<String> output = process.inputReader().lines().toList();
        assertThat(process.waitFor()).as("%s", output).isZero();
        return output;
    }
}
