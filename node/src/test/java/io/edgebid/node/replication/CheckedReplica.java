package io.edgebid.node.replication;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;

/** A hash chain of entries that throws as soon as the log breaks its contract. */
final class CheckedReplica implements Replica {
    long term;
    long groupEpoch;
    int entryCount;
    boolean leading;
    boolean snapshotInstalled;
    int inFlightCount;
    /** How much later than the true append time the last entry's {@code appendedNanos} was. */
    long lastAgeErrorNanos;

    /** The format of the log from its next entry on, if this replica leads. */
    int writtenFormatVersion = 5;

    long decodingNanos;
    int snapshotCount;
    int rejectionCount;

    private final int formatVersion;
    private final SimulatedSite site;
    private final SimulatedNode node;
    private long hash;
    private boolean rejected;
    private int speculativeEntryCount;

    CheckedReplica(SimulatedSite site, SimulatedNode node) {
        this.site = site;
        this.node = node;
        this.formatVersion = site.formatVersions.getOrDefault(node.index, Math.max(5, site.minStateFormatVersion));
    }

    @Override
    public int getFormatVersion() {
        return formatVersion;
    }

    @Override
    public int getStateFormatVersion() {
        return Math.max(writtenFormatVersion, site.minStateFormatVersion);
    }

    private void rejectDataUnless(boolean applicable) {
        if (!applicable) {
            rejectionCount++;
            rejected = true;
            throw new InapplicableDataException("injected", null);
        }
    }

    private void adoptFormat(int version) {
        rejectDataUnless(version <= formatVersion);
        writtenFormatVersion = version;
    }

    private void requireDefinedState() {
        if (rejected) {
            throw new AssertionError("the replica was used after it rejected data");
        }
    }

    private void requireThat(boolean condition, String violation) {
        if (!condition && !site.historyForged) {
            throw new AssertionError(violation);
        }
    }

    void appendEntry(int paddingBytes, Runnable onCommitted) {
        int expectedCount = ++speculativeEntryCount;
        ByteBuffer entry = ByteBuffer.allocate(16 + paddingBytes)
                .putInt(expectedCount)
                .putLong(site.nowNanos)
                .putShort((short) node.index)
                .putShort((short) writtenFormatVersion);
        Arrays.fill(entry.array(), entry.position(), entry.limit(), (byte) 1);
        inFlightCount++;
        node.log.append(ByteString.copyFrom(entry.array()), () -> {
            completeRequest();
            requireThat(entryCount == expectedCount, "onCommitted does not directly follow the entry's application");
            onCommitted.run();
        });
    }

    void confirmLeadership(Runnable onConfirmed) {
        long highestTerm = site.highestTerm;
        long startNanos = site.nowNanos;
        inFlightCount++;
        node.log.confirmLeadership(() -> {
            completeRequest();
            requireThat(term >= highestTerm, "a deposed leader was confirmed");
            site.latestConfirmationNanos = Math.max(site.latestConfirmationNanos, startNanos);
            requireThat(
                    site.previousLeaderEndNanosByTerm.tailMap(term, false).values().stream()
                            .allMatch(endNanos -> startNanos <= endNanos),
                    "a leader was confirmed after a later leader's getPreviousLeaderEndNanos");
            onConfirmed.run();
        });
    }

    private void completeRequest() {
        requireThat(leading, "callback after onLeadershipLost");
        inFlightCount--;
    }

    @Override
    public void applyEntry(ByteString entry, OptionalLong appendedNanos) {
        requireDefinedState();
        rejectDataUnless(entry.size() >= 16);
        ByteBuffer data = entry.asReadOnlyByteBuffer().slice();
        adoptFormat(data.getShort(14));
        requireThat(data.getInt() == ++entryCount, "an append committed without its predecessor");
        hash = hash * 1_000_003 + entry.hashCode();
        requireThat(
                site.committedHashes.getOrDefault(entryCount, hash) == hash, "a committed entry was lost or replaced");
        site.committedHashes.put(entryCount, hash);
        if (appendedNanos.isPresent()) {
            lastAgeErrorNanos = appendedNanos.getAsLong() - node.clockOffsetNanos - data.getLong();
            requireThat(lastAgeErrorNanos >= 0, "appendedNanos precedes the append");
        }
    }

    @Override
    public void applyNewTerm(long newGroupEpoch) {
        requireDefinedState();
        requireThat(!leading, "new term before onLeadershipLost");
        requireThat(newGroupEpoch >= groupEpoch, "groupEpoch decreased");
        groupEpoch = newGroupEpoch;
        term++;
        hash++;
    }

    @Override
    public List<SnapshotPart> takeSnapshot() {
        requireDefinedState();
        snapshotCount++;
        ByteBuffer snapshot =
                ByteBuffer.allocate(site.snapshotPaddingBytes + 32).position(site.snapshotPaddingBytes);
        ByteString bytes = ByteString.copyFrom(snapshot.putLong(term)
                .putLong(groupEpoch)
                .putLong(hash)
                .putInt(entryCount)
                .putInt(writtenFormatVersion)
                .array());
        return ReplicaStateMachine.splitSnapshot(bytes).stream()
                .map(SnapshotPart::wrapBytes)
                .toList();
    }

    @Override
    public Runnable decodeSnapshot(ByteString snapshot, long receivedNanos) {
        node.pause(decodingNanos);
        return () -> installSnapshot(snapshot);
    }

    private void installSnapshot(ByteString snapshot) {
        requireThat(!leading, "snapshot before onLeadershipLost");
        snapshotInstalled = true;
        rejected = false;
        rejectDataUnless(snapshot.isEmpty() || snapshot.size() == site.snapshotPaddingBytes + 32);
        ByteBuffer data = snapshot.isEmpty()
                ? ByteBuffer.allocate(32)
                : snapshot.substring(site.snapshotPaddingBytes).asReadOnlyByteBuffer();
        term = data.getLong();
        groupEpoch = data.getLong();
        hash = data.getLong();
        entryCount = data.getInt();
        adoptFormat(data.getInt());
    }

    @Override
    public void onLeadershipGained() {
        requireDefinedState();
        requireThat(!leading, "onLeadershipGained twice");
        leading = true;
        speculativeEntryCount = entryCount;
        inFlightCount = 0;
        site.highestTerm = Math.max(site.highestTerm, term);
        site.leadershipCount++;
        long endNanos = node.log.getPreviousLeaderEndNanos() - node.clockOffsetNanos;
        requireThat(site.latestConfirmationNanos <= endNanos, "getPreviousLeaderEndNanos precedes a confirmation");
        site.previousLeaderEndNanosByTerm.put(term, endNanos);
    }

    @Override
    public void onLeadershipLost() {
        requireThat(leading, "onLeadershipLost without leadership");
        leading = false;
    }
}
