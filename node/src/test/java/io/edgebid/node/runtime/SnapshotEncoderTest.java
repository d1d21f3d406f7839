package io.edgebid.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Site;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.LedgerSnapshot;
import io.edgebid.core.proto.StoredOutcome;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.node.replication.SnapshotPart;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SnapshotEncoderTest {
    private static final Site SITE = new Site("a", "", 100, List.of(new Machine(0, 4, 1000)));

    private final Ledger ledger = Ledger.restore(SITE, Ledger.EMPTY, 0, _ -> {});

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
            assertThat(LedgerSnapshot.parseFrom(SnapshotPart.joinParts(SnapshotEncoder.captureSnapshot(ledger))))
                    .isEqualTo(expected.build());
        }
    }

    @Test
    void partsAreBoundedAndIgnoreLaterChanges() throws IOException {
        addOutcomes(100_000);
        putLargeTasks("before");
        LedgerSnapshot.Builder expected = LedgerSnapshot.newBuilder();
        expected.mergeFrom(ledger.exportSnapshot(expected::addRecords));

        List<SnapshotPart> parts = SnapshotEncoder.captureSnapshot(ledger);
        addOutcomes(5000);
        putLargeTasks("after");

        assertThat(parts).allMatch(part -> part.encodeBytes().size() <= SnapshotPart.MAX_BYTES);
        assertThat(LedgerSnapshot.parseFrom(SnapshotPart.joinParts(parts))).isEqualTo(expected.build());
    }

    private void putLargeTasks(String parameter) {
        for (int index = 0; index < 2000; index++) {
            TaskSpec.Builder spec = TaskSpec.newBuilder().setId("task-" + index).setParameters(parameter.repeat(170));
            applyRecord(
                    LedgerRecord.newBuilder().setPutTask(TaskRecord.newBuilder().setSpec(spec)));
        }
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
