package io.edgebid.node.state;

import java.util.BitSet;

/** A save or a load. It runs in steps of one {@link ChunkBatch}, so that a large state delays no small one. */
interface FileCopy {
    /** Returns whether the copy is complete. */
    boolean copyNextBatch() throws StateException;

    /** Ends a complete copy. Returns the state that the file has, which the caller then holds. */
    Manifest finish() throws StateException;

    /** Ends a copy in any other case. */
    void discard();

    BitSet getCopiedChunks();
}
