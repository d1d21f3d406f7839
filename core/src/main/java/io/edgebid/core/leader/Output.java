package io.edgebid.core.leader;

import io.edgebid.core.ledger.CapacityChange;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.LedgerBatch;
import io.edgebid.core.proto.LedgerPosition;
import io.edgebid.core.proto.LedgerRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * What the leader decided since the previous output. The runtime releases the messages only once this output's records
 * and all earlier ones have committed.
 */
public final class Output {

    /** A frame for a node of this site. */
    public record NodeFrame(int node, Frame frame) {}

    /** {@code logged} omits the unchanged parts of rows. {@code records} has whole rows, which the leader's two ledgers share. */
    public record Entry(LedgerBatch logged, List<LedgerRecord> records, List<CapacityChange> capacityChanges) {}

    private final List<Entry> entries = new ArrayList<>();
    private final LedgerBatch.Builder openEntry = LedgerBatch.newBuilder();
    private final List<LedgerRecord> openRecords = new ArrayList<>();
    private final List<CapacityChange> openChanges = new ArrayList<>();
    private final SiteMessages siteMessages = new SiteMessages();
    private final List<NodeFrame> nodeFrames = new ArrayList<>();
    private final List<Runnable> callbacks = new ArrayList<>();
    private int openEntryBytes;
    private boolean leadershipRequired;
    private LedgerPosition endPosition = LedgerPosition.getDefaultInstance();

    public List<Entry> getEntries() {
        return entries;
    }

    public SiteMessages getSiteMessages() {
        return siteMessages;
    }

    public List<NodeFrame> getNodeFrames() {
        return nodeFrames;
    }

    /** Returns whether a quorum must confirm the leadership first, which committing an entry also does. */
    public boolean isLeadershipRequired() {
        return leadershipRequired;
    }

    /** Returns the ledger's position after this output's records. */
    LedgerPosition getEndPosition() {
        return endPosition;
    }

    void setEndPosition(LedgerPosition position) {
        endPosition = position;
    }

    List<Runnable> getCallbacks() {
        return callbacks;
    }

    boolean hasRecords() {
        return !entries.isEmpty() || openEntryBytes > 0;
    }

    /** Returns whether nothing waits for this output, and it is less than one entry. */
    boolean isDeferrable() {
        return entries.isEmpty() && siteMessages.isEmpty() && nodeFrames.isEmpty() && callbacks.isEmpty();
    }

    boolean isEmpty() {
        return !hasRecords() && siteMessages.isEmpty() && nodeFrames.isEmpty() && callbacks.isEmpty();
    }

    void addRecord(LedgerRecord record, LedgerRecord logged) {
        openRecords.add(record);
        openEntry.addRecords(logged);
        openEntryBytes += logged.getSerializedSize();
    }

    void addCapacityChange(CapacityChange change) {
        openChanges.add(change);
    }

    void requireLeadership() {
        leadershipRequired = true;
    }

    void endTransaction() {
        if (openEntryBytes >= WorkLimits.CHUNK_BYTES) {
            closeEntry();
        }
    }

    void closeEntry() {
        if (openEntryBytes > 0) {
            entries.add(new Entry(openEntry.build(), List.copyOf(openRecords), List.copyOf(openChanges)));
            openChanges.clear();
            openRecords.clear();
            openEntry.clear();
            openEntryBytes = 0;
        }
    }
}
