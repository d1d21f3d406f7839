package io.edgebid.cli.site;

import io.edgebid.cli.output.TerminalText;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One difference between a fleet file and its city.
 *
 * @param fields what an update changes, each with its old and new value, except for {@code parameters}
 * @param failure why it was not made; null if it was made, or was not tried
 */
record FleetChange(
        String site,
        String task,
        Action action,
        List<String> fields,
        @Nullable String failure) {
    enum Action {
        CREATE,
        UPDATE,
        CANCEL
    }

    FleetChange withFailure(@Nullable String newFailure) {
        return new FleetChange(site, task, action, fields, newFailure);
    }

    boolean isRefused() {
        return failure != null && failure.startsWith("refused");
    }

    String formatLine() {
        String sign = switch (action) {
            case CREATE -> "+ ";
            case UPDATE -> "~ ";
            case CANCEL -> "- ";
        };
        return TerminalText.escapeControlCharacters(
                sign + site + "/" + task + (fields.isEmpty() ? "" : ": " + String.join(", ", fields))
                        + (failure == null ? "" : " (FAILED: " + failure + ")"));
    }
}
