package io.edgebid.core.failover;

import io.edgebid.core.failover.AuthorityLease.Link;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.WitnessedTable;
import io.edgebid.core.model.FrameLimits;
import io.edgebid.core.model.Timing;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.core.proto.TableReply;
import io.edgebid.core.proto.TableRequest;
import io.edgebid.core.proto.TableRow;
import io.edgebid.core.proto.TableVersion;
import io.edgebid.core.proto.TableWrite;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Sends the acting origin's changes to the witnesses in order, and a whole table to one that they do not continue. */
final class TableReplicator {
    /** Bounds how long one message delays the lease renewals behind it. */
    static final int MAX_MESSAGE_BYTES = 512 << 10;

    /** A witness that is further behind gets a whole table. */
    private static final long MAX_LOG_BYTES = 16 << 20;

    /** What is on its way to one witness. */
    private static final class Transfer {
        /** The last sequence number in each unanswered message, or {@link Long#MAX_VALUE} for parts of a whole table. */
        final NavigableMap<Long, Long> sequenceNumbersBySentNanos = new TreeMap<>();

        List<TableWrite> tableParts = List.of();
    }

    private final LeaderContext context;
    private final AuthorityLease lease;
    private final Map<String, TableRow> rowsByKey = new LinkedHashMap<>();
    private final NavigableMap<Long, TableWrite> logBySequenceNumber = new TreeMap<>();
    private final Map<String, Transfer> transfersBySite = new HashMap<>();
    private TableVersion version;
    private long logBytes;
    private long storedSequenceNumber;
    private long urgentSequenceNumber;

    TableReplicator(LeaderContext context, AuthorityLease lease, TableVersion version, List<TableRow> rows) {
        this.context = context;
        this.lease = lease;
        this.version = version;
        rows.forEach(row -> rowsByKey.put(row.getRowKey(), row));
    }

    /** Returns the sequence number up to which a quorum has the table under this ballot; 0 until one has. */
    long getStoredSequenceNumber() {
        return storedSequenceNumber;
    }

    long getLastSequenceNumber() {
        return version.getSequenceNumber();
    }

    /** Returns the sequence number of the last row. A successor that has one of {@code rows} has all before it. */
    long appendRows(List<TableRow> rows) {
        for (List<TableRow> part : FrameLimits.splitList(rows, WorkLimits.CHUNK_BYTES)) {
            TableWrite.Builder builder = TableWrite.newBuilder().setPrevious(version);
            version = TableVersion.newBuilder()
                    .setBallot(lease.getBallot())
                    .setSequenceNumber(version.getSequenceNumber() + 1)
                    .build();
            TableWrite write = builder.setOrigin(lease.getOrigin())
                    .setVersion(version)
                    .addAllRows(part)
                    .build();
            logBySequenceNumber.put(version.getSequenceNumber(), write);
            logBytes += write.getSerializedSize();
            for (TableRow row : part) {
                rowsByKey.compute(row.getRowKey(), (_, _) -> row.getRowValue().isEmpty() ? null : row);
            }
        }
        return version.getSequenceNumber();
    }

    /** Sends the rows so far without waiting for the replies to earlier ones. */
    void markUrgent() {
        urgentSequenceNumber = version.getSequenceNumber();
    }

    /** Takes a reply that the lease has recorded. */
    void handleReply(String site, TableReply reply) {
        Transfer transfer = getTransfer(site);
        Map.Entry<Long, Long> answered = transfer.sequenceNumbersBySentNanos.floorEntry(reply.getSentNanos());
        if (answered != null && reply.getVersion().getSequenceNumber() < answered.getValue()) {
            // A message was lost, so the witness ignores those behind it.
            transfer.sequenceNumbersBySentNanos.clear();
        }
        transfer.sequenceNumbersBySentNanos.headMap(reply.getSentNanos(), true).clear();
        long commonSequenceNumber = Long.MAX_VALUE;
        for (Link link : lease.listLinks()) {
            long sequenceNumber = getSequenceNumber(link);
            commonSequenceNumber = Math.min(commonSequenceNumber, sequenceNumber);
            // A witness that has lost its disks since an older reply is trusted again without those rows.
            if (sequenceNumber > storedSequenceNumber
                    && lease.isQuorum(other -> getSequenceNumber(other) >= sequenceNumber
                            && context.getAge(other.reply.getSentNanos()) < AuthorityLease.DURATION)) {
                storedSequenceNumber = sequenceNumber;
            }
        }
        while (!logBySequenceNumber.isEmpty()
                && (logBySequenceNumber.firstKey() <= commonSequenceNumber || logBytes > MAX_LOG_BYTES)) {
            logBytes -= logBySequenceNumber.pollFirstEntry().getValue().getSerializedSize();
        }
    }

    /**
     * Sends each witness what it lacks, one message at a time unless a row is urgent. Each reply shows whether one was lost.
     */
    void sendWrites() {
        for (Link link : lease.listLinks()) {
            Transfer transfer = getTransfer(link.site);
            if (!link.reply.getGranted() || link.reply.getVersion().equals(version)) {
                continue;
            }
            NavigableMap<Long, Long> unanswered = transfer.sequenceNumbersBySentNanos;
            if (unanswered.isEmpty()) {
                sendMessage(link, transfer, listNextWrites(link.reply, transfer));
                continue;
            }
            long lastSequenceNumber = unanswered.lastEntry().getValue();
            // A witness that is silent or slow must answer first, or the messages to it would have no bound.
            if (lastSequenceNumber < urgentSequenceNumber
                    && context.getAge(unanswered.firstKey()) < Timing.REPLY_TIMEOUT
                    && logBySequenceNumber.containsKey(lastSequenceNumber + 1)) {
                sendMessage(link, transfer, listLoggedWrites(lastSequenceNumber + 1));
            }
        }
    }

    private void sendMessage(Link link, Transfer transfer, List<TableWrite> writes) {
        transfer.sequenceNumbersBySentNanos.put(
                context.getNowNanos(),
                transfer.tableParts.isEmpty() ? writes.getLast().getVersion().getSequenceNumber() : Long.MAX_VALUE);
        lease.sendRequest(link, TableRequest.newBuilder().addAllWrites(writes));
    }

    private List<TableWrite> listLoggedWrites(long firstSequenceNumber) {
        return FrameLimits.takePrefix(
                logBySequenceNumber.tailMap(firstSequenceNumber).values().iterator(), MAX_MESSAGE_BYTES);
    }

    private List<TableWrite> listNextWrites(TableReply reply, Transfer transfer) {
        long nextSequenceNumber = reply.getVersion().getSequenceNumber() + 1;
        TableWrite next = logBySequenceNumber.get(nextSequenceNumber);
        if (next != null && next.getPrevious().equals(reply.getVersion())) {
            transfer.tableParts = List.of();
            return listLoggedWrites(nextSequenceNumber);
        }
        boolean continued = !transfer.tableParts.isEmpty()
                && transfer.tableParts.getFirst().getVersion().equals(reply.getStagedVersion());
        if (!continued) {
            transfer.tableParts = WitnessedTable.splitTable(lease.getOrigin(), version, rowsByKey.values());
        }
        int rowOffset = continued ? reply.getStagedRowCount() : 0;
        return FrameLimits.takePrefix(
                transfer.tableParts.stream()
                        .filter(part -> part.getRowOffset() >= rowOffset)
                        .iterator(),
                MAX_MESSAGE_BYTES);
    }

    private long getSequenceNumber(Link link) {
        TableVersion stored = link.reply.getVersion();
        return stored.getBallot() == lease.getBallot() ? stored.getSequenceNumber() : 0;
    }

    private Transfer getTransfer(String site) {
        return transfersBySite.computeIfAbsent(site, _ -> new Transfer());
    }
}
