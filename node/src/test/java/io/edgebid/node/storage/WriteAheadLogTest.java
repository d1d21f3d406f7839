package io.edgebid.node.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.StringValue;
import io.edgebid.lab.disk.MemoryDisk;
import io.edgebid.node.platform.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteAheadLogTest {
    private static final String FILE_NAME = "log";
    private static final String LONG_VALUE = "x".repeat(1500);

    private final MemoryDisk disk = new MemoryDisk();

    private static WriteAheadLog replaceFile(Disk disk, String... values) throws IOException {
        return WriteAheadLog.replaceFile(
                disk, FILE_NAME, Stream.of(values).map(StringValue::of).toList());
    }

    private static List<String> readValues(Disk disk) throws IOException {
        List<String> values = new ArrayList<>();
        for (ByteString record : WriteAheadLog.readRecords(disk, FILE_NAME)) {
            values.add(StringValue.parseFrom(record).getValue());
        }
        return values;
    }

    private static List<String> readValues(byte[] content) throws IOException {
        MemoryDisk copy = new MemoryDisk();
        copy.openFile(FILE_NAME).write(0, content);
        return readValues(copy);
    }

    /** Returns a file with one initial and two appended records, without its preallocated space. */
    private byte[] createContent() throws IOException {
        try (WriteAheadLog log = replaceFile(disk, "a")) {
            log.appendRecord(StringValue.of("b"));
            log.appendRecord(StringValue.of(LONG_VALUE));
        }
        byte[] content = disk.openFile(FILE_NAME).readAll();
        int size = content.length;
        while (content[size - 1] == 0) {
            size--;
        }
        return Arrays.copyOf(content, size);
    }

    @Test
    void readsRecordsBackFromFileSystem(@TempDir Path directory) throws IOException {
        Path path = directory.resolve("data/raft");
        String largeValue = "y".repeat(700_000);
        assertThat(readValues(new FileDisk(path))).isEmpty();
        replaceFile(new FileDisk(path), "old").close();
        try (WriteAheadLog log = replaceFile(new FileDisk(path), "a", "")) {
            log.appendRecord(StringValue.of(largeValue));
            log.appendRecord(StringValue.of("b"));
        }
        assertThat(readValues(new FileDisk(path))).containsExactly("a", "", largeValue, "b");
        assertThat(new FileDisk(path).listFiles()).containsExactly(FILE_NAME);
    }

    @Test
    void dropsLastAppendTornAtAnyByte() throws IOException {
        byte[] content = createContent();
        int recordBytes = 16 + StringValue.of(LONG_VALUE).getSerializedSize();
        for (int size = content.length - recordBytes; size < content.length; size++) {
            byte[] truncated = Arrays.copyOf(content, size);
            assertThat(readValues(truncated)).containsExactly("a", "b");
            assertThat(readValues(Arrays.copyOf(truncated, 4096))).containsExactly("a", "b");
        }
    }

    @Test
    void rejectsEveryBitFlip() throws IOException {
        byte[] content = createContent();
        for (int bit = 0; bit < content.length * 8; bit++) {
            byte[] corrupt = content.clone();
            corrupt[bit / 8] ^= (byte) (1 << (bit % 8));
            assertThatThrownBy(() -> readValues(corrupt), "bit %d", bit)
                    .hasMessageMatching("file 'log' (is corrupt at offset|has format version) .*");
        }
    }

    @Test
    void rejectsZeroedRecordBeforeLaterRecord() throws IOException {
        byte[] content = createContent();
        Arrays.fill(content, 35, 54, (byte) 0);
        assertThatThrownBy(() -> readValues(content)).hasMessage("file 'log' is corrupt at offset 35");
    }

    @Test
    void keepsAPrefixOfOverlappingAppendsAfterPowerLoss() throws IOException {
        Set<Integer> recoveredCounts = new HashSet<>();
        for (int seed = 0; seed < 2000; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            List<String> values = new ArrayList<>(List.of("synced"));
            WriteAheadLog log = replaceFile(disk);
            log.appendRecord(StringValue.of(values.getFirst()));
            for (int index = 0; index < 3; index++) {
                values.add("x".repeat(random.nextInt(1 << random.nextInt(14))));
                log.writeRecord(StringValue.of(values.getLast()));
            }

            disk.tearUnsyncedWrites(random);

            List<String> read = readValues(disk);
            assertThat(read).as("seed %d", seed).isNotEmpty().isEqualTo(values.subList(0, read.size()));
            recoveredCounts.add(read.size());
        }
        assertThat(recoveredCounts).containsExactlyInAnyOrder(1, 2, 3, 4);
    }

    @Test
    void rejectsTruncatedInitialRecord() throws IOException {
        byte[] content = Arrays.copyOf(createContent(), 34);
        assertThatThrownBy(() -> readValues(content)).hasMessage("file 'log' is corrupt at offset 16");
    }

    @Test
    void rejectsUnknownVersion() throws IOException {
        byte[] content = createContent();
        assertThat(content[7])
                .as("version, which release 0.5.0 must not accept")
                .isEqualTo((byte) 3);
        content[7] = 4;
        assertThatThrownBy(() -> readValues(content)).hasMessage("file 'log' has format version 4, expected 1 to 3");
    }

    @Test
    void appendsWithOneWriteAndOneSyncIntoPreallocatedSpace() throws IOException {
        WriteAheadLog log = replaceFile(disk);
        log.appendRecord(StringValue.of("a"));
        int size = disk.openFile(FILE_NAME).readAll().length;
        List<MemoryDisk.Operation> operations = new ArrayList<>();
        disk.setFaultHook((operation, completed) -> {
            if (completed) {
                operations.add(operation);
            }
        });
        log.appendRecord(StringValue.of(LONG_VALUE));
        assertThat(operations).containsExactly(MemoryDisk.Operation.WRITE, MemoryDisk.Operation.SYNC);
        assertThat(disk.openFile(FILE_NAME).readAll()).hasSize(size);
    }

    @Test
    void keepsCompletedStepsAfterFailureAndPowerLoss() throws IOException {
        List<List<String>> states = List.of(
                List.of("old"), List.of("new"), List.of("new", LONG_VALUE), List.of("new", LONG_VALUE, LONG_VALUE));
        Set<Integer> recoveredStates = new HashSet<>();
        for (int seed = 0; seed < 2000; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            replaceFile(disk, "old").close();
            disk.setFaultHook((_, _) -> {
                if (random.nextInt(12) == 0) {
                    throw new IOException("injected");
                }
            });
            int stepCount = 0;
            try (WriteAheadLog log = replaceFile(disk, "new")) {
                for (stepCount = 1; stepCount < 3; stepCount++) {
                    log.appendRecord(StringValue.of(LONG_VALUE));
                }
            } catch (IOException e) {
                assertThat(e).hasMessage("injected");
            }
            disk.setFaultHook(MemoryDisk.FaultHook.NONE);
            disk.tearUnsyncedWrites(random);
            int state = states.indexOf(readValues(disk));
            assertThat(state).as("seed %d", seed).isBetween(stepCount, stepCount + 1);
            recoveredStates.add(state);
        }
        assertThat(recoveredStates).hasSameSizeAs(states);
    }
}
