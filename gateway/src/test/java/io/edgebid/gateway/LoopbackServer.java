package io.edgebid.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.edgebid.api.json.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** The base of the servers that these tests put around a gateway. */
abstract class LoopbackServer implements AutoCloseable {
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final HttpServer server;

    LoopbackServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", exchange -> {
            try (exchange) {
                handleExchange(exchange);
            } catch (InterruptedException _) {
                // The server is closing.
            }
        });
        server.setExecutor(executor);
        server.start();
    }

    abstract void handleExchange(HttpExchange exchange) throws IOException, InterruptedException;

    int getPort() {
        return server.getAddress().getPort();
    }

    /** Single quotes stand for double ones. */
    static ObjectNode parseJson(String text) {
        return Json.parse(text.replace('\'', '"').getBytes(UTF_8), ObjectNode.class, "test input");
    }

    static ObjectNode readBody(HttpExchange exchange) throws IOException {
        return Json.parse(exchange.getRequestBody().readAllBytes(), ObjectNode.class, "body");
    }

    static void sendJson(HttpExchange exchange, int status, Object value) throws IOException {
        byte[] body = Json.toBytes(value);
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
    }

    static void sendText(HttpExchange exchange, String text) throws IOException {
        exchange.getResponseBody().write(text.getBytes(UTF_8));
        exchange.getResponseBody().flush();
    }

    @Override
    public void close() {
        server.stop(0);
        executor.shutdownNow();
    }
}
