package io.edgebid.node.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.SiteEnvelope;
import java.nio.ByteBuffer;
import java.util.Random;

/** Distinguishable frames, and their wire format written independently of the codec. */
final class TestFrames {
    private TestFrames() {}

    static Frame createReplication(int byteCount) {
        byte[] body = new byte[byteCount];
        new Random(byteCount).nextBytes(body);
        return Frame.newBuilder().setReplication(ByteString.copyFrom(body)).build();
    }

    static Frame createEnvelope(int sequenceNumber) {
        UnknownFieldSet marker = UnknownFieldSet.newBuilder()
                .mergeVarintField(1000, sequenceNumber)
                .build();
        return Frame.newBuilder()
                .setEnvelope(SiteEnvelope.newBuilder().setUnknownFields(marker))
                .build();
    }

    static byte[] encodeMessage(Frame frame) {
        return encodeMessage(frame.getSerializedSize(), frame.toByteArray());
    }

    static byte[] encodeMessage(int declaredLength, byte[] body) {
        return ByteBuffer.allocate(12 + body.length)
                .putInt(declaredLength)
                .putLong(0)
                .put(body)
                .array();
    }
}
