package io.edgebid.gateway.adapter;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgebid.api.ExitCodes;
import io.edgebid.api.HttpCalls;
import io.edgebid.api.json.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.util.Base64;
import java.util.List;

/** The process that a node launches for a model with an {@code adapter}. */
public final class AdapterMain {
    private AdapterMain() {}

    /** The arguments are the adapter, its settings in Base64, the stock server's port, and that server's command. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        PrintStream output = new PrintStream(System.out, /* autoFlush= */ true, UTF_8);
        NodeReports reports = new NodeReports(output::println, System.err::println);
        startServer(List.of(arguments).subList(3, arguments.length));
        int port = Integer.parseInt(arguments[2]);
        Adapter adapter = switch (arguments[0]) {
            case "openai" -> new OpenAiAdapter(port, reports);
            case "http" ->
                new HttpAdapter(
                        port,
                        Json.parse(Base64.getUrlDecoder().decode(arguments[1]), HttpCalls.class, "http_calls"),
                        reports);
            default -> throw new IllegalArgumentException("adapter must be openai or http, got " + arguments[0]);
        };
        Thread warmUp = adapter instanceof OpenAiAdapter ? new AdapterWarmUp().startConversations() : null;
        adapter.waitUntilLoaded();
        reports.sendReport("loaded");
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            if (warmUp != null) {
                warmUp.interrupt();
            }
            adapter.handleInstruction(Instruction.parseLine(line));
        }
        System.exit(ExitCodes.SUCCESS);
    }

    /** This process exits with the server, whose last line and status the node then reports. */
    private static void startServer(List<String> command) throws IOException {
        Process server = new ProcessBuilder(command).redirectErrorStream(true).start();
        server.getOutputStream().close();
        Thread logger = Thread.ofPlatform().daemon().start(() -> {
            try {
                server.getInputStream().transferTo(System.err);
            } catch (IOException e) {
                System.err.println("cannot read the server's output: " + e.getMessage());
            }
        });
        var _ = server.onExit().thenRun(() -> {
            try {
                // A child of the server may keep its output open.
                logger.join(1000);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
            Runtime.getRuntime().halt(server.exitValue());
        });
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            server.destroy();
            server.onExit().join();
        }));
    }
}
