/** Tracks where an origin's tasks are ready. */
package io.edgebid.gateway.routing;
