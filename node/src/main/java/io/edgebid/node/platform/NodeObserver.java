package io.edgebid.node.platform;

import io.edgebid.core.ledger.CapacityChange;
import io.edgebid.core.worker.ExecutionListener;

/** Receives what the run record and the metrics are made of. Called on the event loop; the protocol never reads it. */
public interface NodeObserver extends ExecutionListener {
    /** This replica applied a committed change. A restart may report the same change again. */
    default void onCapacityChanged(CapacityChange change, long nowNanos) {}

    /** An envelope left for another site. It is background if it has only probes, reports and lease traffic. */
    default void onEnvelopeSent(boolean background, long nowNanos) {}
}
