package io.edgebid.cli.site;

import io.edgebid.api.ApiLimits;
import io.edgebid.api.DeviceTypes;
import io.edgebid.api.DryRunAnswer;
import io.edgebid.api.ExitCodes;
import io.edgebid.api.OnOriginUnreachable;
import io.edgebid.api.TaskKind;
import io.edgebid.api.TaskSubmission;
import io.edgebid.client.ClientTransport;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "submit",
        description = "Submits a task. It runs here if it fits, else at a site within its latency limit.",
        footer = {
            "%nExample:",
            "  edgebid submit gate-7 --dir runs/city --site site-000 --kind camera --model detector-s \\",
            "    --accelerator-slots 1 --memory-mib 6144 --uplink-mbps 8 --latency-limit-ms 50 --duration-s 3600"
        })
public final class SubmitCommand extends IdempotentCommand {
    @Parameters(paramLabel = "TASK", description = "Task id, unique at this site.")
    private String taskId;

    @Option(names = "--kind", required = true, paramLabel = "KIND", description = "camera or chat.")
    private TaskKind kind;

    @Option(names = "--model", required = true, paramLabel = "NAME", description = "Model to run.")
    private String model;

    @Option(names = "--accelerator-slots", required = true, paramLabel = "N", description = "Slots on one machine.")
    private int acceleratorSlots;

    @Option(names = "--memory-mib", required = true, paramLabel = "N", description = "Memory on that machine.")
    private int memoryMib;

    @Option(names = "--uplink-mbps", required = true, paramLabel = "N", description = "Uplink at its host site.")
    private int uplinkMbps;

    @Option(
            names = "--latency-limit-ms",
            required = true,
            paramLabel = "MS",
            description = "Longest round trip between this site and the host.")
    private double latencyLimitMs;

    @Option(
            names = "--duration-s",
            paramLabel = "SECONDS",
            description = "Running time. Default: until it is cancelled.")
    private @Nullable Double durationS;

    @Option(
            names = "--priority",
            paramLabel = "N",
            description = "0 to 9, higher first. Default: " + TaskSubmission.DEFAULT_PRIORITY + ".")
    private @Nullable Integer priority;

    @Option(
            names = "--forwarding-mbps",
            paramLabel = "N",
            description = "Uplink at this site while the task runs elsewhere. Default: 0.")
    private @Nullable Integer forwardingMbps;

    @Option(
            names = "--machine",
            paramLabel = "INDEX",
            description = "Start on this machine of this site or of --host, or refuse.")
    private @Nullable Integer machine;

    @Option(
            names = "--parameters",
            paramLabel = "TEXT",
            description = "Passed to the task's process. At most " + ApiLimits.MAX_PARAMETERS_BYTES + " bytes.")
    private @Nullable String parameters;

    @Option(names = "--host", paramLabel = "SITE", description = "Start at this site, or refuse.")
    private @Nullable String host;

    @Option(
            names = "--allowed-districts",
            split = ",",
            paramLabel = "DISTRICT",
            description = "The only districts in which it may ever run. Default: all.")
    private @Nullable List<String> allowedDistricts;

    @Option(
            names = "--on-origin-unreachable",
            paramLabel = "continue|return",
            description =
                    "Whether it keeps running at a host that cannot reach this site, or restarts here. Default: the site's.")
    private @Nullable OnOriginUnreachable onOriginUnreachable;

    @Option(
            names = "--disconnect-timeout-s",
            paramLabel = "SECONDS",
            description = "The longest cut between this site and its host that does not stop it. Default: the site's.")
    private @Nullable Double disconnectTimeoutS;

    @Option(
            names = "--device-memory-mib",
            paramLabel = "N",
            description = "Memory on its devices, beside its model's. Default: 0.")
    private @Nullable Integer deviceMemoryMib;

    @Option(
            names = "--device-types",
            split = ",",
            paramLabel = "TYPE[=SLOTS]",
            description = "The only types of device that it can use, with its slots on each. Default: all.")
    private @Nullable List<String> deviceTypes;

    @Option(names = "--dry-run", description = "Show where the task fits, and why not elsewhere. Changes nothing.")
    private boolean dryRun;

    @Override
    boolean isReadOnly() {
        return dryRun;
    }

    @Override
    protected int runCommand(ClientTransport transport) throws IOException {
        TaskSubmission task = new TaskSubmission(
                taskId,
                kind,
                model,
                acceleratorSlots,
                memoryMib,
                uplinkMbps,
                latencyLimitMs,
                durationS,
                priority,
                forwardingMbps,
                machine,
                allowedDistricts,
                host,
                parameters,
                onOriginUnreachable,
                deviceMemoryMib,
                deviceTypes == null ? null : DeviceTypes.parseWords(deviceTypes),
                disconnectTimeoutS);
        if (dryRun) {
            DryRunAnswer answer = connectToSite(transport).dryRunTask(task).join();
            printResult(answer, DryRunFormatter::formatAnswer);
            return answer.fits() ? ExitCodes.SUCCESS : ExitCodes.REFUSED;
        }
        return reportAnswer(
                connectToSite(transport).submitTask(task, idempotencyKey).join());
    }
}
