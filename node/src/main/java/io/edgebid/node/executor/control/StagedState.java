package io.edgebid.node.executor.control;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.edgebid.core.state.ByteRange;
import io.edgebid.core.state.StateFile;
import io.edgebid.node.state.ChannelStateFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A state that is too large for the heap, on its way from the state store into a sandbox, which may not exist yet. Its file has
 * no name, so a crash leaves nothing behind.
 */
public final class StagedState implements StateFile {
    public static final String SUBSCRIBER_REQUIRED =
            "a state of over 1 MiB reaches only a subscriber of the control socket";

    private static final int PAGE_BYTES = 4096;

    private final ChannelStateFile file;
    /** Written since the latest {@link #copyTo}. */
    private final BitSet dirtyPages = new BitSet();

    private boolean registered = true;
    private int readerCount;

    StagedState() throws IOException {
        file = new ChannelStateFile(
                FileChannel.open(Files.createTempFile("edgebid-state", null), READ, WRITE, DELETE_ON_CLOSE));
    }

    @Override
    public long getSizeBytes() {
        return file.getSizeBytes();
    }

    @Override
    public void setSizeBytes(long sizeBytes) {
        file.setSizeBytes(sizeBytes);
    }

    @Override
    public void readBytes(long offset, byte[] buffer, int bufferOffset, int length) {
        file.readBytes(offset, buffer, bufferOffset, length);
    }

    @Override
    public void writeBytes(long offset, byte[] buffer, int bufferOffset, int length) {
        file.writeBytes(offset, buffer, bufferOffset, length);
        dirtyPages.set((int) (offset / PAGE_BYTES), (int) Math.ceilDiv(offset + length, PAGE_BYTES));
    }

    /** The state does not change until the matching {@link #removeReader}. */
    synchronized StagedState addReader() {
        readerCount++;
        return this;
    }

    public synchronized void removeReader() {
        readerCount--;
        closeIfUnused();
    }

    synchronized boolean hasReader() {
        return readerCount > 0;
    }

    synchronized void unregister() {
        registered = false;
        closeIfUnused();
    }

    /** Blocks. If {@code changesOnly}, {@code target} has the state as of the previous call. Returns the ranges that it wrote. */
    List<ByteRange> copyTo(FileChannel target, boolean changesOnly) throws IOException {
        long sizeBytes = file.channel().size();
        if (!changesOnly) {
            dirtyPages.set(0, (int) Math.ceilDiv(sizeBytes, PAGE_BYTES));
        }
        List<ByteRange> ranges = new ArrayList<>();
        target.truncate(sizeBytes);
        for (int start = dirtyPages.nextSetBit(0), end; start >= 0; start = dirtyPages.nextSetBit(end)) {
            end = dirtyPages.nextClearBit(start);
            long offset = (long) start * PAGE_BYTES;
            long endOffset = Math.min(sizeBytes, (long) end * PAGE_BYTES);
            if (offset < endOffset) {
                ranges.add(new ByteRange(offset, endOffset - offset));
            }
            for (target.position(offset); offset < endOffset; ) {
                offset += file.channel().transferTo(offset, endOffset - offset, target);
            }
        }
        dirtyPages.clear();
        return ranges;
    }

    private void closeIfUnused() {
        if (!registered && readerCount == 0) {
            try {
                file.channel().close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
