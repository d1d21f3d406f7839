package io.edgebid.node.executor;

import static java.util.stream.Collectors.joining;

import java.io.DataInputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Builds the commands that confine processes. When a PID namespace's first process dies, the kernel kills the rest. */
final class Namespaces {
    private static final String SYSTEM_PATH = "/usr/bin:/bin:/usr/sbin:/sbin";
    /**
     * The script of a task's first process, which runs its arguments in a child and reaps orphans. As the first process
     * the command would ignore unhandled signals, and its descendants would live until it had released its memory and
     * devices. The OOM killer picks the child before any process that has no adjustment.
     */
    private static final String INIT_SCRIPT =
            "(echo 1000 >/proc/self/oom_score_adj; %sunset PWD OLDPWD SHLVL; exec \"$@\"); exit";

    private Namespaces() {}

    /** Starts the node's namespace, in which the node's user may mount. Its first process echoes its input. */
    static Process startNodeNamespace() throws IOException {
        // Ignoring SIGCHLD makes the kernel reap the orphans that the first process inherits.
        return startProcess(joinWords(
                createUnshareCommand(TaskUser.isSeparate() ? List.of() : List.of("--user", "--map-root-user")),
                List.of("--", findProgram("env"), "--ignore-signal=CHLD", findProgram("cat"))));
    }

    /** Starts a process that echoes its input, in a user namespace that has no mappings yet. */
    static Process startUserNamespace() throws IOException {
        return startProcess(List.of(findProgram("unshare"), "--user", findProgram("cat")));
    }

    static void waitForEcho(Process process) throws IOException {
        process.getOutputStream().write(0);
        process.getOutputStream().flush();
        new DataInputStream(process.getInputStream()).readByte();
    }

    /**
     * Runs {@code command} in a nested namespace. It cannot undo the node's mounts: either it loses the right to, or the
     * kernel locks them because a nested user namespace inherits them. It has its own session, so that a signal to its
     * process group does not reach its wrappers.
     */
    static List<String> wrapInTaskNamespace(Path workingDirectory, List<String> command) throws IOException {
        List<String> wrapper = List.of("--wd", workingDirectory.toString(), "--", findProgram("sh"), "-c");
        if (!TaskUser.isSeparate()) {
            return joinWords(
                    createUnshareCommand(TaskUser.listMappingOptions()),
                    wrapper,
                    List.of(INIT_SCRIPT.formatted(""), "edgebid", findProgram("setsid")),
                    command);
        }
        // Root owns the pipes, and many programs open them again by these names.
        String sharePipes = findProgram("chmod") + " a+rw /dev/stdin /dev/stdout /dev/stderr; ";
        return joinWords(
                createUnshareCommand(List.of()),
                wrapper,
                List.of(INIT_SCRIPT.formatted(sharePipes), "edgebid", findProgram("setsid"), findProgram("setpriv")),
                TaskUser.listSetprivOptions(),
                command);
    }

    /** Runs {@code command} in a child process, inside the namespace that the process {@code creatorPid} created. */
    static List<String> wrapInNamespaceOf(long creatorPid, List<String> command) throws IOException {
        String directory = "/proc/" + creatorPid + "/ns/";
        return joinWords(
                List.of(findProgram("nsenter")),
                TaskUser.isSeparate() ? List.of() : List.of("--preserve-credentials", "--user=" + directory + "user"),
                List.of("--mount=" + directory + "mnt", "--pid=" + directory + "pid_for_children", "--"),
                command);
    }

    /** Runs {@code command} to its end, with the right to mount. Its errors go to the node's log. */
    static void runInNamespaceOf(long creatorPid, List<String> command) throws IOException {
        int status = createJvmBuilder(wrapInNamespaceOf(creatorPid, command))
                .start()
                .onExit()
                .join()
                .exitValue();
        if (status != 0) {
            throw new IOException(command.getFirst() + " exited with status " + status);
        }
    }

    /** As {@link MountKind#HIDDEN}. {@link MountsMain} cannot run twice, since its mounts may hide its own classes. */
    static List<String> createHideCommand(Path path, boolean directory) throws IOException {
        return joinWords(
                List.of(findProgram("mount"), "--no-mtab"),
                directory ? List.of("-t", "tmpfs", "-o", "ro,mode=755", "edgebid") : List.of("--bind", "/dev/null"),
                List.of(path.toString()));
    }

    /** Returns a builder for a process that gets neither the node's environment nor the signals from its terminal. */
    static ProcessBuilder createDetachedBuilder(List<String> command) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(joinWords(List.of(findProgram("setsid")), command));
        builder.environment().keySet().removeIf(name -> !name.equals("PATH"));
        return builder;
    }

    /** Returns a command for a small JVM that leaves its standard output to {@code mainClass}. */
    static List<String> createJavaCommand(Class<?> mainClass, List<String> arguments) {
        // Entering a mount namespace changes the working directory.
        String classPath = Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(joining(File.pathSeparator));
        return joinWords(
                List.of(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx16m",
                        "-XX:+UseSerialGC",
                        "-XX:TieredStopAtLevel=1",
                        "-XX:-UsePerfData",
                        "-Xlog:disable",
                        "-XX:+DisplayVMOutputToStderr",
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        classPath,
                        mainClass.getName()),
                arguments);
    }

    static ProcessBuilder createJvmBuilder(List<String> command) throws IOException {
        ProcessBuilder builder = createDetachedBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
        // In the C locale a JVM cannot name a path that is not ASCII.
        builder.environment().put("LC_ALL", "C.UTF-8");
        return builder;
    }

    /** Forks into new mount and PID namespaces that die with the calling thread. */
    private static List<String> createUnshareCommand(List<String> userOptions) throws IOException {
        return joinWords(
                List.of(findProgram("setpriv"), "--pdeathsig", "KILL", findProgram("unshare")),
                List.of("--pid", "--fork", "--kill-child", "--mount-proc", "--propagation", "slave"),
                userOptions);
    }

    /** Returns an absolute path, because a task's wrappers have its model's {@code PATH}. */
    private static String findProgram(String name) throws IOException {
        String searchPath = SYSTEM_PATH + ":" + System.getenv().getOrDefault("PATH", "");
        return Stream.of(searchPath.split(":", -1))
                .map(directory -> Path.of(directory, name))
                .filter(file -> file.isAbsolute() && Files.isExecutable(file))
                .findFirst()
                .orElseThrow(() -> new IOException(name + " is not installed"))
                .toString();
    }

    private static Process startProcess(List<String> command) throws IOException {
        return new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    @SafeVarargs
    @SuppressWarnings("varargs")
    private static List<String> joinWords(List<String>... parts) {
        return Stream.of(parts).flatMap(List::stream).toList();
    }
}
