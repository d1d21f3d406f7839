/** Queries between two nodes that bypass the leader and the ledger. */
@org.jspecify.annotations.NullMarked
package io.edgebid.node.call;
