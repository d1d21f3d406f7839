package io.edgebid.lab.demo;

import io.edgebid.api.SiteStatus;
import io.edgebid.api.TaskKind;
import io.edgebid.api.TaskSubmission;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteClient;
import io.edgebid.core.model.NodeId;
import io.edgebid.dashboard.web.SiteAction;
import io.edgebid.lab.cluster.Cluster;
import io.edgebid.lab.cluster.ClusterManifest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** The demo's buttons. One action runs at a time. */
public final class DemoActions {
    private static final long BURST_MS = 6_000;
    private static final int TASK_DURATION_S = 30;
    private static final int TASK_PRIORITY = 7;
    private static final int[] LATENCY_LIMITS_MS = {20, 35, 50, 80, 150};

    private final Cluster cluster;
    private final Map<String, SiteClient> clientsBySite = new HashMap<>();
    private final List<NodeId> killedNodes = new ArrayList<>();
    private boolean enabled;
    private int burstCount;
    private long burstEndNanos = System.nanoTime();

    public DemoActions(Cluster cluster, ClusterManifest manifest, ClientTransport transport) {
        this.cluster = cluster;
        manifest.listSiteAccess()
                .forEach(access -> clientsBySite.put(access.site(), new SiteClient(transport, access)));
    }

    /** Until this call every action is refused, since the checker would blame its effects on the city. */
    public synchronized void enableActions() {
        enabled = true;
    }

    public Map<String, SiteAction> listActions() {
        Map<String, SiteAction> actionsByLabel = new LinkedHashMap<>();
        actionsByLabel.put(
                "Start a burst",
                new GuardedAction(this::startBurst, site -> findRunningBurst().or(() -> findLostQuorum(site))));
        actionsByLabel.put("Kill the leader", new GuardedAction(this::killLeader, this::findLostQuorum));
        actionsByLabel.put(
                "Restart killed nodes",
                new GuardedAction(
                        this::restartNodes,
                        site -> listKilledNodes(site).isEmpty()
                                ? Optional.of(site + " has no killed node")
                                : Optional.empty()));
        return actionsByLabel;
    }

    /** Tests one condition both to disable a button and to refuse its request. */
    private final class GuardedAction implements SiteAction {
        private final SiteAction action;
        private final Function<String, Optional<String>> findReason;

        GuardedAction(SiteAction action, Function<String, Optional<String>> findReason) {
            this.action = action;
            this.findReason = findReason;
        }

        @Override
        public Optional<String> findDisabledReason(String site) {
            synchronized (DemoActions.this) {
                return enabled ? findReason.apply(site) : Optional.of("the first burst is still being checked");
            }
        }

        @Override
        public String applyTo(String site) throws IOException, InterruptedException {
            synchronized (DemoActions.this) {
                Optional<String> reason = findDisabledReason(site);
                if (reason.isPresent()) {
                    throw new IllegalArgumentException(reason.get());
                }
                return action.applyTo(site);
            }
        }
    }

    private Optional<String> findRunningBurst() {
        return System.nanoTime() - burstEndNanos < 0
                ? Optional.of("the previous burst is still arriving")
                : Optional.empty();
    }

    private Optional<String> findLostQuorum(String site) {
        return listKilledNodes(site).size() > 1
                ? Optional.of(site + " has lost its quorum; restart its nodes")
                : Optional.empty();
    }

    private List<NodeId> listKilledNodes(String site) {
        return killedNodes.stream().filter(node -> node.site().equals(site)).toList();
    }

    private String startBurst(String site) {
        SiteClient client = getClient(site);
        long taskCount = fetchStatus(site).capacity().acceleratorSlots();
        burstCount++;
        burstEndNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(BURST_MS);
        for (int index = 0; index < taskCount; index++) {
            TaskSubmission task = new TaskSubmission(
                    "burst-" + burstCount + "-camera-" + index,
                    TaskKind.CAMERA,
                    "detector-s",
                    1,
                    6_144,
                    8,
                    LATENCY_LIMITS_MS[index % LATENCY_LIMITS_MS.length],
                    TASK_DURATION_S,
                    TASK_PRIORITY,
                    null,
                    null,
                    null,
                    null,
                    null);
            CompletableFuture.delayedExecutor(BURST_MS * index / taskCount, TimeUnit.MILLISECONDS)
                    .execute(() -> {
                        // The dashboard shows the answer.
                        var _ = client.submitTask(task);
                    });
        }
        return "%d cameras arrive at %s within %d s, and each runs for %d s."
                .formatted(taskCount, site, BURST_MS / 1_000, TASK_DURATION_S);
    }

    private String killLeader(String site) throws IOException, InterruptedException {
        NodeId leader = new NodeId(site, fetchStatus(site).leader());
        cluster.killAnyProcess(leader);
        killedNodes.add(leader);
        return "Killed node %d of %s, which ran a third of the site's machines.".formatted(leader.index(), site);
    }

    private String restartNodes(String site) throws IOException {
        List<NodeId> nodes = listKilledNodes(site);
        for (NodeId node : nodes) {
            cluster.startIfStopped(node);
        }
        killedNodes.removeAll(nodes);
        return "Restarted the killed nodes of " + site + ".";
    }

    private SiteStatus fetchStatus(String site) {
        try {
            return getClient(site).getSite().join();
        } catch (CompletionException e) {
            throw new IllegalArgumentException(site + " has no leader; wait for its election, or restart its nodes", e);
        }
    }

    private SiteClient getClient(String site) {
        SiteClient client = clientsBySite.get(site);
        if (client == null) {
            throw new IllegalArgumentException("the city has no site " + site);
        }
        return client;
    }
}
