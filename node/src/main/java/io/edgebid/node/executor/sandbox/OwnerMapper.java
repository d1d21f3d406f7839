package io.edgebid.node.executor.sandbox;

import io.edgebid.node.executor.linux.SystemCalls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the tasks of a root node the rights of a path's owner, without changing any file. It puts an ID-mapped mount over
 * the path in the node's namespace, from which each sandbox takes its mounts.
 */
final class OwnerMapper {
    private static final Logger LOG = LoggerFactory.getLogger(OwnerMapper.class);

    private final Set<Path> unmappablePaths = new HashSet<>();

    /** Blocks. Costs three reads for a path that is already mapped. */
    synchronized void mapOwners(long creatorPid, SortedSet<Path> paths) throws IOException, InterruptedException {
        for (Path path : paths) {
            // A directory such as /tmp is open to everyone, and has the files of unrelated programs.
            if (!unmappablePaths.contains(path)
                    && Files.exists(path)
                    && TaskUser.readOwner(Path.of("/proc/" + creatorPid + "/root" + path)) != TaskUser.NOBODY
                    && !TaskUser.isSticky(path)) {
                mapOwner(creatorPid, path);
            }
        }
    }

    private void mapOwner(long creatorPid, Path path) throws IOException, InterruptedException {
        Deque<Integer> descriptors = new ArrayDeque<>();
        Process holder = Namespaces.startUserNamespace();
        try {
            Namespaces.waitForEcho(holder);
            Path process = Path.of("/proc/" + holder.pid());
            Files.writeString(process.resolve("uid_map"), formatIdMap(TaskUser.readOwner(path)));
            Files.writeString(process.resolve("gid_map"), formatIdMap((int) Files.getAttribute(path, "unix:gid")));
            descriptors.add(SystemCalls.openNamespace(holder.pid(), "user"));
            int tree = SystemCalls.cloneTree(path);
            descriptors.add(tree);
            try {
                SystemCalls.mapOwners(tree, descriptors.getFirst());
            } catch (IOException e) {
                unmappablePaths.add(path);
                LOG.warn(
                        "tasks have only the rights of nobody in {}, whose file system cannot map owners: {}",
                        path,
                        e.getMessage());
                return;
            }
            descriptors.add(SystemCalls.openNamespace(creatorPid, "mnt"));
            FutureTask<Path> attachment = new FutureTask<>(() -> {
                SystemCalls.attachTree(tree, descriptors.getLast(), path);
                return path;
            });
            Thread.ofPlatform().daemon().name("owner-mapper").start(attachment);
            attachment.get();
        } catch (ExecutionException e) {
            throw new IOException("cannot map the owner of " + path + ": " + e.getMessage(), e);
        } finally {
            holder.destroyForcibly();
            descriptors.forEach(SystemCalls::closeFile);
        }
    }

    /** Maps {@code id} to nobody, and every other id below nobody's to itself. */
    private static String formatIdMap(int id) {
        return "%d %d 1\n".formatted(id, TaskUser.NOBODY)
                + formatIdentityRange(0, Math.min(id, TaskUser.NOBODY))
                + formatIdentityRange(id + 1, TaskUser.NOBODY);
    }

    private static String formatIdentityRange(int start, int end) {
        return start < end ? "%1$d %1$d %2$d\n".formatted(start, end - start) : "";
    }
}
