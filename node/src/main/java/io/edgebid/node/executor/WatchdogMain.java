package io.edgebid.node.executor;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;

/**
 * The watchdog process. It owns the PID namespace of a node's tasks, and a kernel timer that sends it SIGKILL. So the
 * tasks die at the deadline even if no process is scheduled again, and at once if this one dies.
 *
 * <p>It writes one byte when it is ready, and then reads deadlines. Once the timer is set to one, it replies with the id of
 * the process that created the namespace.
 */
public final class WatchdogMain {
    private WatchdogMain() {}

    public static void main(String[] hiddenDirectories) throws Throwable {
        KillTimer timer = new KillTimer();
        // Ignoring SIGCHLD makes the kernel reap the orphans that the namespace's first process inherits.
        Process creator = startProcess(Namespaces.wrapInNodeNamespace(List.of("env", "--ignore-signal=CHLD", "cat")));
        DataInputStream requests = new DataInputStream(System.in);
        DataOutputStream replies = new DataOutputStream(System.out);
        try {
            // The echo shows that both parent death signals are set.
            creator.getOutputStream().write(0);
            creator.getOutputStream().flush();
            new DataInputStream(creator.getInputStream()).readByte();
            for (String directory : hiddenDirectories) {
                hideDirectory(creator, directory);
            }
            replies.writeByte(0);
            replies.flush();
            for (long deadlineNanos = requests.readLong(); creator.isAlive(); deadlineNanos = requests.readLong()) {
                timer.setDeadline(deadlineNanos);
                replies.writeLong(creator.pid());
                replies.flush();
            }
        } catch (IOException _) {
            // The node has exited, or the creator has and printed why.
            creator.destroyForcibly();
        }
    }

    private static void hideDirectory(Process creator, String directory) throws IOException, InterruptedException {
        List<String> command = Namespaces.wrapInNamespaceOf(creator.pid(), Namespaces.createHideCommand(directory));
        int exitStatus = startProcess(command).waitFor();
        if (exitStatus != 0) {
            throw new IllegalStateException("cannot hide " + directory + ": mount exited with status " + exitStatus);
        }
    }

    private static Process startProcess(List<String> command) throws IOException {
        return new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }
}
