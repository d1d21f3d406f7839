package io.edgebid.node.transport;

/**
 * How far a node is in opening its connections.
 *
 * @param keptCount the peers to which it keeps a connection
 * @param connectedCount those of them that are connected now
 */
public record ConnectionStatus(int keptCount, int connectedCount) {}
