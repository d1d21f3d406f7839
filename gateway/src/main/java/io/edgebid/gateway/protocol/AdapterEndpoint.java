package io.edgebid.gateway.protocol;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The endpoint of one execution in the {@code openai} adapter. A gateway learns it through its origin's API, so the
 * fingerprint authenticates the adapter without an authority.
 *
 * @param host in brackets if it is an IPv6 address
 * @param path names the execution, and is never reused
 * @param fingerprint the SHA-256 digest of the adapter's certificate, in hexadecimal
 */
public record AdapterEndpoint(String host, int port, String path, String fingerprint) {
    private static final Pattern PATTERN = Pattern.compile("https://(.+):(\\d{1,5})(/\\d+)#sha256=([0-9a-f]{64})");

    /** Returns null for the endpoint of any other kind of task. */
    public static @Nullable AdapterEndpoint parseEndpoint(String text) {
        Matcher match = PATTERN.matcher(text);
        return match.matches()
                ? new AdapterEndpoint(match.group(1), Integer.parseInt(match.group(2)), match.group(3), match.group(4))
                : null;
    }

    public String formatEndpoint() {
        return "https://" + host + ":" + port + path + "#sha256=" + fingerprint;
    }
}
