package io.edgebid.core.worker;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.proto.SiteLeaseDuration;
import io.edgebid.core.proto.StateKey;
import io.edgebid.core.proto.StateReference;
import io.edgebid.core.proto.StoredState;
import io.edgebid.core.proto.WorkerCommand;
import io.edgebid.core.state.ReplicaSelector;
import io.edgebid.core.state.StatePlan;
import io.edgebid.core.state.StateStatus;
import io.edgebid.core.state.StateStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** A worker's use of its node's {@link StateStore}: who saves and restores each state, and which copies nobody uses. */
public final class TaskStateStore {
    /** Bounds a heartbeat. The others follow in later ones. */
    private static final int MAX_IDLE_COPY_COUNT = 256;

    private final StateStore store;
    private final StoreWatchdog watchdog;
    private final LongSupplier clock;
    private final LongSupplier secrets;
    private final Supplier<ReplicaSelector> selectors;
    private final Map<StateKey, StateStatus> statuses = new HashMap<>();
    /** That of the latest execution here, which after its end keeps its plan until the task has a later state. */
    private final Map<StateKey, StateSaver> savers = new LinkedHashMap<>();
    /** In the order in which they were last reported. */
    private final SequencedMap<StateKey, Long> reportNanosByIdleKey = new LinkedHashMap<>();

    private final Map<String, List<String>> witnessesByOrigin = new HashMap<>();
    /** The states of removed origins, until they are unused. An execution that starts from one takes it back. */
    private final Set<StateKey> orphanedKeys = new HashSet<>();

    private ReplicaSelector selector;
    private boolean upgradeComplete;

    /** {@code secrets} must be unpredictable. {@code selectors} gives the current choice of replicas. */
    public TaskStateStore(
            StateStore store, LongSupplier clock, LongSupplier secrets, Supplier<ReplicaSelector> selectors) {
        this.store = store;
        this.watchdog = new StoreWatchdog(store);
        this.clock = clock;
        this.secrets = secrets;
        this.selectors = selectors;
        this.selector = selectors.get();
    }

    public void start() {
        store.start(this::handleStatus);
    }

    StateStore getStore() {
        return store;
    }

    StoreWatchdog getWatchdog() {
        return watchdog;
    }

    long getNowNanos() {
        return clock.getAsLong();
    }

    ReplicaSelector getSelector() {
        return selector;
    }

    List<String> listWitnesses(String origin) {
        return witnessesByOrigin.getOrDefault(origin, List.of());
    }

    StateStatus getStatus(StateKey key) {
        return statuses.getOrDefault(key, StateStatus.NONE);
    }

    StateKey createKey(Assignment assignment) {
        return StateKey.newBuilder()
                .setOrigin(assignment.getOrigin())
                .setTaskId(assignment.getSpec().getId())
                .setSecret(secrets.getAsLong())
                .build();
    }

    void addSaver(StateKey key, StateSaver saver) {
        savers.put(key, saver);
        orphanedKeys.remove(key);
    }

    /** Completes the copies of a result that an earlier process of this node has left. */
    void resumeCopies(ExecutionStatus result) {
        if (result.getCheckpoint().hasStored()) {
            Assignment assignment = result.getAssignment().toBuilder()
                    .setCheckpoint(result.getCheckpoint())
                    .build();
            new StateSaver(
                            this,
                            assignment,
                            new RunningTime(result.getCheckpoint(), assignment.getFencingToken()),
                            _ -> {})
                    .resumeCopies();
        }
    }

    /** Returns whether a task that started during an upgrade may now enter the store. A guest does so at its next move. */
    boolean acceptsRunningTask(Assignment assignment) {
        return upgradeComplete && assignment.getOrigin().equals(selector.self().site());
    }

    void handleCommand(WorkerCommand command) {
        upgradeComplete = command.getWorkerLeaseNanos() > 0 ? command.getStateStore() : upgradeComplete;
        for (SiteLeaseDuration grant : command.getSiteLeasesList()) {
            String origin = grant.getLease().getOrigin();
            if (!listWitnesses(origin).equals(grant.getWitnessesList())) {
                witnessesByOrigin.put(origin, List.copyOf(grant.getWitnessesList()));
                savers.forEach((key, saver) -> {
                    if (key.getOrigin().equals(origin)) {
                        saver.updatePlan();
                    }
                });
            }
        }
        if (!command.getRemovedSite().isEmpty()) {
            statuses.keySet().stream()
                    .filter(key -> key.getOrigin().equals(command.getRemovedSite()))
                    .forEach(orphanedKeys::add);
        }
        for (StoredState copy : command.getObsoleteCopiesList()) {
            StateStatus status = getStatus(copy.getKey());
            if (isUnused(copy.getKey(), status) && copy.getState().equals(status.newest())) {
                store.removeState(copy.getKey());
                forgetState(copy.getKey());
            }
        }
    }

    /** Follows the directory and the voters, and returns the copies about which it is time to ask their origins. */
    List<StoredState> reviewCopies(long nowNanos) {
        ReplicaSelector current = selectors.get();
        if (!current.equals(selector)) {
            selector = current;
            savers.values().forEach(StateSaver::updatePlan);
        }
        List<StateKey> dueKeys = reportNanosByIdleKey.entrySet().stream()
                .filter(entry -> nowNanos - entry.getValue() >= Timing.OUTAGE_TIMEOUT)
                .map(Map.Entry::getKey)
                .filter(key -> isUnused(key, getStatus(key)))
                .limit(MAX_IDLE_COPY_COUNT)
                .toList();
        List<StoredState> copies = new ArrayList<>();
        for (StateKey key : dueKeys) {
            reportNanosByIdleKey.putLast(key, nowNanos);
            StateReference newest = getStatus(key).newest();
            if (newest == null || orphanedKeys.contains(key)) {
                store.removeState(key);
                forgetState(key);
            } else {
                copies.add(StoredState.newBuilder().setKey(key).setState(newest).build());
            }
        }
        return copies;
    }

    /** Returns whether the node may exit: each last state here is durable, and at the nodes that can take it. */
    boolean isFlushed() {
        return savers.values().stream().allMatch(StateSaver::isFlushed)
                && statuses.values().stream()
                        .allMatch(status -> status.newest() == null
                                || !status.newest().getIsFinal()
                                || status.newest().equals(status.durable()));
    }

    private boolean isUnused(StateKey key, StateStatus status) {
        StateSaver saver = savers.get(key);
        return status.idle() && (saver == null || saver.hasEnded());
    }

    private void handleStatus(StateKey key, StateStatus status) {
        statuses.put(key, status);
        if (status.idle()) {
            reportNanosByIdleKey.putIfAbsent(key, Timing.NEVER);
        } else {
            reportNanosByIdleKey.remove(key);
        }
        StateSaver saver = savers.get(key);
        if (saver != null && saver.isSuperseded(status)) {
            savers.remove(key);
            store.setPlan(key, StatePlan.NONE);
        } else if (saver != null) {
            saver.handleStatus();
        }
    }

    private void forgetState(StateKey key) {
        statuses.remove(key);
        orphanedKeys.remove(key);
        savers.remove(key);
        reportNanosByIdleKey.remove(key);
    }
}
