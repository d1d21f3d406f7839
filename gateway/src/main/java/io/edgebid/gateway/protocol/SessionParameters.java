package io.edgebid.gateway.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgebid.api.Sha256;
import java.util.HexFormat;

/**
 * The {@code parameters} of a conversation's task.
 *
 * @param authorizationSha256 of the {@code Authorization} header that its requests must have
 * @param idleTimeoutS the task completes after this long without a request, also if its gateway has died
 */
public record SessionParameters(String authorizationSha256, int idleTimeoutS) {
    public static String computeDigest(String text) {
        return HexFormat.of().formatHex(Sha256.createDigest().digest(text.getBytes(UTF_8)));
    }
}
