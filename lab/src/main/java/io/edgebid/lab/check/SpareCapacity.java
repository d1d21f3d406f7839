package io.edgebid.lab.check;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Site;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.recorder.LedgerLine.Cause;
import io.edgebid.lab.scenario.DeviceLoad;
import io.edgebid.lab.scenario.SiteUsage;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds sites that could have taken a task. Only commitments count as used: a hold that blocks a task is no excuse. */
public final class SpareCapacity {
    /** After its last release, a site between its watermarks tries each further eviction once, which times out in 2 s. */
    private static final long MAX_SHEDDING_US = 4_000_000;

    private static final int MACHINES_PER_CLAIM = 4;

    private final RoundTrips roundTrips;
    private final DrainTimeline drains;
    private final Map<String, SiteCursor> cursorsBySite = new LinkedHashMap<>();

    public SpareCapacity(RunIndex run) {
        roundTrips = run.getRoundTrips();
        drains = run.getDrains();
        for (Site site : run.getDirectory().getSites()) {
            cursorsBySite.put(
                    site.id(),
                    new SiteCursor(run.getDeclarations().getFinalDeclaration(site), run.getReservations(site.id())));
        }
    }

    /**
     * Returns a site within the task's latency limit, jitter included, that allows the task and where one machine
     * had room during all of {@code interval}. Calls must come in order of the interval's start.
     */
    public Optional<String> findSiteWithRoom(Submit task, Interval interval, Predicate<String> isEligible) {
        return findSiteWithRoom(task, null, interval, isEligible);
    }

    /** The same for a move with {@code cause}, which may have to stay under a watermark. */
    Optional<String> findSiteWithRoom(
            Submit task, @Nullable Cause cause, Interval interval, Predicate<String> isEligible) {
        boolean canForward =
                getCursor(task.site(), interval).hasRoom(task.getForwardingResources(), interval, _ -> true);
        return cursorsBySite.keySet().stream()
                .filter(site -> isEligible.test(site)
                        && (canForward || site.equals(task.site()))
                        && roundTrips.getMaxMs(task.site(), site, interval.startUs()) <= task.latencyLimitMs()
                        && canAdmit(site, task, cause, interval))
                .findFirst();
    }

    /** Returns whether the site can have been above its high watermark during {@code interval}, or on its way down from there. */
    boolean mayBeShedding(String site, Interval interval) {
        SiteLoad load = getLoad(site, interval, machine -> !drains.mayBeDraining(site, machine, interval));
        Interval recent = interval.extendBy(MAX_SHEDDING_US, 0);
        return load.site().policy().highWatermark() != null
                && (load.isAboveHighWatermark()
                        || (!load.isBelowLowWatermark()
                                && getCursor(site, interval).changes.stream()
                                        .anyMatch(change -> recent.contains(change.timeUs()))));
    }

    /** Returns whether a site that has room for the task still has it whichever machines {@code claims} have taken. */
    boolean hasRoomBesideClaims(String site, Submit task, List<Submit> claims, Interval interval) {
        SiteCursor cursor = getCursor(site, interval);
        IntPredicate isUsable = machine -> !drains.mayBeDraining(site, machine, interval);
        Resources claimed = claims.stream().map(Submit::getResources).reduce(Resources.ZERO, Resources::plus);
        Resources demand =
                task.getResources().plus(new Resources(0, 0, task.uplinkMbps() == 0 ? 0 : claimed.uplinkMbps()));
        int machineCount = cursor.usage.getMachineCount();
        return cursor.load.restrictToMachines(isUsable).plus(site, claimed).findBrokenRule(task, null) == null
                && IntStream.range(0, machineCount)
                                .filter(isUsable.and(machine -> cursor.usage.hasRoom(machine, demand)))
                                .count()
                        > Math.min(claims.size(), Math.max(1, machineCount / MACHINES_PER_CLAIM));
    }

    SiteLoad getLoad(String site, Interval interval, IntPredicate isUsable) {
        return getCursor(site, interval).load.restrictToMachines(isUsable);
    }

    private boolean canAdmit(String site, Submit task, @Nullable Cause cause, Interval interval) {
        SiteCursor cursor = getCursor(site, interval);
        IntPredicate isUsable = machine -> !drains.mayBeDraining(site, machine, interval);
        // A site whose capacity was lowered below its use admits nothing, even on a machine with room.
        return task.getResources().fitsIn(cursor.load.capacity().minus(cursor.load.used()))
                && cursor.hasRoom(task.getResources(), interval, isUsable)
                && cursor.allowsTask(task, cause, interval.endUs(), isUsable);
    }

    private SiteCursor getCursor(String site, Interval interval) {
        SiteCursor cursor = requireNonNull(cursorsBySite.get(site));
        cursor.advanceTo(interval.startUs());
        return cursor;
    }

    /** {@code amount} is negative for a release. */
    private record UsageChange(
            long timeUs,
            @Nullable String origin,
            @Nullable Integer machine,
            Resources amount,
            List<String> deviceIds) {}

    /** A site's usage at the start of the latest query. */
    private static final class SiteCursor {
        private final SiteUsage usage;
        private final List<UsageChange> changes = new ArrayList<>();
        private SiteLoad load;
        private int nextIndex;

        SiteCursor(Site site, List<Reservation> reservations) {
            usage = new SiteUsage(site);
            load = new SiteLoad(site);
            for (Reservation reservation : reservations) {
                LedgerLine line = reservation.line();
                if (!reservation.isHold() && Reservation.hasValidMachine(line, usage)) {
                    Resources amount = Reservation.getResources(line);
                    changes.add(
                            new UsageChange(line.timeUs(), line.origin(), line.machine(), amount, line.listDevices()));
                    changes.add(new UsageChange(
                            reservation.getEndUs(),
                            line.origin(),
                            line.machine(),
                            Resources.ZERO.minus(amount),
                            line.listDevices()));
                }
            }
            changes.sort(Comparator.comparingLong(UsageChange::timeUs));
        }

        void advanceTo(long timeUs) {
            while (nextIndex < changes.size() && changes.get(nextIndex).timeUs() <= timeUs) {
                UsageChange change = changes.get(nextIndex++);
                usage.allocate(change.machine(), change.amount());
                if (change.machine() != null) {
                    usage.getDeviceLoad(change.machine())
                            .addSlots(change.deviceIds(), change.amount().acceleratorSlots());
                }
                load = load.plus(change.origin(), change.amount());
            }
        }

        boolean allowsTask(Submit task, @Nullable Cause cause, long endUs, IntPredicate isUsable) {
            SiteLoad laterLoad = load.restrictToMachines(isUsable);
            for (int index = nextIndex; laterLoad.findBrokenRule(task, cause) == null; index++) {
                if (index == changes.size() || changes.get(index).timeUs() > endUs) {
                    return task.isAllowedAt(load.site());
                }
                laterLoad = laterLoad.plus(
                        changes.get(index).origin(), changes.get(index).amount());
            }
            return false;
        }

        boolean hasRoom(Resources demand, Interval interval, IntPredicate isEligible) {
            for (int machine = 0; machine < usage.getMachineCount(); machine++) {
                if (usage.hasRoom(machine, demand)
                        && isEligible.test(machine)
                        && keepsRoom(machine, demand, interval.endUs())) {
                    return true;
                }
            }
            return false;
        }

        private boolean keepsRoom(int machine, Resources demand, long endUs) {
            Resources free = usage.getFreeResources(machine);
            DeviceLoad devices = usage.getDeviceLoad(machine).copy();
            for (int index = nextIndex;
                    index < changes.size() && changes.get(index).timeUs() <= endUs;
                    index++) {
                UsageChange change = changes.get(index);
                if (Objects.equals(change.machine(), machine)) {
                    free = free.minus(change.amount());
                    devices.addSlots(change.deviceIds(), change.amount().acceleratorSlots());
                } else {
                    free = free.minus(new Resources(0, 0, change.amount().uplinkMbps()));
                }
                if (!demand.fitsIn(free) || !devices.hasRoom(demand.acceleratorSlots())) {
                    return false;
                }
            }
            return true;
        }
    }
}
