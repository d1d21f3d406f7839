package io.edgebid.node.executor;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the processes of a task that read another one's standard output or error through a named pipe. */
final class NamedPipes {
    private static final int FILE_TYPE_MASK = 0xF000;
    private static final int FIFO_TYPE = 0x1000;

    private NamedPipes() {}

    /** Returns the descriptor from which each such process reads. */
    static Map<ProcessHandle, Integer> findReaders(List<ProcessHandle> processes) {
        Set<String> pipes = new HashSet<>();
        for (ProcessHandle process : processes) {
            for (int descriptor : List.of(1, 2)) {
                String target = GracefulStop.readDescriptor(process, descriptor);
                if (target.startsWith("/") && isPipe(getDescriptorPath(process, descriptor))) {
                    pipes.add(target);
                }
            }
        }
        if (pipes.isEmpty()) {
            return Map.of();
        }
        Map<ProcessHandle, Integer> descriptorsByReader = new HashMap<>();
        for (ProcessHandle process : processes) {
            Stream.ofNullable(new File("/proc/" + process.pid(), "fd").list())
                    .flatMap(Stream::of)
                    .map(Integer::valueOf)
                    .filter(descriptor -> pipes.contains(GracefulStop.readDescriptor(process, descriptor))
                            && isInput(process, descriptor))
                    .findFirst()
                    .ifPresent(descriptor -> descriptorsByReader.put(process, descriptor));
        }
        return descriptorsByReader;
    }

    /** A writable descriptor other than standard input is usually one that every process has inherited. */
    private static boolean isInput(ProcessHandle process, int descriptor) {
        return descriptor == 0
                ? GracefulStop.streamOutputs(process).noneMatch(GracefulStop.readDescriptor(process, 0)::equals)
                : isReadOnly(getDescriptorPath(process, descriptor));
    }

    private static boolean isPipe(Path descriptorPath) {
        try {
            return ((int) Files.getAttribute(descriptorPath, "unix:mode") & FILE_TYPE_MASK) == FIFO_TYPE;
        } catch (IOException _) {
            // It has just been closed.
            return false;
        }
    }

    /** The permissions of the link itself are the descriptor's access mode. */
    private static boolean isReadOnly(Path descriptorPath) {
        try {
            return !Files.getPosixFilePermissions(descriptorPath, NOFOLLOW_LINKS)
                    .contains(OWNER_WRITE);
        } catch (IOException _) {
            return false;
        }
    }

    private static Path getDescriptorPath(ProcessHandle process, int descriptor) {
        return Path.of("/proc/" + process.pid(), "fd/" + descriptor);
    }
}
