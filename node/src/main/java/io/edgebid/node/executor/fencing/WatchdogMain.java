package io.edgebid.node.executor.fencing;

import io.edgebid.node.executor.sandbox.Namespaces;
import io.edgebid.node.executor.sandbox.SandboxServer;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;

/**
 * The watchdog process. It owns the PID namespace of a node's tasks, and a kernel timer that sends it SIGKILL. So the
 * tasks die at the deadline even if no process is scheduled again, and at once if this one dies.
 *
 * <p>It writes one byte when it is ready, and then reads deadlines. Once the timer is set to one, it replies with the id of
 * the process that created the namespace. Other threads run the {@link SandboxServer}. The timer depends on none of them.
 */
public final class WatchdogMain {
    private WatchdogMain() {}

    public static void main(String[] arguments) throws Throwable {
        KillTimer timer = new KillTimer();
        Process creator = Namespaces.startNodeNamespace();
        DataInputStream requests = new DataInputStream(System.in);
        DataOutputStream replies = new DataOutputStream(System.out);
        try {
            // The echo shows that both parent death signals are set.
            Namespaces.waitForEcho(creator);
            new SandboxServer(creator.pid()).start();
            replies.writeByte(0);
            replies.flush();
            for (long deadlineNanos = requests.readLong(); creator.isAlive(); deadlineNanos = requests.readLong()) {
                timer.setDeadline(deadlineNanos);
                replies.writeLong(creator.pid());
                replies.flush();
            }
        } catch (IOException _) {
            // The node has exited, or a child has and printed why.
            creator.destroyForcibly();
        }
    }
}
