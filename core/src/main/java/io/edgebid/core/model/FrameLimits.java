package io.edgebid.core.model;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** The size limit of a frame, and the splitting of lists that could exceed it. */
public final class FrameLimits {
    /** Bounds what one peer can make a node buffer and decode. */
    public static final int MAX_FRAME_BYTES = 4 << 20;

    /** The size of a frame's one long list. The rest is for its other fields. */
    public static final int MAX_LIST_BYTES = 3 << 20;

    private FrameLimits() {}

    /** Returns at least the size of {@code element} in a repeated field, with its tag and length. */
    public static int computeElementBytes(MessageLite element) {
        return CodedOutputStream.computeMessageSizeNoTag(element) + 2;
    }

    /** Splits {@code elements} into consecutive lists that each have at most {@code maxBytes}, or one element. */
    public static <T extends MessageLite> List<List<T>> splitList(List<T> elements, int maxBytes) {
        List<List<T>> parts = new ArrayList<>();
        for (int start = 0; start < elements.size(); start += parts.getLast().size()) {
            parts.add(takePrefix(elements.listIterator(start), maxBytes));
        }
        return parts;
    }

    /** Returns the first list of {@link #splitList}. It consumes one more element, if there is one. */
    public static <T extends MessageLite> List<T> takePrefix(Iterator<T> elements, int maxBytes) {
        List<T> prefix = new ArrayList<>();
        for (int sizeBytes = 0; elements.hasNext(); ) {
            T element = elements.next();
            sizeBytes += computeElementBytes(element);
            if (sizeBytes > maxBytes && !prefix.isEmpty()) {
                break;
            }
            prefix.add(element);
        }
        return prefix;
    }
}
