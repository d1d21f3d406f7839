package io.edgebid.core.worker;

import com.google.protobuf.ByteString;
import io.edgebid.core.proto.BlobReference;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** A worker's access to large states. Each callback runs later on the event loop, and gets the time. */
public interface BlobStore {
    /** Puts the state where the site's voters can fetch it, which need not be durable. It stays while {@link Worker#listBlobs} names it. */
    void storeState(ByteString state, ObjLongConsumer<BlobReference> onStored);

    /** Gets a state that the site has stored, or null if this attempt fails. */
    void loadState(BlobReference blob, ObjLongConsumer<@Nullable ByteString> onLoaded);

    /** Returns whether the node's disk is behind with its blobs. Neither of the other methods waits for it. */
    default boolean isDiskSlow() {
        return false;
    }
}
