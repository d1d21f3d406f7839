package io.edgebid.lab.simulation.random;

import io.edgebid.api.TaskKind;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.ListTasks;
import io.edgebid.core.proto.MachineView;
import io.edgebid.core.proto.SiteView;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskState;
import io.edgebid.core.proto.TaskView;
import io.edgebid.lab.check.Checker;
import io.edgebid.lab.check.Violation;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.record.RequestOutcome;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import io.edgebid.lab.simulation.MessageTrace;
import io.edgebid.lab.simulation.SimulatedCity;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Reads a simulated site's API. Each call advances time until it is answered. */
final class SiteReader {
    private static final long POLL_INTERVAL_NANOS = Timing.fromMillis(5000);

    private final SimulatedCity city;
    private final List<HistoryLine> submissions = new ArrayList<>();

    SiteReader(SimulatedCity city) {
        this.city = city;
    }

    /** Runs the steps until one returns failures. */
    static List<String> findFirstFailures(List<Supplier<List<String>>> steps) {
        return steps.stream()
                .map(Supplier::get)
                .filter(failures -> !failures.isEmpty())
                .findFirst()
                .orElse(List.of());
    }

    static boolean isLive(TaskView task) {
        return task.getState() == TaskState.TASK_STATE_RUNNING || task.getState() == TaskState.TASK_STATE_PENDING;
    }

    /** Returns the failures that remain after {@code timeoutNanos}. */
    List<String> waitUntilEmpty(Supplier<List<String>> findFailures, long timeoutNanos) {
        long deadlineNanos = city.getEvents().getNowNanos() + timeoutNanos;
        List<String> failures = findFailures.get();
        while (!failures.isEmpty() && city.getEvents().getNowNanos() < deadlineNanos) {
            city.getEvents().advanceTime(POLL_INTERVAL_NANOS);
            failures = findFailures.get();
        }
        return failures;
    }

    /** Gives {@link #listSafetyViolations} the model and size of a task that is not in the workload. */
    void recordSubmission(String origin, TaskSpec spec) {
        long nowUs = city.getEvents().getNowUs();
        Submit submit = new Submit(
                0.0,
                spec.getId(),
                origin,
                TaskKind.CAMERA,
                spec.getModel(),
                spec.getAcceleratorSlots(),
                spec.getMemoryMib(),
                spec.getUplinkMbps(),
                spec.getLatencyLimitMs(),
                spec.getDurationMs() / 1000.0,
                spec.getPriority(),
                null,
                null,
                null,
                null);
        submissions.add(
                HistoryLine.ofRequest(submit, nowUs, HistoryLine.Answer.of(nowUs, RequestOutcome.UNKNOWN, null)));
    }

    List<String> listSafetyViolations(List<HistoryLine> history) {
        List<HistoryLine> lines = new ArrayList<>(history);
        lines.addAll(submissions);
        return Checker.findViolations(city.createRecord(lines)).stream()
                .filter(violation -> violation.rule().isSafety())
                .map(Violation::toString)
                .toList();
    }

    static boolean isQuarantined(MachineView machine) {
        return machine.getQuarantined() || machine.getQuarantinedSlotsCount() > 0;
    }

    /** Describes each as a failure. */
    List<String> listQuarantines() {
        return listSiteIds().stream()
                .flatMap(site -> listMachines(site).stream()
                        .filter(SiteReader::isQuarantined)
                        .map(machine -> "wrong_quarantine: a sound machine of site %s is {%s}"
                                .formatted(site, MessageTrace.formatMessage(machine))))
                .toList();
    }

    List<String> listSiteIds() {
        return city.getDirectory().getSites().stream().map(Site::id).toList();
    }

    List<TaskView> listTasks(String origin) {
        return callSite(origin, ClientRequest.newBuilder().setListTasks(ListTasks.getDefaultInstance()))
                .getTasks()
                .getTasksList();
    }

    SiteView getSite(String site) {
        return callSite(site, ClientRequest.newBuilder().setGetSite(true)).getSite();
    }

    List<MachineView> listMachines(String site) {
        return callSite(site, ClientRequest.newBuilder().setListMachines(true))
                .getMachines()
                .getMachinesList();
    }

    ClientReply callSite(String site, ClientRequest.Builder request) {
        if (request.hasSubmit()) {
            recordSubmission(site, request.getSubmit().getSpec());
        }
        return city.callSite(site, request.build());
    }
}
