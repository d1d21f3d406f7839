package io.edgebid.lab.disk;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The content of a file in memory. An append copies at most one page, whatever the file's size. */
final class PagedBytes {
    private static final int PAGE_BYTES = Page.SIZE_BYTES;

    /** All bytes beyond {@link #size} are zero. */
    private final List<Page> pages = new ArrayList<>();

    private int size;

    PagedBytes(byte[] content) {
        writeBytes(0, ByteBuffer.wrap(content));
    }

    int getSize() {
        return size;
    }

    void setSize(int newSize) {
        int pageCount = Math.ceilDiv(newSize, PAGE_BYTES);
        if (newSize < size) {
            pages.subList(pageCount, pages.size()).clear();
            if (pageCount > 0) {
                pages.getLast().truncate(newSize - (pageCount - 1) * PAGE_BYTES);
            }
        }
        while (pages.size() < pageCount) {
            pages.add(new Page());
        }
        size = newSize;
    }

    /** Writes the remaining bytes of {@code data}, and extends the content if they end beyond it. */
    void writeBytes(int offset, ByteBuffer data) {
        setSize(Math.max(size, offset + data.remaining()));
        for (int position = offset; data.hasRemaining(); ) {
            int start = position % PAGE_BYTES;
            int length = Math.min(data.remaining(), PAGE_BYTES - start);
            pages.get(position / PAGE_BYTES).writeBytes(start, data, length);
            position += length;
        }
    }

    /** Fills {@code buffer} from {@code offset} on, or as far as the content goes. */
    void readBytes(long offset, ByteBuffer buffer) {
        for (int position = (int) Math.min(offset, size); position < size && buffer.hasRemaining(); ) {
            int start = position % PAGE_BYTES;
            int length = Math.min(Math.min(buffer.remaining(), size - position), PAGE_BYTES - start);
            pages.get(position / PAGE_BYTES).readBytes(start, buffer, length);
            position += length;
        }
    }

    /** Returns at most {@code maxLength} bytes from {@code offset} on. */
    byte[] copyBytes(int offset, int maxLength) {
        byte[] bytes = new byte[Math.clamp(size - offset, 0, maxLength)];
        readBytes(offset, ByteBuffer.wrap(bytes));
        return bytes;
    }

    /** Returns this object if the range is all of it, so the caller must not write to either. */
    PagedBytes getRange(int offset, int length) {
        return length == size ? this : new PagedBytes(copyBytes(offset, length));
    }

    byte[] toByteArray() {
        return copyBytes(0, size);
    }
}
