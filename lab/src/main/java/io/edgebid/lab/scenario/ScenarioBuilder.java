package io.edgebid.lab.scenario;

import static io.edgebid.api.ApiLimits.checkDecimalRange;
import static io.edgebid.api.ApiLimits.checkRange;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.TaskIds;
import io.edgebid.api.TaskKind;
import io.edgebid.api.json.Json;
import io.edgebid.core.model.Directory;
import io.edgebid.lab.scenario.Scenario.PinnedSubmit;
import io.edgebid.lab.scenario.WorkloadEvent.DrainChange;
import io.edgebid.lab.scenario.WorkloadEvent.Heal;
import io.edgebid.lab.scenario.WorkloadEvent.Location;
import io.edgebid.lab.scenario.WorkloadEvent.MachineFault;
import io.edgebid.lab.scenario.WorkloadEvent.Partition;
import io.edgebid.lab.scenario.WorkloadEvent.SetLink;
import io.edgebid.lab.scenario.WorkloadEvent.Shed;
import io.edgebid.lab.scenario.WorkloadEvent.SlowFault;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import io.edgebid.lab.scenario.WorkloadEvent.TaskRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Validates events one at a time, so that an error can name its line, and pins the preload. */
final class ScenarioBuilder {
    private static final int MAX_EVENT_COUNT = 10_000_000;
    private static final long MAX_AT_MS = 30L * 24 * 3_600_000;

    private final City city;
    private final Directory directory;
    private final Set<String> districts;
    private final Map<String, SiteUsage> usageBySite;
    private final Map<String, String> originByTask = new HashMap<>();
    private final List<PinnedSubmit> preload = new ArrayList<>();
    private final List<WorkloadEvent> timedEvents = new ArrayList<>();

    ScenarioBuilder(City city) {
        this.city = city;
        directory = city.toDirectory(City.PROCESS_PER_MACHINE);
        districts = city.sites().stream()
                .flatMap(site -> Stream.ofNullable(site.district()))
                .collect(Collectors.toSet());
        usageBySite = SiteUsage.createForCity(city);
    }

    void addEvent(WorkloadEvent event) {
        checkRange("the number of events", preload.size() + timedEvents.size() + 1, 0, MAX_EVENT_COUNT);
        switch (event) {
            case Submit submit -> registerTask(submit);
            case TaskRequest request -> checkOrigin(request);
            case Shed shed -> checkSite(shed.site());
            case DrainChange change -> checkMachine(change.site(), requireNonNullElse(change.machine(), 0));
            case MachineFault fault -> checkMachineFault(fault);
            case Partition partition -> checkPartition(partition);
            case SetLink link -> List.of(link.from(), link.to()).forEach(this::checkSite);
            case Heal _ -> {}
        }
        Double atMs = event.atMs();
        if (atMs == null && event instanceof Submit submit) {
            pinTask(submit);
        } else if (atMs != null && atMs >= 0 && atMs <= MAX_AT_MS) {
            timedEvents.add(event);
        } else {
            throw new IllegalArgumentException("at_ms must be from 0 to " + MAX_AT_MS + ", got " + atMs);
        }
    }

    Scenario build() {
        timedEvents.sort(Comparator.comparingDouble(event -> requireNonNull(event.atMs())));
        return new Scenario(city, preload, timedEvents);
    }

    private void registerTask(Submit submit) {
        checkSite(submit.site());
        if (submit.allowedDistricts() != null && !districts.containsAll(submit.allowedDistricts())) {
            throw new IllegalArgumentException(
                    "allowed_districts must name districts of the city, got " + submit.allowedDistricts());
        }
        if (submit.getContextTokens() > 0 && submit.kind() != TaskKind.CHAT) {
            throw new IllegalArgumentException("context_tokens is for kind chat only, got " + submit.contextTokens());
        }
        Location location = submit.location();
        if (location != null) {
            checkMachine(location.site(), location.machine());
            if (submit.atMs() != null) {
                throw new IllegalArgumentException("location is for the preload only, got at_ms " + submit.atMs());
            }
        }
        if (originByTask.put(TaskIds.checkNewId("task", submit.toSubmission().id()), submit.site()) != null) {
            throw new IllegalArgumentException("duplicate task id " + submit.task());
        }
    }

    private void pinTask(Submit submit) {
        String site = submit.getPreloadSite();
        SiteUsage usage = getUsage(site);
        Location location = submit.location();
        int machine = location == null ? usage.findFirstFit(submit.getResources()) : location.machine();
        if (machine == SiteUsage.NO_MACHINE || !usage.hasRoom(machine, submit.getResources())) {
            throw new IllegalArgumentException("preload task " + submit.task() + " does not fit at site " + site);
        }
        if (!submit.isAllowedAt(directory.getSite(site))) {
            throw new IllegalArgumentException(
                    "allowed_districts of preload task " + submit.task() + " exclude site " + site);
        }
        usage.preload(machine, submit.getResources());
        preload.add(new PinnedSubmit(submit, machine));
    }

    private void checkOrigin(TaskRequest request) {
        checkSite(request.site());
        String origin = originByTask.get(request.task());
        if (origin == null) {
            throw new IllegalArgumentException("no earlier line submits task " + request.task());
        }
        if (!origin.equals(request.site())) {
            throw new IllegalArgumentException(
                    "site must be " + origin + ", the origin of task " + request.task() + ", got " + request.site());
        }
    }

    private void checkMachineFault(MachineFault fault) {
        checkMachine(fault.site(), fault.machine() instanceof MachineSelector.Index(int index) ? index : 0);
        String rack = fault.rack();
        if ((rack == null) == (fault.machine() == null)) {
            throw new IllegalArgumentException("exactly one of machine and rack is required");
        }
        if (rack != null && city.getSite(fault.site()).listRackMachines(rack).isEmpty()) {
            throw new IllegalArgumentException("site " + fault.site() + " has no rack " + Json.toText(rack));
        }
        if (fault instanceof SlowFault slow) {
            checkDecimalRange("duration_ms", slow.durationMs(), 1, MAX_AT_MS);
        }
    }

    private void checkMachine(String site, int index) {
        checkRange("machine of site " + site, index, 0, getUsage(site).getMachineCount() - 1);
    }

    private void checkPartition(Partition partition) {
        List<String> others = requireNonNullElse(partition.others(), List.of());
        partition.sites().forEach(this::checkSite);
        others.forEach(this::checkSite);
        if (partition.sites().isEmpty() || !Collections.disjoint(Set.copyOf(partition.sites()), others)) {
            throw new IllegalArgumentException(
                    "sites must not be empty or overlap others, got " + partition.sites() + " and " + others);
        }
    }

    private void checkSite(String site) {
        if (!usageBySite.containsKey(site)) {
            throw new IllegalArgumentException("unknown site " + Json.toText(site));
        }
    }

    private SiteUsage getUsage(String site) {
        checkSite(site);
        return requireNonNull(usageBySite.get(site));
    }
}
