package io.edgebid.node.executor.resource;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TaskHostTest {
    @ParameterizedTest
    @CsvSource({
        "edge-1, 127.0.1.1, 0.0.0.0",
        "edge-1, 10.0.2.11, 10.0.2.11",
        "edge-1, fd12::1, fd12::1",
        "edge-1, , 0.0.0.0",
        "localhost, 127.0.0.1, localhost",
        "127.0.0.1, , 127.0.0.1"
    })
    void listensWhereClientsCanReachTheName(String name, String resolved, String expected) {
        TaskHost host = new TaskHost(name, _ -> resolved == null ? null : InetAddress.ofLiteral(resolved));

        assertThat(host.getListenAddress()).isEqualTo(expected);
    }

    @Test
    void keepsTheLastAddressWhileLookupsFail() {
        AtomicReference<InetAddress> address = new AtomicReference<>(InetAddress.ofLiteral("10.0.2.11"));
        TaskHost host = new TaskHost("edge-1", _ -> address.get());

        address.set(null);
        host.refreshAddress().join();
        assertThat(host.getListenAddress()).isEqualTo("10.0.2.11");

        address.set(InetAddress.ofLiteral("10.0.2.12"));
        host.refreshAddress().join();
        assertThat(host.getListenAddress()).isEqualTo("10.0.2.12");
    }

    @ParameterizedTest
    @CsvSource({
        "0.0.0.0:7500, edge-1:7500",
        "http://[::]:7500/, http://edge-1:7500/",
        "rtsp://user@10.0.2.11/gate, rtsp://user@edge-1/gate",
        "http://10.0.2.110:7500/, http://10.0.2.110:7500/",
        "http://10.0.0.0:7500/, http://10.0.0.0:7500/"
    })
    void reportedEndpointHasTheNameInPlaceOfTheListeningAddress(String reported, String expected) {
        TaskHost host = new TaskHost("edge-1", _ -> InetAddress.ofLiteral("10.0.2.11"));

        assertThat(host.toPublicEndpoint(reported)).isEqualTo(expected);
    }
}
