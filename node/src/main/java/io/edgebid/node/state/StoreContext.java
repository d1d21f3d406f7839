package io.edgebid.node.state;

import io.edgebid.core.model.FrameSender;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.StateKey;
import io.edgebid.core.proto.StateTransfer;
import io.edgebid.node.platform.EventLoop;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * What all tasks of one store share.
 *
 * @param batch like {@code baseBatch}, keeps nothing between two tasks of the event loop
 * @param onStatusChanged may be called without a change
 */
record StoreContext(
        NodeId self,
        EventLoop loop,
        FrameSender network,
        ChunkFile chunks,
        LocalStates states,
        ChunkBatch batch,
        ChunkBatch baseBatch,
        Function<NodeId, UploadScheduler> schedulerByNode,
        Consumer<StateKey> onStatusChanged,
        Consumer<TaskStates> onTickRequested) {
    void sendTransfer(NodeId receiver, StateTransfer.Builder transfer) {
        network.send(receiver, Frame.newBuilder().setStateTransfer(transfer).build());
    }
}
