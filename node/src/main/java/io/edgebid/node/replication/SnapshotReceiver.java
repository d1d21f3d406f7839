package io.edgebid.node.replication;

import com.google.protobuf.ByteString;
import io.edgebid.node.proto.LogFileRecord;
import io.edgebid.node.proto.RaftPacket;
import io.microraft.impl.log.SnapshotChunkCollector;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * MicroRaft installs a snapshot in the task that receives its last chunk. This class withholds that chunk until the
 * snapshot is decoded and written beside the event loop, which to Raft is only a slow network. See journal/stalls.md.
 */
final class SnapshotReceiver {
    private record DecodedSnapshot(long index, List<ByteString> chunks, Runnable installation) {}

    private final LocalNode local;
    /** One snapshot at a time, across incarnations, since they share a temporary file. */
    private boolean preparing;
    /** A later snapshot replaced the last one during its preparation. The next blocks, or that could repeat for ever. */
    private boolean superseded;
    /** Present while the withheld chunk is being delivered. */
    private @Nullable DecodedSnapshot decoded;

    SnapshotReceiver(LocalNode local) {
        this.local = local;
    }

    /** Runs {@code delivery} for a snapshot request at once, later, or never. The leader repeats a lost one. */
    void receiveRequest(RaftMember member, RaftPacket packet, Runnable delivery) {
        if (local.getStore().getWrites().isHoldingEffects()) {
            // The previous snapshot may still need the temporary file, and a stalled disk must not accumulate them.
            return;
        }
        List<SnapshotChunk> chunks = completeChunks(member.getState().snapshotChunkCollector(), packet);
        List<ByteString> bytes = chunks.stream()
                .map(chunk -> ((SnapshotPart) chunk.getOperation()).encodeBytes())
                .toList();
        // A snapshot that is smaller than an uncompacted log is not worth a second sync.
        if (bytes.stream().mapToLong(ByteString::size).sum()
                <= local.getSnapshotInterval().minBytes()) {
            delivery.run();
        } else if (superseded) {
            superseded = false;
            delivery.run();
        } else if (!preparing) {
            SnapshotEntry snapshot = EntryCodec.MODELS
                    .createSnapshotEntryBuilder()
                    .setTerm(packet.getLogTerm())
                    .setIndex(packet.getLogIndex())
                    .setGroupMembersView(PacketCodec.decodeMembership(packet))
                    .setSnapshotChunks(chunks)
                    .build();
            prepareSnapshot(
                    member,
                    snapshot,
                    bytes,
                    ((DatedSnapshotPart) chunks.getFirst().getOperation()).takenNanos(),
                    delivery);
        }
    }

    /** Returns the action that installs this snapshot if it has been decoded, and otherwise null. */
    @Nullable
    Runnable findInstallation(long index, List<ByteString> chunks) {
        return decoded != null && decoded.index() == index && decoded.chunks().equals(chunks)
                ? decoded.installation()
                : null;
    }

    private void prepareSnapshot(
            RaftMember member, SnapshotEntry snapshot, List<ByteString> chunks, long takenNanos, Runnable delivery) {
        record Result(Runnable installation, SnapshotFile file) {}

        preparing = true;
        long index = snapshot.getIndex();
        List<LogFileRecord> records =
                LogRewrite.streamSnapshotRecords(member.getGroup(), snapshot).toList();
        LogStore store = local.getStore();
        store.discardSnapshotFile();
        local.getLoop()
                .executeInBackground(
                        () -> new Result(
                                member.getStateMachine().decodeSnapshot(index, chunks, takenNanos),
                                store.writeSnapshotFile(records)),
                        result -> {
                            preparing = false;
                            store.setSnapshotFile(result.file());
                            if (!member.isClosed()) {
                                decoded = new DecodedSnapshot(index, chunks, result.installation());
                                delivery.run();
                                decoded = null;
                            }
                            // The incarnation may have ended meanwhile, or a later snapshot or term may have replaced
                            // this one.
                            if (member.isClosed() || member.getState().log().snapshotIndex() != index) {
                                SnapshotChunkCollector collector =
                                        member.getState().snapshotChunkCollector();
                                superseded = collector != null && collector.getSnapshotIndex() > index;
                                store.discardSnapshotFile();
                            }
                        });
    }

    /** Returns all chunks in order if {@code packet} has the only one that {@code collector} lacks, and otherwise none. */
    private List<SnapshotChunk> completeChunks(@Nullable SnapshotChunkCollector collector, RaftPacket packet) {
        if (collector == null
                || !packet.hasChunk()
                || collector.getSnapshotIndex() != packet.getLogIndex()
                || collector.getTransferTerm() != packet.getTerm()
                || collector.getChunks().size() != collector.getChunkCount() - 1
                || collector.getChunks().stream()
                        .anyMatch(chunk -> chunk.getSnapshotChunkIndex() == packet.getChunkIndex())) {
            return List.of();
        }
        List<SnapshotChunk> chunks = new ArrayList<>(collector.getChunks());
        chunks.add(PacketCodec.decodeChunk(packet, local.getLoop().nanoTime()));
        chunks.sort(Comparator.comparingInt(SnapshotChunk::getSnapshotChunkIndex));
        return chunks;
    }
}
