package io.edgebid.lab.simulation.random;

import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.WorkerCommand;
import io.edgebid.lab.disk.MemoryDisk;
import io.edgebid.lab.simulation.Transmission;
import io.edgebid.node.proto.PeerStatus;
import io.edgebid.node.proto.RaftEntry;
import io.edgebid.node.proto.ReplicationMessage;
import java.util.List;
import java.util.stream.Stream;

/** A kind of send or disk operation, just before or after which a fault can be applied. */
enum FaultPoint {
    ANNOUNCEMENT,
    BID,
    DECLINE,
    AWARD,
    ACCEPTED_BID,
    SUSPEND,
    EVICTION,
    SUSPENDED_STATUS,
    PREPARE,
    COMMITTED_STATUS,
    PREPARED_STATUS,
    FAILED_PREPARATION_STATUS,
    MOVE_NOTICE,
    CHECKPOINT_REQUEST,
    CHECKPOINT_STATUS,
    CONFIRM,
    OTHER_STATUS,
    RELEASE,
    PROBE,
    LEASE_REQUEST,
    LEASE_GRANT,
    WITNESS_REQUEST,
    REVOCATION,
    WITNESS_REPLY,
    RELAYED_ENVELOPE,
    FORWARDED_REQUEST,
    FORWARDED_REPLY,
    LEADER_NOTICE,
    WORKER_HEARTBEAT,
    WORKER_CHANGE,
    WORKER_PREPARATION,
    WORKER_CHECKPOINT_REQUEST,
    WORKER_START,
    WORKER_STOP,
    WORKER_RENEWAL,

    BLOB_REQUEST,
    BLOB_CHUNK,
    BLOB_STORE,
    BLOB_STORE_RESULT,
    BLOB_DELETION,
    RAFT_APPEND,
    RAFT_MEMBERSHIP_CHANGE,
    RAFT_APPEND_RESPONSE,
    RAFT_SNAPSHOT,
    RAFT_ELECTION,
    GROUP_STATUS,
    GROUP_FENCE,
    FILE_WRITE,
    FILE_SYNC,
    DIRECTORY_CHANGE,
    DIRECTORY_SYNC,
    EXTENSION_REQUEST,
    EXTENSION;

    /** A fault at one of these is armed only by a {@link FaultKind#RENEWAL_CUT}, since few runs reach them otherwise. */
    static final List<FaultPoint> EXTENSION_STEPS = List.of(EXTENSION_REQUEST, EXTENSION);

    static final List<FaultPoint> COMMON_POINTS = Stream.of(values())
            .filter(point -> !EXTENSION_STEPS.contains(point))
            .toList();

    /** Few runs have a fault armed when they reach one of these, unless they are drawn more often. */
    static final List<FaultPoint> HANDOVER_STEPS = List.of(
            SUSPEND,
            SUSPENDED_STATUS,
            PREPARE,
            COMMITTED_STATUS,
            PREPARED_STATUS,
            FAILED_PREPARATION_STATUS,
            CHECKPOINT_REQUEST,
            CHECKPOINT_STATUS,
            WORKER_PREPARATION,
            WORKER_CHECKPOINT_REQUEST,
            CONFIRM);

    static FaultPoint classifyOperation(MemoryDisk.Operation operation) {
        return switch (operation) {
            case WRITE, TRUNCATE -> FILE_WRITE;
            case SYNC -> FILE_SYNC;
            case RENAME, DELETE -> DIRECTORY_CHANGE;
            case SYNC_DIRECTORY -> DIRECTORY_SYNC;
        };
    }

    /** An envelope has one point for each of its messages. */
    static List<FaultPoint> classifySend(Transmission transmission) {
        Frame frame = transmission.frame();
        return switch (frame.getBodyCase()) {
            case ENVELOPE, NODE_CALL, BODY_NOT_SET ->
                transmission.listSiteMessages().stream()
                        .map(FaultPoint::classifyMessage)
                        .toList();
            case REPLICATION -> List.of(classifyReplication(transmission.parseReplication()));
            case RELAYED -> List.of(RELAYED_ENVELOPE);
            case WORKER_REPORT -> List.of(frame.getWorkerReport().getHeartbeat() ? WORKER_HEARTBEAT : WORKER_CHANGE);
            case WORKER_COMMAND -> List.of(classifyCommand(frame.getWorkerCommand()));
            case REQUEST -> List.of(FORWARDED_REQUEST);
            case REPLY -> List.of(FORWARDED_REPLY);
            case LEADER_NOTICE -> List.of(LEADER_NOTICE);
            case COMMITTEE -> List.of();
            case EXTENSION_REQUEST -> List.of(EXTENSION_REQUEST);
            case EXTENSION -> List.of(EXTENSION);
            case BLOB_TRANSFER -> List.of(frame.getBlobTransfer().hasChunk() ? BLOB_CHUNK : BLOB_REQUEST);
            case STATE_TRANSFER -> List.of(frame.getStateTransfer().hasChunks() ? BLOB_CHUNK : BLOB_REQUEST);
            case BLOB_COMMAND -> List.of(frame.getBlobCommand().hasStore() ? BLOB_STORE : BLOB_DELETION);
            case BLOB_REPORT -> List.of(frame.getBlobReport().hasStoreResult() ? BLOB_STORE_RESULT : BLOB_DELETION);
        };
    }

    private static FaultPoint classifyMessage(SiteMessage message) {
        return switch (message.getBodyCase()) {
            case ANNOUNCEMENT -> ANNOUNCEMENT;
            case BID -> message.getBid().getAccepted() ? ACCEPTED_BID : BID;
            case DECLINE, EVICTION_REFUSAL -> DECLINE;
            case AWARD -> AWARD;
            case PREPARE -> PREPARE;
            case CHECKPOINT_REQUEST -> CHECKPOINT_REQUEST;
            case CONFIRM -> CONFIRM;
            case SUSPEND -> SUSPEND;
            case EVICTION -> EVICTION;
            case MOVE_NOTICE -> MOVE_NOTICE;
            case RELEASE, RELAYED_RELEASE -> RELEASE;
            case STATUS -> classifyStatus(message.getStatus());
            case RELAYED_STATUS, PROGRESS -> OTHER_STATUS;
            case PROBE, PROBE_REPLY, FAILURE_REPORT, DRAIN, CLAIMS, CLAIM_QUOTES, STATE_AUDIT, BODY_NOT_SET -> PROBE;
            case LEASE_REQUEST, LISTING -> LEASE_REQUEST;
            case LEASE_GRANT, LISTING_REQUEST -> LEASE_GRANT;
            case WITNESS_REQUEST -> message.getWitnessRequest().getRevoke() ? REVOCATION : WITNESS_REQUEST;
            case TABLE_REQUEST -> WITNESS_REQUEST;
            case WITNESS_REPLY, TABLE_REPLY -> WITNESS_REPLY;
        };
    }

    private static FaultPoint classifyStatus(PlacementStatus status) {
        if (status.getPhase() != PlacementPhase.PLACEMENT_PHASE_SUSPENDED) {
            return status.getCheckpointRequestId() != 0 ? CHECKPOINT_STATUS : OTHER_STATUS;
        }
        if (!status.getPreparation().getFailure().isEmpty()) {
            return FAILED_PREPARATION_STATUS;
        }
        if (status.getPreparation().getPreparedRevision() != 0) {
            return PREPARED_STATUS;
        }
        return status.getEpoch() == 0 ? COMMITTED_STATUS : SUSPENDED_STATUS;
    }

    private static FaultPoint classifyCommand(WorkerCommand command) {
        if (command.getStopsCount() > 0) {
            return WORKER_STOP;
        }
        if (command.getPreparationsCount() > 0) {
            return WORKER_PREPARATION;
        }
        if (command.getCheckpointRequestsCount() > 0) {
            return WORKER_CHECKPOINT_REQUEST;
        }
        return command.getStartsCount() > 0 ? WORKER_START : WORKER_RENEWAL;
    }

    private static FaultPoint classifyReplication(ReplicationMessage message) {
        if (message.hasStatus()) {
            return message.getStatus().getRequest() == PeerStatus.Request.ACCEPT_FENCE ? GROUP_FENCE : GROUP_STATUS;
        }
        return switch (message.getRaft().getType()) {
            case APPEND_REQUEST ->
                message.getRaft().getEntriesList().stream().anyMatch(RaftEntry::hasMembershipChange)
                        ? RAFT_MEMBERSHIP_CHANGE
                        : RAFT_APPEND;
            case APPEND_SUCCESS, APPEND_FAILURE -> RAFT_APPEND_RESPONSE;
            case SNAPSHOT_REQUEST, SNAPSHOT_RESPONSE -> RAFT_SNAPSHOT;
            case PRE_VOTE_REQUEST, PRE_VOTE_RESPONSE, VOTE_REQUEST, VOTE_RESPONSE, TRIGGER_ELECTION, UNRECOGNIZED ->
                RAFT_ELECTION;
        };
    }
}
