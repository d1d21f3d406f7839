package io.edgebid.node.server;

import io.edgebid.node.platform.Disk;
import io.edgebid.node.state.StateService;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** The disk of a {@link MemoryCity} node. That never restarts, so it reads back only the chunks of its states. */
final class WarmUpDisk implements Disk {
    @Override
    public List<String> listFiles() {
        return List.of();
    }

    @Override
    public File openFile(String name) {
        return new WarmUpFile(name.equals(StateService.CHUNK_FILE_NAME));
    }

    @Override
    public void renameFile(String sourceName, String targetName) {}

    @Override
    public void deleteFile(String name) {}

    @Override
    public void syncDirectory() {}

    private static final class WarmUpFile implements File {
        private final boolean keepsContent;
        private byte[] content = new byte[0];

        WarmUpFile(boolean keepsContent) {
            this.keepsContent = keepsContent;
        }

        @Override
        public byte[] readAll() {
            return content.clone();
        }

        @Override
        public void read(long offset, ByteBuffer buffer) {
            buffer.put(content, Math.toIntExact(offset), buffer.remaining());
        }

        @Override
        public void write(long offset, byte[] data) {
            write(offset, ByteBuffer.wrap(data));
        }

        @Override
        public void write(long offset, ByteBuffer data) {
            if (keepsContent) {
                int end = Math.toIntExact(offset + data.remaining());
                if (end > content.length) {
                    content = Arrays.copyOf(content, 2 * end);
                }
                data.get(data.position(), content, (int) offset, data.remaining());
            }
        }

        @Override
        public void truncate(long size) {}

        @Override
        public void sync() {}

        @Override
        public void close() {}
    }
}
