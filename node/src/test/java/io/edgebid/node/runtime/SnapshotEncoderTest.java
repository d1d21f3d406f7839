package io.edgebid.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Site;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.LedgerSnapshot;
import io.edgebid.core.proto.StoredOutcome;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskSpec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SnapshotEncoderTest {
    private static final Site SITE = new Site("a", "", 100, List.of(new Machine(0, 4, 1000)));

    private final Ledger ledger = Ledger.restore(SITE, Ledger.EMPTY, 0, _ -> {});
    private final SnapshotEncoder encoder = new SnapshotEncoder();
    private final Random random = new Random(1);

    @Test
    void everySnapshotHasTheCurrentRows() throws IOException {
        for (int round = 0; round < 50; round++) {
            addOutcomes(100);
            applyRecord(LedgerRecord.newBuilder().setRemoveOldestOutcomeCount(random.nextInt(100)));
            for (int index = 0; index < (round == 0 ? 2000 : 3); index++) {
                TaskSpec.Builder spec = TaskSpec.newBuilder().setId("task-" + random.nextInt(2000));
                applyRecord(LedgerRecord.newBuilder()
                        .setPutTask(TaskRecord.newBuilder().setSpec(spec).setEpoch(round)));
                if (random.nextInt(3) == 0) {
                    applyRecord(LedgerRecord.newBuilder().setRemoveTaskId(spec.getId()));
                }
            }

            LedgerSnapshot.Builder expected = LedgerSnapshot.newBuilder();
            expected.mergeFrom(ledger.exportSnapshot(expected::addRecords));
            assertThat(LedgerSnapshot.parseFrom(encoder.encodeSnapshot(ledger))).isEqualTo(expected.build());
        }
    }

    @Test
    void unchangedRowsAreNotSerializedAgain() throws IOException {
        addOutcomes(20_000);
        List<byte[]> earlierArrays = listBackingArrays(encoder.encodeSnapshot(ledger));
        applyRecord(LedgerRecord.newBuilder().setRemoveOldestOutcomeCount(1));
        addOutcomes(1);

        ByteString snapshot = encoder.encodeSnapshot(ledger);

        int reusedBytes = listBackingArrays(snapshot).stream()
                .filter(earlierArrays::contains)
                .mapToInt(array -> array.length)
                .sum();
        assertThat(reusedBytes).isGreaterThan(snapshot.size() / 2);
    }

    /** The stream passes on every array that is larger than its own buffer. */
    private static List<byte[]> listBackingArrays(ByteString bytes) throws IOException {
        List<byte[]> arrays = new ArrayList<>();
        ByteArrayOutputStream recorder = new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] array, int offset, int length) {
                arrays.add(array);
            }
        };
        CodedOutputStream.newInstance(recorder, 0).writeRawBytes(bytes);
        return arrays;
    }

    private void addOutcomes(int count) {
        for (int index = 0; index < count; index++) {
            applyRecord(LedgerRecord.newBuilder()
                    .setPutOutcome(StoredOutcome.newBuilder().setIdempotencyKey("key-" + random.nextLong())));
        }
    }

    private void applyRecord(LedgerRecord.Builder record) {
        ledger.apply(record.build(), 0);
    }
}
