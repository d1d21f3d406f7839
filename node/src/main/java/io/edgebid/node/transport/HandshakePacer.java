package io.edgebid.node.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.DuplexChannel;
import io.netty.util.ReferenceCountUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Limits the TLS handshakes of accepted connections, which anyone can start, to half of one event loop's time. They run one
 * step at a time, so established connections wait for at most one. Source addresses take turns, so a flood from one
 * delays no other.
 */
public final class HandshakePacer {
    /** A longer step has included a pause of the process. */
    private static final long MAX_DELAY_NANOS = 50_000_000;

    private final SequencedMap<InetAddress, SequencedSet<InputGate>> gatesBySource = new LinkedHashMap<>();
    private long nextStepNanos = System.nanoTime();
    private boolean stepScheduled;

    /** Passes the input of {@code channel} on only in its turn, until {@code isEstablished} returns true. */
    public void paceHandshake(Channel channel, BooleanSupplier isEstablished) {
        // Otherwise it is an in-memory channel of the warm-up.
        if (channel.remoteAddress() instanceof InetSocketAddress source) {
            channel.pipeline().addFirst(new InputGate(channel, source.getAddress(), isEstablished));
        }
    }

    private void addGate(InputGate gate) {
        gatesBySource.computeIfAbsent(gate.source, _ -> new LinkedHashSet<>()).add(gate);
        if (!stepScheduled && System.nanoTime() - nextStepNanos >= 0) {
            runStep(gate.channel.eventLoop());
        } else {
            scheduleStep(gate.channel.eventLoop());
        }
    }

    private void removeGate(InputGate gate) {
        gatesBySource.computeIfPresent(gate.source, (_, gates) -> gates.remove(gate) && gates.isEmpty() ? null : gates);
    }

    private void scheduleStep(EventLoop loop) {
        if (!stepScheduled && !gatesBySource.isEmpty()) {
            stepScheduled = true;
            var _ = loop.schedule(
                    () -> {
                        stepScheduled = false;
                        runStep(loop);
                    },
                    nextStepNanos - System.nanoTime(),
                    TimeUnit.NANOSECONDS);
        }
    }

    private void runStep(EventLoop loop) {
        if (gatesBySource.isEmpty()) {
            return;
        }
        SequencedSet<InputGate> gates = gatesBySource.pollFirstEntry().getValue();
        InputGate gate = gates.removeFirst();
        if (!gates.isEmpty()) {
            gatesBySource.put(gate.source, gates);
        }
        long startNanos = System.nanoTime();
        gate.forwardInput();
        long endNanos = System.nanoTime();
        nextStepNanos = endNanos + Math.min(endNanos - startNanos, MAX_DELAY_NANOS);
        scheduleStep(loop);
    }

    private final class InputGate extends ChannelDuplexHandler {
        final Channel channel;
        final InetAddress source;
        private final BooleanSupplier isEstablished;
        /** Buffers, and events such as the end of the input, which must not overtake them. */
        private final Queue<Object> input = new ArrayDeque<>();

        InputGate(Channel channel, InetAddress source, BooleanSupplier isEstablished) {
            this.channel = channel;
            this.source = source;
            this.isEstablished = isEstablished;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            // A transport reuses its buffer for the next read.
            ByteBuf bytes = (ByteBuf) message;
            input.add(context.alloc().ioBuffer(bytes.readableBytes()).writeBytes(bytes));
            bytes.release();
            channel.config().setAutoRead(false);
            addGate(this);
        }

        /** {@link #forwardInput} ends each read. The TLS handler would otherwise ask for more input meanwhile. */
        @Override
        public void channelReadComplete(ChannelHandlerContext context) {}

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (input.isEmpty()) {
                context.fireUserEventTriggered(event);
            } else {
                input.add(event);
            }
        }

        /** Netty closes a half-closed channel that is asked to read. */
        @Override
        public void read(ChannelHandlerContext context) {
            if (!(channel instanceof DuplexChannel socket && socket.isInputShutdown())) {
                context.read();
            }
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            removeGate(this);
            input.forEach(ReferenceCountUtil::release);
            input.clear();
        }

        void forwardInput() {
            ChannelHandlerContext context = channel.pipeline().context(this);
            channel.config().setAutoRead(true);
            while (channel.isActive() && !input.isEmpty()) {
                if (input.peek() instanceof ByteBuf) {
                    context.fireChannelRead(input.remove()).fireChannelReadComplete();
                } else {
                    context.fireUserEventTriggered(input.remove());
                }
            }
            if (isEstablished.getAsBoolean() && !context.isRemoved()) {
                channel.pipeline().remove(this);
            }
        }
    }
}
