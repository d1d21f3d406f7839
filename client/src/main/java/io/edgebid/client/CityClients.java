package io.edgebid.client;

import static java.util.Objects.requireNonNull;

import io.edgebid.api.ClientConfig;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Creates the clients of a city's sites on one set of connections for each site. Each follows its site's failover witnesses. */
public final class CityClients {
    private final ClientTransport transport;
    private final ClientConfig city;
    private final Map<String, SiteAccess> accessBySite = new HashMap<>();
    private final Map<String, SiteClient> clientsBySite = new HashMap<>();

    /** A witness that is not among {@code sites} is not asked. */
    public CityClients(ClientTransport transport, ClientConfig city, List<SiteAccess> sites) {
        this.transport = transport;
        this.city = city;
        sites.forEach(access -> accessBySite.put(access.site(), access));
    }

    public SiteClient createClient(String site) {
        SiteClient client = getSiteClient(site);
        for (Map.Entry<String, List<String>> table :
                city.getSite(site).collectWitnessesByOrigin().entrySet()) {
            List<SiteClient> witnesses = table.getValue().stream()
                    .filter(accessBySite::containsKey)
                    .map(this::getSiteClient)
                    .toList();
            client = witnesses.isEmpty() ? client : client.withFailoverWitnesses(table.getKey(), witnesses);
        }
        return client;
    }

    private SiteClient getSiteClient(String site) {
        return clientsBySite.computeIfAbsent(
                site, _ -> new SiteClient(transport, requireNonNull(accessBySite.get(site))));
    }
}
