package io.edgebid.core.negotiation;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.Capacity;
import io.edgebid.core.ledger.CapacityProjection;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.ResourcesByMachine;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Announcement;
import io.edgebid.core.proto.ClaimQuote;
import io.edgebid.core.proto.ClaimQuotes;
import io.edgebid.core.proto.Claims;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskSpec;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores an origin's claims, and quotes the machine that is likely to have room first for each of its pending tasks. That
 * is the one on which only the newest tasks must end, since declared durations are only upper bounds.
 */
public final class ClaimHandler {
    /** A claim does not hold back its own priority, so a machine that such tasks use may refill for ever. */
    private static final long EQUAL_PRIORITY_PENALTY = Timing.fromMillis(30_000);

    private record Quote(Reservation planned, ClaimQuote message) {}

    private final LeaderContext context;
    private final CapacityPolicy policy;
    private final ClaimTable claims;
    private final Capacity capacity;
    private final ReservationTable reservations;
    /** When each reservation was first found to be the oldest blocker. */
    private final Map<Long, Long> blockingNanosByHoldId = new HashMap<>();

    public ClaimHandler(LeaderContext context, CapacityPolicy policy, ClaimTable claims) {
        this.context = context;
        this.policy = policy;
        this.claims = claims;
        this.capacity = context.getLedger().getCapacity();
        this.reservations = context.getLedger().getReservations();
    }

    public void handleClaims(String origin, Claims message) {
        blockingNanosByHoldId.keySet().removeIf(holdId -> reservations.findByHoldId(holdId) == null);
        claims.removeClaims(origin);
        Map<Integer, List<Reservation>> hostedByMachine = new HashMap<>();
        ClaimQuotes.Builder reply = ClaimQuotes.newBuilder();
        for (Announcement claim : message.getAnnouncementsList()) {
            findQuote(origin, claim, hostedByMachine).ifPresent(quote -> {
                claims.addClaim(
                        origin,
                        claim.getSpec(),
                        quote.planned().getMachine(),
                        () -> policy.computeDemand(quote.planned()));
                reply.addQuotes(quote.message());
            });
        }
        message.getQueriesList()
                .forEach(query -> findQuote(origin, query, hostedByMachine)
                        .map(Quote::message)
                        .ifPresent(reply::addQuotes));
        // An origin that sends no query may not know the reply.
        if (message.getQueriesCount() > 0) {
            context.send(origin, SiteMessage.newBuilder().setClaimQuotes(reply));
        }
    }

    /** {@code hostedByMachine} caches each machine's reservations, the newest first. */
    private Optional<Quote> findQuote(
            String origin, Announcement terms, Map<Integer, List<Reservation>> hostedByMachine) {
        TaskSpec spec = terms.getSpec();
        Resources demand = Resources.of(spec);
        if (policy.findRestriction(origin, terms) != null || !demand.fitsIn(capacity.getTotal())) {
            return Optional.empty();
        }
        Resources uplinkDeficit = new Resources(0, 0, spec.getUplinkMbps()).getShortfall(capacity.getFree());
        // A hold expires, or becomes one of the newest tasks.
        CapacityProjection projection = new CapacityProjection(capacity).removeAll(reservations.listHolds());
        List<Reservation> uplinkBlockers = projection.removeUntil(
                listNewestFirst(reservations.streamHosted(_ -> uplinkDeficit.uplinkMbps() > 0)),
                () -> uplinkDeficit.fitsIn(projection.getFreed()));
        if (uplinkBlockers == null) {
            return Optional.empty();
        }
        // By the age of the oldest blocker, which breaks ties.
        Map<Long, Quote> quotes = new TreeMap<>(Comparator.reverseOrder());
        for (int machine = 0; machine < context.getSite().machines().size(); machine++) {
            int index = machine;
            Supplier<@Nullable Reservation> plan =
                    () -> policy.planReservation(projection, index, spec, ResourcesByMachine.EMPTY);
            List<Reservation> blockers = (terms.hasMachine() && machine != terms.getMachine())
                            || !policy.mayPlanReservation(machine, spec)
                    ? null
                    : projection.removeUntil(
                            hostedByMachine
                                    .computeIfAbsent(
                                            machine,
                                            _ -> listNewestFirst(reservations.viewHostedOnMachine(index).stream()))
                                    .stream()
                                    .filter(hosted -> !uplinkBlockers.contains(hosted))
                                    .toList(),
                            () -> plan.get() != null);
            if (blockers == null) {
                continue;
            }
            Reservation planned = requireNonNull(plan.get());
            long holdId = Stream.concat(blockers.stream(), uplinkBlockers.stream())
                    .mapToLong(Reservation::getHoldId)
                    .min()
                    .orElse(Long.MAX_VALUE);
            boolean refills =
                    blockers.stream().anyMatch(blocker -> blocker.getSpec().getPriority() >= spec.getPriority());
            long blockedNanos =
                    context.getAge(blockingNanosByHoldId.computeIfAbsent(holdId, _ -> context.getNowNanos()))
                            + (refills ? EQUAL_PRIORITY_PENALTY : 0);
            if (claims.canClaim(origin, spec, machine)
                    && policy.fitsQuotas(origin, spec, projection.computeDemand(planned), projection.getFreed())) {
                ClaimQuote.Builder quote =
                        ClaimQuote.newBuilder().setTaskId(spec.getId()).setMachine(machine);
                quotes.putIfAbsent(
                        holdId,
                        new Quote(planned, quote.setBlockedNanos(blockedNanos).build()));
            }
            blockers.forEach(projection::restore);
        }
        return quotes.values().stream()
                .min(Comparator.comparingLong(quote -> quote.message().getBlockedNanos()));
    }

    private static List<Reservation> listNewestFirst(Stream<Reservation> hosted) {
        return hosted.sorted(Comparator.comparingLong(Reservation::getHoldId).reversed())
                .toList();
    }
}
