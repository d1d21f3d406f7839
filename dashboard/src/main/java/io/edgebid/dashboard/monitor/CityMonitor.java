package io.edgebid.dashboard.monitor;

import io.edgebid.api.ProblemType;
import io.edgebid.client.SiteClient;
import io.edgebid.dashboard.view.CityView;
import io.edgebid.dashboard.view.SiteDetail;
import io.edgebid.dashboard.view.SiteLocation;
import io.edgebid.dashboard.view.TaskSearch;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Follows a city. The load on its sites does not depend on how many pages show it. Thread-safe. */
public final class CityMonitor implements AutoCloseable {
    private static final long POLL_INTERVAL_MS = 1_000;
    /** Asking 120 sites at once overloads a host that runs them all (journal/dashboard.md). */
    private static final int MAX_SEARCH_CONCURRENCY = 8;

    private final @Nullable String name;
    private final Map<String, SiteMonitor> sitesById = new LinkedHashMap<>();
    private final EventAggregator aggregator = new EventAggregator();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("city-monitor").daemon().factory());

    public CityMonitor(@Nullable String name, Map<SiteLocation, SiteClient> clients) {
        this.name = name;
        clients.forEach((location, client) -> {
            SiteMonitor site = new SiteMonitor(location, client, aggregator);
            long delayMs = POLL_INTERVAL_MS * sitesById.size() / clients.size();
            var _ = timer.scheduleWithFixedDelay(site::pollStatus, delayMs, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
            sitesById.put(location.id(), site);
        });
    }

    public CityView createView(CityView.Query query) {
        long nowMs = System.currentTimeMillis();
        return new CityView(
                name,
                nowMs,
                sitesById.values().stream().map(SiteMonitor::createView).toList(),
                aggregator.createFeed(query, nowMs));
    }

    /** Blocks until the site has answered or timed out. */
    public SiteDetail fetchSiteDetail(String siteId) throws IOException {
        SiteMonitor site = sitesById.get(siteId);
        if (site == null) {
            throw new IllegalArgumentException("the city has no site " + siteId);
        }
        try {
            return site.getDetail().join();
        } catch (CompletionException e) {
            boolean rejected = SiteMonitor.isProblem(e.getCause(), ProblemType.UNAUTHORIZED);
            throw new IOException("site " + siteId + (rejected ? " rejects the token" : " does not answer"), e);
        }
    }

    /** Asks {@code origins}, or every site if it is empty, and blocks until each has answered or timed out. */
    public TaskSearch searchTask(String taskId, List<String> origins) {
        List<TaskSearch> results = sitesById.entrySet().stream()
                .filter(site -> origins.isEmpty() || origins.contains(site.getKey()))
                .gather(Gatherers.mapConcurrent(
                        MAX_SEARCH_CONCURRENCY, site -> site.getValue().searchTask(taskId)))
                .toList();
        return new TaskSearch(
                results.stream().flatMap(result -> result.tasks().stream()).toList(),
                results.stream()
                        .flatMap(result -> result.failedSites().stream())
                        .toList(),
                aggregator.listPartialMatches(taskId));
    }

    @Override
    public void close() {
        timer.close();
        sitesById.values().forEach(SiteMonitor::close);
    }
}
