package io.edgebid.dashboard.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgebid.dashboard.monitor.CityMonitor;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DashboardServerTest {
    private final List<String> changedSites = new CopyOnWriteArrayList<>();

    @AutoClose
    private final CityMonitor monitor = new CityMonitor("city", Map.of());

    @AutoClose
    private DashboardServer server;

    @BeforeEach
    void startServer() throws IOException {
        server = new DashboardServer(0, monitor, Map.of("kill", site -> String.valueOf(changedSites.add(site))));
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            200, GET /,                             localhost:9,       Sec-Fetch-Site: cross-site
            200, GET /api/city?period_s=120,        127.0.0.1,         Sec-Fetch-Site: same-origin
            403, GET /api/city?period_s=120,        127.0.0.1,         Sec-Fetch-Site: cross-site
            403, GET /%61pi/../api/task?id=a,       127.0.0.1,         Sec-Fetch-Site: same-site
            403, GET /,                             other.invalid,     Accept: */*
            403, GET /,                             localhost.invalid, Accept: */*
            403, POST /api/actions?label=kill&site=a, localhost:9,     Accept: */*
            403, POST /api/actions?label=kill&site=a, localhost:9,     Origin: null
            403, POST /api/actions?label=kill&site=a, localhost:9,     Origin: http://localhost:10
            403, POST /api/actions?label=kill&site=a, other.invalid,   Origin: http://other.invalid
            200, GET /api/actions?label=kill&site=a, localhost,        Accept: */*
            404, POST /api/actions?label=other&site=a, localhost,      Origin: http://localhost
            404, GET /Assets.class,                 localhost,         Accept: */*
            404, GET /../web/index.html,            localhost,         Accept: */*
            400, GET /api/city,                     localhost,         Accept: */*
            400, GET /api/city?period_s=7,          localhost,         Accept: */*
            """)
    void answersWithoutChangingASite(int expectedStatus, String request, String host, String header)
            throws IOException {
        assertThat(sendRequest(request, host, header))
                .startsWith("HTTP/1.1 " + expectedStatus)
                .containsIgnoringCase("Content-Security-Policy: default-src 'none'");
        assertThat(changedSites).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "GET /",
        "GET /api/city?period_s=120",
        "POST /api/actions?label=kill&site=a",
        "GET /00000000-0000-4000-8000-000000000000/api/actions"
    })
    void refusesARequestWithoutTheSecret(String request) throws IOException {
        assertThat(sendRawRequest(request, "localhost", "Origin: http://localhost"))
                .startsWith("HTTP/1.1 403")
                .doesNotContain(server.getUrl().getPath());
        assertThat(changedSites).isEmpty();
    }

    @Test
    void appliesAnActionFromItsOwnPage() throws IOException {
        assertThat(sendRequest("POST /api/actions?label=kill&site=a%26b", "localhost:9", "Origin: http://localhost:9"))
                .startsWith("HTTP/1.1 200");
        assertThat(changedSites).containsExactly("a&b");
    }

    @ParameterizedTest
    @CsvSource({"200, localhost:9, other.invalid", "403, other.invalid, localhost"})
    void takesTheHostFromAnAbsoluteTarget(int expectedStatus, String authority, String host) throws IOException {
        String target = "http://" + authority + server.getUrl().getPath() + "api/city?period_s=120";

        assertThat(sendRawRequest("GET " + target, host, "Accept: */*")).startsWith("HTTP/1.1 " + expectedStatus);
    }

    @Test
    void answersAHalfClosedRequestWithADate() throws IOException {
        try (Socket socket =
                new Socket(server.getUrl().getHost(), server.getUrl().getPort())) {
            String request = "GET " + server.getUrl().getPath() + " HTTP/1.1\r\nHost: localhost\r\n\r\n";
            socket.getOutputStream().write(request.getBytes(UTF_8));
            socket.shutdownOutput();

            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .startsWith("HTTP/1.1 200")
                    .contains("\r\nDate: ");
        }
    }

    @Test
    void namesAPortThatIsInUse() {
        int port = server.getUrl().getPort();

        assertThatThrownBy(() -> new DashboardServer(port, monitor, Map.of()))
                .hasMessageStartingWith("cannot listen on 127.0.0.1:" + port);
    }

    private String sendRequest(String request, String host, String header) throws IOException {
        return sendRawRequest(request.replaceFirst("/", server.getUrl().getPath()), host, header);
    }

    /** Uses a socket because the JDK's client does not let a caller set Host. */
    private String sendRawRequest(String request, String host, String header) throws IOException {
        try (Socket socket =
                new Socket(server.getUrl().getHost(), server.getUrl().getPort())) {
            socket.getOutputStream()
                    .write((request + " HTTP/1.1\r\nHost: " + host + "\r\n" + header + "\r\nConnection: close\r\n\r\n")
                            .getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
