package io.edgebid.cli.site;

import io.edgebid.api.ExitCodes;
import io.edgebid.api.TaskLog;
import io.edgebid.api.TaskState;
import io.edgebid.cli.output.TerminalText;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "logs",
        description = "Shows the latest output of a task's processes, wherever they run or have failed.",
        footer = {"%nExample:", "  edgebid logs gate-7 --dir runs/city --site site-000 --follow"})
public final class LogsCommand extends QueryCommand {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    @Parameters(paramLabel = "TASK", description = "The task's id.")
    private String taskId = "";

    @Option(
            names = {"-f", "--follow"},
            description = "Keep printing new lines until the task has ended.")
    private boolean follow;

    private String printedSource = "";

    @Override
    protected int runCommand(ClientTransport transport) throws IOException {
        SiteClient client = connectToSite(transport);
        Map<String, String> latestTimesByMachine = new HashMap<>();
        Set<String> unreachable = new HashSet<>();
        while (true) {
            boolean last = !follow || hasEnded(client.getTask(taskId).join().state());
            TaskLog log = client.getTaskLog(taskId).join();
            log.unreachable().stream()
                    .filter(unreachable::add)
                    .forEach(node -> printDiagnostic("node " + node + " did not reply, so its lines are missing"));
            // Each machine has its own clock.
            List<TaskLog.Line> lines = log.lines().stream()
                    .filter(line ->
                            line.time().compareTo(latestTimesByMachine.getOrDefault(formatMachine(line), "")) > 0)
                    .toList();
            lines.forEach(line -> latestTimesByMachine.put(formatMachine(line), line.time()));
            if (!lines.isEmpty() || (outputOptions.json && !follow)) {
                printResult(new TaskLog(log.id(), lines, log.unreachable()), this::formatLines);
            } else if (!follow) {
                printDiagnostic("no node has output of this task");
            }
            if (last) {
                return ExitCodes.SUCCESS;
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    private static boolean hasEnded(TaskState state) {
        return state == TaskState.COMPLETED || state == TaskState.CANCELLED;
    }

    private static String formatMachine(TaskLog.Line line) {
        return line.site() + ", machine " + line.machine();
    }

    private String formatLines(TaskLog log) {
        List<String> rows = new ArrayList<>();
        for (TaskLog.Line line : log.lines()) {
            String source = formatMachine(line) + (line.fencingToken() == null ? "" : ", token " + line.fencingToken());
            if (!source.equals(printedSource)) {
                rows.add("== " + source + " ==");
                printedSource = source;
            }
            rows.add(line.time() + " " + line.text().replace("\t", "    ").stripTrailing());
        }
        return rows.stream().map(TerminalText::escapeControlCharacters).collect(Collectors.joining("\n"));
    }
}
