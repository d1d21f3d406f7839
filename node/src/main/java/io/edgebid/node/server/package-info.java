/** Assembles a real node process from its configuration. */
package io.edgebid.node.server;
