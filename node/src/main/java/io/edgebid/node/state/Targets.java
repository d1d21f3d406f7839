package io.edgebid.node.state;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.StateReference;
import io.edgebid.core.proto.StateRequest;
import io.edgebid.core.state.StatePlan;
import io.edgebid.core.state.StateStore;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The nodes to which this one sends a task's states: those that its plan selects, and those that have subscribed. */
final class Targets {
    private final TaskStates task;
    private final StoreContext context;
    private final Map<NodeId, Target> targetsByNode = new LinkedHashMap<>();
    /** When each subscription was last renewed. */
    private final SequencedMap<NodeId, Long> renewalNanosBySubscriber = new LinkedHashMap<>();

    private StatePlan plan = StatePlan.NONE;

    Targets(TaskStates task, StoreContext context) {
        this.task = task;
        this.context = context;
    }

    Collection<Target> viewAll() {
        return targetsByNode.values();
    }

    @Nullable
    Target findTarget(NodeId node) {
        return targetsByNode.get(node);
    }

    long getIntervalNanos() {
        return plan.intervalNanos();
    }

    void setPlan(StatePlan newPlan) {
        plan = newPlan;
        selectTargets();
    }

    void handleRequest(NodeId node, StateRequest request) {
        if (request.getSubscribed()) {
            renewalNanosBySubscriber.put(node, context.loop().nanoTime());
            targetsByNode.computeIfAbsent(node, this::createTarget).subscribe(request);
        } else if (renewalNanosBySubscriber.containsKey(node)) {
            endSubscription(node);
            selectTargets();
        }
    }

    void startCutover(StateStore.MovingTask movingTask) {
        if (renewalNanosBySubscriber.isEmpty()) {
            movingTask.requestStop();
        } else {
            requireNonNull(targetsByNode.get(
                            renewalNanosBySubscriber.lastEntry().getKey()))
                    .startCutover(movingTask);
        }
    }

    void recordSave() {
        targetsByNode.values().forEach(Target::recordSave);
    }

    void handleFinalState() {
        selectTargets();
    }

    void close() {
        List.copyOf(renewalNanosBySubscriber.keySet()).forEach(this::endSubscription);
        setPlan(StatePlan.NONE);
    }

    void tick() {
        if (targetsByNode.isEmpty()) {
            return;
        }
        boolean changed = false;
        for (Target target : targetsByNode.values()) {
            Long renewalNanos = renewalNanosBySubscriber.get(target.getNode());
            if (renewalNanos != null && context.loop().nanoTime() - renewalNanos > Timing.OUTAGE_TIMEOUT) {
                endSubscription(target.getNode());
                changed = true;
            }
            target.tick();
            changed |= target.updateAvailability();
        }
        if (changed) {
            selectTargets();
        }
    }

    private void endSubscription(NodeId node) {
        renewalNanosBySubscriber.remove(node);
        requireNonNull(targetsByNode.get(node)).unsubscribe();
    }

    /** A candidate that is passed over stays a target, so that it takes its place again once it is available. */
    private void selectTargets() {
        StateReference newest = task.findNewestState();
        boolean isFinal = newest != null && newest.getIsFinal();
        Set<NodeId> selected = new HashSet<>(renewalNanosBySubscriber.keySet());
        for (StatePlan.Group group : plan.groups()) {
            int availableCount = 0;
            int replyingCount = 0;
            boolean unlimited = false;
            for (NodeId node : group.candidates()) {
                // If every disk is slow, further copies would only make them slower.
                if (!unlimited && (availableCount == group.copyCount() || replyingCount > group.copyCount())) {
                    break;
                }
                selected.add(node);
                Target target = targetsByNode.computeIfAbsent(node, this::createTarget);
                target.tick();
                var _ = target.updateAvailability();
                // Any of the witnesses may be cut off from the next host, or lost, and no later state will make up for
                // that.
                unlimited |= availableCount == 0
                        && isFinal
                        && target.isSilent()
                        && !node.site().equals(context.self().site());
                availableCount += target.isAvailable() ? 1 : 0;
                replyingCount += target.isSilent() || !target.getError().isEmpty() ? 0 : 1;
            }
        }
        targetsByNode.values().removeIf(target -> {
            boolean removed = !selected.contains(target.getNode());
            if (removed) {
                target.close();
            }
            return removed;
        });
        context.onStatusChanged().accept(task.getKey());
    }

    private Target createTarget(NodeId node) {
        return new Target(task, node, context.schedulerByNode().apply(node), context.loop());
    }
}
