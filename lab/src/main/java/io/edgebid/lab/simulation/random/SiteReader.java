package io.edgebid.lab.simulation.random;

import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.ListTasks;
import io.edgebid.core.proto.MachineView;
import io.edgebid.core.proto.SiteView;
import io.edgebid.core.proto.TaskState;
import io.edgebid.core.proto.TaskView;
import io.edgebid.lab.check.Checker;
import io.edgebid.lab.check.Violation;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.simulation.MessageTrace;
import io.edgebid.lab.simulation.SimulatedCity;
import java.util.List;
import java.util.function.Supplier;

/** Reads a simulated site's API. Each call advances time until it is answered. */
record SiteReader(SimulatedCity city) {
    private static final long POLL_INTERVAL_NANOS = Timing.fromMillis(5000);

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

    List<String> listSafetyViolations(List<HistoryLine> history) {
        return Checker.findViolations(city.createRecord(history)).stream()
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
        return city.callSite(site, request.build());
    }
}
