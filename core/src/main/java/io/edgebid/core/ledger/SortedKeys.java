package io.edgebid.core.ledger;

import java.util.Comparator;
import java.util.Iterator;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Merges ordered streams of keys, reading each only as far as the result is read. */
final class SortedKeys {
    private record Cursor(String key, Iterator<String> laterKeys) {}

    private final Queue<Cursor> cursors = new PriorityQueue<>(Comparator.comparing(Cursor::key));

    private SortedKeys() {}

    /** Returns each key once, in order. */
    static Stream<String> mergeStreams(Stream<Stream<String>> streams) {
        SortedKeys merge = new SortedKeys();
        streams.forEach(keys -> merge.addCursor(keys.iterator()));
        return Stream.generate(merge::pollKey).takeWhile(Objects::nonNull).distinct();
    }

    private @Nullable String pollKey() {
        Cursor cursor = cursors.poll();
        if (cursor == null) {
            return null;
        }
        addCursor(cursor.laterKeys());
        return cursor.key();
    }

    private void addCursor(Iterator<String> keys) {
        if (keys.hasNext()) {
            cursors.add(new Cursor(keys.next(), keys));
        }
    }
}
