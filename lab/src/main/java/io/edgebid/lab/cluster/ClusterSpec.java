package io.edgebid.lab.cluster;

import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Site;
import io.edgebid.lab.scenario.City;
import io.edgebid.node.config.NegotiationOverrides;
import io.edgebid.node.config.ProcessExecutorConfig;
import org.jspecify.annotations.Nullable;

/**
 * What a city's node configurations are generated from.
 *
 * @param apiTls the nodes listen on every interface, and so serve their API over TLS as installed nodes do
 */
public record ClusterSpec(
        City city,
        Directory directory,
        @Nullable NegotiationOverrides negotiation,
        @Nullable ProcessExecutorConfig processExecutor,
        boolean apiTls) {
    /** Returns {@code city} with the default process count and policy. */
    public static ClusterSpec of(City city) {
        return new ClusterSpec(city, city.toDirectory(Site.MIN_VOTER_COUNT), null, null, false);
    }

    /** Returns the address on which a node of {@code host} listens. */
    String getListenHost(String host) {
        return apiTls ? "0.0.0.0" : host;
    }
}
