package io.edgebid.core.move;

import io.edgebid.core.move.Task.Request;
import io.edgebid.core.proto.RefusalReason;
import java.util.List;

/** A step of a move that clients can see, or that another part of the origin acts on. It commits together with the task. */
public sealed interface Effect {
    /** What a {@code placed} answer says about the start. */
    enum Start {
        STARTED,
        PREPARING,
        FAULT
    }

    /** The caller must find a winner. {@code avoidedMachines} have lately failed to prepare that version. */
    record SearchStarted(Search search, List<Allocation> avoidedMachines) implements Effect {}

    /** Nothing has changed, and the search's request gets this answer. */
    record Refused(Search search, RefusalReason reason) implements Effect {}

    /** {@code preparing} means that the task has not stopped at its source yet. */
    record Placed(Search search, Allocation winner, boolean preparing) implements Effect {}

    /** {@code unchanged} means that the request has only repeated the declared version. */
    record Answered(Request request, Allocation allocation, Start start, boolean unchanged) implements Effect {}

    /** The task has stopped at its source, after a placement that was preparing. */
    record HandedOver(Allocation winner) implements Effect {}

    /** {@code detail} is only shown. */
    record WinnerDropped(Allocation winner, String detail) implements Effect {}

    record Resumed(Allocation source) implements Effect {}

    /** The current allocation cannot run again, so the task continues from the last state and running time that it reported. */
    record AllocationLost(long runningTimeMs) implements Effect {}
}
