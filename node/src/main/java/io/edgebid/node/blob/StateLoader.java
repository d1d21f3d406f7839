package io.edgebid.node.blob;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.edgebid.core.model.FrameSender;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.node.platform.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gets the states from which this node's tasks start. It never writes to the disk, and asks the voters if the disk lacks a
 * state or is late with it. Its fetches do not queue behind a voter's copies.
 */
final class StateLoader implements BlobFetcher.Destination {
    private static final class Load {
        final List<Consumer<@Nullable ByteString>> callbacks = new ArrayList<>();
        boolean reading;
        boolean fetching;
    }

    private final EventLoop loop;
    private final LocalBlobs blobs;
    private final BlobFetcher fetcher;
    private final Supplier<List<NodeId>> voters;
    private final Map<BlobReference, Load> loads = new HashMap<>();

    StateLoader(
            NodeId self,
            EventLoop loop,
            FrameSender sender,
            LocalBlobs blobs,
            BufferPool buffers,
            Supplier<List<NodeId>> voters) {
        this.loop = loop;
        this.blobs = blobs;
        this.voters = voters;
        this.fetcher = new BlobFetcher(self, loop, sender, blobs, buffers, this);
    }

    BlobFetcher getFetcher() {
        return fetcher;
    }

    /** Passes the state to {@code onLoaded} later, or null if this attempt fails. */
    void loadState(BlobReference blob, Consumer<@Nullable ByteString> onLoaded) {
        Load load = loads.computeIfAbsent(blob, _ -> new Load());
        load.callbacks.add(onLoaded);
        if (load.callbacks.size() > 1) {
            return;
        }
        if (blobs.findWorkerState(blob) != null || !blobs.containsBlob(blob)) {
            fetchState(blob, load);
        } else {
            readState(blob, load);
        }
    }

    @Override
    public boolean touchBlob(BlobReference blob) {
        return !loads.containsKey(blob);
    }

    @Override
    public void storeBlob(BlobReference blob, ByteString data, Runnable onStored) {
        ByteString state = UnsafeByteOperations.unsafeWrap(data.toByteArray());
        blobs.computeReference(state, computed -> {
            Load load = loads.get(blob);
            if (load != null && computed.equals(blob)) {
                endLoad(blob, load, state);
            }
            onStored.run();
        });
    }

    private void readState(BlobReference blob, Load load) {
        load.reading = true;
        blobs.readVerifiedBlob(blob, state -> {
            load.reading = false;
            if (state != null) {
                endLoad(blob, load, state);
            } else {
                fetchState(blob, load);
            }
        });
        loop.schedule(LocalBlobs.READ_TIMEOUT, () -> fetchState(blob, load));
    }

    private void fetchState(BlobReference blob, Load load) {
        if (load.fetching || !load.equals(loads.get(blob))) {
            return;
        }
        load.fetching = true;
        fetcher.fetchBlob(blob, voters.get(), this, _ -> {
            load.fetching = false;
            if (!load.equals(loads.get(blob))) {
                return;
            }
            if (load.reading) {
                loop.schedule(LocalBlobs.READ_TIMEOUT, () -> fetchState(blob, load));
            } else {
                loop.execute(() -> endLoad(blob, load, null));
            }
        });
    }

    private void endLoad(BlobReference blob, Load load, @Nullable ByteString state) {
        if (loads.remove(blob, load)) {
            load.callbacks.forEach(callback -> callback.accept(state));
        }
    }
}
