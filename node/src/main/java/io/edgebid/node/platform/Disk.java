package io.edgebid.node.platform;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The files of one node's data directory. Calls block. After a power loss, only what {@link File#sync} and
 * {@link #syncDirectory} covered is certain to remain.
 */
public interface Disk {
    List<String> listFiles() throws IOException;

    /** Opens the file, creating it empty if it does not exist. */
    File openFile(String name) throws IOException;

    /** Renames atomically, replacing {@code targetName}. An open file stays usable. */
    void renameFile(String sourceName, String targetName) throws IOException;

    void deleteFile(String name) throws IOException;

    /** Makes earlier creations, renames and deletions durable. */
    void syncDirectory() throws IOException;

    /** An open file. */
    interface File extends AutoCloseable {
        byte[] readAll() throws IOException;

        /** Writes all of {@code data}, extending the file if needed. {@code offset} is at most the file's size. */
        void write(long offset, byte[] data) throws IOException;

        /** Fills {@code buffer} from {@code offset} on. It has bytes remaining only if the file ends first. */
        void read(long offset, ByteBuffer buffer) throws IOException;

        /** Writes the remaining bytes of {@code data} as {@link #write(long, byte[])} does. */
        void write(long offset, ByteBuffer data) throws IOException;

        void truncate(long size) throws IOException;

        /** Makes the content and size durable. */
        void sync() throws IOException;

        /** Makes at least this part of the file durable. The file must not shrink below its end until the call returns. */
        default void syncRange(long offset, long length) throws IOException {
            sync();
        }

        @Override
        void close() throws IOException;
    }
}
