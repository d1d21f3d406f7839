package io.edgebid.node.executor;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Sends each process of a task one SIGTERM, and waits for them all. The command gets it first, and a descendant once its
 * parent has exited, because a parent may forward the signal or need a helper for its checkpoint. A parent that ignores
 * the signal does neither, so its children get it at once. After half of the
 * timeout, all remaining processes get it, except a pipeline's filters while they have input (journal/process-stop.md).
 */
final class GracefulStop {
    private static final MethodHandle KILL = KillTimer.linkFunction("kill", JAVA_INT, JAVA_INT);
    private static final int SIGTERM = 15;
    private static final int SIGCONT = 18;
    private static final int SIGSTOP = 19;
    /** A filter has this fraction of the timeout to finish its input. */
    private static final int FILTER_TIMEOUT_DIVISOR = 20;
    /** The last 16 bits of the mask of ignored signals. */
    private static final Pattern IGNORED_SIGNALS = Pattern.compile("\nSigIgn:\\s*\\w*(\\w{4})\n");
    /** The same for the signals that have a handler. */
    private static final Pattern HANDLED_SIGNALS = Pattern.compile("\nSigCgt:\\s*\\w*(\\w{4})\n");

    private final ProcessHandle init;
    private final CompletableFuture<?> end;
    private final ActiveClock clock;
    private final Set<ProcessHandle> signaled = new HashSet<>();
    /** The filters that were spared at half of the timeout, each with the last time at which a process wrote to it. */
    private final Map<ProcessHandle, Long> writerNanosByFilter = new HashMap<>();

    private final Map<ProcessHandle, Integer> namedPipeDescriptorsByReader = new HashMap<>();

    /**
     * @param init the first process of the task's PID namespace
     * @param end completes when the task has exited or must be killed
     */
    GracefulStop(ProcessHandle init, CompletableFuture<?> end, ActiveClock clock) {
        this.init = init;
        this.end = end;
        this.clock = clock;
    }

    /**
     * Returns false if a process still runs after {@code timeoutMs}. The caller then kills whatever remains.
     *
     * @param onInputAtRisk runs before any SIGTERM if a process may get the end of its input before its own signal
     */
    boolean stopWithin(int timeoutMs, PollBackoff backoff, Runnable onInputAtRisk) {
        // It would exit with the command, and the kernel would then kill the descendants.
        sendSignal(init, SIGSTOP);
        // Before any writer exits, since its reader may then still have input.
        List<ProcessHandle> descendants = ChildProcesses.streamDescendants(init).toList();
        findNamedPipeReaders(descendants);
        if (!isOneProcessBehindWrappers(descendants)) {
            onInputAtRisk.run();
        }
        long startNanos = clock.readNanos();
        long timeoutNanos = MILLISECONDS.toNanos(timeoutMs);
        boolean signaledAll = false;
        while (!end.isDone()) {
            long elapsedNanos = clock.readNanos() - startNanos;
            List<ProcessHandle> children = ChildProcesses.listChildren(init);
            List<ProcessHandle> running =
                    children.stream().filter(GracefulStop::isRunning).toList();
            // One that exited after the first listing may have left orphans.
            if (running.isEmpty() && children.equals(ChildProcesses.listChildren(init))) {
                if (!children.isEmpty()) {
                    // It passes on the command's exit status.
                    sendSignal(init, SIGCONT);
                    waitForEnd(PollBackoff.MAX_INTERVAL);
                }
                return true;
            }
            if (elapsedNanos >= timeoutNanos) {
                return false;
            }
            terminateOutermost(running);
            if (!signaledAll && elapsedNanos >= timeoutNanos / 2) {
                signaledAll = true;
                ChildProcesses.streamDescendants(init).forEach(process -> {
                    if (isFilter(process)) {
                        writerNanosByFilter.put(process, elapsedNanos);
                    } else {
                        terminate(process);
                    }
                });
            }
            terminateFiltersWithoutWriter(elapsedNanos, timeoutNanos / FILTER_TIMEOUT_DIVISOR);
            waitForEnd(backoff.computeIntervalNanos());
        }
        return true;
    }

    /** A wrapper has one child, and no pipe or socket of its own through which it could feed that child. */
    private boolean isOneProcessBehindWrappers(List<ProcessHandle> descendants) {
        List<ProcessHandle> running =
                descendants.stream().filter(GracefulStop::isRunning).toList();
        List<String> nodePipes = List.of(readDescriptor(init, 0), readDescriptor(init, 1), readDescriptor(init, 2));
        // A parent is listed before its children.
        for (int index = 1; index < running.size(); index++) {
            ProcessHandle wrapper = running.get(index - 1);
            if (!running.get(index).parent().equals(Optional.of(wrapper))
                    || !NamedPipes.streamPipesAndSockets(wrapper).allMatch(nodePipes::contains)) {
                return false;
            }
        }
        return true;
    }

    /** Each filter that is found may write to a further one. */
    private void findNamedPipeReaders(List<ProcessHandle> processes) {
        int readerCount;
        do {
            readerCount = namedPipeDescriptorsByReader.size();
            NamedPipes.findReaders(processes, findOpenedOutputPipes(processes))
                    .forEach(namedPipeDescriptorsByReader::putIfAbsent);
        } while (namedPipeDescriptorsByReader.size() > readerCount);
    }

    /** Leaves out a pipe that a process with a handler reads. If its wrapper were a filter, it would get no SIGTERM. */
    private Set<String> findOpenedOutputPipes(List<ProcessHandle> processes) {
        return processes.stream()
                .filter(this::canWriteFinalState)
                .flatMap(NamedPipes::streamWriteOnlyPipes)
                .distinct()
                .filter(pipe -> processes.stream()
                        .filter(process -> containsSigterm(process, HANDLED_SIGNALS))
                        .allMatch(process -> NamedPipes.streamInputDescriptors(process, Set.of(pipe))
                                .findAny()
                                .isEmpty()))
                .collect(Collectors.toSet());
    }

    /** SIGTERM ends any other process at once. */
    private boolean canWriteFinalState(ProcessHandle process) {
        return isFilter(process) || containsSigterm(process, HANDLED_SIGNALS);
    }

    private void terminateOutermost(List<ProcessHandle> processes) {
        for (ProcessHandle process : processes) {
            if (signaled.contains(process)) {
                continue;
            }
            if (isFilter(process)) {
                // It may be an ancestor of its writer, which would never become an orphan.
                String input = readInput(process);
                terminateOutermost(ChildProcesses.listChildren(process).stream()
                        .filter(child -> Stream.concat(Stream.of(child), ChildProcesses.streamDescendants(child))
                                .flatMap(GracefulStop::streamOutputs)
                                .anyMatch(input::equals))
                        .toList());
            } else {
                // Before the signal, since a handler may ignore further ones while it forwards the first.
                boolean ignored = containsSigterm(process, IGNORED_SIGNALS);
                terminate(process);
                if (ignored) {
                    terminateOutermost(ChildProcesses.listChildren(process));
                }
            }
        }
    }

    /** One that outlives its input is no filter, but a task that has read its assignment from a pipe. */
    private void terminateFiltersWithoutWriter(long elapsedNanos, long filterTimeoutNanos) {
        writerNanosByFilter.keySet().removeAll(signaled);
        if (writerNanosByFilter.isEmpty()) {
            return;
        }
        Set<String> outputs = ChildProcesses.streamDescendants(init)
                .flatMap(GracefulStop::streamOutputs)
                .collect(Collectors.toSet());
        for (Map.Entry<ProcessHandle, Long> filter : writerNanosByFilter.entrySet()) {
            if (outputs.contains(readInput(filter.getKey()))) {
                filter.setValue(elapsedNanos);
            } else if (elapsedNanos - filter.getValue() >= filterTimeoutNanos) {
                terminate(filter.getKey());
            }
        }
    }

    private void terminate(ProcessHandle process) {
        if (signaled.add(process)) {
            sendSignal(process, SIGTERM);
            // A stopped process could not handle it.
            sendSignal(process, SIGCONT);
        }
    }

    /** A later stage of a pipeline, such as tee, must still pass on the checkpoint. It ends with its input. */
    private boolean isFilter(ProcessHandle process) {
        String input = readInput(process);
        boolean readsPipe = namedPipeDescriptorsByReader.containsKey(process)
                || (input.startsWith("pipe:") && !input.equals(readDescriptor(init, 0)));
        return readsPipe && !containsSigterm(process, HANDLED_SIGNALS);
    }

    static Stream<String> streamOutputs(ProcessHandle process) {
        return Stream.concat(
                Stream.of(readDescriptor(process, 1), readDescriptor(process, 2)),
                NamedPipes.streamWriteOnlyPipes(process));
    }

    private String readInput(ProcessHandle process) {
        return readDescriptor(process, namedPipeDescriptorsByReader.getOrDefault(process, 0));
    }

    private static boolean containsSigterm(ProcessHandle process, Pattern maskPattern) {
        Matcher mask = maskPattern.matcher(ChildProcesses.readFile(getPath(process, "status")));
        return mask.find() && (Integer.parseInt(mask.group(1), 16) & (1 << (SIGTERM - 1))) != 0;
    }

    /** Returns what the file descriptor refers to, or an empty text if it is closed. */
    static String readDescriptor(ProcessHandle process, int descriptor) {
        try {
            return Files.readSymbolicLink(getPath(process, "fd/" + descriptor)).toString();
        } catch (IOException _) {
            return "";
        }
    }

    private void waitForEnd(long timeoutNanos) {
        end.copy().completeOnTimeout(null, timeoutNanos, NANOSECONDS).join();
    }

    private static boolean isRunning(ProcessHandle process) {
        String status = ChildProcesses.readFile(getPath(process, "status"));
        return !status.isEmpty() && !(status.contains("\nState:\tZ") && status.contains("\nThreads:\t1\n"));
    }

    private static Path getPath(ProcessHandle process, String name) {
        return Path.of("/proc/" + process.pid(), name);
    }

    private static void sendSignal(ProcessHandle process, int signal) {
        try {
            // Also compares the start time, in case that the pid was reused.
            if (process.isAlive()) {
                int _ = (int) KILL.invokeExact((int) process.pid(), signal);
            }
        } catch (Throwable e) {
            throw new IllegalStateException("cannot send signal " + signal + " to process " + process.pid(), e);
        }
    }
}
