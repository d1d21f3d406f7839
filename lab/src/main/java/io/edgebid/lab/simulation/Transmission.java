package io.edgebid.lab.simulation;

import com.google.protobuf.InvalidProtocolBufferException;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.node.proto.ReplicationMessage;
import java.util.List;

/** A frame on its way between two nodes. */
public record Transmission(NodeId sender, NodeId receiver, Frame frame) {
    /** Returns whether both nodes belong to one site. */
    public boolean isLocal() {
        return sender.site().equals(receiver.site());
    }

    /** Returns the frame's {@code replication} body; the default instance if it has another. */
    public ReplicationMessage parseReplication() {
        try {
            return ReplicationMessage.parseFrom(frame.getReplication());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException(sender + " sent a malformed replication message", e);
        }
    }

    /** Returns the messages of the frame's envelope; none if it has another body. */
    public List<SiteMessage> listSiteMessages() {
        return frame.getEnvelope().getMessagesList();
    }
}
