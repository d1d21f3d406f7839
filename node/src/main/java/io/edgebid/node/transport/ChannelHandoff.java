package io.edgebid.node.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.util.function.Consumer;

/** Moves an accepted socket to another event loop, with the bytes that have already been read from it. */
final class ChannelHandoff extends ChannelInboundHandlerAdapter {
    private final ByteBuf unhandledBytes = Unpooled.buffer();

    private ChannelHandoff() {}

    /**
     * Called on the loop of {@code channel}, which then has no handler of its own.
     *
     * @param onMoved runs on {@code target}, and adds the handlers that get {@code input} and all later bytes
     */
    static void moveChannel(Channel channel, ByteBuf input, NettyEventLoop target, Consumer<Channel> onMoved) {
        ChannelHandoff handoff = new ChannelHandoff();
        handoff.unhandledBytes.writeBytes(input);
        channel.config().setAutoRead(false);
        channel.pipeline().addLast(handoff);
        var _ = channel.deregister()
                .addListener(_ -> target.registerChannel(channel).addListener(registration -> {
                    if (registration.isSuccess()) {
                        target.runTask(() -> handoff.resumeReading(channel, onMoved));
                    }
                }));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        unhandledBytes.writeBytes((ByteBuf) message);
        ReferenceCountUtil.release(message);
    }

    /** A reset, after which the channel closes itself. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {}

    private void resumeReading(Channel channel, Consumer<Channel> onMoved) {
        channel.pipeline().remove(this);
        onMoved.accept(channel);
        channel.config().setAutoRead(true);
        if (unhandledBytes.isReadable()) {
            channel.pipeline().fireChannelRead(unhandledBytes);
        }
    }
}
