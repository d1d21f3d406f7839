package io.edgebid.node.executor.sandbox;

import io.edgebid.node.executor.linux.Signals;
import io.edgebid.node.executor.linux.Spawner;
import io.edgebid.node.executor.linux.SystemCalls;
import io.edgebid.node.executor.linux.SystemCalls.Pipe;
import io.edgebid.node.executor.linux.ThreadCredentials;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Builds sandboxes for a {@link SandboxClient}, inside the watchdog process. Only a process in the tasks' user namespace may
 * mount there, and a JVM cannot enter one once it runs (journal/launch-cost.md).
 *
 * <p>Each message has a type and the sandbox's id. They have pipes of their own, so none delays a deadline.
 */
public final class SandboxServer {
    /** The client opens these through /proc. */
    static final int REQUEST_DESCRIPTOR = 1000;

    static final int REPLY_DESCRIPTOR = 1001;

    /** Has the {@link SandboxSpec}. */
    public static final byte START = 0;
    /** The client has opened the command's streams. */
    static final byte ATTACHED = 1;
    /** It could not, so the sandbox must end. */
    static final byte ABORT = 2;

    /** Has the ids of the holder and of the command. */
    static final byte STARTED = 3;
    /** Has the cause. */
    static final byte FAILED = 4;
    /** Has the command's status. */
    static final byte EXITED = 5;

    /** Has an id of its own, a holder's pid and its new storage in MiB. The reply is {@link #EXITED} or {@link #FAILED}. */
    static final byte RESIZE = 6;

    private static final int STACK_BYTES = 256 << 10;

    private final long creatorPid;
    private final List<String> holderCommand = Namespaces.createHolderCommand();
    private final int procDescriptor = SystemCalls.openPath(Path.of("/proc"));
    private final DataInputStream requests =
            new DataInputStream(new BufferedInputStream(new FileInputStream(createPipe(REQUEST_DESCRIPTOR))));
    private final DataOutputStream replies =
            new DataOutputStream(new BufferedOutputStream(new FileOutputStream(createPipe(REPLY_DESCRIPTOR))));
    private final Map<Long, CompletableFuture<Boolean>> attachmentsById = new ConcurrentHashMap<>();

    public SandboxServer(long creatorPid) throws IOException {
        this.creatorPid = creatorPid;
    }

    /** Any failure of the server itself ends the process, so that the node starts another. */
    public void start() throws ClassNotFoundException {
        // A thread inside a sandbox cannot open the class path.
        for (Class<?> type : List.of(ThreadCredentials.class, SystemCalls.class, RootBuilder.class, Signals.class)) {
            for (Class<?> member : type.getNestMembers()) {
                var _ = Class.forName(member.getName());
            }
        }
        startThread(this::readRequests);
    }

    private interface Action {
        void run() throws IOException;
    }

    private static void startThread(Action action) {
        Thread.ofPlatform().daemon().name("sandbox").stackSize(STACK_BYTES).start(() -> {
            try {
                action.run();
            } catch (IOException | RuntimeException | Error e) {
                System.err.println("the sandbox server failed: " + e);
                Runtime.getRuntime().halt(1);
            }
        });
    }

    /** The process keeps both ends. Returns a path that opens either. */
    private static String createPipe(int descriptor) throws IOException {
        Pipe pipe = SystemCalls.openPipe();
        SystemCalls.callFunction("dup2", pipe.writeEnd(), descriptor);
        return "/proc/self/fd/" + descriptor;
    }

    private void readRequests() throws IOException {
        while (true) {
            byte type = requests.readByte();
            long id = requests.readLong();
            if (type == START) {
                SandboxSpec spec = SandboxSpec.readFrom(requests);
                startRequest(id, () -> runSandbox(id, spec));
            } else if (type == RESIZE) {
                long holderPid = requests.readLong();
                long storageMib = requests.readLong();
                startRequest(id, () -> resizeStorage(id, holderPid, storageMib));
            } else {
                CompletableFuture<Boolean> attachment = attachmentsById.remove(id);
                if (attachment != null) {
                    attachment.complete(type == ATTACHED);
                }
            }
        }
    }

    private void startRequest(long id, Action action) throws IOException {
        try {
            startThread(action);
        } catch (OutOfMemoryError e) {
            sendReply(FAILED, id, String.valueOf(e.getMessage()));
        }
    }

    private void resizeStorage(long id, long holderPid, long storageMib) throws IOException {
        try {
            SystemCalls.unshareFileSystem();
            SandboxRun.enterNamespaces(procDescriptor, holderPid, "mnt");
            RootBuilder.resizeStorage(storageMib);
        } catch (IOException e) {
            sendReply(FAILED, id, String.valueOf(e.getMessage()));
            return;
        }
        sendReply(EXITED, id, "0");
    }

    private void runSandbox(long id, SandboxSpec spec) throws IOException {
        SandboxRun run = new SandboxRun(spec, procDescriptor);
        boolean attached = false;
        try {
            run.startCommand(creatorPid, holderCommand);
            CompletableFuture<Boolean> attachment = new CompletableFuture<>();
            attachmentsById.put(id, attachment);
            sendReply(STARTED, id, Integer.toString(run.getHolderPid()), Integer.toString(run.getCommandPid()));
            attached = attachment.join();
        } catch (IOException | InvalidPathException e) {
            sendReply(FAILED, id, String.valueOf(e.getMessage()));
        }
        run.closeDescriptors();
        if (!attached) {
            run.killHolder();
        }
        if (run.getCommandPid() != 0) {
            sendReply(EXITED, id, Integer.toString(Spawner.waitForExit(run.getCommandPid())));
        }
        if (run.getHolderPid() != 0) {
            var _ = Spawner.waitForExit(run.getHolderPid());
        }
    }

    private synchronized void sendReply(byte type, long id, String... fields) throws IOException {
        replies.writeByte(type);
        replies.writeLong(id);
        SandboxSpec.writeTexts(replies, List.of(fields));
        replies.flush();
    }
}
