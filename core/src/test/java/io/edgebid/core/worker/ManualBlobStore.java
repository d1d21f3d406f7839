package io.edgebid.core.worker;

import com.google.protobuf.ByteString;
import io.edgebid.core.proto.BlobReference;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;

/** A store in memory whose operations end when the test says so. */
final class ManualBlobStore implements BlobStore {
    private final Map<BlobReference, ByteString> statesByBlob = new HashMap<>();
    private final Queue<LongConsumer> operations = new ArrayDeque<>();

    BlobReference addState(ByteString state) {
        BlobReference blob = BlobReference.newBuilder()
                .setSha256(ByteString.copyFromUtf8(Integer.toString(state.hashCode())))
                .setSize(state.size())
                .build();
        statesByBlob.put(blob, state);
        return blob;
    }

    void finishOperations(long nowNanos) {
        while (!operations.isEmpty()) {
            operations.remove().accept(nowNanos);
        }
    }

    @Override
    public void storeState(ByteString state, ObjLongConsumer<BlobReference> onStored) {
        operations.add(nowNanos -> onStored.accept(addState(state), nowNanos));
    }

    @Override
    public void loadState(BlobReference blob, ObjLongConsumer<ByteString> onLoaded) {
        operations.add(nowNanos -> onLoaded.accept(statesByBlob.get(blob), nowNanos));
    }
}
