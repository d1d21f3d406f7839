package io.edgebid.core.peer;

import io.edgebid.core.proto.LoadReport;

/** Reads what is optional in a load report. */
public final class LoadReports {
    private LoadReports() {}

    /** Returns the most slots that one task can get on the machine at {@code index} of the report. */
    public static int getMaxTaskSlots(LoadReport report, int index) {
        int freeSlotCount = report.getFreeSlots(index);
        return index < report.getMaxTaskSlotsCount()
                ? Math.min(freeSlotCount, report.getMaxTaskSlots(index))
                : freeSlotCount;
    }
}
