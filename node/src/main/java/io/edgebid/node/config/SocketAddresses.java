package io.edgebid.node.config;

import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;

/** Parses {@code host:port} values. */
final class SocketAddresses {
    private static final int MAX_PORT = 65_535;

    private SocketAddresses() {}

    /** Returns the address unresolved, since a peer's name may change or be unavailable at start-up. */
    static InetSocketAddress parseAddress(String field, String value) {
        URI uri;
        try {
            uri = new URI("tcp://" + value);
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException(describeError(field, value), e);
        }
        if (uri.getPort() < 1 || uri.getPort() > MAX_PORT || !value.equals(uri.getHost() + ":" + uri.getPort())) {
            throw new IllegalArgumentException(describeError(field, value));
        }
        return InetSocketAddress.createUnresolved(uri.getHost(), uri.getPort());
    }

    private static String describeError(String field, String value) {
        return field + " must be host:port with a port from 1 to " + MAX_PORT + ", got \"" + value + "\"";
    }
}
