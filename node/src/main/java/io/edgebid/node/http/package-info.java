/** The HTTP API: turns requests into calls on the node, and its replies into JSON. */
package io.edgebid.node.http;
