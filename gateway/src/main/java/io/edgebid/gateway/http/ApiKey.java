package io.edgebid.gateway.http;

import static java.util.Objects.requireNonNullElse;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A key that the gateway accepts. It stores only the digest. */
public record ApiKey(String sha256, @Nullable Role role) {
    /** The routes that a key may call. */
    public enum Role {
        CHAT,
        DISCOVERY,
        /** Another site's gateway, which may connect to this site's tasks. */
        PEER
    }

    public ApiKey {
        sha256 = sha256.toLowerCase(Locale.ROOT);
        if (!sha256.matches("[0-9a-f]{64}")) {
            throw new IllegalArgumentException("sha256 must be 64 hexadecimal digits");
        }
    }

    Role getRole() {
        return requireNonNullElse(role, Role.CHAT);
    }
}
