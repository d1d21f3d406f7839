package io.edgebid.node.executor.image;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgebid.node.executor.linux.ChildProcesses;
import io.edgebid.node.executor.sandbox.Namespaces;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Runs the host's programs that fetch and unpack. Each ends with the node, when it stalls, and before the disk is full. */
record Programs(BlobDirectory blobs) {
    private static final Duration STALL_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final int MAX_ERROR_LENGTH = 400;

    /** Blocks. Returns a file in {@code directory}, where it runs, with its standard output. */
    Path runProgram(Path directory, List<String> command) throws IOException, InterruptedException {
        Path output = directory.resolve("stdout");
        Path errors = directory.resolve("stderr");
        Process process = new ProcessBuilder(Namespaces.wrapHelper(command))
                .directory(directory.toFile())
                .redirectOutput(output.toFile())
                .redirectError(errors.toFile())
                .start();
        try {
            process.getOutputStream().close();
            waitForExit(process, command.getFirst());
        } finally {
            process.destroyForcibly().waitFor();
        }
        if (process.exitValue() != 0) {
            String text = new String(Files.readAllBytes(errors), UTF_8)
                    .strip()
                    .replaceAll("\\s+", " ")
                    // skopeo wraps its cause in a log record and in the image's name.
                    .replaceFirst("^.*level=fatal msg=\"(?:.*?docker://\\S+ )?(.*)\"$", "$1");
            throw new IOException(
                    command.getFirst() + " failed: " + text.substring(Math.max(0, text.length() - MAX_ERROR_LENGTH)));
        }
        return output;
    }

    /** A layer may have directories without write permission. */
    static void deleteTree(Path directory) throws IOException, InterruptedException {
        if (Files.exists(directory)) {
            new ProcessBuilder(Namespaces.wrapHelper(
                            List.of("sh", "-c", "chmod -R u+rwX -- \"$0\"; rm -rf -- \"$0\"", directory.toString())))
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .redirectErrorStream(true)
                    .start()
                    .waitFor();
        }
    }

    private void waitForExit(Process process, String name) throws IOException, InterruptedException {
        String counters = "";
        long progressNanos = System.nanoTime();
        while (!process.waitFor(POLL_INTERVAL)) {
            blobs.checkFreeSpace(0);
            String previous = counters;
            counters = ChildProcesses.readFile(Path.of("/proc/" + process.pid(), "io"));
            if (!counters.equals(previous) || counters.isEmpty() || name.equals("sync")) {
                progressNanos = System.nanoTime();
            } else if (System.nanoTime() - progressNanos > STALL_TIMEOUT.toNanos()) {
                throw new IOException(name + " read and wrote nothing for " + STALL_TIMEOUT.toSeconds() + " s");
            }
        }
    }
}
