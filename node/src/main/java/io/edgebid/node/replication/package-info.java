/** One log per site, replicated with Raft among its voters. */
package io.edgebid.node.replication;
