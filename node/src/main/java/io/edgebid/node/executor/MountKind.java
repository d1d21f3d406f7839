package io.edgebid.node.executor;

/** What tasks see at a path. */
enum MountKind {
    /** An empty file, or a read-only directory with only the mounts below it. */
    HIDDEN,
    /** As {@link #HIDDEN}, but a writable directory in memory. */
    TEMPORARY,
    /** The host's files, with the rights of the node's user, or under root of their owner. */
    SHARED,
    /** As {@link #SHARED}, but read-only. */
    READ_ONLY,
    /** A symbolic link to the path's real location, if the path would otherwise be missing. */
    LINK;

    boolean hidesHostFiles() {
        return this == HIDDEN || this == TEMPORARY;
    }
}
