package io.edgebid.node.executor;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.attribute.PosixFilePermission.OWNER_READ;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the processes of a task that read another one's output through a named pipe. */
final class NamedPipes {
    private static final int FILE_TYPE_MASK = 0xF000;
    private static final int FIFO_TYPE = 0x1000;

    private NamedPipes() {}

    /**
     * Returns the descriptor from which each such process reads.
     *
     * @param otherPipes those that count besides each standard output and error
     */
    static Map<ProcessHandle, Integer> findReaders(List<ProcessHandle> processes, Set<String> otherPipes) {
        Set<String> pipes = new HashSet<>(otherPipes);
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
            streamInputDescriptors(process, pipes)
                    .findFirst()
                    .ifPresent(descriptor -> descriptorsByReader.put(process, descriptor));
        }
        return descriptorsByReader;
    }

    /** Returns the descriptors from which {@code process} reads one of {@code pipes}. */
    static Stream<Integer> streamInputDescriptors(ProcessHandle process, Set<String> pipes) {
        return streamDescriptors(process)
                .filter(descriptor -> pipes.contains(GracefulStop.readDescriptor(process, descriptor))
                        && isInput(process, descriptor));
    }

    static Stream<String> streamWriteOnlyPipes(ProcessHandle process) {
        return streamDescriptors(process)
                .filter(descriptor ->
                        GracefulStop.readDescriptor(process, descriptor).startsWith("/")
                                && lacksPermission(getDescriptorPath(process, descriptor), OWNER_READ)
                                && isPipe(getDescriptorPath(process, descriptor)))
                .map(descriptor -> GracefulStop.readDescriptor(process, descriptor));
    }

    /** Includes anonymous pipes and the masters of pseudo-terminals. */
    static Stream<String> streamPipesAndSockets(ProcessHandle process) {
        return streamDescriptors(process)
                .filter(descriptor ->
                        GracefulStop.readDescriptor(process, descriptor).matches("socket:.*|/dev/(pts/)?ptmx")
                                || isPipe(getDescriptorPath(process, descriptor)))
                .map(descriptor -> GracefulStop.readDescriptor(process, descriptor));
    }

    private static Stream<Integer> streamDescriptors(ProcessHandle process) {
        return Stream.ofNullable(new File("/proc/" + process.pid(), "fd").list())
                .flatMap(Stream::of)
                .map(Integer::valueOf);
    }

    /**
     * A writable descriptor other than standard input is usually one that every process has inherited. A process that is
     * its own writer never gets the end of its input.
     */
    private static boolean isInput(ProcessHandle process, int descriptor) {
        return (descriptor == 0 || lacksPermission(getDescriptorPath(process, descriptor), OWNER_WRITE))
                && GracefulStop.streamOutputs(process)
                        .noneMatch(GracefulStop.readDescriptor(process, descriptor)::equals);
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
    private static boolean lacksPermission(Path descriptorPath, PosixFilePermission permission) {
        try {
            return !Files.getPosixFilePermissions(descriptorPath, NOFOLLOW_LINKS)
                    .contains(permission);
        } catch (IOException _) {
            return false;
        }
    }

    private static Path getDescriptorPath(ProcessHandle process, int descriptor) {
        return Path.of("/proc/" + process.pid(), "fd/" + descriptor);
    }
}
