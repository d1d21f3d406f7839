package io.edgebid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.lab.cluster.NodeJvm;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Runs {@code edgebid} in child JVMs whose working directory is {@code directory}. */
record CommandProcesses(Path directory) {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    /** {@code commandLine} is split at spaces. */
    Process startCommand(String commandLine) throws IOException {
        return createBuilder(commandLine).start();
    }

    ProcessBuilder createBuilder(String commandLine) {
        List<String> command = new ArrayList<>(List.of(NodeJvm.getExecutable(), "-Djava.io.tmpdir=" + directory));
        command.addAll(new NodeJvm(Main.class.getName(), List.of()).listOptions());
        command.add(Main.class.getName());
        command.addAll(List.of(commandLine.split(" ")));
        return new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("command.log").toFile());
    }

    /** Returns the command's output. */
    String runCommand(int expectedExitCode, String commandLine) throws IOException, InterruptedException {
        Process process = startCommand(commandLine);
        if (!process.waitFor(TIMEOUT)) {
            process.destroy();
        }
        int exitCode = process.waitFor();
        String output = Files.readString(directory.resolve("command.log"));
        assertThat(exitCode).as("%s:%n%s", commandLine, output).isEqualTo(expectedExitCode);
        return output;
    }

    /** Returns the live processes that have an argument under {@code directory}. */
    List<ProcessHandle> listNodeProcesses() throws IOException {
        String prefix = directory.toRealPath() + "/";
        return ProcessHandle.allProcesses()
                .filter(process -> process.info().arguments().stream()
                        .flatMap(Stream::of)
                        .anyMatch(argument -> argument.startsWith(prefix)))
                .toList();
    }

    /** Waits for their exit, since a file that a node still creates fails the deletion of {@code directory}. */
    void killNodeProcesses() throws Exception {
        waitUntil("every node has exited", () -> {
            List<ProcessHandle> nodes = listNodeProcesses();
            nodes.forEach(ProcessHandle::destroyForcibly);
            return nodes.isEmpty();
        });
    }

    static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        waitForValue(description, condition, Boolean::booleanValue);
    }

    /** Returns the first value of {@code reader} that meets {@code condition}: a second read could differ. */
    static <T> T waitForValue(String description, Callable<T> reader, Predicate<T> condition) throws Exception {
        long startNanos = System.nanoTime();
        while (true) {
            T value = reader.call();
            if (condition.test(value)) {
                return value;
            }
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                    .as("time until %s; the last value was %s", description, value)
                    .isLessThan(TIMEOUT);
            Thread.sleep(100);
        }
    }

    /** Runs a client command in this JVM, against the city in the subdirectory {@code city}. */
    String runSiteCommand(int expectedExitCode, String site, String commandLine) {
        String[] arguments = Stream.concat(
                        Stream.of(commandLine.split(" ")),
                        Stream.of(
                                "--site",
                                site,
                                "--dir",
                                directory.resolve("city").toString()))
                .toArray(String[]::new);
        return runInProcess(expectedExitCode, arguments);
    }

    /** Runs a command in this JVM, and returns its standard output and error. */
    static String runInProcess(int expectedExitCode, String... arguments) {
        StringWriter output = new StringWriter();
        int exitCode = Main.createCommandLine(arguments)
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(arguments);
        assertThat(exitCode).as("%s:%n%s", String.join(" ", arguments), output).isEqualTo(expectedExitCode);
        return output.toString();
    }
}
