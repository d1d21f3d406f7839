package io.edgebid.node.replication;

import io.edgebid.node.proto.Member;
import io.microraft.RaftEndpoint;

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

    @Override
    public String toString() {
        return node + "#" + Long.toHexString(incarnation);
    }
}
