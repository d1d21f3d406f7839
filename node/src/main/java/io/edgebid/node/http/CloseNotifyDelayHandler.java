package io.edgebid.node.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Withholds a client's {@code close_notify} from the TLS handler while responses are due. In TLS 1.3 that alert closes
 * only the client's direction, but Netty's OpenSSL engine closes both.
 *
 * <p>The alert is encrypted, so it is recognized by its size. Data of that size is only delayed. Of an alert that arrives
 * in parts, only the last is withheld, without which the TLS handler cannot read it.
 */
final class CloseNotifyDelayHandler extends ChannelInboundHandlerAdapter {
    private static final int HEADER_BYTES = 5;
    /** The content type "application data" and the legacy version, with which every encrypted record starts. */
    private static final int HEADER_PREFIX = 0x170303;
    /** The alert's 2 bytes, its content type and a tag of 16; and the same with the JDK's padding of 16. */
    private static final int[] PAYLOAD_SIZES = {19, 35};

    private final ResponseQueue responses;
    /** The last bytes of the input so far, as many as the largest alert has. */
    private final ByteBuffer tail = ByteBuffer.allocate(HEADER_BYTES + PAYLOAD_SIZES[PAYLOAD_SIZES.length - 1]);

    private byte @Nullable [] withheldRecord;

    CloseNotifyDelayHandler(ResponseQueue responses) {
        this.responses = responses;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        responses.onEmpty(() -> {
            if (withheldRecord != null) {
                // As a task of its own, since the last response may complete inside the TLS handler.
                context.executor().execute(() -> forwardIfNoResponseIsDue(context));
            }
        });
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        forwardWithheldRecord(context);
        ByteBuf input = (ByteBuf) message;
        appendToTail(input);
        int alertBytes = findTrailingAlertBytes();
        if (alertBytes == 0) {
            context.fireChannelRead(input);
            return;
        }
        int recordIndex = Math.max(input.readerIndex(), input.writerIndex() - alertBytes);
        withheldRecord = ByteBufUtil.getBytes(input, recordIndex, input.writerIndex() - recordIndex);
        context.fireChannelRead(input.writerIndex(recordIndex));
        forwardIfNoResponseIsDue(context);
    }

    private void appendToTail(ByteBuf input) {
        byte[] bytes = tail.array();
        int addedCount = Math.min(input.readableBytes(), bytes.length);
        System.arraycopy(bytes, addedCount, bytes, 0, bytes.length - addedCount);
        input.getBytes(input.writerIndex() - addedCount, bytes, bytes.length - addedCount, addedCount);
    }

    /** Returns the length of the record that ends the input if it may be an alert, and otherwise 0. */
    private int findTrailingAlertBytes() {
        for (int size : PAYLOAD_SIZES) {
            int index = tail.capacity() - size - HEADER_BYTES;
            if (tail.getInt(index) >>> Byte.SIZE == HEADER_PREFIX && tail.getShort(index + 3) == size) {
                return HEADER_BYTES + size;
            }
        }
        return 0;
    }

    private void forwardIfNoResponseIsDue(ChannelHandlerContext context) {
        if (withheldRecord != null && responses.size() == 0) {
            forwardWithheldRecord(context);
            context.fireChannelReadComplete();
        }
    }

    private void forwardWithheldRecord(ChannelHandlerContext context) {
        byte[] tlsRecord = withheldRecord;
        withheldRecord = null;
        if (tlsRecord != null && context.channel().isActive()) {
            context.fireChannelRead(Unpooled.wrappedBuffer(tlsRecord));
        }
    }
}
