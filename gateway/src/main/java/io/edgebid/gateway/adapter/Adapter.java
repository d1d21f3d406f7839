package io.edgebid.gateway.adapter;

/** Carries out a node's instructions on a stock server. */
interface Adapter {
    /** Blocks until the server can take tasks. */
    void waitUntilLoaded() throws InterruptedException;

    /** Does not block. Gets instructions only once the server has loaded, and on one thread. */
    void handleInstruction(Instruction instruction);
}
