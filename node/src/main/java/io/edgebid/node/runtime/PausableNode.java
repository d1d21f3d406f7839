package io.edgebid.node.runtime;

/** What a node offers to maintenance that pauses its process. */
public interface PausableNode {
    /** Returns whether the node is short of processor time, or leads a site that is placing tasks. */
    boolean isBusy();

    /** See {@link io.edgebid.core.ledger.Ledger#getLiveRowBytes}. */
    long getLiveRowBytes();

    /** Passes leadership to another voter, if this node has it and one responds, then runs {@code onFinished}. */
    void transferLeadership(Runnable onFinished);
}
