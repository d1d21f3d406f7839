package io.edgebid.node.executor;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StateImageTest {
    private static final DeclaredWork WORK = new DeclaredWork(100_000, 2_000, 0);

    @Test
    void doesNotCompressEvenBesideTheStateOfAnotherTask() throws IOException {
        ByteString states = createState("a", 30_000).substring(0, 15_000).concat(createState("b", 30_000));
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (DeflaterOutputStream output = new DeflaterOutputStream(compressed)) {
            states.writeTo(output);
        }

        assertThat(states.size()).isEqualTo(115_000);
        assertThat(compressed.size()).isGreaterThan(114_950);
    }

    @Test
    void changesOneContiguousRunAtTheDeclaredRate() {
        ByteString earlier = createState("a", 7_100);
        ByteString later = createState("a", 7_600);

        int[] changedOffsets = IntStream.range(SyntheticState.HEADER_BYTES, earlier.size())
                .filter(offset -> earlier.byteAt(offset) != later.byteAt(offset))
                .toArray();

        // One byte in 256 gets its old value again.
        assertThat(changedOffsets).hasSizeBetween(985, 1_000);
        assertThat(changedOffsets[changedOffsets.length - 1] - changedOffsets[0])
                .isLessThan(1_000);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "26, 3", "280, 120", "2048, 5000", "16385, 7", "70000, 9001"})
    void reachesTheSameBytesInAnySteps(int stateBytes, int changedBytesPerS) {
        DeclaredWork work = new DeclaredWork(stateBytes, changedBytesPerS, 0);
        StateImage source = new StateImage("a", work);
        StateImage target = new StateImage("a", work);
        Random random = new Random(stateBytes);
        ByteString first = source.takeSnapshot(1, 0);
        for (long version = 1; version < 60_000; version += random.nextInt(1_500)) {
            ByteString state = source.takeSnapshot(version, version / 33);

            assertThat(state.size()).isEqualTo(Math.max(stateBytes, SyntheticState.HEADER_BYTES));
            assertThat(new StateImage("a", work).restoreCopy(state)).hasValue(version);
            assertThat(target.restoreCopy(state)).hasValue(version);
        }
        assertThat(target.restoreCopy(first)).hasValue(1);
    }

    @Test
    void rejectsAnyChangedByte() {
        DeclaredWork work = new DeclaredWork(300, 40, 0);
        ByteString state = new StateImage("a", work).takeSnapshot(9_000, 270);
        for (int offset = 0; offset < state.size(); offset++) {
            byte[] bytes = state.toByteArray();
            bytes[offset] ^= 4;

            assertThat(new StateImage("a", work).restoreCopy(ByteString.copyFrom(bytes)))
                    .isEmpty();
        }
    }

    @Test
    void rejectsATruncatedStateAMixOfTwoVersionsAndThatOfAnotherTask() {
        ByteString state = createState("a", 60_000);
        StateImage image = new StateImage("a", WORK);

        assertThat(image.restoreCopy(state.substring(0, 99_999))).isEmpty();
        assertThat(image.restoreCopy(state.substring(0, 50_000)
                        .concat(createState("a", 30_000).substring(50_000))))
                .isEmpty();
        assertThat(image.restoreCopy(createState("b", 60_000))).isEmpty();
        assertThat(image.restoreCopy(state)).hasValue(60_000);
    }

    private static ByteString createState(String taskId, long version) {
        return new StateImage(taskId, WORK).takeSnapshot(version, 0);
    }
}
