package io.edgebid.node.executor.sandbox;

import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Builds the commands that confine processes. When a PID namespace's first process dies, the kernel kills the rest. */
public final class Namespaces {
    /** A sandbox's first process and its parent keep the command's standard streams, from this descriptor on. */
    public static final int FIRST_STREAM_DESCRIPTOR = 3;

    private static final String SYSTEM_PATH = "/usr/bin:/bin:/usr/sbin:/sbin";

    /**
     * The niceness of tasks, and of the threads that build their sandboxes. At the node's own, a burst of them would leave it too little processor time
     * to keep their leases (journal/bug-tasks-starve-their-node.md).
     */
    static final int TASK_NICENESS = 10;

    /**
     * Outside a cgroup with a processor controller, Linux shares time among sessions, and {@code nice} counts only within
     * one. The write fails without such scheduling, and for an unprivileged user who repeats it within 100 ms.
     */
    private static final String LOWER_SESSION_SCRIPT =
            "{ echo " + TASK_NICENESS + " >/proc/self/autogroup; } 2>/dev/null; ";

    private Namespaces() {}

    /** Starts the node's namespace. Its first process echoes its input. */
    public static Process startNodeNamespace() throws IOException {
        return startProcess(joinWords(List.of(findProgram("setpriv"), "--pdeathsig", "KILL"), createHolderCommand()));
    }

    /** Returns a command that creates PID, mount and IPC namespaces, whose first process echoes its input and dies with it. */
    static List<String> createHolderCommand() throws IOException {
        // Ignoring SIGCHLD makes the kernel reap the orphans that the first process inherits.
        return joinWords(
                List.of(findProgram("unshare"), "--pid", "--ipc", "--fork", "--kill-child", "--mount-proc"),
                List.of(
                        "--propagation",
                        "slave",
                        "--",
                        findProgram("env"),
                        "--ignore-signal=CHLD",
                        findProgram("cat")));
    }

    /** Starts a process that echoes its input, in a user namespace that has no mappings yet. */
    static Process startUserNamespace() throws IOException {
        return startProcess(List.of(findProgram("unshare"), "--user", findProgram("cat")));
    }

    public static void waitForEcho(Process process) throws IOException {
        process.getOutputStream().write(0);
        process.getOutputStream().flush();
        new DataInputStream(process.getInputStream()).readByte();
    }

    /**
     * Returns words that run {@code command} once they have read a line. The OOM killer picks it before any process that has
     * no adjustment. They need the variables of {@link #listAliases}.
     */
    public static List<String> wrapCommand(List<String> command, Map<String, String> environment) throws IOException {
        return wrapCommand(command, environment, List.of(findProgram("sh")), List.of(findProgram("env")));
    }

    /** The same, with the words that run sh and env in the sandbox. */
    public static List<String> wrapCommand(
            List<String> command, Map<String, String> environment, List<String> sh, List<String> env)
            throws IOException {
        StringBuilder assignments = new StringBuilder("-i");
        environment.keySet().forEach(name -> assignments.append(" %1$s=${EDGEBID_%1$s}".formatted(name)));
        String script = "read -r _ || exit; echo 1000 >/proc/self/oom_score_adj; "
                + (TaskUser.isSeparate() ? "" : LOWER_SESSION_SCRIPT) + "exec \"$@\"";
        return joinWords(sh, List.of("-c", script, "edgebid"), env, List.of("-S", assignments.toString()), command);
    }

    /** Under other names, variables such as LD_PRELOAD do not act on the wrappers. Arguments would show in ps. */
    public static List<String> listAliases(Map<String, String> environment) {
        return environment.entrySet().stream()
                .map(variable -> "EDGEBID_" + variable.getKey() + "=" + variable.getValue())
                .toList();
    }

    /** For a root node, whose writes have no rate limit. The command of any other node lowers its own session. */
    public static void lowerSession(long pid) throws IOException {
        Path file = Path.of("/proc/" + pid, "autogroup");
        if (TaskUser.isSeparate() && Files.exists(file)) {
            Files.writeString(file, Integer.toString(TASK_NICENESS));
        }
    }

    /** Returns words that run a program of the host at the tasks' niceness, and kill it when the calling thread ends. */
    public static List<String> wrapHelper(List<String> command) throws IOException {
        return joinWords(
                List.of(
                        findProgram("setpriv"),
                        "--pdeathsig",
                        "KILL",
                        findProgram("nice"),
                        "-n",
                        Integer.toString(TASK_NICENESS),
                        findProgram(command.getFirst())),
                command.subList(1, command.size()));
    }

    /** Returns a builder for a process that gets neither the node's environment nor the signals from its terminal. */
    private static ProcessBuilder createDetachedBuilder(List<String> command) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(joinWords(List.of(findProgram("setsid")), command));
        builder.environment().keySet().removeIf(name -> !name.equals("PATH"));
        return builder;
    }

    /** Returns a command for a small JVM that leaves its standard output to {@code mainClass}. */
    public static List<String> createJavaCommand(Class<?> mainClass, List<String> arguments) {
        return joinWords(
                List.of(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx32m",
                        "-XX:+UseSerialGC",
                        "-XX:TieredStopAtLevel=1",
                        "-XX:-UsePerfData",
                        "-Xlog:disable",
                        "-XX:+DisplayVMOutputToStderr",
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        mainClass.getName()),
                arguments);
    }

    /** The JVM may mount: if the node is not root, it gets a user namespace. */
    public static ProcessBuilder createJvmBuilder(List<String> command) throws IOException {
        List<String> userNamespace = TaskUser.isSeparate()
                ? List.of()
                : joinWords(List.of(findProgram("unshare")), TaskUser.listMappingOptions());
        ProcessBuilder builder =
                createDetachedBuilder(joinWords(userNamespace, command)).redirectError(ProcessBuilder.Redirect.INHERIT);
        // In the C locale a JVM cannot name a path that is not ASCII.
        builder.environment().put("LC_ALL", "C.UTF-8");
        return builder;
    }

    public static String findProgram(String name) throws IOException {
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
