/** The event loop of a real process, and its TLS connections to other nodes. */
package io.edgebid.node.transport;
