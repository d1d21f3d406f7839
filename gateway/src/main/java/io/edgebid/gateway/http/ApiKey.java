package io.edgebid.gateway.http;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.ApiLimits;
import io.edgebid.gateway.chat.ChatClient;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A key that the gateway accepts. It stores only the digest. */
public record ApiKey(
        String sha256, @Nullable Role role, @Nullable Integer maxTasks) {
    /** A twentieth of an origin's live tasks. */
    private static final int DEFAULT_MAX_TASK_COUNT = 1000;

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
        ApiLimits.checkRange("max_tasks", requireNonNullElse(maxTasks, 1), 1, Integer.MAX_VALUE);
        if (maxTasks != null && role != null && role != Role.CHAT) {
            throw new IllegalArgumentException("max_tasks needs the role chat, since no other key creates tasks");
        }
    }

    ChatClient toClient() {
        return new ChatClient(sha256, requireNonNullElse(maxTasks, DEFAULT_MAX_TASK_COUNT));
    }

    Role getRole() {
        return requireNonNullElse(role, Role.CHAT);
    }
}
