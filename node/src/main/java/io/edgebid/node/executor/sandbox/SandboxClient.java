package io.edgebid.node.executor.sandbox;

import static java.util.Objects.requireNonNull;

import io.edgebid.node.executor.linux.Signals;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The node's connection to the {@link SandboxServer} of one watchdog process. It ends with that process. */
public final class SandboxClient {
    private static final int KILLED_STATUS = 128 + Signals.SIGKILL;

    private final DataOutputStream requests;
    private final Map<Long, Sandbox> sandboxesById = new ConcurrentHashMap<>();
    private final AtomicLong nextId = new AtomicLong();
    private volatile boolean ended;

    private interface Content {
        void writeTo(DataOutputStream output) throws IOException;
    }

    /** The watchdog is the parent of {@code creatorPid}. */
    public SandboxClient(long creatorPid) throws IOException {
        long serverPid = ProcessHandle.of(creatorPid)
                .flatMap(ProcessHandle::parent)
                .orElseThrow(() -> new IOException("the watchdog process exited"))
                .pid();
        FileInputStream replies = new FileInputStream(
                getDescriptorPath(serverPid, SandboxServer.REPLY_DESCRIPTOR).toFile());
        try {
            requests = new DataOutputStream(new BufferedOutputStream(
                    new FileOutputStream(getDescriptorPath(serverPid, SandboxServer.REQUEST_DESCRIPTOR)
                            .toFile())));
        } catch (IOException e) {
            replies.close();
            throw e;
        }
        Thread.ofPlatform().daemon().name("sandbox-client").start(() -> readReplies(replies));
    }

    /** Blocks until the command waits for a line on its input. The caller must then attach to the sandbox, or abort it. */
    public Sandbox startSandbox(SandboxSpec spec) throws IOException {
        Sandbox sandbox = new Sandbox(nextId.getAndIncrement());
        sandboxesById.put(sandbox.id, sandbox);
        try {
            sendRequest(SandboxServer.START, sandbox.id, spec::writeTo);
            sandbox.pids.join();
            return sandbox;
        } catch (IOException | CompletionException e) {
            sandboxesById.remove(sandbox.id);
            throw e.getCause() instanceof IOException cause ? cause : new IOException("the watchdog process exited", e);
        }
    }

    private static Path getDescriptorPath(long pid, int descriptor) {
        return Path.of("/proc/" + pid + "/fd/" + descriptor);
    }

    private synchronized void sendRequest(byte type, long id, Content content) throws IOException {
        if (ended) {
            throw new IOException("the watchdog process exited");
        }
        requests.writeByte(type);
        requests.writeLong(id);
        content.writeTo(requests);
        requests.flush();
    }

    private void readReplies(FileInputStream stream) {
        try (requests;
                DataInputStream replies = new DataInputStream(new BufferedInputStream(stream))) {
            while (true) {
                handleReply(replies.readByte(), replies.readLong(), SandboxSpec.readTexts(replies));
            }
        } catch (IOException _) {
            ended = true;
            // The kernel kills every task with the watchdog.
            for (Sandbox sandbox : sandboxesById.values()) {
                sandbox.pids.completeExceptionally(new IOException("the watchdog process exited"));
                sandbox.exitStatus.complete(KILLED_STATUS);
            }
        }
    }

    private void handleReply(byte type, long id, List<String> fields) {
        Sandbox sandbox = type == SandboxServer.STARTED ? sandboxesById.get(id) : sandboxesById.remove(id);
        if (sandbox == null) {
            return;
        }
        switch (type) {
            case SandboxServer.STARTED ->
                sandbox.pids.complete(fields.stream().map(Long::valueOf).toList());
            case SandboxServer.EXITED -> sandbox.exitStatus.complete(Integer.valueOf(fields.getFirst()));
            default -> sandbox.pids.completeExceptionally(new IOException(fields.getFirst()));
        }
    }

    /** One that has started. */
    public final class Sandbox {
        private final long id;
        private final CompletableFuture<List<Long>> pids = new CompletableFuture<>();
        private final CompletableFuture<Integer> exitStatus = new CompletableFuture<>();

        private Sandbox(long id) {
            this.id = id;
        }

        /** Returns the parent of the first process of its PID namespace. */
        public long getHolderPid() {
            return pids.join().getFirst();
        }

        public long getCommandPid() {
            return pids.join().getLast();
        }

        /** Returns a path that opens the other end of the command's descriptor 0, 1 or 2. */
        public Path getStreamPath(int descriptor) {
            return getDescriptorPath(getHolderPid(), Namespaces.FIRST_STREAM_DESCRIPTOR + descriptor);
        }

        public CompletableFuture<Integer> getExitStatus() {
            return exitStatus;
        }

        /** Blocks. Does nothing once the command has exited. */
        public void resizeStorage(long storageMib) throws IOException {
            Sandbox request = new Sandbox(nextId.getAndIncrement());
            sandboxesById.put(request.id, request);
            sendRequest(SandboxServer.RESIZE, request.id, output -> {
                output.writeLong(getHolderPid());
                output.writeLong(storageMib);
            });
            try {
                var _ = CompletableFuture.anyOf(request.exitStatus, request.pids, exitStatus)
                        .join();
            } catch (CompletionException e) {
                throw new IOException(
                        "cannot resize its private directories: "
                                + requireNonNull(e.getCause()).getMessage(),
                        e);
            }
        }

        /** Aborts it unless the caller is {@code attached} to its streams. */
        public void endStart(boolean attached) {
            try {
                sendRequest(attached ? SandboxServer.ATTACHED : SandboxServer.ABORT, id, _ -> {});
            } catch (IOException _) {
                // It has ended with the watchdog.
            }
        }
    }
}
