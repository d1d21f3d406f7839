/** Certificates that name a node, and mutual TLS between nodes. */
package io.edgebid.node.tls;
