package io.edgebid.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.edgebid.lab.disk.MemoryDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class WriteAheadLogFuzzTest {
    private static final String FILE_NAME = "log";
    private static final int INITIAL_RECORD_COUNT = 2;
    private static final int RECORD_COUNT = 6;

    @Test
    void corruptFileGivesAnErrorOrAPrefixWithAllInitialRecords() throws IOException {
        int seedCount = Integer.getInteger("seedCount", 2000);
        int errorCount = 0;
        for (int seed = 0; seed < seedCount; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            MemoryDisk disk = new MemoryDisk();
            List<ByteString> written = writeRecords(disk, random);
            byte[] content = corruptContent(disk.openFile(FILE_NAME).readAll(), written, random);
            disk.openFile(FILE_NAME).truncate(0);
            disk.openFile(FILE_NAME).write(0, content);

            try {
                List<ByteString> read = WriteAheadLog.readRecords(disk, FILE_NAME);
                assertThat(read)
                        .as("seed %d", seed)
                        .hasSizeBetween(INITIAL_RECORD_COUNT, RECORD_COUNT)
                        .isEqualTo(written.subList(0, read.size()));
            } catch (IOException | RuntimeException e) {
                assertThat(e)
                        .as("seed %d", seed)
                        .isInstanceOf(IOException.class)
                        .hasMessageStartingWith("file 'log' ");
                errorCount++;
            }
        }
        assertThat(errorCount).isBetween(seedCount / 10, seedCount * 9 / 10);
    }

    private static List<ByteString> writeRecords(MemoryDisk disk, SplittableRandom random) throws IOException {
        List<BytesValue> records = new ArrayList<>();
        for (int index = 0; index < RECORD_COUNT; index++) {
            byte[] value = new byte[random.nextInt(700)];
            random.nextBytes(value);
            records.add(BytesValue.of(ByteString.copyFrom(value)));
        }
        try (WriteAheadLog log = WriteAheadLog.replaceFile(disk, FILE_NAME, records.subList(0, INITIAL_RECORD_COUNT))) {
            for (BytesValue record : records.subList(INITIAL_RECORD_COUNT, RECORD_COUNT)) {
                log.appendRecord(record);
            }
        }
        return records.stream().map(BytesValue::toByteString).toList();
    }

    private static byte[] corruptContent(byte[] content, List<ByteString> records, SplittableRandom random) {
        int endOffset = computeOffset(records, RECORD_COUNT);
        int offset = random.nextInt(endOffset);
        int length = random.nextInt(600);
        switch (random.nextInt(5)) {
            case 0 -> random.ints(3, offset, endOffset).forEach(index -> content[index] = (byte) random.nextInt());
            case 1 -> Arrays.fill(content, offset, offset + length, (byte) 0);
            case 2 -> System.arraycopy(content, random.nextInt(endOffset), content, offset, length);
            case 3 ->
                replaceLength(
                        content,
                        computeOffset(records, random.nextInt(RECORD_COUNT)),
                        random.nextBoolean() ? length - 100 : Integer.MAX_VALUE - length);
            default -> {
                return Arrays.copyOf(content, offset);
            }
        }
        return content;
    }

    /** Keeps the header's checksum valid, which random bytes almost never do. */
    private static void replaceLength(byte[] content, int recordOffset, int length) {
        ByteBuffer buffer = ByteBuffer.wrap(content).putInt(recordOffset, length);
        CRC32C checksum = new CRC32C();
        checksum.update(content, recordOffset, 12);
        buffer.putInt(recordOffset + 12, (int) checksum.getValue() ^ recordOffset);
    }

    private static int computeOffset(List<ByteString> records, int index) {
        return 16
                + records.stream()
                        .limit(index)
                        .mapToInt(record -> 16 + record.size())
                        .sum();
    }
}
