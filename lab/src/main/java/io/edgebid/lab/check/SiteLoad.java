package io.edgebid.lab.check;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.lab.recorder.LedgerLine.Cause;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a site has set aside, and what its policy still admits.
 *
 * @param hosted the parts of {@code used} that are for other origins
 * @param endingForwarding the part of {@code used} that the returns in progress will free
 */
record SiteLoad(
        Site site, Resources capacity, Resources used, Map<String, Resources> hosted, Resources endingForwarding) {
    /** Absorbs the binary rounding of a decimal fraction. */
    private static final double TOLERANCE = 1e-6;

    SiteLoad(Site site) {
        this(site, site.sumCapacity(), Resources.ZERO, Map.of(), Resources.ZERO);
    }

    /** {@code amount} is negative for a release. */
    SiteLoad plus(@Nullable String origin, Resources amount) {
        Map<String, Resources> nextHosted = new HashMap<>(hosted);
        if (origin != null && !origin.equals(site.id())) {
            nextHosted.merge(origin, amount, Resources::plus);
        }
        return new SiteLoad(site, capacity, used.plus(amount), nextHosted, endingForwarding);
    }

    SiteLoad withReturningTasks(Collection<Submit> tasks) {
        return new SiteLoad(
                site,
                capacity,
                used,
                hosted,
                tasks.stream().map(Submit::getForwardingResources).reduce(Resources.ZERO, Resources::plus));
    }

    /** The policy's fractions apply to the machines that can admit tasks. */
    SiteLoad restrictToMachines(IntPredicate isUsable) {
        Resources usable = IntStream.range(0, site.machines().size())
                .filter(isUsable)
                .mapToObj(site.machines()::get)
                .map(machine -> new Resources(machine.acceleratorSlots(), machine.memoryMib(), 0))
                .reduce(new Resources(0, 0, site.uplinkMbps()), Resources::plus);
        return new SiteLoad(site, usable, used, hosted, endingForwarding);
    }

    /** Returns the rule that admitting {@code task} would break, or null. */
    @Nullable
    Rule findBrokenRule(Submit task, @Nullable Cause cause) {
        SitePolicy policy = site.policy();
        Resources demand = task.getResources();
        if (task.getPriority() < requireNonNullElse(policy.reservedPriority(), 0)
                && exceedsFraction(used, demand, 1 - requireNonNull(policy.reservedFraction()))) {
            return Rule.RESERVE_USED;
        }
        if (!task.site().equals(site.id())
                && (exceedsFraction(
                                hosted.values().stream().reduce(Resources.ZERO, Resources::plus),
                                demand,
                                policy.hostingFraction())
                        || exceedsFraction(
                                hosted.getOrDefault(task.site(), Resources.ZERO),
                                demand,
                                policy.findOriginFraction(task.site())))) {
            return Rule.HOSTING_CAP_EXCEEDED;
        }
        // Until its cutover, a return needs its uplink beside the larger forwarding uplink that it then frees.
        boolean relievesUplink = cause == Cause.RETURN
                && task.site().equals(site.id())
                && task.getForwardingResources().uplinkMbps() > task.uplinkMbps();
        boolean overHigh = Move.isBackground(cause)
                && exceedsFraction(used, relievesUplink ? demand.withoutUplink() : demand, policy.highWatermark());
        boolean overLow = cause == Cause.RETURN
                && exceedsFraction(used.minus(endingForwarding), computeNetDemand(task), policy.findLowWatermark());
        return overHigh || overLow ? Rule.WATERMARK_EXCEEDED : null;
    }

    /** Returns whether the site is above its high watermark in a resource that moving {@code task} away would relieve. */
    boolean isOverloadedBy(Submit task) {
        Resources relief = computeNetDemand(task);
        return exceedsFraction(used.minus(relief), relief, site.policy().highWatermark());
    }

    /** Returns whether forwarding its own {@code task}, which runs here, would take the site over its high watermark. */
    boolean isOverloadedByForwarding(Submit task) {
        return exceedsFraction(
                used,
                task.getForwardingResources().getExcessOver(task.getResources()),
                site.policy().highWatermark());
    }

    boolean isAboveHighWatermark() {
        return exceedsFraction(Resources.ZERO, used, site.policy().highWatermark());
    }

    boolean isBelowLowWatermark() {
        return used.getDominantShare(capacity)
                < requireNonNullElse(site.policy().findLowWatermark(), 0.0);
    }

    /** At its origin, a task takes the place of its forwarding uplink. */
    private Resources computeNetDemand(Submit task) {
        return task.getResources()
                .getExcessOver(task.site().equals(site.id()) ? task.getForwardingResources() : Resources.ZERO);
    }

    /** Only the resources that {@code demand} uses count. */
    private boolean exceedsFraction(Resources amount, Resources demand, @Nullable Double fraction) {
        return fraction != null
                && Stream.<ToLongFunction<Resources>>of(
                                Resources::acceleratorSlots, Resources::memoryMib, Resources::uplinkMbps)
                        .anyMatch(resource -> resource.applyAsLong(demand) > 0
                                && resource.applyAsLong(amount.plus(demand))
                                        > fraction * resource.applyAsLong(capacity) + TOLERANCE);
    }
}
