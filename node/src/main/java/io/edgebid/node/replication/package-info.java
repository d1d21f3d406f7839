/** One log per site, replicated with Raft among three of its nodes. */
package io.edgebid.node.replication;
