package io.edgebid.node.http;

import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Promise;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** A response body that is written in parts, on the event loop. A writer bounds memory with {@link #isWritable}. */
public final class ResponseStream {
    static final int MAX_UNSENT_BYTES = 64 << 10;

    /** The body in one version of HTTP. */
    interface Sink {
        ChannelFuture writeContent(byte[] content);

        void endBody();

        void abortBody();
    }

    private final EventLoop loop;
    private final Sink sink;
    private final Promise<Boolean> closed;
    private Runnable writabilityCallback = () -> {};
    private long unsentBytes;

    ResponseStream(EventLoop loop, Sink sink) {
        this.loop = loop;
        this.sink = sink;
        this.closed = loop.newPromise();
    }

    /** Sends {@code content}, unless the stream is closed. */
    public void write(byte[] content) {
        if (!closed.isDone()) {
            int byteCount = content.length;
            unsentBytes += byteCount;
            sink.writeContent(content).addListener(write -> finishWrite(byteCount, write.isSuccess()));
        }
    }

    /** Returns false while more than 64 KiB are unsent, and once the stream is closed. */
    public boolean isWritable() {
        return !closed.isDone() && unsentBytes <= MAX_UNSENT_BYTES;
    }

    /** Sets what runs whenever {@link #isWritable} turns true again. It never runs inside {@link #write}. */
    public void onWritable(Runnable callback) {
        writabilityCallback = callback;
    }

    /** Runs {@code callback} once the stream has ended or its client has gone, which may already be the case. */
    public void onClose(Runnable callback) {
        closed.addListener(_ -> callback.run());
    }

    /** Runs {@code task} after {@code delay}, unless the stream has closed by then. */
    public void schedule(Duration delay, Runnable task) {
        var _ = loop.schedule(
                () -> {
                    if (!closed.isDone()) {
                        task.run();
                    }
                },
                delay.toNanos(),
                TimeUnit.NANOSECONDS);
    }

    public void end() {
        if (closed.trySuccess(true)) {
            sink.endBody();
        }
    }

    /** Stops without ending the body, so that the client sees that it is incomplete. */
    public void abort() {
        if (closed.trySuccess(true)) {
            sink.abortBody();
        }
    }

    /** The client has closed the connection or reset the HTTP/2 stream. */
    void markClosed() {
        closed.trySuccess(true);
    }

    private void finishWrite(int byteCount, boolean written) {
        boolean wasWritable = isWritable();
        unsentBytes -= byteCount;
        if (!written) {
            abort();
        } else if (!wasWritable) {
            loop.execute(() -> {
                if (isWritable()) {
                    writabilityCallback.run();
                }
            });
        }
    }
}
