package io.edgebid.core.lease;

import io.edgebid.core.model.Formats;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.CatalogStatus;
import io.edgebid.core.proto.LeaseId;
import io.edgebid.core.proto.ModelDeviceNeeds;
import io.edgebid.core.proto.ModelFetch;
import io.edgebid.core.proto.ModelServerLimits;
import io.edgebid.core.proto.ProcessorReport;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.WorkerCommand;
import io.edgebid.core.proto.WorkerReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a leader knows about the worker of one node, and the command that it is composing for it. */
final class WorkerSession {
    final int node;
    final List<Integer> machines = new ArrayList<>();
    final Set<LeaseId> siteLeases = new LinkedHashSet<>();
    /** The end of each site lease at the latest renewal of the worker lease. */
    final Map<LeaseId, Long> grantedExpiriesByLease = new HashMap<>();

    WorkerCommand.@Nullable Builder command;
    int startBytes;
    long incarnation;
    boolean registered;
    boolean disconnected;
    boolean evacuating;
    /** This leader has told the worker to stop its remaining tasks. */
    boolean evacuationEnded;

    boolean shuttingDown;
    boolean released;
    boolean digestMatched;
    boolean runsProcesses;
    int formatVersion;
    long moveBytesPerSecond;
    boolean lacksStateStore;
    ProcessorReport processor = ProcessorReport.getDefaultInstance();
    /** Empty if the node can run any model. */
    List<String> models = List.of();

    int maxExecutionCount = Integer.MAX_VALUE;
    int maxAdmittedCount = Integer.MAX_VALUE;
    int launchConcurrency = Integer.MAX_VALUE;
    int maxSlotsPerExecution = Integer.MAX_VALUE;
    List<ModelServerLimits> modelServers = List.of();
    List<ModelDeviceNeeds> deviceNeeds = List.of();
    CatalogStatus catalogStatus = CatalogStatus.getDefaultInstance();
    List<ModelFetch> modelFetches = List.of();

    long reportSentNanos;
    long reportReceiptNanos = Timing.NEVER;
    long unansweredSinceNanos = Timing.NEVER;
    /** Of this leader's latest grant. */
    long grantNanos = Timing.NEVER;

    boolean renewalDue;
    /** Since when the worker has reported saved executions, or {@link Timing#NEVER}. */
    long savedSinceNanos = Timing.NEVER;

    WorkerSession(int node) {
        this.node = node;
    }

    boolean isLeaving() {
        return evacuating || shuttingDown;
    }

    boolean awaitsEvacuation() {
        return registered && evacuating && !evacuationEnded;
    }

    boolean supportsModel(TaskSpec spec) {
        if (!runsProcesses && spec.getProcessRequired()) {
            return reportReceiptNanos == Timing.NEVER;
        }
        return models.isEmpty() || models.contains(spec.getModel());
    }

    void recordReport(WorkerReport report, long nowNanos) {
        if (!report.getHasSavedExecutions()) {
            savedSinceNanos = Timing.NEVER;
        } else if (savedSinceNanos == Timing.NEVER || incarnation != report.getIncarnation()) {
            savedSinceNanos = nowNanos;
        }
        incarnation = report.getIncarnation();
        reportSentNanos = report.getSentNanos();
        evacuating = report.getEvacuating();
        evacuationEnded &= evacuating;
        shuttingDown = report.getShuttingDown();
        released = report.getLeaseReleased();

        processor = report.getProcessor();
        models = report.getModelsList();
        runsProcesses = report.getRunsProcesses();
        formatVersion = report.getFormatVersion();
        lacksStateStore = formatVersion < Formats.RELEASE_0_6 || report.getLacksStateStore();
        maxExecutionCount = toLimit(report.getMaxExecutionCount());
        maxAdmittedCount = toLimit(report.getMaxAdmittedCount());
        launchConcurrency = toLimit(report.getLaunchConcurrency());
        modelServers = report.getModelServersList();
        deviceNeeds = report.getDeviceNeedsList();
        catalogStatus = report.getCatalogStatus();
        modelFetches = report.getModelFetchesList();
        maxSlotsPerExecution = toLimit(report.getMaxSlotsPerExecution());
        moveBytesPerSecond = report.getMoveBytesPerS();
        reportReceiptNanos = nowNanos;
        disconnected = false;
        unansweredSinceNanos = Timing.NEVER;
    }

    /** A report has 0 for no limit, and -1 for a limit of 0. */
    private static int toLimit(int reported) {
        return reported == 0 ? Integer.MAX_VALUE : Math.max(0, reported);
    }
}
