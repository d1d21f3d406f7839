package io.edgebid.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.StringValue;
import io.edgebid.core.model.Timing;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.SequencedMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowQueueTest {
    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void matchesAMapThroughRemovalsCopiesAndSnapshots(boolean compressed) {
        RowQueue<StringValue> queue = createQueue(compressed);
        SequencedMap<String, StringValue> expected = new LinkedHashMap<>();
        long nowNanos = 0;
        for (int round = 0; round < 30; round++) {
            for (int count = random.nextInt(2 * RowQueue.MAX_RECENT_ROW_COUNT); count > 0; count--) {
                String key = Long.toHexString(random.nextLong()) + "\né";
                expected.put(key, StringValue.of("v".repeat(random.nextInt(500) == 0 ? 100_000 : random.nextInt(50))));
                nowNanos += Timing.fromMillis(random.nextInt(10));
                queue.add(key, expected.get(key), nowNanos);
            }
            RowQueue<StringValue> source = queue;
            queue = createQueue(compressed);
            RowQueue<StringValue> target = queue;
            if (random.nextBoolean()) {
                target.copyRowsFrom(source);
            } else {
                source.export((header, bytes, timeNanos) ->
                        target.restoreBlock(new RowBlock(header.build(), bytes), timeNanos));
            }
            List<String> removedKeys = new ArrayList<>();
            for (int count = round % 10 == 9 ? expected.size() : random.nextInt(expected.size()); count > 0; count--) {
                removedKeys.add(expected.pollFirstEntry().getKey());
            }
            target.removeOldest(removedKeys.size());

            assertThat(removedKeys).allMatch(key -> target.findByKey(key) == null && source.findByKey(key) != null);
            assertThat(expected.entrySet()).allMatch(row -> row.getValue().equals(target.findByKey(row.getKey())));
            assertThat(SortedKeys.mergeStreams(target.streamKeysAfter("8")).toList())
                    .isEqualTo(expected.keySet().stream()
                            .filter(key -> key.compareTo("8") > 0)
                            .sorted()
                            .toList());
            if (expected.isEmpty()) {
                assertThat(target.getSizeBytes()).isZero();
            } else {
                assertThat(target.getOldestKey())
                        .isEqualTo(expected.firstEntry().getKey());
            }
        }
    }

    @Test
    void keysWithOneHashStayApart() {
        SequencedMap<Integer, String> keysByHash = new LinkedHashMap<>();
        String key;
        String collidingKey;
        do {
            key = Long.toHexString(random.nextLong());
            collidingKey = keysByHash.put(RowBlock.computeHash(key), key);
        } while (collidingKey == null);
        RowQueue<StringValue> queue = createQueue(true);

        queue.add(key, StringValue.of("first"), 0);
        packRecentRows(queue);
        assertThat(queue.findByKey(collidingKey)).isNull();

        queue.add(collidingKey, StringValue.of("second"), 0);
        packRecentRows(queue);
        assertThat(queue.findByKey(key)).isEqualTo(StringValue.of("first"));
        assertThat(queue.findByKey(collidingKey)).isEqualTo(StringValue.of("second"));
    }

    @Test
    void packedRowExpiresNeverEarlyAndAtMostOneSecondLate() {
        RowQueue<StringValue> queue = createQueue(true);
        for (int index = 0; index < 2 * RowQueue.MAX_RECENT_ROW_COUNT; index++) {
            queue.add("key-" + index, StringValue.of(""), Timing.fromMillis(100 * index));
        }

        for (int dueCount = 0; dueCount < RowQueue.MAX_RECENT_ROW_COUNT; dueCount += 7) {
            assertThat(queue.countRemovable(Timing.fromMillis(100 * dueCount), Long.MAX_VALUE))
                    .isBetween(dueCount - 10, dueCount);
        }
    }

    private static RowQueue<StringValue> createQueue(boolean compressed) {
        return new RowQueue<>(StringValue.parser(), compressed);
    }

    private void packRecentRows(RowQueue<StringValue> queue) {
        for (int index = 0; index < RowQueue.MAX_RECENT_ROW_COUNT; index++) {
            queue.add("filler-" + random.nextLong(), StringValue.of(""), 0);
        }
    }
}
