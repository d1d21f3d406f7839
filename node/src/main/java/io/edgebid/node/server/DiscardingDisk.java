package io.edgebid.node.server;

import io.edgebid.node.platform.Disk;
import java.nio.ByteBuffer;
import java.util.List;

/** The disk of a {@link ProtocolWarmUp} node, which never restarts and so never reads what it wrote. */
final class DiscardingDisk implements Disk, Disk.File {
    @Override
    public List<String> listFiles() {
        return List.of();
    }

    @Override
    public File openFile(String name) {
        return this;
    }

    @Override
    public void renameFile(String sourceName, String targetName) {}

    @Override
    public void deleteFile(String name) {}

    @Override
    public void syncDirectory() {}

    @Override
    public byte[] readAll() {
        return new byte[0];
    }

    @Override
    public void read(long offset, ByteBuffer buffer) {}

    @Override
    public void write(long offset, byte[] data) {}

    @Override
    public void write(long offset, ByteBuffer data) {}

    @Override
    public void truncate(long size) {}

    @Override
    public void sync() {}

    @Override
    public void close() {}
}
