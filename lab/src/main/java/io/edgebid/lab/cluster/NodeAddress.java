package io.edgebid.lab.cluster;

/** Where a node is reached. Its API port follows {@code peerPort}. */
record NodeAddress(String host, int peerPort) {
    static final int PORTS_PER_NODE = 2;

    String formatPeerAddress() {
        return host + ":" + peerPort;
    }

    String formatApiAddress() {
        return host + ":" + (peerPort + 1);
    }
}
