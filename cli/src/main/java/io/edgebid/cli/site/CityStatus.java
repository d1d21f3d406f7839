package io.edgebid.cli.site;

import io.edgebid.api.ExitCodes;
import io.edgebid.api.SiteStatus;
import io.edgebid.cli.output.OutputOptions;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteAccess;
import io.edgebid.client.SiteClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** The result of one request to many sites: the sites that answered, and the failure of each other site by id. */
record CityStatus(List<SiteStatus> sites, Map<String, String> unavailable) {
    /** Sends {@code request} to all {@code sites} concurrently, and waits for their answers. */
    static CityStatus querySites(
            ClientTransport transport,
            List<SiteAccess> sites,
            Function<SiteClient, CompletableFuture<SiteStatus>> request) {
        Map<String, CompletableFuture<SiteStatus>> queries = new TreeMap<>();
        for (SiteAccess site : sites) {
            SiteClient client = new SiteClient(transport, site);
            queries.put(site.site(), client.getHealth().thenCompose(_ -> request.apply(client)));
        }
        CityStatus status = new CityStatus(new ArrayList<>(), new TreeMap<>());
        queries.forEach((site, query) -> {
            try {
                status.sites.add(query.join());
            } catch (CompletionException _) {
                status.unavailable.put(site, String.valueOf(query.exceptionNow().getMessage()));
            }
        });
        return status;
    }

    /** Prints the sites and the failures, and returns the exit code. */
    int printResult(OutputOptions output) {
        output.printResult(this, _ -> ResultFormatter.formatSites(sites));
        unavailable.forEach((site, failure) -> output.printDiagnostic(site + ": " + failure));
        return unavailable.isEmpty() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
    }
}
