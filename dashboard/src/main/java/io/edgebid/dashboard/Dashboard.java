package io.edgebid.dashboard;

import static java.util.Objects.requireNonNull;

import io.edgebid.api.ClientConfig;
import io.edgebid.client.CityClients;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteAccess;
import io.edgebid.client.SiteClient;
import io.edgebid.dashboard.monitor.CityMonitor;
import io.edgebid.dashboard.view.SiteLocation;
import io.edgebid.dashboard.web.DashboardServer;
import io.edgebid.dashboard.web.SiteAction;
import java.io.IOException;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A running dashboard: follows a city and serves its view. */
public final class Dashboard implements AutoCloseable {
    private final CityMonitor monitor;
    private final DashboardServer server;

    /** {@code port} 0 selects a free port. Without {@code actionsByLabel} the dashboard is read-only. */
    public Dashboard(
            ClientConfig city,
            List<SiteAccess> sites,
            ClientTransport transport,
            int port,
            Map<String, SiteAction> actionsByLabel)
            throws IOException {
        Map<SiteLocation, SiteClient> clients = new LinkedHashMap<>();
        CityClients cityClients = new CityClients(transport, city, sites);
        for (SiteAccess access : sites) {
            ClientConfig.Site site = city.getSite(requireNonNull(access.site()));
            clients.put(
                    new SiteLocation(site.id(), site.district(), site.latitude(), site.longitude()),
                    cityClients.createClient(site.id()));
        }
        monitor = new CityMonitor(city.name(), clients);
        try {
            server = new DashboardServer(port, monitor, actionsByLabel);
        } catch (IOException | RuntimeException e) {
            monitor.close();
            throw e;
        }
    }

    public URI getUrl() {
        return server.getUrl();
    }

    @Override
    public void close() {
        server.close();
        monitor.close();
    }
}
