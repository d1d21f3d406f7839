package io.edgebid.gateway.adapter;

import io.edgebid.api.HttpCalls;
import java.util.function.Consumer;

/** A loaded adapter in this JVM, which a test instructs as a node would. */
public final class AdapterFixture {
    private final Adapter adapter;

    /** Without {@code calls}, it is the {@code openai} adapter. */
    public AdapterFixture(int serverPort, HttpCalls calls, Consumer<String> onReport) throws InterruptedException {
        NodeReports reports = new NodeReports(onReport, _ -> {});
        adapter = calls == null ? new OpenAiAdapter(serverPort, reports) : new HttpAdapter(serverPort, calls, reports);
        adapter.waitUntilLoaded();
    }

    /** The adapter binds port 0, since another process could take a port that was only found free. */
    public synchronized void sendInstruction(String op, long id, String parameters, String checkpoint) {
        adapter.handleInstruction(
                new Instruction(op, Long.toString(id), "gate/7", "a", parameters, id, "127.0.0.1", 0, checkpoint));
    }
}
