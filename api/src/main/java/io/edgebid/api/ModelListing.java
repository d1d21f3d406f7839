package io.edgebid.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The versions of the models that a site has from its API, by name and then oldest first. */
public record ModelListing(List<Version> models) {
    /**
     * The counts are of the available machines that trust its sources.
     *
     * @param version a digest of its definition, and so the same at each site
     * @param current a task that names the model gets this version
     * @param inUse a task of the site, or a guest, has this version
     * @param error why one of the failed machines could not fetch it. Each tries again
     */
    public record Version(
            String name,
            String version,
            boolean current,
            boolean inUse,
            int readyMachineCount,
            int fetchingMachineCount,
            int failedMachineCount,
            @Nullable String error) {}
}
