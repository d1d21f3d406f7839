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

    private static final int RECORD_HEADER_BYTES = 5;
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
        private final ByteBuffer outputRecords = ByteBuffer.allocateDirect(2 * READ_BUFFER_BYTES);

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
        ByteBuffer head = incompleteRecord;
        incompleteRecord = null;
        if (head != null) {
            // Only the rest of that record is copied. Its header ends with its length.
            head = appendBytes(head, received, RECORD_HEADER_BYTES);
            if (head.remaining() >= RECORD_HEADER_BYTES) {
                head = appendBytes(head, received, RECORD_HEADER_BYTES + head.getChar(RECORD_HEADER_BYTES - 2));
            }
            decryptRecords(head);
        }
        if (head == null || received.hasRemaining()) {
            decryptRecords(
                    incompleteRecord == null ? received : appendBytes(incompleteRecord, received, Integer.MAX_VALUE));
        }
    }

    private void decryptRecords(ByteBuffer input) throws SSLException {
        incompleteRecord = null;
        // BoringSSL reports the end of a handshake only at the call after its last record.
        while (!closed && (input.hasRemaining() || !established)) {
            SSLEngineResult result = engine.unwrap(input, buffers.inputPlaintext.clear());
            advanceHandshake(result.getHandshakeStatus());
            if (result.bytesProduced() > 0) {
                listener.onPlaintext(buffers.inputPlaintext.flip());
            }
            if (result.getStatus() == Status.BUFFER_UNDERFLOW) {
                incompleteRecord =
                        input.hasRemaining() ? appendBytes(ByteBuffer.allocate(0), input, Integer.MAX_VALUE) : null;
                return;
            } else if (result.getStatus() == Status.BUFFER_OVERFLOW) {
                throw new SSLException("a TLS record must be at most " + RECORD_BUFFER_BYTES + " bytes");
            } else if (result.getStatus() == Status.CLOSED) {
                listener.onClosedByPeer();
                return;
            }
        }
    }

    /** Writes {@code messages} in as few records and system calls as they fit. */
    void writeMessages(Iterable<byte[]> messages) throws SSLException {
        ByteBuffer plaintext = buffers.outputPlaintext.clear();
        buffers.outputRecords.clear();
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
        flushRecords();
    }

    /** Sends close_notify, or the alert of a failed handshake, and frees the engine. The caller closes the socket. */
    void close() {
        engine.closeOutbound();
        try {
            var _ = writeControlRecord();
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
                    SSLEngineResult result = writeControlRecord();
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
            if (buffers.outputRecords.remaining() < RECORD_BUFFER_BYTES) {
                flushRecords();
                continue;
            }
            SSLEngineResult result = engine.wrap(plaintext, buffers.outputRecords);
            if (result.bytesProduced() == 0) {
                throw new SSLException("cannot encrypt a record: " + result);
            }
        }
        plaintext.clear();
    }

    private SSLEngineResult writeControlRecord() throws SSLException {
        SSLEngineResult result = engine.wrap(ByteBuffer.allocate(0), buffers.outputRecords.clear());
        flushRecords();
        return result;
    }

    private void flushRecords() {
        ByteBuffer records = buffers.outputRecords.flip();
        // A closed socket's descriptor may already belong to another file.
        if (records.hasRemaining() && channel.isActive()) {
            records.position(tryWrite(records));
            if (records.hasRemaining()) {
                queuedWriteCount++;
                var _ = channel.writeAndFlush(
                                channel.alloc().ioBuffer(records.remaining()).writeBytes(records))
                        .addListener(_ -> queuedWriteCount--);
            }
        }
        records.clear();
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

    /** Returns the bytes of {@code head}, and as many of {@code source} as make {@code maxLength}. */
    private static ByteBuffer appendBytes(ByteBuffer head, ByteBuffer source, int maxLength) {
        int length = Math.clamp((long) maxLength - head.remaining(), 0, source.remaining());
        if (length == 0) {
            return head;
        }
        ByteBuffer joined =
                ByteBuffer.allocate(head.remaining() + length).put(head).put(source.slice(source.position(), length));
        source.position(source.position() + length);
        return joined.flip();
    }
}
