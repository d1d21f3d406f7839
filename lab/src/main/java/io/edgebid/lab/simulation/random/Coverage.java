package io.edgebid.lab.simulation.random;

import io.edgebid.core.ledger.CapacityChange;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.LeaseGrant;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.SiteEnvelope;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.check.Move;
import io.edgebid.lab.recorder.ExecutionLine;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.RequestSender;
import io.edgebid.lab.simulation.SimulationListener;
import io.edgebid.lab.simulation.Transmission;
import io.edgebid.node.proto.RaftEntry;
import io.edgebid.node.proto.RaftPacket;
import io.edgebid.node.replication.SnapshotInterval;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Detects the situations that one run reached, from what its nodes sent and recorded. */
public final class Coverage implements SimulationListener {
    enum Situation {
        LEADER_FAILOVER,
        PERIODIC_SNAPSHOT_TRANSFER,
        EARLY_SNAPSHOT_TRANSFER,
        MEMBERSHIP_CHANGE,
        VOTER_REPLACED_BY_STANDBY,
        GROUP_RECOVERY_WITHOUT_QUORUM,
        RESTART_WITH_STALE_DISK,
        RESTART_WITH_EMPTY_DISK,
        SUSPENSION_ACROSS_FAILOVER,
        MOVE_FROM_NON_ORIGIN_HOST,
        AWARD_BY_RESERVE_PRICE,
        REVISED_BID,
        HOLD_EXPIRY,
        WORKER_LEASE_LAPSE,
        GROUP_RESIZED,
        FORCED_RECOVERY,
        RESTART_WITH_BARE_QUORUM,
        RACK_FAILURE_TOLERATED,
        RECOVERY_WITHOUT_ALL_VOTERS,
        MACHINE_REMOVED,
        LEASE_LAPSE_AT_NON_ORIGIN_HOST,
        TASK_RETURNED_TO_ORIGIN,
        TASK_COMPLETED_AT_NON_ORIGIN_HOST,
        WITNESS_GRANT,
        WITNESS_REPLACEMENT,
        ORIGIN_LEASE_GRANT,
        SITE_LEASE_REVOCATION,
        DEADLINE_REFUSAL,
        PLACED_BUT_NOT_STARTED,
        ANSWERED_AS_PREPARING,
        PREPARATION_ACROSS_ORIGIN_FAILOVER,
        PREPARATION_ACROSS_WINNER_FAILOVER,
        PREPARED_WINNER_CONFIRMED,
        PREPARED_WINNER_RELEASED,
        FAILED_PREPARATION,
        CATCH_UP_ROUND,
        CATCH_UP_WITH_BLOB,
        CUTOVER_TO_PREPARED_WINNER,
        CUTOVER_TO_UNPREPARED_WINNER,
        UNKNOWN_OUTCOME,
        DUPLICATE_OF_OPEN_REQUEST,
        UNKNOWN_OUTCOME_RESOLVED_BY_RETRY,
        CAPACITY_REDECLARED,
        SHARED_CAMERA_OUTAGE,
        PARTIAL_CAMERA_OUTAGE,
        PLANNED_MOVE_WITH_BLOB,
        RESTART_FROM_PERIODIC_BLOB,
        RECOVERY_FROM_PERIODIC_BLOB,
        BLOB_ABSENT_AT_SOURCE,
        BLOB_COPY_FAILED,
        BLOB_DELETED,
        MACHINE_QUARANTINE,
        SLOT_QUARANTINE,
        FAILURE_REPORT_TO_ANOTHER_SITE,
        WIDESPREAD_FAILURE,
        DRAIN_AWAITING_ANOTHER_ORIGIN,
        EVICTION_OF_HOSTED_TASK,
        EVICTION_REFUSED_BY_COOLDOWN,
        BACKGROUND_MOVE_ACROSS_FAILOVER
    }

    private static final List<DeclineReason> POLICY_DECLINES = List.of(
            DeclineReason.DECLINE_REASON_DISTRICT,
            DeclineReason.DECLINE_REASON_WATERMARK,
            DeclineReason.DECLINE_REASON_RESERVED,
            DeclineReason.DECLINE_REASON_HOSTING_LIMIT,
            DeclineReason.DECLINE_REASON_DRAINING,
            DeclineReason.DECLINE_REASON_FAILED);

    private final Set<Situation> situations = EnumSet.noneOf(Situation.class);
    private final Set<String> otherNames = new HashSet<>();
    private final Map<String, Long> termBySite = new HashMap<>();
    private final Map<String, Long> firstGroupEpochBySite = new HashMap<>();
    private final Set<Attempt> awardedAttempts = new HashSet<>();
    private final Map<List<String>, Long> holdTimeUsBySiteAndId = new HashMap<>();
    private final Map<String, String> siteBySuspendedTask = new HashMap<>();
    private final Set<String> tasksSuspendedDuringFailover = new HashSet<>();

    private final PreparationCoverage preparations = new PreparationCoverage(situations::add);

    private final SnapshotInterval snapshotInterval;

    Coverage(SnapshotInterval snapshotInterval) {
        this.snapshotInterval = snapshotInterval;
    }

    /** Returns the name of everything that a run can reach. */
    public static List<String> listAllNames() {
        List<String> names = new ArrayList<>(
                Stream.of(Situation.values()).map(Coverage::formatName).toList());
        for (FaultPoint point : FaultPoint.values()) {
            names.addAll(List.of(formatCrashName(point, false), formatCrashName(point, true)));
        }
        POLICY_DECLINES.forEach(reason -> names.add(formatName(reason)));
        EnumSet.complementOf(EnumSet.of(LedgerLine.Cause.SUBMISSION))
                .forEach(cause -> names.add(formatMoveName(cause)));
        return names;
    }

    List<String> listReachedNames() {
        return Stream.concat(situations.stream().map(Coverage::formatName), otherNames.stream())
                .toList();
    }

    void recordIf(boolean reached, Situation situation) {
        if (reached) {
            situations.add(situation);
        }
    }

    void recordCrash(FaultPoint point, boolean completed) {
        otherNames.add(formatCrashName(point, completed));
    }

    void recordRestart(DiskState disk) {
        recordIf(disk == DiskState.STALE, Situation.RESTART_WITH_STALE_DISK);
        recordIf(disk == DiskState.EMPTY, Situation.RESTART_WITH_EMPTY_DISK);
    }

    void recordReply(ClientReply reply) {
        Answer answer = reply.getAnswer();
        answer.getCandidatesList().forEach(candidate -> recordDecline(candidate.getReason()));
        recordIf(RequestSender.isUnavailable(reply), Situation.UNKNOWN_OUTCOME);
        recordIf(answer.getReason() == RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED, Situation.DEADLINE_REFUSAL);
        recordIf(
                answer.getOutcome() == Outcome.OUTCOME_PLACED && !answer.getStarted(),
                Situation.PLACED_BUT_NOT_STARTED);
        recordIf(answer.getPreparing(), Situation.ANSWERED_AS_PREPARING);
    }

    @Override
    public void onTransmissionEnded(Transmission transmission, boolean delivered) {
        String site = transmission.sender().site();
        if (delivered && transmission.frame().hasEnvelope()) {
            inspectEnvelope(site, transmission.frame().getEnvelope());
            preparations.inspectEnvelope(transmission.frame().getEnvelope());
        } else if (delivered && transmission.frame().hasReplication()) {
            inspectPacket(site, transmission.parseReplication().getRaft());
        } else if (delivered) {
            inspectBlobFrame(transmission.frame());
        }
    }

    @Override
    public void onExecutionLine(NodeId node, ExecutionLine line) {
        String task = line.task();
        if (task == null) {
            return;
        }
        boolean atOrigin = node.site().equals(line.origin());
        if (line.event() == ExecutionLine.Event.START) {
            String source = siteBySuspendedTask.remove(task);
            recordIf(
                    source != null && !source.equals(line.origin()) && !source.equals(node.site()),
                    Situation.MOVE_FROM_NON_ORIGIN_HOST);
            recordIf(tasksSuspendedDuringFailover.remove(task), Situation.SUSPENSION_ACROSS_FAILOVER);
        } else if (line.reason() == ExecutionLine.Reason.SUSPENDED) {
            siteBySuspendedTask.put(task, node.site());
        }
        recordIf(
                line.reason() == ExecutionLine.Reason.LEASE_EXPIRED,
                atOrigin ? Situation.WORKER_LEASE_LAPSE : Situation.LEASE_LAPSE_AT_NON_ORIGIN_HOST);
        recordIf(
                line.reason() == ExecutionLine.Reason.COMPLETED && !atOrigin,
                Situation.TASK_COMPLETED_AT_NON_ORIGIN_HOST);
    }

    @Override
    public void onLedgerLine(NodeId node, LedgerLine line) {
        List<String> key = List.of(node.site(), line.id());
        if (line.event() == CapacityChange.Kind.HOLD) {
            holdTimeUsBySiteAndId.put(key, line.timeUs());
            return;
        }
        LedgerLine.Cause cause = line.cause();
        if (line.event() == CapacityChange.Kind.COMMIT && cause != null && cause != LedgerLine.Cause.SUBMISSION) {
            otherNames.add(formatMoveName(cause));
            recordIf(
                    Move.isBackground(cause) && tasksSuspendedDuringFailover.contains(line.task()),
                    Situation.BACKGROUND_MOVE_ACROSS_FAILOVER);
        }
        Long holdTimeUs = holdTimeUsBySiteAndId.remove(key);
        recordIf(
                holdTimeUs != null
                        && line.event() == CapacityChange.Kind.RELEASE
                        && (line.timeUs() - holdTimeUs) * 1000 >= Timing.subtractDrift(Timing.HOLD_TIMEOUT),
                Situation.HOLD_EXPIRY);
    }

    private void inspectBlobFrame(Frame frame) {
        recordIf(
                frame.getBlobTransfer().hasPresent() && !frame.getBlobTransfer().getPresent(),
                Situation.BLOB_ABSENT_AT_SOURCE);
        recordIf(
                frame.getBlobReport().hasStoreResult()
                        && !frame.getBlobReport().getStoreResult().getStored(),
                Situation.BLOB_COPY_FAILED);
        recordIf(frame.getBlobCommand().hasDeletionGrant(), Situation.BLOB_DELETED);
    }

    private void inspectPacket(String site, RaftPacket packet) {
        long epoch = packet.getGroup().getEpoch();
        recordIf(
                packet.getCommitIndex() > 0 && epoch > firstGroupEpochBySite.computeIfAbsent(site, _ -> epoch),
                Situation.GROUP_RECOVERY_WITHOUT_QUORUM);
        // The snapshot at index 1 starts every group.
        recordIf(
                packet.hasChunk() && packet.getLogIndex() > 1,
                packet.getLogIndex() % snapshotInterval.entryCount() == 0
                        ? Situation.PERIODIC_SNAPSHOT_TRANSFER
                        : Situation.EARLY_SNAPSHOT_TRANSFER);
        for (RaftEntry entry : packet.getEntriesList()) {
            recordIf(entry.hasMembershipChange(), Situation.MEMBERSHIP_CHANGE);
            recordIf(entry.getMembershipChange().getResult().hasResize(), Situation.GROUP_RESIZED);
        }
    }

    private void inspectEnvelope(String site, SiteEnvelope envelope) {
        long term = envelope.getSent().getTerm();
        if (term > termBySite.computeIfAbsent(site, _ -> term)) {
            termBySite.put(site, term);
            situations.add(Situation.LEADER_FAILOVER);
            siteBySuspendedTask.forEach((task, source) -> {
                if (source.equals(site)) {
                    tasksSuspendedDuringFailover.add(task);
                }
            });
        }
        envelope.getVotersList()
                .forEach(voter -> recordIf(
                        voter >= Math.max(Site.MIN_VOTER_COUNT, envelope.getVotersCount() + 1),
                        Situation.VOTER_REPLACED_BY_STANDBY));
        envelope.getMessagesList().forEach(message -> inspectMessage(site, message));
    }

    private void inspectMessage(String site, SiteMessage message) {
        if (message.hasAward()) {
            awardedAttempts.add(message.getAward().getAttempt());
        }
        boolean accepted = message.getBid().getAccepted();
        recordIf(
                accepted && !awardedAttempts.contains(message.getBid().getAttempt()), Situation.AWARD_BY_RESERVE_PRICE);
        recordIf(!accepted && message.getBid().getRevision() > 0, Situation.REVISED_BID);
        recordIf(
                message.getStatus().getPhase() == PlacementPhase.PLACEMENT_PHASE_RETURNED,
                Situation.TASK_RETURNED_TO_ORIGIN);
        recordDecline(message.getDecline().getReason());
        recordIf(message.hasFailureReport(), Situation.FAILURE_REPORT_TO_ANOTHER_SITE);
        recordIf(message.getStatus().getFailures().getWidespread(), Situation.WIDESPREAD_FAILURE);
        recordIf(message.hasDrain(), Situation.DRAIN_AWAITING_ANOTHER_ORIGIN);
        recordIf(message.hasEviction(), Situation.EVICTION_OF_HOSTED_TASK);
        recordIf(
                message.getEvictionRefusal().getReason() == RefusalReason.REFUSAL_REASON_COOLDOWN,
                Situation.EVICTION_REFUSED_BY_COOLDOWN);
        LeaseGrant grant = message.getLeaseGrant();
        recordIf(grant.hasLease() && !grant.getLease().getOrigin().equals(site), Situation.WITNESS_GRANT);
        recordIf(grant.getOriginLeaseId() != 0, Situation.ORIGIN_LEASE_GRANT);
        recordIf(grant.getWitnessVersion() > 0, Situation.WITNESS_REPLACEMENT);
        recordIf(message.getWitnessReply().getRevoked(), Situation.SITE_LEASE_REVOCATION);
    }

    private void recordDecline(DeclineReason reason) {
        if (POLICY_DECLINES.contains(reason)) {
            otherNames.add(formatName(reason));
        }
    }

    private static String formatMoveName(LedgerLine.Cause cause) {
        return "move_cause_" + formatName(cause);
    }

    private static String formatCrashName(FaultPoint point, boolean completed) {
        return (completed ? "crash_after_" : "crash_before_") + formatName(point);
    }

    private static String formatName(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }
}
