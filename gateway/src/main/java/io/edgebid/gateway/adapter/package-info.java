/** Model servers that run a stock server as their child, and speak the node's protocol for it. */
package io.edgebid.gateway.adapter;
