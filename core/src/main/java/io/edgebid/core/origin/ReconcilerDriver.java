package io.edgebid.core.origin;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Replies;
import io.edgebid.core.move.Allocation;
import io.edgebid.core.move.Command;
import io.edgebid.core.move.Decision;
import io.edgebid.core.move.Effect;
import io.edgebid.core.move.Effect.Start;
import io.edgebid.core.move.Facts;
import io.edgebid.core.move.Input;
import io.edgebid.core.move.Preconditions;
import io.edgebid.core.move.Progress;
import io.edgebid.core.move.Progress.Stopping;
import io.edgebid.core.move.Search;
import io.edgebid.core.move.Task;
import io.edgebid.core.move.Task.Request;
import io.edgebid.core.move.TaskReconciler;
import io.edgebid.core.negotiation.NegotiationResult;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.CandidateView;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.TaskRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs {@link TaskReconciler} for one term: keeps each task's {@link Progress} and timer, and carries out each decision. */
final class ReconcilerDriver {
    private static final class Entry {
        Progress progress = Progress.NONE;
        /** The row of a submission, until its placement stores it. */
        @Nullable
        TaskRecord draft;

        @Nullable
        SiteSearch search;

        long dueNanos = Long.MAX_VALUE;
        /** The earliest timer, which is not cancelled when {@link #dueNanos} becomes later. */
        long timerNanos = Long.MAX_VALUE;
    }

    private final LeaderContext context;
    private final TaskTable tasks;
    private final TaskCodec codec;
    private final HostCodec hosts;
    private final Function<TaskRecord, Facts> factsFactory;
    private final TaskWriter writer;
    private final StateFetches stateFetches;
    private final RequestTable requests;
    private final EventRecorder events;
    private final SiteFinder finder;
    private final Map<String, Entry> entriesByTaskId = new HashMap<>();

    ReconcilerDriver(
            LeaderContext context,
            TaskCodec codec,
            HostCodec hosts,
            Function<TaskRecord, Facts> factsFactory,
            TaskWriter writer,
            StateFetches stateFetches,
            RequestTable requests,
            EventRecorder events,
            SiteFinder finder) {
        this.context = context;
        this.tasks = context.getLedger().getTasks();
        this.codec = codec;
        this.hosts = hosts;
        this.factsFactory = factsFactory;
        this.writer = writer;
        this.stateFetches = stateFetches;
        this.requests = requests;
        this.events = events;
        this.finder = finder;
    }

    boolean isSearching(String taskId) {
        Entry entry = entriesByTaskId.get(taskId);
        return entry != null && entry.progress.search() != null;
    }

    Preconditions getPreconditions(TaskRecord row) {
        Entry entry = entriesByTaskId.get(row.getSpec().getId());
        Progress progress = entry == null ? Progress.NONE : entry.progress;
        return new Preconditions(
                codec.decodeTask(row, progress), progress, factsFactory.apply(row), context.getNowNanos());
    }

    void recordRunningTime(String taskId, long runningTimeMs) {
        Entry entry = entriesByTaskId.get(taskId);
        if (entry != null) {
            entry.progress = entry.progress.withRunningTime(runningTimeMs, context.getNowNanos());
        }
    }

    /** No live task or other submission may have the id of {@code draft}. */
    void submitTask(TaskRecord draft, Input.Requested request) {
        entriesByTaskId.computeIfAbsent(draft.getSpec().getId(), _ -> new Entry()).draft = draft;
        reconcile(draft, request);
    }

    /** Does nothing unless the task is live, or is being submitted. */
    void reconcile(String taskId, Input input) {
        Entry entry = entriesByTaskId.get(taskId);
        TaskRecord row = entry != null && entry.draft != null ? entry.draft : tasks.findLive(taskId);
        if (row != null) {
            reconcile(row, input);
        }
    }

    void reconcile(TaskRecord row, Input input) {
        reconcile(row, null, input, _ -> {});
    }

    /**
     * @param observed {@code stored} with what a status has changed, or null if that is nothing
     * @param onRefused runs if this input starts a search, and that is refused
     */
    void reconcile(TaskRecord stored, @Nullable TaskRecord observed, Input input, Consumer<RefusalReason> onRefused) {
        TaskRecord row = requireNonNullElse(observed, stored);
        String taskId = row.getSpec().getId();
        // The id of a released task may be that of a submission.
        boolean released = TaskTable.hasEnded(row) && !row.hasPlacement();
        Entry entry = released ? new Entry() : entriesByTaskId.computeIfAbsent(taskId, _ -> new Entry());
        Task before = codec.decodeTask(row, entry.progress);
        Decision decision = TaskReconciler.reconcileTask(
                before, entry.progress, input, factsFactory.apply(row), context.getNowNanos());
        Task task = decision.task();
        entry.progress = decision.progress();
        Effect.SearchStarted started = null;
        for (Effect effect : decision.effects()) {
            if (effect instanceof Effect.SearchStarted search) {
                started = search;
            } else if (effect instanceof Effect.AllocationLost(long runningTimeMs)) {
                row = keepLastProgress(
                        row, Math.max(runningTimeMs, stored.getCheckpoint().getElapsedMs()));
            } else {
                if (effect instanceof Effect.Answered answered
                        && !answered.unchanged()
                        && answered.request().goal().spec() != null) {
                    row = TaskVersions.raiseVersion(context.getLedger(), row);
                }
                publishEffect(effect, task, row, entry);
            }
        }
        if (entry.draft == null
                ? observed != null
                        || row.getVersion() != stored.getVersion()
                        || !task.equals(before)
                        || codec.isDeadlineOutdated(row)
                : task.current() != null) {
            TaskRecord.Builder encoded = codec.encodeTask(task, row);
            // The quick stop of an automatic move changes no row.
            row = entry.progress.step() instanceof Stopping
                            && task.request() == null
                            && encoded.build().equals(stored)
                    ? stored
                    : writer.saveTask(encoded);
            entry.draft = null;
        }
        for (Command command : decision.commands()) {
            hosts.sendCommand(command, row);
        }
        if (task.current() == null && (task.hasEnded() || (entry.draft != null && entry.progress.search() == null))) {
            entriesByTaskId.remove(taskId, entry);
        }
        scheduleTick(taskId, entry, decision.dueNanos());
        if (started != null) {
            // Last, since its result can be the next input at once.
            entry.search = new SiteSearch(row, started, result -> reconcile(taskId, result), onRefused);
            finder.startSearch(entry.search);
        }
    }

    private TaskRecord keepLastProgress(TaskRecord row, long runningTimeMs) {
        TaskRecord.Builder kept = row.toBuilder()
                .setCheckpoint(Checkpoints.raiseElapsed(
                        row.getCheckpoint(),
                        Math.max(runningTimeMs, row.getPlacement().getRunningTimeMs())));
        stateFetches.markAwaited(kept);
        return kept.build();
    }

    private void scheduleTick(String taskId, Entry entry, long dueNanos) {
        entry.dueNanos = dueNanos;
        if (dueNanos < entry.timerNanos) {
            entry.timerNanos = dueNanos;
            context.scheduleAt(dueNanos, () -> {
                if (entry.timerNanos == dueNanos) {
                    entry.timerNanos = Long.MAX_VALUE;
                    if (entry.dueNanos <= context.getNowNanos()) {
                        reconcile(taskId, new Input.Tick());
                    } else {
                        scheduleTick(taskId, entry, entry.dueNanos);
                    }
                }
            });
        }
    }

    private void publishEffect(Effect effect, Task task, TaskRecord row, Entry entry) {
        String taskId = row.getSpec().getId();
        switch (effect) {
            case Effect.Refused(Search search, RefusalReason reason) ->
                publishRefusal(row, search, closeSearch(entry, search), reason);
            case Effect.Placed(Search search, Allocation winner, boolean preparing) ->
                events.recordPlacement(row, search, findResult(closeSearch(entry, search)), winner, preparing);
            case Effect.Answered(Request request, Allocation allocation, Start start, boolean _) -> {
                // Only a task that has started has a token and an endpoint that a client may use.
                Placement started = start == Start.STARTED ? row.getPlacement() : Placement.getDefaultInstance();
                Answer.Builder answer = Answer.newBuilder()
                        .setTaskId(taskId)
                        .setOutcome(Outcome.OUTCOME_PLACED)
                        .setStarted(start == Start.STARTED)
                        .setPreparing(start == Start.PREPARING)
                        .setSite(allocation.getSite())
                        .setMachine(allocation.machine())
                        .setRttMs(allocation.rttMs())
                        .setFencingToken(started.getFencingToken())
                        .setEndpoint(started.getEndpoint())
                        .setRoundCount(request.roundCount());
                TaskVersions.findVersion(context.getLedger(), row).ifPresent(answer::setVersion);
                if (start != Start.STARTED && task.isPreparing()) {
                    // A table's next acting origin must be able to derive the same answer from the row.
                    answer.setCutoverNanos(
                            context.isTable() && task.cutoverNanos() == tasks.getCutoverNanos(row)
                                    ? row.getCutoverDeadline().getTimeoutNanos()
                                    : Math.max(0, task.cutoverNanos() - context.getNowNanos()));
                }
                requests.answer(
                        TaskCodec.encodeRequest(request),
                        ClientReply.newBuilder().setAnswer(answer).build());
            }
            case Effect.HandedOver(Allocation winner) -> events.recordHandover(taskId, winner);
            case Effect.WinnerDropped(Allocation winner, String detail) -> events.recordAbort(taskId, winner, detail);
            case Effect.Resumed(Allocation source) -> events.recordResumption(row, source);
            case Effect.SearchStarted _, Effect.AllocationLost _ -> {}
        }
    }

    /** {@code closed} is null if the search has asked no site. */
    void publishRefusal(TaskRecord row, Search search, @Nullable SiteSearch closed, RefusalReason reason) {
        List<CandidateView> candidates = closed == null ? List.of() : finder.listCandidates(closed);
        NegotiationResult result = findResult(closed);
        events.recordRefusal(row, search, result, reason, candidates);
        if (search.request() != null) {
            int roundCount = result == null ? search.request().roundCount() : result.roundCount();
            requests.answer(
                    TaskCodec.encodeRequest(search.request()),
                    Replies.createRefusal(search.spec(), reason, roundCount, candidates));
        }
        if (closed != null) {
            closed.onRefused.accept(reason);
        }
    }

    private @Nullable SiteSearch closeSearch(Entry entry, Search search) {
        SiteSearch open = entry.search;
        if (open == null || !open.search.equals(search)) {
            return null;
        }
        entry.search = null;
        finder.closeSearch(open);
        return open;
    }

    private static @Nullable NegotiationResult findResult(@Nullable SiteSearch closed) {
        return closed == null ? null : closed.result;
    }
}
