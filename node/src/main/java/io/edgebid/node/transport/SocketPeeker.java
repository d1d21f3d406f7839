package io.edgebid.node.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.TimeUnit;

/** Reads the kernel's receive timestamp of a TCP socket's unread bytes, on 64-bit Linux. Netty's reads discard it. */
final class SocketPeeker {
    private static final int SOL_SOCKET = 1;
    private static final int SO_TIMESTAMPNS = 35;
    private static final IntegerUnixChannelOption TIMESTAMP_OPTION =
            new IntegerUnixChannelOption("SO_TIMESTAMPNS", SOL_SOCKET, SO_TIMESTAMPNS);
    /** MSG_PEEK, MSG_TRUNC (which copies nothing) and MSG_DONTWAIT. */
    private static final int FLAGS = 0x02 | 0x20 | 0x40;

    // Indexes of 8-byte fields in struct msghdr, in struct iovec, and in a struct cmsghdr that has a struct timespec.
    private static final int VECTOR_INDEX = 2;
    private static final int VECTOR_COUNT_INDEX = 3;
    private static final int CONTROL_INDEX = 4;
    private static final int CONTROL_LENGTH_INDEX = 5;
    private static final int LENGTH_INDEX = 1;
    private static final int SECONDS_INDEX = 2;
    private static final int NANOS_INDEX = 3;

    @SuppressWarnings("restricted")
    private static final MethodHandle RECEIVE_MESSAGE = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("recvmsg"),
                    FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT));

    private final Arena arena = Arena.ofAuto();
    private final MemorySegment message = arena.allocate(JAVA_LONG, 7);
    private final MemorySegment vector = arena.allocate(JAVA_LONG, 2);
    private final MemorySegment control = arena.allocate(JAVA_LONG, 4);
    private final EpollSocketChannel socket;

    SocketPeeker(EpollSocketChannel socket) {
        this.socket = socket;
        socket.config().setOption(TIMESTAMP_OPTION, 1);
        message.setAtIndex(ADDRESS, VECTOR_INDEX, vector);
        message.setAtIndex(JAVA_LONG, VECTOR_COUNT_INDEX, 1);
        message.setAtIndex(ADDRESS, CONTROL_INDEX, control);
    }

    /** Returns how many bytes, up to {@code maxLength}, are unread. The result is not positive if none is. */
    long peekBytes(int maxLength) {
        vector.setAtIndex(JAVA_LONG, LENGTH_INDEX, maxLength);
        message.setAtIndex(JAVA_LONG, CONTROL_LENGTH_INDEX, control.byteSize());
        control.setAtIndex(JAVA_LONG, SECONDS_INDEX, Long.MAX_VALUE);
        control.setAtIndex(JAVA_LONG, NANOS_INDEX, 0);
        try {
            return (long) RECEIVE_MESSAGE.invokeExact(socket.fd().intValue(), message, FLAGS);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call recvmsg", e);
        }
    }

    /** Returns when the last of the peeked bytes arrived, by the wall clock, or {@code Long.MAX_VALUE} if unknown. */
    long getUnixNanos() {
        return TimeUnit.SECONDS.toNanos(control.getAtIndex(JAVA_LONG, SECONDS_INDEX))
                + control.getAtIndex(JAVA_LONG, NANOS_INDEX);
    }
}
