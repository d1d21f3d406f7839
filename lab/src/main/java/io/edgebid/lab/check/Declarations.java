package io.edgebid.lab.check;

import io.edgebid.core.model.Device;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Site;
import io.edgebid.lab.record.RunMetadata.Redeclaration;
import io.edgebid.lab.record.RunRecord;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.scenario.City;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The capacity that each site declared, before and after the one change that a run may make to it. */
final class Declarations {
    private final RunRecord record;
    private final Directory directory;
    private final FaultTimeline faults;
    private final Map<String, Redeclaration> changesBySite;

    Declarations(RunRecord record, Directory directory, FaultTimeline faults) {
        this.record = record;
        this.directory = directory;
        this.faults = faults;
        changesBySite = Stream.ofNullable(record.metadata().redeclarations())
                .flatMap(List::stream)
                .collect(Collectors.toMap(change -> change.site().id(), change -> change));
    }

    Site getFinalDeclaration(Site initial) {
        Redeclaration change = changesBySite.get(initial.id());
        return change == null ? initial : change.site().toSite(City.PROCESS_PER_MACHINE);
    }

    /** Returns the larger memory of the machine's declarations, or 0 if it has none. */
    long getMaxMemoryMib(String siteId, int machine) {
        Site initial = directory.getSiteOrAbsent(siteId);
        return Stream.of(initial, getFinalDeclaration(initial))
                .filter(declaration ->
                        machine >= 0 && machine < declaration.machines().size())
                .mapToLong(declaration -> declaration.machines().get(machine).memoryMib())
                .reduce(0, Math::max);
    }

    /**
     * Returns whether the execution's machine, between its end and {@code untilUs}, had more slots committed than it still
     * declared, in all or on the devices that the task may use. A restart there would have needed a slot that the operator had withdrawn.
     */
    boolean lacksSlotsToRestart(Execution execution, long untilUs, List<Reservation> siteReservations) {
        Redeclaration change = changesBySite.get(execution.site());
        if (change == null || change.startUs() > untilUs) {
            return false;
        }
        long timeUs = Math.max(execution.endUs(), change.startUs());
        Machine machine = getFinalDeclaration(directory.getSite(execution.site()))
                .machines()
                .get(execution.machine());
        List<LedgerLine> lines = siteReservations.stream()
                .filter(reservation -> reservation.isOnMachineOf(execution)
                        && new Interval(reservation.getStartUs(), reservation.getEndUs()).contains(timeUs))
                .map(Reservation::line)
                .toList();
        return sumSlots(lines.stream()) > machine.acceleratorSlots()
                || isOnOvercommittedDevice(execution, machine, lines)
                || lacksRoomOnChangedDevices(execution, machine, lines);
    }

    private static boolean isOnOvercommittedDevice(Execution execution, Machine machine, List<LedgerLine> lines) {
        for (Device device : machine.listDevices()) {
            List<LedgerLine> users = lines.stream()
                    .filter(line -> line.listDevices().equals(List.of(device.id())))
                    .toList();
            if (users.stream().anyMatch(line -> line.task().equals(execution.task()))
                    && sumSlots(users.stream()) > device.slots()) {
                return true;
            }
        }
        return false;
    }

    /** A task that started under another list of devices may be on any of them. */
    private boolean lacksRoomOnChangedDevices(Execution execution, Machine machine, List<LedgerLine> lines) {
        List<String> deviceIds = machine.listDevices().stream().map(Device::id).toList();
        List<LedgerLine> others = lines.stream()
                .filter(line -> !line.task().equals(execution.task()))
                .toList();
        long requiredSlotCount = sumSlots(lines.stream()) - sumSlots(others.stream());
        long unlistedSlotCount = sumSlots(others.stream()
                .filter(line -> line.listDevices().isEmpty() || !deviceIds.containsAll(line.listDevices())));
        // A task may also span devices that no other task uses.
        long unusedSlotCount = machine.listDevices().stream()
                .filter(device -> unlistedSlotCount == 0
                        && others.stream().noneMatch(line -> line.listDevices().contains(device.id())))
                .mapToLong(Device::slots)
                .sum();
        return !deviceIds.isEmpty()
                && unusedSlotCount < requiredSlotCount
                && machine.listDevices().stream()
                        .allMatch(device -> device.slots() < requiredSlotCount + unlistedSlotCount)
                && !machine.listDevices()
                        .equals(directory
                                .getSite(execution.site())
                                .machines()
                                .get(execution.machine())
                                .listDevices());
    }

    private static long sumSlots(Stream<LedgerLine> lines) {
        return lines.mapToLong(LedgerLine::acceleratorSlots).sum();
    }

    /** A reload starts a new term, as a failover does. */
    boolean hasReload(String origin, String host, Interval interval) {
        return hasReload(origin, interval) || hasReload(host, interval);
    }

    boolean hasReload(String site, Interval interval) {
        return changesBySite.values().stream()
                .flatMap(change -> change.listReloadTimesUs(site).stream())
                .anyMatch(interval::contains);
    }

    /**
     * Passes each ledger to a check that {@code createCheck} makes for a declaration of its site. A line that can have
     * been decided under either declaration must satisfy one of them.
     */
    void checkLedgers(
            BiFunction<Site, Consumer<Violation>, Consumer<LedgerLine>> createCheck, Consumer<Violation> violations) {
        for (Site site : directory.getSites()) {
            List<LedgerLine> lines = record.ledgers().getOrDefault(site.id(), List.of());
            Redeclaration change = changesBySite.get(site.id());
            if (change == null) {
                lines.forEach(createCheck.apply(site, violations));
                continue;
            }
            // A decision is recorded when it commits, which a failover or an outage delays.
            long endUs = Outage.extendDeadline(
                    change.computeEndUs(), AnswerCheck.ANSWER_TIMEOUT_US, faults.listQuorumOutages(site.id()));
            List<Violation> oldViolations = new ArrayList<>();
            List<Violation> newViolations = new ArrayList<>();
            Consumer<LedgerLine> checks = createCheck
                    .apply(site, oldViolations::add)
                    .andThen(createCheck.apply(getFinalDeclaration(site), newViolations::add));
            for (LedgerLine line : lines) {
                checks.accept(line);
                if (line.timeUs() < change.startUs()) {
                    oldViolations.forEach(violations);
                } else if (line.timeUs() > endUs || !oldViolations.isEmpty()) {
                    newViolations.forEach(violations);
                }
                oldViolations.clear();
                newViolations.clear();
            }
        }
    }
}
