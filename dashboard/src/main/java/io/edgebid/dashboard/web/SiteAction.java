package io.edgebid.dashboard.web;

import java.io.IOException;
import java.util.Optional;

/** A button that changes one site. Only the demo has any. */
@FunctionalInterface
public interface SiteAction {
    /**
     * Returns a message for the user.
     *
     * @throws IllegalArgumentException if the action does not apply to {@code siteId} now
     */
    String applyTo(String siteId) throws IOException, InterruptedException;

    /** Returns why the action does not apply to {@code siteId} now. */
    default Optional<String> findDisabledReason(String siteId) {
        return Optional.empty();
    }
}
