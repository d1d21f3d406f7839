package io.edgebid.node.blob;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.FrameSender;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.BlobCommand;
import io.edgebid.core.proto.BlobDeletion;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.core.proto.BlobReport;
import io.edgebid.core.proto.BlobTransfer;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.StoreBlob;
import io.edgebid.core.proto.StoreBlobResult;
import io.edgebid.core.worker.BlobStore;
import io.edgebid.node.blob.BlobFetcher.Result;
import io.edgebid.node.platform.Disk;
import io.edgebid.node.platform.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves one node's worker, its leader and other nodes. Without a blob it sends nothing and has no timer. */
public final class BlobService implements BlobStore {
    private static final int IN_SITE_RATE_MBPS = 2000;
    private static final long SCAN_INTERVAL = Timing.fromMillis(1000);
    /** Another site or node may be about to fetch a blob that has just been replaced here. */
    private static final long UNUSED_RETENTION = Timing.fromMillis(4000);

    private static final int MAX_DELETION_COUNT = 16_384;

    /** One voter then sends the largest checkpoint within a second. */
    private static final long MIN_DEFAULT_RATE_MBPS = 30;

    /** What the service needs to know about its node. */
    public interface Owner {
        /** Returns the blobs that the node's ledger names, or none unless it is a voter. */
        Set<BlobReference> viewLedgerBlobs();

        List<BlobReference> listWorkerBlobs();

        List<Integer> listVoters();

        /** Returns none for a site that is not in the directory. */
        List<Integer> listNodes(String site);

        Site getSite();

        void sendToLeader(BlobReport.Builder report);
    }

    private final NodeId self;
    private final EventLoop loop;
    private final FrameSender sender;
    private final Owner owner;
    private final LocalBlobs blobs;
    private final BufferPool buffers = new BufferPool();
    private final BlobFetcher fetcher;
    private final StateLoader loader;
    private final List<BlobFetcher> fetchers;
    private final BlobRepairer repairer;
    private final BlobSender inSiteSender;
    private final BlobSender crossSiteSender;
    private long scanNanos = Timing.NEVER;
    private long deletionRequestNanos = Timing.NEVER;

    public BlobService(NodeId self, EventLoop loop, Disk disk, FrameSender sender, Owner owner) {
        this.self = self;
        this.loop = loop;
        this.sender = sender;
        this.owner = owner;
        this.blobs = new LocalBlobs(loop, disk);
        this.fetcher = new BlobFetcher(self, loop, sender, blobs, buffers, blobs);
        Supplier<List<NodeId>> voters = () -> toNodeIds(self.site(), owner.listVoters());
        this.loader = new StateLoader(self, loop, sender, blobs, buffers, voters);
        this.fetchers = List.of(fetcher, loader.getFetcher());
        this.repairer = new BlobRepairer(
                loop,
                blobs,
                fetcher,
                voters,
                () -> toNodeIds(self.site(), owner.listNodes(self.site())),
                blob -> owner.sendToLeader(BlobReport.newBuilder().setLost(blob)));
        this.inSiteSender = new BlobSender(loop, sender, blobs, buffers, () -> IN_SITE_RATE_MBPS);
        // Other sites spread their requests over the voters.
        this.crossSiteSender = new BlobSender(
                loop,
                sender,
                blobs,
                buffers,
                () -> (double) resolveRateMbps(owner.getSite())
                        / owner.listVoters().size());
    }

    /** Reads the names of the stored blobs, which blocks. */
    public void start() {
        blobs.recoverBlobs();
    }

    /** Returns whether the disk has all of {@code namedBlobs}. */
    public boolean hasBlobs(Set<BlobReference> namedBlobs) {
        return namedBlobs.stream().allMatch(blobs::containsBlob);
    }

    /**
     * Fetches those of {@code namedBlobs} that the disk lacks. Runs {@code onEnded} with the number that it still lacks, once
     * each fetch has ended or {@code timeoutNanos} have passed.
     */
    public void completeBlobs(Set<BlobReference> namedBlobs, long timeoutNanos, LongConsumer onEnded) {
        Set<BlobReference> openBlobs = new HashSet<>(namedBlobs);
        List<NodeId> sources = toNodeIds(self.site(), owner.listVoters());
        namedBlobs.forEach(blob -> fetcher.fetchBlob(blob, sources, this, _ -> openBlobs.remove(blob)));
        waitForFetches(
                openBlobs,
                loop.nanoTime() + timeoutNanos,
                () -> onEnded.accept(namedBlobs.stream()
                        .filter(blob -> !blobs.containsBlob(blob))
                        .count()));
    }

    private void waitForFetches(Set<BlobReference> openBlobs, long deadlineNanos, Runnable onEnded) {
        fetcher.tick();
        if (openBlobs.isEmpty() || loop.nanoTime() >= deadlineNanos) {
            onEnded.run();
        } else {
            loop.schedule(Timing.TICK_INTERVAL, () -> waitForFetches(openBlobs, deadlineNanos, onEnded));
        }
    }

    /** Called every 100 ms or so. */
    public void tick() {
        fetchers.forEach(BlobFetcher::tick);
        crossSiteSender.tick();
        blobs.retainWorkerStates(owner::listWorkerBlobs);
        long nowNanos = loop.nanoTime();
        if (nowNanos - scanNanos >= SCAN_INTERVAL) {
            scanNanos = nowNanos;
            buffers.trimPool();
            repairer.repairBlobs(owner.viewLedgerBlobs());
            if (!blobs.isEmpty()) {
                requestDeletion(nowNanos);
            }
        }
    }

    public void handleTransfer(NodeId peer, BlobTransfer transfer) {
        BlobReference blob = transfer.getBlob();
        BlobSender blobSender = peer.site().equals(self.site()) ? inSiteSender : crossSiteSender;
        if (transfer.hasSentNanos()) {
            sender.send(
                    peer,
                    Chunks.toFrame(blob, BlobTransfer.newBuilder().setAcknowledgedNanos(transfer.getSentNanos())));
        }
        switch (transfer.getBodyCase()) {
            case REQUESTED_CHUNKS ->
                blobSender.handleRequest(peer, blob, transfer.getRequestedChunks(), transfer.getAcknowledging());
            case ACKNOWLEDGED_NANOS -> blobSender.handleAcknowledgement(peer, transfer.getAcknowledgedNanos());
            case PRESENT -> fetchers.forEach(each -> each.handlePresence(peer, blob, transfer.getPresent()));
            case CHUNK -> fetchers.forEach(each -> each.handleChunk(peer, blob, transfer.getChunk()));
            case BODY_NOT_SET -> {}
        }
    }

    public void handleCommand(NodeId leader, BlobCommand command) {
        switch (command.getBodyCase()) {
            case STORE -> storeBlob(leader, command.getStore());
            case DELETION_GRANT -> {
                BlobDeletion grant = command.getDeletionGrant();
                // Any other reading may be of an earlier process's clock.
                if (grant.getSentNanos() == deletionRequestNanos) {
                    grant.getBlobsList().forEach(blob -> blobs.deleteIfUnusedSince(blob, grant.getSentNanos()));
                }
            }
            case BODY_NOT_SET -> {}
        }
    }

    @Override
    public void storeState(ByteString state, ObjLongConsumer<BlobReference> onStored) {
        blobs.addWorkerState(state, blob -> onStored.accept(blob, loop.nanoTime()));
    }

    @Override
    public void loadState(BlobReference blob, ObjLongConsumer<@Nullable ByteString> onLoaded) {
        loader.loadState(blob, state -> onLoaded.accept(state, loop.nanoTime()));
    }

    @Override
    public boolean isDiskSlow() {
        return blobs.isWriteOverdue();
    }

    private void storeBlob(NodeId leader, StoreBlob store) {
        List<NodeId> sources = toNodeIds(store.getSourceSite(), store.getSourceNodesList());
        fetcher.fetchBlob(store.getBlob(), sources, store.getCopyId(), result -> {
            StoreBlobResult.Builder reply =
                    StoreBlobResult.newBuilder().setCopyId(store.getCopyId()).setStored(result == Result.STORED);
            sender.send(
                    leader,
                    Frame.newBuilder()
                            .setBlobReport(BlobReport.newBuilder().setStoreResult(reply))
                            .build());
        });
    }

    /** Only the leader knows that no record is about to name a blob. This node's own log, and so its backup, may lag. */
    private void requestDeletion(long nowNanos) {
        owner.listWorkerBlobs().forEach(blobs::touchBlob);
        List<BlobReference> unused = blobs.listUnusedSince(nowNanos - UNUSED_RETENTION, MAX_DELETION_COUNT);
        if (!unused.isEmpty()) {
            deletionRequestNanos = nowNanos;
            owner.sendToLeader(BlobReport.newBuilder()
                    .setDeletionRequest(
                            BlobDeletion.newBuilder().setSentNanos(nowNanos).addAllBlobs(unused)));
        }
    }

    private static List<NodeId> toNodeIds(String site, List<Integer> indexes) {
        return indexes.stream().map(index -> new NodeId(site, index)).toList();
    }

    /** Returns the site's rate for large checkpoints. The default leaves half of the uplink to other traffic. */
    private static long resolveRateMbps(Site site) {
        Integer rateMbps = site.policy().checkpointRateMbps();
        return rateMbps != null ? rateMbps : Math.max(MIN_DEFAULT_RATE_MBPS, site.uplinkMbps() / 2);
    }
}
