package io.edgebid.core.controller;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.DeviceNeeds;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Formats;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskRecord;
import org.jspecify.annotations.Nullable;

/** Checks the names in a request against the directory. Each method returns the error message, or null. */
final class RequestValidation {
    private RequestValidation() {}

    static @Nullable String findError(LeaderContext context, SubmitTask submission) {
        if (DeviceNeeds.areDeclared(submission.getSpec())
                && !context.getLedger().hasFormat(Formats.RELEASE_0_6)) {
            return "a task cannot have device_memory_mib or device_types until every voter of site "
                    + context.getSiteId() + " has release 0.6.0";
        }
        double timeoutS = submission.getSpec().getDisconnectTimeoutS();
        SitePolicy policy = context.getSite().policy();
        if (timeoutS != 0 && !context.getLedger().hasFormat(Formats.RELEASE_0_6)) {
            return "a task cannot have disconnect_timeout_s until every voter of site " + context.getSiteId()
                    + " has release 0.6.0";
        }
        if (timeoutS != 0
                && (timeoutS < policy.resolveDisconnectTimeoutS()
                        || timeoutS > policy.resolveMaxDisconnectTimeoutS())) {
            return "disconnect_timeout_s must be from %s to %s, the disconnect_timeout_s and max_disconnect_timeout_s of site %s, got %s"
                    .formatted(
                            policy.resolveDisconnectTimeoutS(),
                            policy.resolveMaxDisconnectTimeoutS(),
                            context.getSiteId(),
                            timeoutS);
        }
        Directory directory = context.getDirectory();
        for (String district : submission.getSpec().getAllowedDistrictsList()) {
            if (directory.getSites().stream().noneMatch(site -> site.district().equals(district))) {
                return "allowed_districts must name districts of this city, got " + district;
            }
        }
        String host = submission.hasHost() ? submission.getHost() : context.getHomeSiteId();
        if (!directory.containsSite(host)) {
            return "host must be a site of this city, got " + host;
        }
        Site site = directory.getSite(host);
        // Only that site's directory has the machines that it has added, so it declines an index that it lacks.
        return !context.isLocal(host) && site.isAppendedIndex(submission.getMachine())
                ? null
                : findMachineError(site, submission.getMachine());
    }

    /** {@code task} is the stored one with the submission's id, if there is one. */
    static @Nullable String findPutError(LeaderContext context, SubmitTask submission, @Nullable TaskRecord task) {
        if (submission.getRevertible() && !context.getLedger().hasFormat(Formats.RELEASE_0_6)) {
            return "an update cannot be revertible until every voter of site " + context.getSiteId()
                    + " has release 0.6.0";
        }
        int forwardingMbps = submission.getSpec().getForwardingMbps();
        if (task != null && !TaskTable.hasEnded(task) && task.getSpec().getForwardingMbps() != forwardingMbps) {
            return "forwarding_mbps must stay %d until the task has ended, got %d"
                    .formatted(task.getSpec().getForwardingMbps(), forwardingMbps);
        }
        return findError(context, submission);
    }

    static @Nullable String findMachineError(Site site, int machine) {
        int machineCount = site.machines().size();
        return machine >= 0 && machine < machineCount
                ? null
                : "machine must be from 0 to %d, got %d".formatted(machineCount - 1, machine);
    }
}
