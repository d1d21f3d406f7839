package io.edgebid.core.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How a site manages its own load. A null component is not set. Fractions apply to each resource separately.
 *
 * <p>The rules that are off unless set depend on facts that only the operator has:
 *
 * <ul>
 *   <li>A watermark keeps room free without a request, at the cost of moves. Set it where load is uneven, as {@code city
 *       init} does (journal/self-management.md).
 *   <li>The reserve and the limits on other origins keep room for urgent or local tasks, and refuse others while it is
 *       unused. Set them where those must not wait for an eviction (journal/self-management.md, journal/guests.md).
 *   <li>Hints save a first task its model's load, and take memory. Give them before a known peak
 *       (journal/warm-capacity.md).
 *   <li>Witnesses let a task outlive this site, and stop it when two of them are down. Name them for tasks that do not
 *       depend on this site (journal/site-failover.md).
 * </ul>
 *
 * @param highWatermark above it the site sheds, and no background move takes the site over it
 * @param lowWatermark where shedding stops, and up to which the site's own tasks return
 * @param reservedFraction kept free for tasks whose priority is at least {@code reservedPriority}
 * @param hostingFraction the most that the tasks of other origins may take
 * @param moveCooldownS how long after a move the site's policy leaves one of its tasks where it is
 * @param checkpointRateMbps the most that the site sends to other sites in large checkpoints
 * @param onOriginUnreachable the default of the tasks that are submitted to the site
 * @param cacheFraction the part of each machine's free memory that idle models may take
 * @param warmModels the demand that the operator expects, in addition to what the site has seen
 * @param servedOrigins the only other sites whose tasks the site takes
 * @param originFractions the most that the tasks of one other origin may take, by its id or else by {@link #ANY_ORIGIN}
 * @param disconnectTimeoutS the longest cut between this site and a host that stops none of this site's tasks there
 * @param maxDisconnectTimeoutS the most that one of its tasks may set instead
 * @param failoverWitnesses the three other sites that store this site's failover tasks, in the order in which they take over
 * @param inheritedOrigins the witnesses of each site that has left the city, and whose failover tasks are now at home here
 */
public record SitePolicy(
        @Nullable Double highWatermark,
        @Nullable Double lowWatermark,
        @Nullable Double reservedFraction,
        @Nullable Integer reservedPriority,
        @Nullable Double hostingFraction,
        @Nullable Double moveCooldownS,
        @Nullable Double returnsPerSecond,
        @Nullable Integer checkpointRateMbps,
        @Nullable OnOriginUnreachable onOriginUnreachable,
        @Nullable Double cacheFraction,
        @Nullable List<ModelHint> warmModels,
        @Nullable List<String> servedOrigins,
        @Nullable Map<String, Double> originFractions,
        @Nullable Double disconnectTimeoutS,
        @Nullable Double maxDisconnectTimeoutS,
        @Nullable List<String> failoverWitnesses,
        @Nullable Map<String, List<String>> inheritedOrigins) {
    /** The values of the API's field of the same name. */
    public enum OnOriginUnreachable {
        CONTINUE,
        RETURN,
        FAILOVER
    }

    public static final SitePolicy NONE = new SitePolicy(null, null, null, null, null, null, null);

    public static final String ANY_ORIGIN = "*";

    /** The gap between the watermarks keeps a returned task from being shed again. */
    private static final double DEFAULT_LOW_TO_HIGH_RATIO = 0.85;
    /** Outlasts a burst, so that a task moves at most once in it. */
    private static final double DEFAULT_MOVE_COOLDOWN_S = 30;
    /** Returns are not urgent, and must not cause a burst of their own. */
    private static final double DEFAULT_RETURNS_PER_SECOND = 10;

    /** A day. A larger value is probably in the wrong unit. */
    private static final int MAX_MOVE_COOLDOWN_S = 86_400;

    /** Keeps returns a small part of a leader's work. */
    private static final int MAX_RETURNS_PER_SECOND = 100;

    /** A larger value is probably in the wrong unit. */
    private static final int MAX_CHECKPOINT_RATE_MBPS = 100_000;

    /** What a lease of {@link Timing#SITE_LEASE} survives. */
    public static final int MIN_DISCONNECT_TIMEOUT_S = 2;

    /** Half of {@link Timing#RETENTION}, for which the other sites remember a value that has been lowered. */
    public static final int MAX_DISCONNECT_TIMEOUT_S = 300;

    /** The fewest of which a majority survives one outage. */
    private static final int FAILOVER_WITNESS_COUNT = 3;

    /** The highest priority level that the API accepts for a task. */
    private static final int MAX_PRIORITY = 9;

    public SitePolicy {
        checkRange("checkpoint_rate_mbps", checkpointRateMbps, 1, MAX_CHECKPOINT_RATE_MBPS);
        checkRange("high_watermark", highWatermark, 0, 1);
        checkRange("low_watermark", lowWatermark, 0, Objects.<Number>requireNonNullElse(highWatermark, 1));
        checkRange("reserved_fraction", reservedFraction, 0, 1);
        checkRange("reserved_priority", reservedPriority, 0, MAX_PRIORITY);
        checkRange("hosting_fraction", hostingFraction, 0, 1);
        checkRange("move_cooldown_s", moveCooldownS, 1, MAX_MOVE_COOLDOWN_S);
        checkRange("returns_per_second", returnsPerSecond, 0, MAX_RETURNS_PER_SECOND);
        checkRange("cache_fraction", cacheFraction, 0, 1);
        checkRange("disconnect_timeout_s", disconnectTimeoutS, MIN_DISCONNECT_TIMEOUT_S, MAX_DISCONNECT_TIMEOUT_S);
        checkRange(
                "max_disconnect_timeout_s", maxDisconnectTimeoutS, MIN_DISCONNECT_TIMEOUT_S, MAX_DISCONNECT_TIMEOUT_S);
        if (warmModels != null) {
            warmModels = List.copyOf(warmModels);
            checkRange("the number of warm_models", warmModels.size(), 0, Models.MAX_SHARED_COUNT);
            if (warmModels.stream().map(ModelHint::model).distinct().count() < warmModels.size()) {
                throw new IllegalArgumentException("warm_models must not name a model twice");
            }
        }
        if (failoverWitnesses != null) {
            failoverWitnesses = copyWitnesses("failover_witnesses", failoverWitnesses);
        } else if (onOriginUnreachable == OnOriginUnreachable.FAILOVER) {
            throw new IllegalArgumentException("on_origin_unreachable: failover needs failover_witnesses");
        }
        if (inheritedOrigins != null) {
            Map<String, List<String>> sorted = new TreeMap<>(inheritedOrigins);
            sorted.replaceAll((origin, witnesses) -> copyWitnesses("inherited_origins." + origin, witnesses));
            inheritedOrigins = Collections.unmodifiableMap(sorted);
        }
        servedOrigins = servedOrigins == null ? null : List.copyOf(servedOrigins);
        if (originFractions != null) {
            originFractions.forEach((origin, fraction) -> checkRange("origin_fractions." + origin, fraction, 0, 1));
            originFractions = Collections.unmodifiableMap(new TreeMap<>(originFractions));
        }
        if ((reservedFraction == null) != (reservedPriority == null)) {
            throw new IllegalArgumentException("reserved_fraction and reserved_priority must be set together");
        }
    }

    private static List<String> copyWitnesses(String key, @Nullable List<String> witnesses) {
        if (witnesses == null
                || witnesses.size() != FAILOVER_WITNESS_COUNT
                || witnesses.stream().distinct().count() != FAILOVER_WITNESS_COUNT) {
            throw new IllegalArgumentException(key + " must name three different sites, got " + witnesses);
        }
        return List.copyOf(witnesses);
    }

    /** Creates a policy for the placement of tasks alone. */
    public SitePolicy(
            @Nullable Double highWatermark,
            @Nullable Double lowWatermark,
            @Nullable Double reservedFraction,
            @Nullable Integer reservedPriority,
            @Nullable Double hostingFraction,
            @Nullable Double moveCooldownS,
            @Nullable Double returnsPerSecond) {
        this(
                highWatermark,
                lowWatermark,
                reservedFraction,
                reservedPriority,
                hostingFraction,
                moveCooldownS,
                returnsPerSecond,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null);
    }

    public SitePolicy withOnOriginUnreachable(@Nullable OnOriginUnreachable value) {
        return new SitePolicy(
                highWatermark,
                lowWatermark,
                reservedFraction,
                reservedPriority,
                hostingFraction,
                moveCooldownS,
                returnsPerSecond,
                checkpointRateMbps,
                value,
                cacheFraction,
                warmModels,
                servedOrigins,
                originFractions,
                disconnectTimeoutS,
                maxDisconnectTimeoutS,
                failoverWitnesses,
                inheritedOrigins);
    }

    public SitePolicy withOriginLimits(@Nullable List<String> origins, @Nullable Map<String, Double> fractions) {
        return new SitePolicy(
                highWatermark,
                lowWatermark,
                reservedFraction,
                reservedPriority,
                hostingFraction,
                moveCooldownS,
                returnsPerSecond,
                checkpointRateMbps,
                onOriginUnreachable,
                cacheFraction,
                warmModels,
                origins,
                fractions,
                disconnectTimeoutS,
                maxDisconnectTimeoutS,
                failoverWitnesses,
                inheritedOrigins);
    }

    /** Returns the most that the tasks of this other origin may take: 0 if it is not served, and null without a limit. */
    public @Nullable Double findOriginFraction(String origin) {
        if (servedOrigins != null && !servedOrigins.contains(origin)) {
            return 0.0;
        }
        return originFractions == null ? null : originFractions.getOrDefault(origin, originFractions.get(ANY_ORIGIN));
    }

    /** Returns the origin fractions that alone have the effect of both limits on origins. */
    public Map<String, Double> resolveOriginFractions() {
        if (servedOrigins == null) {
            return Objects.requireNonNullElse(originFractions, Map.of());
        }
        Map<String, Double> fractions = new TreeMap<>(Map.of(ANY_ORIGIN, 0.0));
        servedOrigins.forEach(
                origin -> fractions.put(origin, Objects.requireNonNullElse(findOriginFraction(origin), 1.0)));
        return fractions;
    }

    /** Lists the sites that the policy names. */
    public List<String> listNamedOrigins() {
        List<String> origins = new ArrayList<>(Objects.requireNonNullElse(servedOrigins, List.of()));
        if (originFractions != null) {
            originFractions.keySet().stream()
                    .filter(origin -> !origin.equals(ANY_ORIGIN))
                    .forEach(origins::add);
        }
        return origins;
    }

    /** Returns whether, by default, only this site can renew the leases of its tasks at other sites. */
    public boolean requiresOriginLease() {
        return onOriginUnreachable == OnOriginUnreachable.RETURN;
    }

    static void checkRange(String name, @Nullable Number value, int minimum, Number maximum) {
        if (value != null && !(value.doubleValue() >= minimum && value.doubleValue() <= maximum.doubleValue())) {
            throw new IllegalArgumentException(name + " must be from " + minimum + " to " + maximum + ", got " + value);
        }
    }

    /** Returns the low watermark or its default, or null if the site has no watermark. */
    public @Nullable Double findLowWatermark() {
        if (lowWatermark == null && highWatermark != null) {
            return highWatermark * DEFAULT_LOW_TO_HIGH_RATIO;
        }
        return lowWatermark;
    }

    public long computeCooldownNanos() {
        return Timing.fromSeconds(Objects.requireNonNullElse(moveCooldownS, DEFAULT_MOVE_COOLDOWN_S));
    }

    public SitePolicy withCacheFraction(double fraction) {
        return new SitePolicy(
                highWatermark,
                lowWatermark,
                reservedFraction,
                reservedPriority,
                hostingFraction,
                moveCooldownS,
                returnsPerSecond,
                checkpointRateMbps,
                onOriginUnreachable,
                fraction,
                warmModels,
                servedOrigins,
                originFractions,
                disconnectTimeoutS,
                maxDisconnectTimeoutS,
                failoverWitnesses,
                inheritedOrigins);
    }

    public SitePolicy withDisconnectTimeout(@Nullable Double timeoutS) {
        return withDisconnectTimeouts(timeoutS, maxDisconnectTimeoutS);
    }

    public SitePolicy withDisconnectTimeouts(@Nullable Double timeoutS, @Nullable Double maxTimeoutS) {
        return new SitePolicy(
                highWatermark,
                lowWatermark,
                reservedFraction,
                reservedPriority,
                hostingFraction,
                moveCooldownS,
                returnsPerSecond,
                checkpointRateMbps,
                onOriginUnreachable,
                cacheFraction,
                warmModels,
                servedOrigins,
                originFractions,
                timeoutS,
                maxTimeoutS,
                failoverWitnesses,
                inheritedOrigins);
    }

    public SitePolicy withFailoverWitnesses(@Nullable List<String> witnesses) {
        return withFailover(witnesses, inheritedOrigins);
    }

    public SitePolicy withFailover(@Nullable List<String> witnesses, @Nullable Map<String, List<String>> inherited) {
        return new SitePolicy(
                highWatermark,
                lowWatermark,
                reservedFraction,
                reservedPriority,
                hostingFraction,
                moveCooldownS,
                returnsPerSecond,
                checkpointRateMbps,
                onOriginUnreachable,
                cacheFraction,
                warmModels,
                servedOrigins,
                originFractions,
                disconnectTimeoutS,
                maxDisconnectTimeoutS,
                witnesses,
                inherited);
    }

    public List<String> listFailoverWitnesses() {
        return Objects.requireNonNullElse(failoverWitnesses, List.of());
    }

    /** Lists the failover tables that are at home at the site with this policy, its own first. */
    public List<FailoverTable> listFailoverTables(String siteId) {
        List<FailoverTable> tables = new ArrayList<>();
        if (failoverWitnesses != null) {
            tables.add(new FailoverTable(siteId, siteId, failoverWitnesses));
        }
        if (inheritedOrigins != null) {
            inheritedOrigins.forEach((origin, witnesses) -> tables.add(new FailoverTable(origin, siteId, witnesses)));
        }
        return tables;
    }

    public double resolveDisconnectTimeoutS() {
        return disconnectTimeoutS == null ? MIN_DISCONNECT_TIMEOUT_S : disconnectTimeoutS;
    }

    public double resolveMaxDisconnectTimeoutS() {
        return Math.max(resolveDisconnectTimeoutS(), Objects.requireNonNullElse(maxDisconnectTimeoutS, 0.0));
    }

    public double resolveCacheFraction() {
        return Objects.requireNonNullElse(cacheFraction, 1.0);
    }

    public List<ModelHint> listWarmModels() {
        return Objects.requireNonNullElse(warmModels, List.of());
    }

    public double resolveReturnsPerSecond() {
        return Objects.requireNonNullElse(returnsPerSecond, DEFAULT_RETURNS_PER_SECOND);
    }
}
