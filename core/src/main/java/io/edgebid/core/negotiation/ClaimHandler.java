package io.edgebid.core.negotiation;

import io.edgebid.core.health.RoomOption;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.Capacity;
import io.edgebid.core.ledger.FreedWeights;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.Resources;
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
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Stores an origin's claims, and quotes the machine that is likely to have room first for each of its pending tasks. That
 * is the one on which only the newest tasks must end, since declared durations are only upper bounds.
 */
public final class ClaimHandler {
    /** A claim does not hold back its own priority, so a machine that such tasks use may refill for ever. */
    private static final long EQUAL_PRIORITY_PENALTY = Timing.fromMillis(30_000);

    /** The tasks that must end before a pending one fits. */
    private record Blockers(long oldestHoldId, int maxPriority, Resources sum) {}

    private record Quote(RoomOption option, ClaimQuote message) {}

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
        ClaimQuotes.Builder reply = ClaimQuotes.newBuilder();
        for (Announcement claim : message.getAnnouncementsList()) {
            findQuote(origin, claim).ifPresent(quote -> {
                TaskSpec spec = claim.getSpec();
                claims.addClaim(
                        origin, spec, quote.option().machine(), () -> policy.computeDemand(quote.option(), spec));
                reply.addQuotes(quote.message());
            });
        }
        message.getQueriesList()
                .forEach(query -> findQuote(origin, query).map(Quote::message).ifPresent(reply::addQuotes));
        // An origin that sends no query may not know the reply.
        if (message.getQueriesCount() > 0) {
            context.send(origin, SiteMessage.newBuilder().setClaimQuotes(reply));
        }
    }

    private Optional<Quote> findQuote(String origin, Announcement terms) {
        TaskSpec spec = terms.getSpec();
        Resources demand = Resources.of(spec);
        if (policy.findRestriction(origin, terms) != null || !demand.fitsIn(capacity.getTotal())) {
            return Optional.empty();
        }
        Resources uplinkDeficit = new Resources(0, 0, spec.getUplinkMbps()).getShortfall(capacity.getFree());
        Blockers uplinkBlockers = findBlockers(reservations.streamHosted(_ -> true), uplinkDeficit, _ -> false);
        Resources machineDemand = demand.withoutUplink();
        // By the age of the oldest blocker, which breaks ties.
        Map<Long, Quote> quotes = new TreeMap<>(Comparator.reverseOrder());
        for (int machine = 0; machine < context.getSite().machines().size(); machine++) {
            if ((terms.hasMachine() && machine != terms.getMachine())
                    || !machineDemand.fitsIn(
                            context.getSite().machines().get(machine).toResources())) {
                continue;
            }
            for (RoomOption option : policy.listRoomOptions(machine, spec)) {
                Blockers blockers = findBlockers(
                        reservations.listHostedOnMachine(machine).stream().filter(option::isUsedBy),
                        machineDemand.getShortfall(option.room()),
                        task -> !option.isOnServer(task));
                long holdId = Math.min(blockers.oldestHoldId(), uplinkBlockers.oldestHoldId());
                long blockedNanos =
                        context.getAge(blockingNanosByHoldId.computeIfAbsent(holdId, _ -> context.getNowNanos()))
                                + (blockers.maxPriority() >= spec.getPriority() ? EQUAL_PRIORITY_PENALTY : 0);
                if (claims.canClaim(origin, spec, machine)
                        && policy.fitsQuotas(
                                origin, spec, option, blockers.sum().plus(uplinkBlockers.sum()))) {
                    ClaimQuote.Builder quote =
                            ClaimQuote.newBuilder().setTaskId(spec.getId()).setMachine(machine);
                    quotes.putIfAbsent(
                            holdId,
                            new Quote(
                                    option, quote.setBlockedNanos(blockedNanos).build()));
                }
            }
        }
        return quotes.values().stream()
                .min(Comparator.comparingLong(quote -> quote.message().getBlockedNanos()));
    }

    /** Takes the newest tasks that together free {@code deficit}, with the weights of those that {@code freesWeights} accepts. */
    private Blockers findBlockers(Stream<Reservation> hosted, Resources deficit, Predicate<Reservation> freesWeights) {
        Blockers blockers = new Blockers(Long.MAX_VALUE, 0, Resources.ZERO);
        if (deficit.isZero()) {
            return blockers;
        }
        FreedWeights weights = new FreedWeights(capacity);
        for (Reservation reservation : hosted.filter(ReservationTable::isCommitment)
                .sorted(Comparator.comparingLong(Reservation::getHoldId).reversed())
                .toList()) {
            long earlierWeightsMib = weights.getTotalMib();
            if (freesWeights.test(reservation)) {
                weights.add(reservation);
            }
            Resources sum = blockers.sum()
                    .plus(Resources.of(reservation))
                    .plus(new Resources(0, weights.getTotalMib() - earlierWeightsMib, 0));
            if (!deficit.getExcessOver(sum).equals(deficit.getExcessOver(blockers.sum()))) {
                blockers = new Blockers(
                        reservation.getHoldId(),
                        Math.max(blockers.maxPriority(), reservation.getSpec().getPriority()),
                        sum);
            }
        }
        return blockers;
    }
}
