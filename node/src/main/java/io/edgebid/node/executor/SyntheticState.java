package io.edgebid.node.executor;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.edgebid.core.state.ReadOnlyStateFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * The state of a task with {@link DeclaredWork}: incompressible bytes that are a function of the task's id and of its
 * version, which is its work in milliseconds. Any machine can therefore verify a copy, and this object stores no content.
 *
 * <p>In each second of work, the task overwrites one contiguous run of the body at a constant rate, from a random
 * offset. The header extends that of {@link SimulatedStates} with the version and a checksum of both.
 */
final class SyntheticState implements ReadOnlyStateFile {
    static final int HEADER_BYTES = SimulatedStates.HEADER_BYTES + 2 * Long.BYTES;

    private static final int RUN_DURATION_MS = 1000;
    /** The golden ratio, as in SplitMix64. */
    private static final long GAMMA = 0x9e3779b97f4a7c15L;

    private static final byte[] ZEROS = new byte[SparseChunks.CHUNK_BYTES];

    /** Receives the range from {@code start} up to {@code end}. */
    @FunctionalInterface
    interface RangeConsumer {
        void accept(int start, int end);
    }

    private final long seed;
    private final int sizeBytes;
    private final int changedBytesPerS;
    private final boolean sparse;
    /** The run that last wrote the bytes from each offset up to the next. Run 0 is the initial content. */
    private final NavigableMap<Integer, Long> runsByOffset = new TreeMap<>(Map.of(HEADER_BYTES, 0L));

    private long version;
    private long resultCount;

    /** Creates version 0. */
    SyntheticState(String taskId, DeclaredWork work) {
        seed = taskId.chars().asLongStream().reduce(GAMMA, (hash, character) -> mixBits(hash + character));
        sizeBytes = Math.max(HEADER_BYTES, work.stateBytes());
        changedBytesPerS = work.changedBytesPerS();
        sparse = work.sparse() && sizeBytes > SparseChunks.CHUNK_BYTES;
    }

    private SyntheticState(SyntheticState original) {
        seed = original.seed;
        sizeBytes = original.sizeBytes;
        changedBytesPerS = original.changedBytesPerS;
        sparse = original.sparse;
        runsByOffset.putAll(original.runsByOffset);
        version = original.version;
        resultCount = original.resultCount;
    }

    SyntheticState createCopy() {
        return new SyntheticState(this);
    }

    @Override
    public long getSizeBytes() {
        return sizeBytes;
    }

    int getLength() {
        return sizeBytes;
    }

    long getResultCount() {
        return resultCount;
    }

    long getVersion() {
        return version;
    }

    /** Returns nothing unless {@code state} starts with an intact header of this task. */
    OptionalLong readVersion(ByteString state) {
        OptionalLong count = SimulatedStates.readResultCount(state);
        if (count.isEmpty() || state.size() < HEADER_BYTES) {
            return OptionalLong.empty();
        }
        ByteBuffer fields =
                state.substring(SimulatedStates.HEADER_BYTES, HEADER_BYTES).asReadOnlyByteBuffer();
        long stateVersion = fields.getLong();
        return fields.getLong() == computeChecksum(count.getAsLong(), stateVersion)
                ? OptionalLong.of(stateVersion)
                : OptionalLong.empty();
    }

    /** Reports each changed range to {@code onChanged}. {@code newVersion} is at least the current one. */
    void advanceTo(long newVersion, long newResultCount, RangeConsumer onChanged) {
        if (newVersion != version || newResultCount != resultCount) {
            onChanged.accept(0, HEADER_BYTES);
        }
        int bodyBytes = sizeBytes - HEADER_BYTES;
        while (version < newVersion && bodyBytes > 0) {
            long run = version / RUN_DURATION_MS + 1;
            long runStartMs = version - version % RUN_DURATION_MS;
            long endMs = Math.min(newVersion, runStartMs + RUN_DURATION_MS);
            int writtenBytes = countWrittenBytes(version - runStartMs, bodyBytes);
            int length = countWrittenBytes(endMs - runStartMs, bodyBytes) - writtenBytes;
            int start = HEADER_BYTES + (Math.floorMod(mixBits(seed - run), bodyBytes) + writtenBytes) % bodyBytes;
            int unwrappedLength = Math.min(length, sizeBytes - start);
            overwriteRange(start, start + unwrappedLength, run, onChanged);
            overwriteRange(HEADER_BYTES, HEADER_BYTES + length - unwrappedLength, run, onChanged);
            version = endMs;
        }
        version = newVersion;
        resultCount = newResultCount;
    }

    /** Returns the current content from {@code start} up to {@code end}. */
    byte[] readBytes(int start, int end) {
        byte[] content = new byte[end - start];
        readBytes(start, content, 0, content.length);
        return content;
    }

    @Override
    public void readBytes(long startOffset, byte[] buffer, int bufferOffset, int length) {
        int start = (int) startOffset;
        int end = start + length;
        ByteBuffer output =
                ByteBuffer.wrap(buffer, bufferOffset, length).slice().order(ByteOrder.LITTLE_ENDIAN);
        if (start < HEADER_BYTES) {
            ByteBuffer header = SimulatedStates.putHeader(ByteBuffer.allocate(HEADER_BYTES), resultCount)
                    .putLong(version)
                    .putLong(computeChecksum(resultCount, version));
            output.put(header.array(), start, Math.min(end, HEADER_BYTES) - start);
        }
        while (output.hasRemaining()) {
            int offset = start + output.position();
            Integer nextOffset = runsByOffset.higherKey(offset);
            generateBytes(getRunAt(offset), offset, nextOffset == null ? end : Math.min(end, nextOffset), output);
        }
    }

    private int countWrittenBytes(long elapsedMs, int bodyBytes) {
        return (int) Math.min(bodyBytes, changedBytesPerS * elapsedMs / RUN_DURATION_MS);
    }

    private void overwriteRange(int start, int end, long run, RangeConsumer onChanged) {
        if (start < end) {
            runsByOffset.put(end, getRunAt(end));
            runsByOffset.subMap(start, end).clear();
            if (start == HEADER_BYTES || getRunAt(start) != run) {
                runsByOffset.put(start, run);
            }
            onChanged.accept(start, end);
        }
    }

    private long getRunAt(int offset) {
        return requireNonNull(runsByOffset.floorEntry(offset)).getValue();
    }

    private void generateBytes(long run, int start, int end, ByteBuffer output) {
        long runSeed = mixBits(seed + run);
        for (int offset = start; offset < end; ) {
            long word = mixBits(runSeed + offset / Long.BYTES * GAMMA);
            int zeroCount = sparse ? Math.min(end - offset, SparseChunks.countZeroBytes(offset)) : 0;
            if (zeroCount > 0) {
                output.put(ZEROS, 0, zeroCount);
                offset += zeroCount;
            } else if (offset % Long.BYTES == 0 && end - offset >= Long.BYTES) {
                output.putLong(word);
                offset += Long.BYTES;
            } else {
                output.put((byte) (word >>> (offset % Long.BYTES * Byte.SIZE)));
                offset++;
            }
        }
    }

    private long computeChecksum(long count, long stateVersion) {
        return mixBits(mixBits(seed ^ count) + stateVersion);
    }

    /** The finalizer of SplitMix64. */
    private static long mixBits(long value) {
        long bits = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
        bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
        return bits ^ (bits >>> 31);
    }
}
