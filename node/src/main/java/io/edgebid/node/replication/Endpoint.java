package io.edgebid.node.replication;

import io.edgebid.node.proto.Member;
import io.microraft.RaftEndpoint;
import org.jspecify.annotations.Nullable;

/** A {@link Member} as MicroRaft addresses it. */
record Endpoint(int node, long incarnation) implements RaftEndpoint {
    static Endpoint decode(Member member) {
        return new Endpoint(member.getNode(), member.getIncarnation());
    }

    Member encode() {
        return Member.newBuilder().setNode(node).setIncarnation(incarnation).build();
    }

    @Override
    public Object getId() {
        return this;
    }

    /** Explicit because every Raft message calls it, and the implicit method is slow under C1 (journal/node-cpu.md). */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Endpoint endpoint && node == endpoint.node && incarnation == endpoint.incarnation;
    }

    @Override
    public int hashCode() {
        return 31 * node + Long.hashCode(incarnation);
    }

    @Override
    public String toString() {
        return node + "#" + Long.toHexString(incarnation);
    }
}
