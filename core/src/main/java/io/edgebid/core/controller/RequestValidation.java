package io.edgebid.core.controller;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Site;
import io.edgebid.core.proto.SubmitTask;
import org.jspecify.annotations.Nullable;

/** Checks the names in a request against the directory. Each method returns the error message, or null. */
final class RequestValidation {
    private RequestValidation() {}

    static @Nullable String findError(LeaderContext context, SubmitTask submission) {
        Directory directory = context.getDirectory();
        for (String district : submission.getSpec().getAllowedDistrictsList()) {
            if (directory.getSites().stream().noneMatch(site -> site.district().equals(district))) {
                return "allowed_districts must name districts of this city, got " + district;
            }
        }
        if (context.getSite().requiresOriginLease(submission.getSpec())
                && !context.getLedger().hasFormat(4)) {
            return "on_origin_unreachable must be continue until every voter of site " + context.getSiteId()
                    + " has release 0.4.0, got return";
        }
        String host = submission.hasHost() ? submission.getHost() : context.getSiteId();
        if (!directory.containsSite(host)) {
            return "host must be a site of this city, got " + host;
        }
        return findMachineError(directory.getSite(host), submission.getMachine());
    }

    static @Nullable String findMachineError(Site site, int machine) {
        int machineCount = site.machines().size();
        return machine >= 0 && machine < machineCount
                ? null
                : "machine must be from 0 to %d, got %d".formatted(machineCount - 1, machine);
    }
}
