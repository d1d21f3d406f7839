package io.edgebid.node.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Runs an {@link SSLEngine} on one socket. Netty's SslHandler does the same through queues, promises and pooled buffers,
 * which cost a node's short frames more than the cipher and the system call (journal/placement-cpu.md).
 */
final class TlsStream {
    private static final int MAX_PLAINTEXT_BYTES = 16 << 10;
    /** Above what either provider requires for one record. */
    private static final int RECORD_BUFFER_BYTES = 20 << 10;

    private static final int READ_BUFFER_BYTES = 64 << 10;

    interface Listener {
        void onHandshakeCompleted();

        /** {@code plaintext} is valid only during the call. */
        void onPlaintext(ByteBuffer plaintext);

        void onClosedByPeer();
    }

    /** Shared by the streams of one thread, so that they stay in the processor's cache. None keeps data between tasks. */
    static final class Buffers {
        private final ByteBuf inputRecords =
                Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(READ_BUFFER_BYTES)));
        private final ByteBuffer inputPlaintext = ByteBuffer.allocateDirect(RECORD_BUFFER_BYTES);
        private final ByteBuffer outputPlaintext = ByteBuffer.allocateDirect(MAX_PLAINTEXT_BYTES);
        private final ByteBuffer outputRecord = ByteBuffer.allocateDirect(RECORD_BUFFER_BYTES);

        ByteBuf getReadBuffer() {
            return inputRecords;
        }
    }

    private final SSLEngine engine;
    private final Channel channel;
    private final Buffers buffers;
    private final Listener listener;
    private @Nullable ByteBuffer incompleteRecord;
    private int queuedWriteCount;
    private boolean established;
    private boolean closed;

    TlsStream(SSLEngine engine, Channel channel, Buffers buffers, Listener listener) {
        this.engine = engine;
        this.channel = channel;
        this.buffers = buffers;
        this.listener = listener;
    }

    void startHandshake() throws SSLException {
        engine.beginHandshake();
        advanceHandshake(engine.getHandshakeStatus());
    }

    /** Decrypts the complete records of {@code received}, and keeps the rest for the next call. */
    void readRecords(ByteBuffer received) throws SSLException {
        ByteBuffer input = incompleteRecord == null ? received : concatenate(incompleteRecord, received);
        incompleteRecord = null;
        // BoringSSL reports the end of a handshake only at the call after its last record.
        while (!closed && (input.hasRemaining() || !established)) {
            SSLEngineResult result = engine.unwrap(input, buffers.inputPlaintext.clear());
            advanceHandshake(result.getHandshakeStatus());
            if (result.bytesProduced() > 0) {
                listener.onPlaintext(buffers.inputPlaintext.flip());
            }
            if (result.getStatus() == Status.BUFFER_UNDERFLOW) {
                incompleteRecord = input.hasRemaining() ? concatenate(ByteBuffer.allocate(0), input) : null;
                return;
            } else if (result.getStatus() == Status.BUFFER_OVERFLOW) {
                throw new SSLException("a TLS record must be at most " + RECORD_BUFFER_BYTES + " bytes");
            } else if (result.getStatus() == Status.CLOSED) {
                listener.onClosedByPeer();
                return;
            }
        }
    }

    /** Writes {@code messages} in as few records as they fit. */
    void writeMessages(Iterable<byte[]> messages) throws SSLException {
        ByteBuffer plaintext = buffers.outputPlaintext.clear();
        for (byte[] message : messages) {
            for (int offset = 0; offset < message.length; ) {
                if (!plaintext.hasRemaining()) {
                    flushPlaintext(plaintext);
                }
                int length = Math.min(message.length - offset, plaintext.remaining());
                plaintext.put(message, offset, length);
                offset += length;
            }
        }
        flushPlaintext(plaintext);
    }

    /** Sends close_notify, or the alert of a failed handshake, and frees the engine. The caller closes the socket. */
    void close() {
        engine.closeOutbound();
        try {
            var _ = writeRecord(ByteBuffer.allocate(0));
        } catch (SSLException _) {
            // The engine has failed before, and has nothing more to send.
        }
        closed = true;
        ReferenceCountUtil.release(engine);
    }

    private void advanceHandshake(HandshakeStatus firstStatus) throws SSLException {
        HandshakeStatus status = firstStatus;
        while (!closed) {
            switch (status) {
                case NEED_TASK -> {
                    engine.getDelegatedTask().run();
                    status = engine.getHandshakeStatus();
                }
                case NEED_WRAP -> {
                    SSLEngineResult result = writeRecord(ByteBuffer.allocate(0));
                    if (result.getStatus() != Status.OK) {
                        return;
                    }
                    status = result.getHandshakeStatus();
                    if (status == HandshakeStatus.NOT_HANDSHAKING && result.bytesProduced() > 0) {
                        // If that was an alert, BoringSSL throws its cause only at the next call.
                        status = HandshakeStatus.NEED_WRAP;
                    }
                }
                case FINISHED -> {
                    // The JDK also reports this after a session ticket or a key update.
                    if (!established) {
                        established = true;
                        listener.onHandshakeCompleted();
                    }
                    status = engine.getHandshakeStatus();
                }
                case NOT_HANDSHAKING, NEED_UNWRAP, NEED_UNWRAP_AGAIN -> {
                    return;
                }
            }
        }
    }

    private void flushPlaintext(ByteBuffer plaintext) throws SSLException {
        plaintext.flip();
        while (!closed && plaintext.hasRemaining()) {
            SSLEngineResult result = writeRecord(plaintext);
            if (result.bytesProduced() == 0) {
                throw new SSLException("cannot encrypt a record: " + result);
            }
        }
        plaintext.clear();
    }

    private SSLEngineResult writeRecord(ByteBuffer plaintext) throws SSLException {
        ByteBuffer record = buffers.outputRecord.clear();
        SSLEngineResult result = engine.wrap(plaintext, record);
        // A closed socket's descriptor may already belong to another file.
        if (result.bytesProduced() > 0 && channel.isActive()) {
            record.flip().position(tryWrite(record));
            if (record.hasRemaining()) {
                queuedWriteCount++;
                var _ = channel.writeAndFlush(
                                channel.alloc().ioBuffer(record.remaining()).writeBytes(record))
                        .addListener(_ -> queuedWriteCount--);
            }
        }
        return result;
    }

    /** Returns how many bytes the kernel has taken. The channel queues the rest, and closes itself on an error. */
    private int tryWrite(ByteBuffer record) {
        try {
            return queuedWriteCount == 0 && channel instanceof EpollSocketChannel socket
                    ? socket.fd().write(record, 0, record.limit())
                    : 0;
        } catch (IOException _) {
            return 0;
        }
    }

    private static ByteBuffer concatenate(ByteBuffer first, ByteBuffer second) {
        return ByteBuffer.allocate(first.remaining() + second.remaining())
                .put(first)
                .put(second)
                .flip();
    }
}
