/** One node's state store: chunks on its disk, and their replication to other nodes (journal/state-store.md). */
package io.edgebid.node.state;
