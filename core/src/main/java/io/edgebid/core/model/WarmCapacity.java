package io.edgebid.core.model;

import io.edgebid.core.proto.LoadReport;

/**
 * How many more tasks of a model a site can take on machines that have it loaded. A load report has four bytes for each
 * model: the upper 24 bits of its name's hash, and the count. A collision costs only a cold bid.
 */
public final class WarmCapacity {
    /** In tasks. The count is the low byte of an entry, and the model's hash the rest. */
    public static final int MAX_COUNT = 0xFF;

    private WarmCapacity() {}

    public static int encode(int nameHash, int count) {
        return (nameHash & ~MAX_COUNT) | Math.min(count, MAX_COUNT);
    }

    /** Returns 0 for a model that the report does not list. */
    public static int findCount(LoadReport report, int nameHash) {
        for (int index = 0; index < report.getWarmRoomCount(); index++) {
            int entry = report.getWarmRoom(index);
            if (((entry ^ nameHash) & ~MAX_COUNT) == 0) {
                return entry & MAX_COUNT;
            }
        }
        return 0;
    }
}
