/** Tasks' states: how a worker stores and moves them, and how they share a link with bids and leases. */
package io.edgebid.core.state;
