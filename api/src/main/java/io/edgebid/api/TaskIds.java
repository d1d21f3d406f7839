package io.edgebid.api;

import java.util.regex.Pattern;

/**
 * The rule for the id of a new task. A proxy may decode and normalize a path, so some ids would address another task
 * through it (journal/task-ids-in-paths.md). A task that an earlier release stored can have any id.
 */
public final class TaskIds {
    /** A token with the role {@code gateway} can change only the tasks whose ids start with this. */
    public static final String GATEWAY_PREFIX = "gateway-";

    private static final Pattern UNSAFE_TEXT =
            Pattern.compile("[/\\\\?#\\p{Cntrl}]|%\\p{XDigit}{2}| \\z|\\A\\.\\.?\\z");

    private TaskIds() {}

    public static boolean isSafeInPath(String id) {
        return !UNSAFE_TEXT.matcher(id).find();
    }

    /** Throws {@link IllegalArgumentException}, naming {@code field}, unless a new task can have {@code id}. */
    public static String checkNewId(String field, String id) {
        if (!isSafeInPath(id)) {
            throw new IllegalArgumentException(describeRejection(field));
        }
        return id;
    }

    public static String describeRejection(String field) {
        return field + " must not contain a slash, backslash, ?, #, control character or percent escape such as %2F,"
                + " end with a space, or be . or .., since a proxy can turn its path into that of another task";
    }

    /** Returns whether the route of {@code path} concerns existing tasks, so that a failover witness can serve it too. */
    public static boolean isTaskRoute(String path) {
        return path.startsWith("/v1/task") || path.equals("/v1/diff") || path.equals("/v1/promote");
    }
}
