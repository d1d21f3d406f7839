package io.edgebid.core.worker;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.StateReferences;
import io.edgebid.core.model.TableIds;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.StateHolder;
import io.edgebid.core.proto.StateKey;
import io.edgebid.core.proto.StateReference;
import io.edgebid.core.proto.StateVersion;
import io.edgebid.core.proto.StoredState;
import io.edgebid.core.state.ByteRange;
import io.edgebid.core.state.MemoryStateFile;
import io.edgebid.core.state.ReadOnlyStateFile;
import io.edgebid.core.state.SaveRequest;
import io.edgebid.core.state.StateFile;
import io.edgebid.core.state.StateFileException;
import io.edgebid.core.state.StatePlan;
import io.edgebid.core.state.StateResult;
import io.edgebid.core.state.StateStatus;
import io.edgebid.core.state.StateStore;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Saves one execution's states in the state store, one at a time. A state becomes its checkpoint once another node has it, so
 * no single crash loses a state that a ledger names.
 */
final class StateSaver {
    /** Between two copies of a file that its task announces more often. */
    private static final long UPLOAD_INTERVAL = Timing.fromMillis(3000);

    private static final String SITE_DELAY_ERROR =
            "its site has not stored its latest checkpoints on another machine, so a"
                    + " crash may lose more than 10 s: their disks are slow or full, or its machine cannot reach them";

    /** {@code changedRanges} is null if they are unknown. {@code file} is null if the content is unchanged. */
    private record Save(
            @Nullable StateFile file,
            @Nullable List<ByteRange> changedRanges,
            boolean isFinal,
            Runnable onSaved,
            long queuedNanos) {}

    private record Saved(StateReference state, List<StateVersion> versions, long savedNanos) {}

    /** Stands for a file that has not changed, and that its task may be writing again. */
    private record UnreadableFile(long sizeBytes) implements ReadOnlyStateFile {
        @Override
        public long getSizeBytes() {
            return sizeBytes;
        }

        @Override
        public void readBytes(long offset, byte[] buffer, int bufferOffset, int length) {
            throw new StateFileException("the store no longer has the task's previous state");
        }
    }

    private final TaskStateStore states;
    private final Assignment assignment;
    private final RunningTime runningTime;
    private final LongConsumer onPublished;
    private final Deque<Save> saves = new ArrayDeque<>();
    /** The states that some group of the plan has yet to make durable, oldest first. */
    private final Deque<Saved> unreplicated = new ArrayDeque<>();

    private @Nullable StateKey key;
    private StatePlan plan = StatePlan.NONE;
    /** The newest state, which at first is that from which the execution started. */
    private @Nullable Saved latest;

    private @Nullable Saved published;
    private @Nullable StoredState pointer;
    /** The content of {@link #latest}, unless the task has a state file. */
    private @Nullable StateFile memoryFile;
    /** Those of the initial state, until this execution's own copies are durable. */
    private List<NodeId> earlierHolders = List.of();

    /** See {@code StoredState.small_state}. */
    private ByteString smallState = ByteString.EMPTY;

    /** When the task's first large state was queued, unless an earlier execution had one. */
    private long firstSaveNanos = Long.MAX_VALUE;

    private long firstStateBytes;
    private boolean firstStateLate;
    private boolean planned;
    private boolean announcesFiles;
    private boolean ending;
    private boolean ended;
    private boolean copyRequired = true;
    private String saveError = "";

    /** {@code onPublished} gets the time whenever the checkpoint or the end of a save may be worth reporting. */
    StateSaver(TaskStateStore states, Assignment assignment, RunningTime runningTime, LongConsumer onPublished) {
        this.states = states;
        this.assignment = assignment;
        this.runningTime = runningTime;
        this.onPublished = onPublished;
        Checkpoint initial = assignment.getCheckpoint();
        if (initial.hasStored()) {
            key = initial.getStored().getKey();
            latest = new Saved(initial.getStored().getState(), initial.getVersionsList(), Timing.NEVER);
            earlierHolders = StateReferences.decodeHolders(initial.getStored());
            states.addSaver(key, this);
        }
        setSmallState(initial.hasStored() ? initial.getStored().getSmallState() : initial.getState());
    }

    /** Takes the state that a ledger has instead of the first large one. */
    void setSmallState(ByteString state) {
        // A failover table's states go to its witnesses, and not to an origin.
        String origin = assignment.getOrigin();
        if (!origin.equals(states.getSelector().self().site()) && !TableIds.isTable(origin)) {
            smallState = state;
        }
    }

    /** Returns whether the task has a state in the store, or is saving its first. */
    boolean isInUse() {
        return key != null;
    }

    /** Returns whether the checkpoint is the latest state, or no save is left that could make it so. */
    boolean hasConverged() {
        return saves.isEmpty() && (published == null ? unreplicated.isEmpty() : published.equals(latest));
    }

    /** Returns whether a state that is in the heap should take another route, since the store refuses it or is stalled. */
    boolean isFailing(long nowNanos) {
        return !announcesFiles
                && (!saveError.isEmpty()
                        || (!saves.isEmpty() && nowNanos - saves.getFirst().queuedNanos() > Timing.READINESS_TIMEOUT));
    }

    /** See {@code ExecutionStatus.first_state_bytes}. */
    long getLateFirstStateBytes() {
        firstStateLate |= published == null && states.getNowNanos() - Timing.TICK_INTERVAL / 2 > firstSaveNanos;
        return firstStateLate && saveError.isEmpty() ? firstStateBytes : 0;
    }

    boolean hasEnded() {
        return ended;
    }

    boolean isSuperseded(StateStatus status) {
        return ended && saves.isEmpty() && (latest == null || StateReferences.isNewer(status.newest(), latest.state()));
    }

    boolean isFlushed() {
        if (key == null || latest == null || !planned) {
            return saves.isEmpty();
        }
        StateReference state = latest.state();
        return saves.isEmpty()
                && states.getStatus(key).copies().values().stream()
                        .noneMatch(copy -> copy.available() && StateReferences.isNewer(state, copy.durable()));
    }

    void saveBytes(ByteString state, boolean isFinal) {
        memoryFile = new MemoryStateFile(state);
        recordFirstState(state.size());
        addSave(memoryFile, null, isFinal, () -> {});
    }

    void saveFile(TaskExecutor.AnnouncedState announced) {
        announcesFiles = true;
        memoryFile = null;
        recordFirstState(announced.sizeBytes());
        addSave(announced.file(), announced.changedRanges(), /* isFinal= */ false, announced.onSaved());
    }

    /** Gives the latest content a new reference, with which a ledger also learns its current holders. */
    void saveUnchanged(boolean isFinal) {
        if (isInUse()) {
            addSave(null, List.of(), isFinal, () -> {});
        }
    }

    /** Saves a state that has not changed, if its checkpoint names other holders than it has now. */
    void refreshHolders() {
        if (isInUse()
                && hasConverged()
                && saveError.isEmpty()
                && (pointer == null || !pointer.getHoldersList().equals(listHolders()))) {
            saveUnchanged(/* isFinal= */ false);
        }
    }

    /** The last saves follow. Without {@code awaitCopy}, as when the node may be cut off, none waits for another node. */
    void beginEnd(boolean awaitCopy) {
        ending = true;
        copyRequired = awaitCopy;
        publishStates();
    }

    /** The execution saves no more. Its copies are still completed. */
    void end() {
        ended = true;
    }

    /** Only copies the initial state, which is the last of an execution that has ended. */
    void resumeCopies() {
        planned = true;
        ended = true;
        updatePlan();
    }

    void startCutover(StateStore.MovingTask task) {
        if (key == null || !planned) {
            task.requestStop();
        } else {
            states.getStore().startCutover(key, task);
        }
    }

    /** Returns null until a state of this execution is published. */
    @Nullable
    Checkpoint createCheckpoint() {
        return pointer == null || published == null
                ? null
                : runningTime.createCheckpoint(pointer, published.versions());
    }

    /** The same with the latest state, which this node alone may have. Null while a save is under way. */
    @Nullable
    Checkpoint createLocalCheckpoint() {
        return latest == null || !planned || !saves.isEmpty()
                ? null
                : runningTime.createCheckpoint(createPointer(latest), latest.versions());
    }

    private StoredState createPointer(Saved saved) {
        if (!smallState.isEmpty()
                && states.getStatus(requireNonNull(key)).copies().entrySet().stream()
                        .anyMatch(copy -> copy.getKey().site().equals(assignment.getOrigin())
                                && copy.getValue().durable() != null)) {
            smallState = ByteString.EMPTY;
        }
        return StoredState.newBuilder()
                .setSmallState(smallState)
                .setKey(requireNonNull(key))
                .setState(saved.state())
                .addAllHolders(listHolders())
                .build();
    }

    @Nullable
    StoredState findPointer() {
        return pointer;
    }

    /** Returns why a crash or a move would lose more than is promised, or an empty string. */
    String describeError() {
        if (!saveError.isEmpty()) {
            return Checkpoints.NOT_STORED_ERROR_PREFIX + saveError;
        }
        Saved oldest = unreplicated.peekFirst();
        // No crash can lose the work of an execution that has ended.
        if (key == null
                || ending
                || oldest == null
                || states.getNowNanos() - oldest.savedNanos() <= Checkpoints.MAX_COPY_DELAY) {
            return "";
        }
        StatePlan.Group first = plan.groups().getFirst();
        boolean local = first.candidates()
                .getFirst()
                .site()
                .equals(states.getSelector().self().site());
        String error = local && !isDurableIn(first, oldest.state()) ? SITE_DELAY_ERROR : Checkpoints.COPY_DELAY_ERROR;
        String cause = states.getStatus(key).error();
        return cause.isEmpty() ? error : error + "; " + cause;
    }

    void updatePlan() {
        if (key == null || !planned) {
            return;
        }
        List<NodeId> holders =
                StateReferences.decodeHolders(assignment.getCheckpoint().getStored());
        List<String> witnesses = states.listWitnesses(assignment.getOrigin());
        if (witnesses.isEmpty() && ended) {
            // After a restart, no lease has named them.
            witnesses = holders.stream().map(NodeId::site).distinct().toList();
        }
        plan = new StatePlan(
                states.getSelector().chooseGroups(assignment.getOrigin(), witnesses, holders),
                announcesFiles ? UPLOAD_INTERVAL : 0);
        states.getStore().setPlan(key, plan);
        if (plan.groups().isEmpty()) {
            publishStates();
        }
    }

    void handleStatus() {
        Saved previous = published;
        publishStates();
        if (!Objects.equals(previous, published)) {
            onPublished.accept(states.getNowNanos());
        }
    }

    private void recordFirstState(long sizeBytes) {
        if (key == null) {
            firstSaveNanos = states.getNowNanos();
            firstStateBytes = Math.min(sizeBytes, StateStore.MAX_STATE_BYTES);
        }
    }

    private void addSave(
            @Nullable StateFile file, @Nullable List<ByteRange> changedRanges, boolean isFinal, Runnable onSaved) {
        if (key == null) {
            key = states.createKey(assignment);
            states.addSaver(key, this);
        }
        if (!planned) {
            planned = true;
            updatePlan();
        }
        saves.add(new Save(file, changedRanges, isFinal, onSaved, states.getNowNanos()));
        if (saves.size() == 1) {
            startSave();
        }
    }

    private void startSave() {
        Save save = saves.getFirst();
        StateReference base = latest == null ? null : latest.state();
        StateFile file = save.file();
        List<StateVersion> versions;
        if (file != null) {
            versions = runningTime.createVersions();
        } else if (latest != null && saveError.isEmpty()) {
            versions = latest.versions();
            file = memoryFile != null
                    ? memoryFile
                    : new UnreadableFile(latest.state().getSizeBytes());
        } else {
            // The task's latest state is not in the store.
            saves.removeFirst();
            continueSaves();
            return;
        }
        SaveRequest request = new SaveRequest(
                file,
                base,
                saveError.isEmpty() ? save.changedRanges() : null,
                assignment.getFencingToken(),
                versions.isEmpty() ? 0 : versions.getLast().getElapsedMs(),
                save.isFinal());
        states.getStore().saveState(requireNonNull(key), request, result -> endSave(result, versions));
    }

    private void endSave(StateResult result, List<StateVersion> versions) {
        Save save = saves.removeFirst();
        long nowNanos = states.getNowNanos();
        switch (result) {
            case StateResult.Success success -> {
                saveError = "";
                latest = new Saved(success.state(), versions, nowNanos);
                unreplicated.add(latest);
                publishStates();
            }
            case StateResult.Failure failure -> saveError = failure.message();
        }
        continueSaves();
        save.onSaved().run();
        if (hasConverged()) {
            onPublished.accept(nowNanos);
        }
    }

    private void continueSaves() {
        if (!saves.isEmpty()) {
            startSave();
        }
    }

    private void publishStates() {
        if (key == null) {
            return;
        }
        for (Saved saved : unreplicated.reversed()) {
            if (saved.equals(published)) {
                break;
            }
            if (isCopied(saved.state())) {
                published = saved;
                pointer = createPointer(saved);
                break;
            }
        }
        while (!unreplicated.isEmpty()
                && plan.groups().stream()
                        .allMatch(group ->
                                isDurableIn(group, unreplicated.getFirst().state()))) {
            unreplicated.removeFirst();
            earlierHolders = List.of();
        }
        // A long cut must not keep an entry for each save. The oldest dates the delay.
        if (unreplicated.size() > StateReferences.MAX_HOLDER_COUNT) {
            Saved oldest = unreplicated.removeFirst();
            unreplicated.removeFirst();
            unreplicated.addFirst(oldest);
        }
    }

    /** Also true if no other node can take it now. */
    private boolean isCopied(StateReference state) {
        Collection<StateStatus.Copy> copies =
                states.getStatus(requireNonNull(key)).copies().values();
        return !copyRequired
                || plan.groups().isEmpty()
                || copies.stream().anyMatch(copy -> !StateReferences.isNewer(state, copy.received()))
                || (!copies.isEmpty() && copies.stream().noneMatch(StateStatus.Copy::available));
    }

    private boolean isDurableIn(StatePlan.Group group, StateReference state) {
        Map<NodeId, StateStatus.Copy> copies =
                states.getStatus(requireNonNull(key)).copies();
        return group.candidates().stream()
                .map(copies::get)
                .anyMatch(copy -> copy != null && !StateReferences.isNewer(state, copy.durable()));
    }

    /** The last checkpoint is never replaced, so it also names the nodes that may take the origin's copy later. */
    private List<StateHolder> listHolders() {
        Set<NodeId> targets = states.getStatus(requireNonNull(key)).copies().keySet();
        String ownSite = states.getSelector().self().site();
        Stream<NodeId> replicas = plan.groups().stream()
                .flatMap(group -> group.candidates().stream()
                        .filter(node -> targets.contains(node)
                                || group.candidates().indexOf(node) < group.copyCount()
                                || (ending && !node.site().equals(ownSite))));
        return Stream.of(Stream.of(states.getSelector().self()), replicas, earlierHolders.stream())
                .flatMap(nodes -> nodes)
                .distinct()
                .limit(StateReferences.MAX_HOLDER_COUNT)
                .map(node -> StateHolder.newBuilder()
                        .setSite(node.site())
                        .setNode(node.index())
                        .build())
                .toList();
    }
}
