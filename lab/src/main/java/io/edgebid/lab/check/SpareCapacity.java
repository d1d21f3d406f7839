package io.edgebid.lab.check;

import io.edgebid.core.model.Resources;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.SiteUsage;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import io.edgebid.node.record.LedgerLine;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds sites that could have taken a task. Only commitments count as used: a hold that blocks a task is no excuse. */
public final class SpareCapacity {
    private final RoundTrips roundTrips;
    private final Map<String, SiteCursor> cursorsBySite = new LinkedHashMap<>();

    public SpareCapacity(RunIndex run) {
        roundTrips = run.getRoundTrips();
        for (CitySite site : run.getRecord().city().sites()) {
            cursorsBySite.put(site.id(), new SiteCursor(site, run.getReservations(site.id())));
        }
    }

    /**
     * Returns a site within the task's latency limit, jitter included, where one machine had room during all of {@code
     * interval}. Calls must come in order of the interval's start.
     */
    public Optional<String> findSiteWithRoom(Submit task, Interval interval, Predicate<String> isEligible) {
        boolean canForward = hasRoom(task.site(), task.getForwardingResources(), interval);
        return cursorsBySite.keySet().stream()
                .filter(site -> isEligible.test(site)
                        && (canForward || site.equals(task.site()))
                        && roundTrips.getMaxMs(task.site(), site, interval.startUs()) <= task.latencyLimitMs()
                        && hasRoom(site, task.getResources(), interval))
                .findFirst();
    }

    private boolean hasRoom(String site, Resources demand, Interval interval) {
        SiteCursor cursor = cursorsBySite.get(site);
        return cursor != null && cursor.hasRoom(demand, interval);
    }

    /** {@code amount} is negative for a release. */
    private record UsageChange(long timeUs, @Nullable Integer machine, Resources amount) {}

    /** A site's usage at the start of the latest query. */
    private static final class SiteCursor {
        private final SiteUsage usage;
        private final List<UsageChange> changes = new ArrayList<>();
        private int nextIndex;

        SiteCursor(CitySite site, List<Reservation> reservations) {
            usage = new SiteUsage(site);
            for (Reservation reservation : reservations) {
                LedgerLine line = reservation.line();
                if (!reservation.isHold() && Reservation.hasValidMachine(line, usage)) {
                    Resources amount = Reservation.getResources(line);
                    changes.add(new UsageChange(line.timeUs(), line.machine(), amount));
                    changes.add(new UsageChange(reservation.getEndUs(), line.machine(), Resources.ZERO.minus(amount)));
                }
            }
            changes.sort(Comparator.comparingLong(UsageChange::timeUs));
        }

        boolean hasRoom(Resources demand, Interval interval) {
            while (nextIndex < changes.size() && changes.get(nextIndex).timeUs() <= interval.startUs()) {
                UsageChange change = changes.get(nextIndex++);
                usage.allocate(change.machine(), change.amount());
            }
            for (int machine = 0; machine < usage.getMachineCount(); machine++) {
                if (usage.hasRoom(machine, demand) && keepsRoom(machine, demand, interval.endUs())) {
                    return true;
                }
            }
            return false;
        }

        private boolean keepsRoom(int machine, Resources demand, long endUs) {
            Resources required = demand;
            for (int index = nextIndex;
                    index < changes.size() && changes.get(index).timeUs() <= endUs;
                    index++) {
                UsageChange change = changes.get(index);
                required = required.plus(
                        Objects.equals(change.machine(), machine)
                                ? change.amount()
                                : new Resources(0, 0, change.amount().uplinkMbps()));
                if (!usage.hasRoom(machine, required)) {
                    return false;
                }
            }
            return true;
        }
    }
}
