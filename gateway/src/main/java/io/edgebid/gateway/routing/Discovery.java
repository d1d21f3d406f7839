package io.edgebid.gateway.routing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.edgebid.api.TaskStatus;
import io.edgebid.client.SiteClient;
import io.edgebid.gateway.protocol.AdapterEndpoint;
import java.net.URI;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Lists the endpoints of an origin's ready tasks for other proxies. Thread-safe. */
public final class Discovery {
    /** A group of Prometheus's HTTP service discovery. */
    public record TargetGroup(List<String> targets, Map<String, String> labels) {}

    private record ReadyTask(TaskStatus status, URI endpoint) {}

    private final SiteClient site;
    /** As last listed. Only one listing is under way at a time. */
    private final Map<String, TaskStatus> statusesById = new LinkedHashMap<>();

    private final String siteId;
    /** Callers share a listing that is under way, so the site serves at most one at a time. */
    private @Nullable CompletableFuture<List<ReadyTask>> listing;

    public Discovery(SiteClient site, String siteId) {
        this.site = site;
        this.siteId = siteId;
    }

    public CompletableFuture<List<TargetGroup>> listPrometheusTargets() {
        return listReadyTasks()
                .thenApply(tasks -> tasks.stream()
                        .map(task -> new TargetGroup(
                                List.of(Endpoints.formatAddress(task.endpoint())),
                                Map.of(
                                        "origin", siteId,
                                        "task", task.status().id(),
                                        "model", task.status().model(),
                                        "__meta_edgebid_site",
                                                String.valueOf(task.status().site()),
                                        "__meta_edgebid_machine",
                                                String.valueOf(task.status().machine()),
                                        "__meta_edgebid_endpoint",
                                                task.endpoint().toString())))
                        .toList());
    }

    /** Has a service for each task, and no router: which requests reach a task is the operator's decision. */
    public CompletableFuture<ObjectNode> createTraefikConfig() {
        return listReadyTasks().thenApply(tasks -> {
            ObjectNode config = JsonNodeFactory.instance.objectNode();
            for (ReadyTask task : tasks) {
                String scheme = task.endpoint().getScheme();
                String address = Endpoints.formatAddress(task.endpoint());
                addServer(config, "tcp", task).put("address", address);
                if (scheme.matches("https?|tcp")) {
                    addServer(config, "http", task).put("url", scheme.replace("tcp", "http") + "://" + address);
                }
            }
            return config;
        });
    }

    private static ObjectNode addServer(ObjectNode config, String protocol, ReadyTask task) {
        return config.withObjectProperty(protocol)
                .withObjectProperty("services")
                .putObject(formatServiceName(task.status().id()))
                .putObject("loadBalancer")
                .putArray("servers")
                .addObject();
    }

    /** Traefik reads a dot or an {@code @} as a separator. Different ids keep different names. */
    static String formatServiceName(String taskId) {
        StringBuilder name = new StringBuilder();
        for (byte unit : taskId.getBytes(UTF_8)) {
            boolean plain = unit == '-' || (unit > 0 && Character.isLetterOrDigit(unit));
            name.append(plain ? Character.toString(unit) : "_" + HexFormat.of().toHexDigits(unit));
        }
        return name.toString();
    }

    /** Omits conversations, which only a gateway can call. */
    private synchronized CompletableFuture<List<ReadyTask>> listReadyTasks() {
        if (listing == null || listing.isDone()) {
            listing = site.getTaskListing().thenApply(page -> {
                // An acting witness does not know the origin's other tasks, which may still run.
                if (page.incomplete() == null) {
                    statusesById.clear();
                }
                page.tasks().forEach(status -> statusesById.put(status.id(), status));
                List<ReadyTask> tasks = new ArrayList<>();
                for (TaskStatus status : statusesById.values()) {
                    String text = status.ready() && status.endpoint() != null ? status.endpoint() : "";
                    URI endpoint = Endpoints.parseEndpoint(text);
                    if (endpoint != null && AdapterEndpoint.parseEndpoint(text) == null) {
                        tasks.add(new ReadyTask(status, endpoint));
                    }
                }
                return tasks;
            });
        }
        return listing;
    }
}
