package io.edgebid.cli;

import io.edgebid.api.json.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The consumer of examples/counter. Its output is evidence that does not depend on the nodes. */
final class CounterConsumer implements AutoCloseable {
    static final Path EXAMPLE = Path.of("../examples/counter").toAbsolutePath();

    record Result(boolean accepted, String origin, String task, long fencingToken, List<Integer> slots, long count) {}

    private final List<Result> results = new CopyOnWriteArrayList<>();
    private final Process process;
    private final String url;

    CounterConsumer(Path logDirectory) throws IOException {
        process = new ProcessBuilder("python3", EXAMPLE + "/consumer.py", "--port", "0")
                .redirectError(logDirectory.resolve("consumer.log").toFile())
                .start();
        url = process.inputReader().readLine().replace("listening on ", "");
        Thread.ofPlatform()
                .daemon()
                .start(() -> process.inputReader()
                        .lines()
                        .forEach(line -> results.add(
                                Json.parse(line.getBytes(StandardCharsets.UTF_8), Result.class, "consumer"))));
    }

    String getUrl() {
        return url;
    }

    /** Returns a live view of the results, in order of arrival. */
    List<Result> viewResults() {
        return results;
    }

    @Override
    public void close() {
        process.toHandle().destroyForcibly();
    }
}
