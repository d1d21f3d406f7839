package io.edgebid.core.host;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.SiteLeaseHolder;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Formats;
import io.edgebid.core.model.Timing;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.Generation;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.RelayedStatus;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.SiteMessage;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Sends what a lease renewal cannot deliver: the large statuses of an origin with too many tasks here, in turn, and the states
 * and completions of a silent origin, to its witnesses.
 *
 * <p>A large periodic state goes to one witness. The last states go to all, since any of them may be cut off from the
 * origin or lost by the time that it asks. They do so one witness after the other, so that the first copy has the whole uplink.
 */
public final class StateSender {
    /** Keeps a renewal, on which the lease depends, at about 1 MiB. */
    private static final int MAX_STATES_PER_RENEWAL = 256;
    /** Each task has one turn in this many ticks, so that even after a lost message a crash loses less than 10 s. */
    private static final int TICKS_PER_ROTATION = 30;

    /** The same for an origin with few tasks here. */
    private static final int TICKS_PER_RENEWAL = (int) (Timing.SITE_LEASE_RENEWAL_INTERVAL / Timing.TICK_INTERVAL);
    /** Longer than a failover of the origin, and well within the shortest lease. */
    private static final long RELAY_SILENCE = Timing.fromMillis(1000);

    private record Route(String origin, String witness) {}

    private record Stop(String origin, long holdId, long epoch) {}

    private final LeaderContext context;
    private final PeerTable peers;
    private final SiteLeaseHolder siteLeases;
    private final Set<String> rotatingOrigins = new HashSet<>();

    /** For each last state of a silent origin's task, the witnesses that have committed it. */
    private Map<Stop, Set<String>> holdersByStop = Map.of();

    /** For a silent origin, the witness whose turn it is to fetch the last states. */
    private final Map<String, String> nextWitnessesByOrigin = new HashMap<>();

    /** For a witness that lacks a last state, when its turn began or it last committed one. */
    private final Map<Route, Long> progressNanosByRoute = new HashMap<>();

    /** When a witness last said that it hears an origin, if that is recent. */
    private final Map<Route, Long> contactNanosByRoute = new HashMap<>();

    private long tickCount;

    StateSender(LeaderContext context, PeerTable peers, SiteLeaseHolder siteLeases) {
        this.context = context;
        this.peers = peers;
        this.siteLeases = siteLeases;
    }

    /** Returns whether the origin gets its states from {@link ProgressSender}. One of release 0.5.0 needs them in statuses. */
    boolean acceptsProgress(String origin) {
        return context.getDirectory().containsOrigin(origin)
                && peers.getPeer(origin).hasFormat(Formats.RELEASE_0_6);
    }

    /** Returns whether the origin gets the large parts of its statuses from {@link #tick} instead of with each renewal. */
    boolean isRotating(String origin) {
        return rotatingOrigins.contains(origin);
    }

    /** {@code describe} gives a task's status with its stored state. */
    void tick(Function<Reservation, PlacementStatus> describe) {
        tickCount++;
        rotatingOrigins.clear();
        contactNanosByRoute.values().removeIf(contactNanos -> context.getAge(contactNanos) > Timing.OUTAGE_TIMEOUT);
        reviewStops();
        ReservationTable reservations = context.getLedger().getReservations();
        for (String origin : reservations.listHostedOrigins()) {
            if (context.isLocal(origin) || !context.getDirectory().containsOrigin(origin)) {
                continue;
            }
            boolean rotating = reservations.countHosted(origin) > MAX_STATES_PER_RENEWAL;
            boolean silent = isSilent(origin);
            if (rotating) {
                rotatingOrigins.add(origin);
            } else if (!silent) {
                continue;
            }
            if (silent
                    && tickCount % TICKS_PER_RENEWAL == 0
                    && listWitnesses(origin).size() > 1) {
                // Even without a blob here, since a task may report its only state as its lease ends.
                sendToWitnesses(
                        listWitnesses(origin), RelayedStatus.newBuilder().setOrigin(origin));
            }
            int period = rotating ? TICKS_PER_ROTATION : TICKS_PER_RENEWAL;
            boolean statesRotate = rotating && !acceptsProgress(origin);
            for (Reservation reservation : reservations.listHosted(origin)) {
                if (Math.floorMod(reservation.getHoldId() - tickCount, period) != 0) {
                    continue;
                }
                Checkpoint checkpoint = reservation.getCheckpoint();
                boolean due = (statesRotate && Checkpoints.hasState(checkpoint) && !checkpoint.hasBlob())
                        || (rotating && reservation.hasFailures());
                if (due || silent || isAwaitingLease(reservation)) {
                    PlacementStatus status = describe.apply(reservation);
                    relayIfSilent(origin, status);
                    if (due) {
                        context.send(origin, SiteMessage.newBuilder().setStatus(status));
                    }
                }
            }
        }
    }

    /** Also gives the status to the witnesses, if its origin does not reply. A completion goes to all at once. */
    void relayIfSilent(String origin, PlacementStatus reported) {
        Reservation reservation = context.getLedger().getReservations().findByAttempt(origin, reported.getAttempt());
        // The end of a lease shows the silence, which a new leader has had no time to measure.
        boolean awaitingLease = reservation != null && isAwaitingLease(reservation);
        if (reported.getEpoch() == 0 || !(awaitingLease || isSilent(origin))) {
            return;
        }
        // The phase of a relayed status changes no placement. It only marks the state as a last one.
        PlacementStatus status = awaitingLease
                ? reported.toBuilder()
                        .setPhase(PlacementPhase.PLACEMENT_PHASE_SUSPENDED)
                        .build()
                : reported;
        boolean completion = status.getCompleted() || status.getPhase() == PlacementPhase.PLACEMENT_PHASE_COMPLETED;
        sendToWitnesses(
                status.getCheckpoint().hasBlob() && !completion
                        ? chooseBlobWitnesses(origin, Checkpoints.isStopped(status))
                        : listWitnesses(origin),
                RelayedStatus.newBuilder()
                        .setOrigin(origin)
                        .setStatus(status.toBuilder().clearFailures().clearNotReadyReason()));
    }

    public void handleAcknowledgement(String witness, RelayedStatus relayed) {
        if (!relayed.hasStatus()) {
            contactNanosByRoute.put(new Route(relayed.getOrigin(), witness), context.getNowNanos());
            return;
        }
        Set<String> holders = holdersByStop.get(new Stop(
                relayed.getOrigin(),
                relayed.getStatus().getAttempt().getHoldId(),
                relayed.getStatus().getEpoch()));
        if (holders != null && holders.add(witness)) {
            progressNanosByRoute.replace(new Route(relayed.getOrigin(), witness), context.getNowNanos());
        }
    }

    /** Returns whether a witness that replies has yet to commit a last state of one of the silent origin's tasks. */
    public boolean isAwaitingWitness(String origin) {
        return listBlobWitnesses(origin, Timing.OUTAGE_TIMEOUT).stream()
                .anyMatch(witness -> lacksStop(origin, witness));
    }

    /** Returns whether the reservation has the last state of an execution, which its origin has yet to take. */
    static boolean hasStopped(Reservation reservation) {
        return reservation.getState() == ReservationState.RESERVATION_STATE_RETURNED
                || reservation.getState() == ReservationState.RESERVATION_STATE_COMPLETED
                || (reservation.getState() == ReservationState.RESERVATION_STATE_SUSPENDED
                        && reservation.getStartCount() > 0);
    }

    /** Returns whether the reservation has the state of an execution that has ended, and lacks the lease for another. */
    boolean isAwaitingLease(Reservation reservation) {
        return reservation.getState() == ReservationState.RESERVATION_STATE_CONFIRMED
                && reservation.getExecutionId() == 0
                && reservation.getStartCount() > 0
                && Checkpoints.hasState(reservation.getCheckpoint())
                && !SiteLeases.allowsStart(context, siteLeases, reservation);
    }

    /** Takes the stops from the ledger, so that one counts before its first relay, and not after its release. */
    private void reviewStops() {
        ReservationTable reservations = context.getLedger().getReservations();
        Stream<Stop> reserved = reservations.listHostedOrigins().stream()
                .filter(origin -> !context.isLocal(origin) && isSilent(origin))
                .flatMap(origin -> reservations.listHosted(origin).stream())
                .filter(reservation -> hasStopped(reservation) || isAwaitingLease(reservation))
                .map(reservation -> new Stop(reservation.getOrigin(), reservation.getHoldId(), reservation.getEpoch()));
        Stream<Stop> late = context.getLedger().listLateResults().stream()
                .filter(result -> !context.isLocal(result.getOrigin()) && isSilent(result.getOrigin()))
                .map(result -> new Stop(result.getOrigin(), result.getExecutionId(), result.getEpoch()));
        Map<Stop, Set<String>> previous = holdersByStop;
        holdersByStop = new HashMap<>();
        Stream.concat(reserved, late)
                .forEach(stop -> holdersByStop.put(stop, previous.getOrDefault(stop, new HashSet<>())));
        nextWitnessesByOrigin.clear();
        progressNanosByRoute.keySet().removeIf(route -> !lacksStop(route.origin(), route.witness()));
        holdersByStop.keySet().stream().map(Stop::origin).distinct().forEach(this::chooseNextWitness);
    }

    /** A witness that commits nothing for {@link Timing#LINK_TIMEOUT} keeps its turn only if no later one lacks a state. */
    private void chooseNextWitness(String origin) {
        for (String witness : listBlobWitnesses(origin, RELAY_SILENCE)) {
            if (lacksStop(origin, witness)) {
                nextWitnessesByOrigin.put(origin, witness);
                long progressNanos =
                        progressNanosByRoute.computeIfAbsent(new Route(origin, witness), _ -> context.getNowNanos());
                if (context.getAge(progressNanos) < Timing.LINK_TIMEOUT) {
                    return;
                }
            }
        }
    }

    private boolean lacksStop(String origin, String witness) {
        return holdersByStop.entrySet().stream()
                .anyMatch(entry -> entry.getKey().origin().equals(origin)
                        && !entry.getValue().contains(witness));
    }

    private List<String> chooseBlobWitnesses(String origin, boolean stopped) {
        return Stream.concat(
                        listBlobWitnesses(origin, RELAY_SILENCE).stream().limit(1),
                        Stream.ofNullable(stopped ? nextWitnessesByOrigin.get(origin) : null))
                .distinct()
                .toList();
    }

    /** Lists those that hear the origin first. */
    private List<String> listBlobWitnesses(String origin, long maxSilenceNanos) {
        return listWitnesses(origin).stream()
                .filter(witness -> peers.getPeer(witness).getSilenceNanos(context.getNowNanos()) < maxSilenceNanos)
                .sorted(Comparator.comparing(witness -> !contactNanosByRoute.containsKey(new Route(origin, witness))))
                .toList();
    }

    private List<String> listWitnesses(String origin) {
        Generation generation = context.getLedger().findHeldGeneration(origin);
        return generation == null
                ? List.of()
                : generation.getWitnessesList().stream()
                        .filter(context.getDirectory()::containsSite)
                        .toList();
    }

    private void sendToWitnesses(List<String> witnesses, RelayedStatus.Builder relayed) {
        RelayedStatus message = relayed.setHost(context.getSiteId()).build();
        witnesses.forEach(
                witness -> context.send(witness, SiteMessage.newBuilder().setRelayedStatus(message)));
    }

    private boolean isSilent(String site) {
        return context.getDirectory().containsOrigin(site)
                && peers.getPeer(site).getSilenceNanos(context.getNowNanos()) >= RELAY_SILENCE;
    }
}
