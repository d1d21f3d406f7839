package io.edgebid.node.metrics;

import io.edgebid.api.NodeInfo;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.Assignment;
import io.edgebid.node.http.ApiServer;
import io.edgebid.node.platform.LogBuffer;
import io.edgebid.node.runtime.Node;
import io.edgebid.node.runtime.NodeService;
import io.edgebid.node.transport.Transport;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Serves {@code GET /metrics}. A scrape reads only this node's memory, so it also works without a quorum. */
public final class NodeMetrics {
    private NodeMetrics() {}

    public static void addRoute(
            ApiServer server, NodeService service, NodeId id, Node node, Transport transport, Supplier<NodeInfo> info) {
        new RequestMetrics(new MetricRegistry(id)).exerciseCounting();
        MetricRegistry registry = new MetricRegistry(id);
        server.getRouter().setObserver(new RequestMetrics(registry));
        node.setMoveDurationListener(new MoveMetrics(registry));
        SiteMetrics site = new SiteMetrics(registry);
        registry.addGauge("ready", "1 if /readyz succeeds.", () -> info.get().ready() ? 1 : 0);
        addNodeMetrics(registry, node);
        addProcessMetrics(registry);
        AtomicInteger connectionCount = new AtomicInteger();
        registry.addGauge("api_connections", "Open connections of API clients.", connectionCount::get);
        registry.addGauge(
                "peer_connections",
                "Nodes that this node keeps a connection to, by whether it is established.",
                "state",
                sink -> {
                    var status = transport.getConnectionStatus();
                    sink.call(status.connectedCount(), "connected");
                    sink.call(status.keptCount() - status.connectedCount(), "disconnected");
                });
        registry.addGauge(
                "certificate_expiry_timestamp_seconds",
                "When this node's certificate expires, or its authority's if that is earlier.",
                () -> Instant.parse(info.get().certificateExpiry()).toEpochMilli() / 1e3);
        registry.addGauge(
                "config_refused",
                "1 while the files on disk are invalid, so that a restart would fail.",
                () -> info.get().configError() == null ? 0 : 1);
        server.getRouter().addRoute(HttpMethod.GET, "/metrics", (_, responder) -> {
            connectionCount.set(server.getConnectionCount());
            service.readNode(
                    () -> {
                        site.setStatistics(null);
                        node.measureSite(site::setStatistics);
                        return registry.formatMetrics();
                    },
                    text -> responder.sendBody(HttpResponseStatus.OK, PrometheusTextFormatWriter.CONTENT_TYPE, text));
        });
    }

    private static void addNodeMetrics(MetricRegistry registry, Node node) {
        registry.addGauge(
                "leader",
                "1 if this node leads its site.",
                () -> node.getStatus().leader() ? 1 : 0);
        registry.addGauge(
                "voter",
                "1 if this node votes in its site's log.",
                () -> node.getStatus().voter() ? 1 : 0);
        registry.addGauge(
                "executions",
                "Tasks that this node is running. Those of a site's failover table have the origin SITE/failover.",
                "origin",
                sink -> node.listRunningAssignments().stream()
                        .collect(Collectors.groupingBy(Assignment::getOrigin, Collectors.counting()))
                        .forEach((origin, count) -> sink.call(count.doubleValue(), origin)));
        new ExecutionMetrics(registry, node::listRunningAssignments);
        registry.addCounter(
                "fenced_executions_total", "Executions stopped because their lease ended.", node::getLeaseExpiryCount);
        registry.addCounter(
                "invalid_frames_total",
                "Frames that this node repaired or dropped, usually because their sender runs a newer release.",
                node::getInvalidFrameCount);
        registry.addCounter("failed_terms_total", "Terms as leader that a defect ended.", node::getFailedTermCount);
    }

    /** The library's JVM metrics would load JMX. */
    private static void addProcessMetrics(MetricRegistry registry) {
        registry.addCounter(
                "dropped_log_lines_total",
                "Lines dropped because standard error was not read.",
                LogBuffer::getDroppedLineCount);
        Runtime runtime = Runtime.getRuntime();
        registry.addGauge("heap_used_bytes", "Java heap in use.", () -> runtime.totalMemory() - runtime.freeMemory());
        registry.addGauge("heap_max_bytes", "The limit of the Java heap.", runtime::maxMemory);
        registry.addCounter(
                "cpu_seconds_total",
                "CPU time of the node's process.",
                () -> ProcessHandle.current()
                                .info()
                                .totalCpuDuration()
                                .orElse(Duration.ZERO)
                                .toMillis()
                        / 1e3);
    }
}
