package io.edgebid.client;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.edgebid.api.ApiHeaders;
import io.edgebid.api.Problem;
import io.edgebid.api.json.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** An HTTP server on a loopback port that stays silent until the test responds to a request. */
final class StubNode implements AutoCloseable {
    private final BlockingQueue<HttpExchange> requests = new LinkedBlockingQueue<>();
    private final HttpServer server;

    StubNode() throws IOException {
        this(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
    }

    StubNode(InetSocketAddress address) throws IOException {
        server = HttpServer.create(address, 0, "/", requests::add);
        server.start();
    }

    URI getUrl() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    int countUnreadRequests() {
        return requests.size();
    }

    HttpExchange takeRequest() throws InterruptedException {
        return Objects.requireNonNull(requests.poll(30, TimeUnit.SECONDS), "no request arrived");
    }

    HttpExchange answerRequest(Object body) throws IOException, InterruptedException {
        return sendResponse(takeRequest(), body, true);
    }

    static HttpExchange sendResponse(HttpExchange exchange, Object body, boolean leader) throws IOException {
        byte[] json = Json.toBytes(body);
        exchange.getResponseHeaders().add(ApiHeaders.LEADER, String.valueOf(leader));
        exchange.sendResponseHeaders(body instanceof Problem problem ? problem.status() : 200, json.length);
        exchange.getResponseBody().write(json);
        exchange.close();
        return exchange;
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
