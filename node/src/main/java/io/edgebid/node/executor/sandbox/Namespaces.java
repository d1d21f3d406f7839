package io.edgebid.node.executor.sandbox;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Builds the commands that confine processes. When a PID namespace's first process dies, the kernel kills the rest. */
public final class Namespaces {
    private static final String SYSTEM_PATH = "/usr/bin:/bin:/usr/sbin:/sbin";

    /**
     * The niceness of tasks and their wrappers. At the node's own, a burst of them would leave it too little processor time
     * to keep their leases (journal/bug-tasks-starve-their-node.md).
     */
    private static final int TASK_NICENESS = 10;

    /**
     * Outside a cgroup with a processor controller, Linux shares time among sessions, and {@code nice} counts only within
     * one. The write fails without such scheduling, and for an unprivileged user who repeats it within 100 ms.
     */
    private static final String LOWER_SESSION_SCRIPT =
            "{ echo " + TASK_NICENESS + " >/proc/self/autogroup; } 2>/dev/null; exec \"$@\"";

    private Namespaces() {}

    /** Starts the node's namespace, in which the node's user may mount. Its first process echoes its input. */
    public static Process startNodeNamespace() throws IOException {
        // Ignoring SIGCHLD makes the kernel reap the orphans that the first process inherits.
        return startProcess(joinWords(
                List.of(findProgram("setpriv"), "--pdeathsig", "KILL", findProgram("unshare")),
                List.of("--pid", "--fork", "--kill-child", "--mount-proc", "--propagation", "slave"),
                TaskUser.isSeparate() ? List.of() : List.of("--user", "--map-root-user"),
                List.of("--", findProgram("env"), "--ignore-signal=CHLD", findProgram("cat"))));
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
     * Returns a builder that runs {@code command} in a sandbox, inside the namespace that the process {@code creatorPid}
     * created. The command has its own session, so that a signal to its process group does not reach its wrappers.
     * It waits for {@link #releaseCommand}.
     */
    public static ProcessBuilder createTaskBuilder(
            long creatorPid,
            PrivateStorage storage,
            List<String> mountOptions,
            List<String> command,
            Map<String, String> environment)
            throws IOException {
        // Under other names, variables such as LD_PRELOAD do not act on the wrappers. Arguments would show in ps.
        Map<String, String> aliases = new HashMap<>();
        StringBuilder assignments = new StringBuilder("-i");
        environment.forEach((name, value) -> {
            aliases.put("EDGEBID_" + name, value);
            assignments.append(" %1$s=${EDGEBID_%1$s}".formatted(name));
        });
        boolean separate = TaskUser.isSeparate();
        String namespaces = "/proc/" + creatorPid + "/ns/";
        // Root owns the pipes, and many programs open them again by these names.
        String sharePipes = separate ? findProgram("chmod") + " a+rw /dev/stdin /dev/stdout /dev/stderr; " : "";
        // As the first process, the command would ignore unhandled signals, and its descendants would live until it had
        // released its memory and devices. The OOM killer picks it before any process that has no adjustment.
        String initScript = "echo; read -r _ || exit; (echo 1000 >/proc/self/oom_score_adj; " + sharePipes
                + "exec \"$@\") || exit; " + createFilterWaitScript();
        List<String> lowerSession = List.of(findProgram("sh"), "-c", LOWER_SESSION_SCRIPT, "edgebid");
        ProcessBuilder builder = createDetachedBuilder(joinWords(
                // An unprivileged write here would make the one for the command's session fail.
                separate ? lowerSession : List.of(),
                List.of(findProgram("nice"), "-n", Integer.toString(TASK_NICENESS), findProgram("nsenter")),
                separate ? List.of() : List.of("--preserve-credentials", "--user=" + namespaces + "user"),
                List.of("--mount=" + namespaces + "mnt", "--pid=" + namespaces + "pid_for_children", "--"),
                List.of(findProgram("unshare"), "--mount", "--propagation", "slave", "--"),
                storage.createWrapper(findProgram("sh"), findProgram("mount"), findProgram("mkdir")),
                List.of(findProgram("bwrap"), "--die-with-parent", "--unshare-pid", "--as-pid-1", "--unshare-ipc"),
                separate ? List.of() : TaskUser.listMappingOptions(),
                mountOptions,
                List.of(findProgram("sh"), "-c", initScript, "edgebid", findProgram("setsid")),
                lowerSession,
                separate ? joinWords(List.of(findProgram("setpriv")), TaskUser.listSetprivOptions()) : List.of(),
                List.of(findProgram("env"), "-S", assignments.toString()),
                command));
        builder.environment().putAll(aliases);
        return builder;
    }

    /** Gives the readers of the task's own pipes 2 s in all to pass on its last reports, as in {@code exec > >(tee log)}. */
    private static String createFilterWaitScript() throws IOException {
        return """
                count=0
                for input in /proc/[0-9]*/fd/0; do
                  while [ -p $input ] && ! [ $input -ef /proc/self/fd/0 ] && [ $((count += 1)) -le 40 ]; do %s 0.05; done
                done
                exit 0""".formatted(findProgram("sleep"));
    }

    /** Blocks until the sandbox is complete and waits for {@link #releaseCommand}. Returns false if it has exited instead. */
    public static boolean waitForSandbox(Process wrapper) throws IOException {
        return wrapper.getInputStream().read() >= 0;
    }

    /** Lets the sandbox whose standard input is {@code input} run its command. */
    public static void releaseCommand(OutputStream input) throws IOException {
        input.write('\n');
        input.flush();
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
                        "-Xmx16m",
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

    public static ProcessBuilder createJvmBuilder(List<String> command) throws IOException {
        ProcessBuilder builder = createDetachedBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
        // In the C locale a JVM cannot name a path that is not ASCII.
        builder.environment().put("LC_ALL", "C.UTF-8");
        return builder;
    }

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
