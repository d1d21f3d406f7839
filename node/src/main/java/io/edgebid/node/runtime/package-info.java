/** Connects a node's forwarder, worker and controller to its replicated log and its platform. */
package io.edgebid.node.runtime;
