package io.edgebid.gateway.tcp;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;

/** Copies one direction of a connection. It reads only while the other side can take more, and passes on a half-close. */
final class ByteRelay extends ChannelInboundHandlerAdapter {
    private final Channel target;
    private boolean inputEnded;

    private ByteRelay(Channel target) {
        this.target = target;
    }

    /** Both channels are on the calling event loop. Closing one closes the other, after its pending bytes. */
    static void joinChannels(Channel first, Channel second) {
        startRelay(first, second);
        startRelay(second, first);
    }

    private static void startRelay(Channel source, Channel target) {
        source.pipeline().addLast(new ByteRelay(target));
        source.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        source.config().setAutoRead(true);
        source.closeFuture()
                .addListener(_ -> target.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        var _ = target.write(message);
        context.channel().config().setAutoRead(target.isWritable());
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        target.flush();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (context.channel().isWritable()) {
            target.config().setAutoRead(true);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            inputEnded = true;
            // A FIN without close_notify: Netty's TLS handler reads nothing more after it has sent that.
            target.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> {
                var _ = ((DuplexChannel) target).shutdownOutput();
                ByteRelay opposite = target.pipeline().get(ByteRelay.class);
                if (opposite == null || opposite.inputEnded) {
                    var _ = target.close();
                }
            });
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = context.close();
    }
}
