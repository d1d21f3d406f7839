package io.edgebid.gateway.routing;

import java.net.URI;
import java.net.URISyntaxException;
import org.jspecify.annotations.Nullable;

/** Reads addresses. */
public final class Endpoints {
    private static final int MAX_PORT = 65_535;

    private Endpoints() {}

    /** Returns null unless {@code text} is {@code HOST:PORT}, which gets the scheme {@code tcp}, or a URL with a port. */
    public static @Nullable URI parseEndpoint(String text) {
        try {
            URI uri = new URI(text.contains("://") ? text : "tcp://" + text);
            return uri.getHost() == null || uri.getPort() < 0 || uri.getPort() > MAX_PORT ? null : uri;
        } catch (URISyntaxException _) {
            return null;
        }
    }

    public static String formatAddress(URI endpoint) {
        return endpoint.getHost() + ":" + endpoint.getPort();
    }

    /** Throws {@link IllegalArgumentException} unless {@code text}, the value of {@code field}, is {@code HOST:PORT}. */
    public static URI parseAddress(String field, String text) {
        URI address = parseEndpoint(text);
        if (address == null || !formatAddress(address).equals(text)) {
            throw new IllegalArgumentException(field + " must be HOST:PORT, got " + text);
        }
        return address;
    }
}
