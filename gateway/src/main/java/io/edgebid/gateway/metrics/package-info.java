/** What a gateway exports to Prometheus. */
package io.edgebid.gateway.metrics;
