package io.edgebid.gateway.adapter;

import java.util.function.Consumer;

/** What an adapter tells its node (docs/model-servers.md). Thread-safe if its consumers are. */
record NodeReports(Consumer<String> output, Consumer<String> log) {
    static final int MAX_CHECKPOINT_BYTES = 1 << 20;

    void sendReport(String... words) {
        output.accept("edgebid:" + String.join(" ", words).replaceAll("[\\r\\n]+", " "));
    }
}
