package io.edgebid.core.controller;

import static java.util.Objects.requireNonNullElseGet;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Cutovers;
import io.edgebid.core.model.Formats;
import io.edgebid.core.model.Replies;
import io.edgebid.core.model.RequestClasses;
import io.edgebid.core.model.Timing;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.core.move.Search.Overrun;
import io.edgebid.core.negotiation.Demand;
import io.edgebid.core.negotiation.DryRun;
import io.edgebid.core.origin.Placements;
import io.edgebid.core.origin.RequestTable;
import io.edgebid.core.origin.TaskVersions;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.DrainState;
import io.edgebid.core.proto.ErrorCode;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.OpenRequest;
import io.edgebid.core.proto.RequestClass;
import io.edgebid.core.proto.ShedPlan;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskDiff;
import io.edgebid.core.proto.TaskDiffs;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskSpecs;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Checks each client request against the ledger and passes it to the part that carries it out. */
final class RequestHandler {
    /** A site that has been heard from within this time is not accepted as permanently stopped. */
    private static final long REMOVAL_SILENCE = Timing.fromMillis(7000);

    /** Of the limit on the stored answers of its class. Beyond it, a drain's answer omits its blocked tasks. */
    private static final double BLOCKED_LIST_FRACTION = 0.5;

    private final LeaderContext context;
    private final Components components;
    private final SiteViews views;
    private final RequestTable requests;
    private final TaskTable tasks;
    private final Cancellations cancellations;
    private final ModelRegistry registry;
    private RequestHandler siteHandler = this;

    RequestHandler(LeaderContext context, Components components, SiteViews views) {
        this.context = context;
        this.components = components;
        this.views = views;
        this.requests = components.requests;
        this.tasks = context.getLedger().getTasks();
        this.registry = new ModelRegistry(context, components.workers);
        this.cancellations = new Cancellations(context, components.origin, requests, views);
        SiteDefaultRecorder.scheduleStep(context);
    }

    void handleRequest(RequestTable.Caller caller, ClientRequest request, long firstSentNanos) {
        if (isExpiredCommand(request, firstSentNanos)) {
            requests.sendReply(
                    caller,
                    Replies.createError(
                            ErrorCode.ERROR_CODE_UNAVAILABLE,
                            "the request reached this site's leader after its timeout of 2 s; retry with the same idempotency key"));
            return;
        }
        switch (request.getOperationCase()) {
            case SUBMIT ->
                executePlacement(
                        caller,
                        request,
                        request.getSubmit().getSpec().getId(),
                        firstSentNanos,
                        open -> submit(request, open, firstSentNanos));
            case PUT_TASK ->
                executePlacement(
                        caller,
                        request,
                        request.getPutTask().getSpec().getId(),
                        firstSentNanos,
                        open -> put(request.getPutTask(), open, firstSentNanos));
            case REVERT_TASK_ID ->
                executePlacement(
                        caller,
                        request,
                        request.getRevertTaskId(),
                        firstSentNanos,
                        open -> revertTask(request.getRevertTaskId(), open, firstSentNanos));
            case LIST_TASKS, DIFF_TASKS, PROMOTE_TASKS -> answerRead(caller, executeBulkRequest(request));
            case OFFLOAD_TASK_ID ->
                executeMove(caller, request, request.getOffloadTaskId(), MoveCause.MOVE_CAUSE_OFFLOAD, firstSentNanos);
            case RECALL_TASK_ID ->
                executeMove(caller, request, request.getRecallTaskId(), MoveCause.MOVE_CAUSE_RECALL, firstSentNanos);
            case DRAIN -> {
                if (request.getDrain().hasDraining()) {
                    executeOnce(caller, request, open -> changeDrain(request.getDrain(), open));
                } else {
                    answerRead(caller, handleDrain(request.getDrain()));
                }
            }
            case SHED_TASK_COUNT -> executeOnce(caller, request, open -> planShed(request.getShedTaskCount(), open));
            case CANCEL_TASK_ID ->
                cancellations.cancelTask(request, executeOnce(caller, request, _ -> {}), firstSentNanos);
            case REMOVE_SITE_ID ->
                executeOnce(caller, request, open -> requests.answer(open, removeSite(request.getRemoveSiteId())));
            case GET_TASK_ID ->
                answerRead(
                        caller,
                        requireNonNullElseGet(
                                findMismatch(request, request.getGetTaskId()),
                                () -> views.describeTask(request.getGetTaskId())));
            case LIST_EVENTS -> components.eventQueries.handleQuery(caller, request.getListEvents(), firstSentNanos);
            case GET_HISTORY_TASK_ID -> answerRead(caller, views.describeHistory(request.getGetHistoryTaskId()));
            case DRY_RUN -> answerRead(caller, predictReply(request.getDryRun()));
            case PUT_MODEL_VERSION ->
                executeOnce(
                        caller,
                        request,
                        open -> requests.answer(open, registry.putVersion(request.getPutModelVersion())));
            case DELETE_MODEL ->
                executeOnce(
                        caller, request, open -> requests.answer(open, registry.deleteModel(request.getDeleteModel())));
            case LIST_MODELS -> answerRead(caller, registry.listModels());
            case GET_SITE -> answerRead(caller, views.describeSite());
            case LIST_MACHINES -> answerRead(caller, views.listMachines());
            case LIST_PEERS -> answerRead(caller, views.listPeers());
            case LIST_GUESTS -> answerRead(caller, views.listGuests(request.getListGuests()));
            case LIST_HOLDS -> answerRead(caller, views.listHolds());
            case OPERATION_NOT_SET ->
                requests.sendReply(caller, createInvalidReply("the site's leader does not know this operation"));
        }
    }

    ClientReply executeBulkRequest(ClientRequest request) {
        if (request.hasPromoteTasks()) {
            int count = RevertibleUpdates.promoteTasks(
                    context, request.getPromoteTasks().getTaskIdsList());
            return ClientReply.newBuilder().setPromotedCount(count).build();
        }
        return request.hasDiffTasks() ? diffTasks(request.getDiffTasks()) : views.listTasks(request.getListTasks());
    }

    /** A failover table has no models and no workers, so it takes the settings of the site at which it runs. */
    void setSiteHandler(RequestHandler handler) {
        siteHandler = handler;
    }

    /** Its client has given up, so it could undo later requests. A placement is refused instead, and a stored answer is given. */
    private boolean isExpiredCommand(ClientRequest request, long firstSentNanos) {
        return context.getAge(firstSentNanos) >= Timing.REQUEST_TIMEOUT
                && (request.hasCancelTaskId()
                        || RequestClasses.classifyRequest(request) == RequestClass.REQUEST_CLASS_MAINTENANCE)
                && context.getLedger().getOutcomes().findByKey(request.getIdempotencyKey()) == null;
    }

    private void answerRead(RequestTable.Caller caller, ClientReply reply) {
        context.requireLeadership();
        requests.sendReply(caller, reply);
    }

    private OpenRequest executeOnce(
            RequestTable.Caller caller, ClientRequest request, Consumer<OpenRequest> operation) {
        OpenRequest open = OpenRequest.newBuilder()
                .setIdempotencyKey(request.getIdempotencyKey())
                .setFingerprint(computeFingerprint(request))
                .setRequestClass(RequestClasses.classifyRequest(request))
                .build();
        if (requests.open(open, caller, isLimitExempt(request, open.getRequestClass()))) {
            operation.accept(open);
        }
        return open;
    }

    /** Such a request succeeds once for each task, machine or site, which bounds the answers that it stores. */
    private boolean isLimitExempt(ClientRequest request, RequestClass requestClass) {
        if (request.hasCancelTaskId()) {
            TaskRecord task = tasks.findById(request.getCancelTaskId());
            return task != null && !TaskTable.hasEnded(task);
        }
        if (request.hasRemoveSiteId()) {
            return findRemovalError(request.getRemoveSiteId()) == null
                    && !components.grantor.isRemoved(request.getRemoveSiteId());
        }
        DrainRequest drain = request.getDrain();
        if (!drain.hasDraining() || findDrainError(drain) != null) {
            return false;
        }
        DrainState state = context.getLedger().getCapacity().getDrainState();
        boolean draining = drain.hasMachine() ? state.getMachinesList().contains(drain.getMachine()) : state.getSite();
        // Starts and ends could alternate for ever, so one of the two needs a limit.
        return drain.getDraining() != draining
                && (drain.getDraining() || !context.getLedger().getOutcomes().exceedsLimitFraction(requestClass, 2));
    }

    private void executeMove(
            RequestTable.Caller caller, ClientRequest request, String taskId, MoveCause cause, long firstSentNanos) {
        long cutoverNanos = firstSentNanos
                + (request.hasMaxPreparationNanos()
                        ? request.getMaxPreparationNanos()
                        : Cutovers.getDefaultMaxPreparation(cause));
        executePlacement(
                caller,
                request,
                taskId,
                firstSentNanos,
                open -> moveTask(
                        taskId, cause, open, firstSentNanos, cutoverNanos, chooseOverrun(request, open, cause)));
    }

    private Overrun chooseOverrun(ClientRequest request, OpenRequest open, MoveCause cause) {
        if (request.hasMaxPreparationNanos() || cause != MoveCause.MOVE_CAUSE_OFFLOAD) {
            return Overrun.FORCE;
        }
        if (open.getRequestClass() != RequestClass.REQUEST_CLASS_SHED) {
            return Overrun.WAIT;
        }
        // An older voter does not know the reason that would be stored.
        return context.getLedger().hasFormat(Formats.RELEASE_0_6) ? Overrun.REFUSE : Overrun.FORCE;
    }

    private void executePlacement(
            RequestTable.Caller caller,
            ClientRequest request,
            String taskId,
            long firstSentNanos,
            Consumer<OpenRequest> operation) {
        if (requests.isOpen(request.getIdempotencyKey())) {
            components.origin.repeatRequest(taskId, request.getIdempotencyKey(), firstSentNanos);
        }
        executeOnce(caller, request, open -> {
            ClientReply mismatch = findMismatch(request, taskId);
            if (mismatch != null) {
                requests.answer(open, mismatch);
            } else {
                operation.accept(open);
            }
        });
    }

    /** A put would submit a task that has ended again, whereas any other operation on a missing task has its own error. */
    private @Nullable ClientReply findMismatch(ClientRequest request, String taskId) {
        TaskRecord task = request.hasCondition() ? tasks.findById(taskId) : null;
        if (request.hasPutTask()) {
            return TaskVersions.findMismatch(
                    context.getLedger(), request, task == null || TaskTable.hasEnded(task) ? null : task);
        }
        return task == null ? null : TaskVersions.findMismatch(context.getLedger(), request, task);
    }

    private void submit(ClientRequest request, OpenRequest open, long firstSentNanos) {
        ClientReply error = request.getRejection().isEmpty()
                ? findSubmissionError(request.getSubmit())
                : createInvalidReply(request.getRejection());
        if (error != null) {
            requests.answer(open, error);
        } else {
            components.origin.submitTask(applySiteSettings(request.getSubmit()), open, firstSentNanos);
        }
    }

    private void put(SubmitTask submission, OpenRequest open, long firstSentNanos) {
        TaskRecord task = tasks.findById(submission.getSpec().getId());
        String error = RequestValidation.findPutError(context, submission, task);
        if (error != null) {
            requests.answer(open, createInvalidReply(error));
        } else if (task == null || TaskTable.hasEnded(task)) {
            components.origin.submitTask(applySiteSettings(submission), open, firstSentNanos);
        } else {
            TaskSpec spec = resolveUpdate(task, submission.getSpec());
            components.origin.updateTask(
                    RevertibleUpdates.recordUpdate(context, task, spec, submission.getRevertible()),
                    spec,
                    Demand.findTarget(submission, context.getHomeSiteId()),
                    open,
                    firstSentNanos);
        }
    }

    private void revertTask(String taskId, OpenRequest open, long firstSentNanos) {
        TaskRecord task = tasks.findById(taskId);
        if (task == null) {
            requests.answer(open, views.describeTask(taskId));
        } else if (TaskTable.hasEnded(task) || !task.hasRevertSpec()) {
            requests.answer(open, createInvalidReply("task " + taskId + " has ended, or has no version to revert to"));
        } else {
            components.origin.updateTask(task, task.getRevertSpec(), null, open, firstSentNanos);
        }
    }

    private ClientReply diffTasks(TaskSpecs specs) {
        TaskDiffs.Builder diffs = TaskDiffs.newBuilder();
        for (TaskSpec spec : specs.getTasksList()) {
            TaskRecord task = tasks.findById(spec.getId());
            TaskDiff.Builder diff = diffs.addTasksBuilder().setTaskId(spec.getId());
            if (task != null && !TaskTable.hasEnded(task)) {
                TaskSpec current = Placements.getDeclaredSpec(task);
                TaskSpec next = resolveUpdate(task, spec);
                diff.setExists(true).setRevertible(RevertibleUpdates.isRevertible(task));
                TaskVersions.findVersion(context.getLedger(), task).ifPresent(diff::setVersion);
                TaskSpec.getDescriptor().getFields().stream()
                        .filter(field -> !current.getField(field).equals(next.getField(field)))
                        .forEach(field -> diff.addFields(field.getName()));
                if (Placements.isPinnedUpdateDelayed(task) && !current.equals(task.getSpec())) {
                    // The declared version does not run, and a PUT without a host would let it.
                    diff.addFields("host");
                }
            }
            String error = diff.getExists() && diff.getFieldsCount() == 0
                    ? null
                    : RequestValidation.findPutError(
                            context, SubmitTask.newBuilder().setSpec(spec).build(), task);
            if (error != null) {
                return createInvalidReply("task " + spec.getId() + ": " + error);
            }
        }
        return ClientReply.newBuilder().setDiffs(diffs).build();
    }

    /** Neither a later default of the site nor which workers have reported must count as a change of the task. */
    private TaskSpec resolveUpdate(TaskRecord task, TaskSpec spec) {
        SubmitTask.Builder update = SubmitTask.newBuilder().setSpec(spec);
        if (!spec.hasOriginLeaseRequired() && task.hasDefaultOriginLeaseRequired()) {
            update.getSpecBuilder().setOriginLeaseRequired(task.getDefaultOriginLeaseRequired());
        }
        return applySiteSettings(update.build()).getSpec().toBuilder()
                .setProcessRequired(task.getSpec().getProcessRequired())
                .build();
    }

    private ClientReply predictReply(SubmitTask submission) {
        ClientReply error = findSubmissionError(submission);
        DryRun dryRun = new DryRun(context, components.peers, components.grantor, components.capacity);
        return error != null
                ? error
                : ClientReply.newBuilder()
                        .setAnswer(dryRun.predictAnswer(applySiteSettings(submission)))
                        .build();
    }

    private SubmitTask applySiteSettings(SubmitTask submission) {
        TaskSpec.Builder spec = submission.getSpec().toBuilder().clearOriginLeaseRequired();
        spec.setModel(siteHandler.registry.resolveModel(spec.getModel()));
        if (siteHandler.components.workers.getCapabilities().runsProcesses()) {
            spec.setProcessRequired(true);
        }
        if (context.isTable()) {
            spec.setFailover(true);
        } else if (context.getSite().requiresOriginLease(submission.getSpec())) {
            spec.setOriginLeaseRequired(true);
        }
        return submission.toBuilder().setSpec(spec).build();
    }

    private @Nullable ClientReply findSubmissionError(SubmitTask submission) {
        String taskId = submission.getSpec().getId();
        TaskRecord task = tasks.findById(taskId);
        if (task != null
                && !Retention.hasExpiredAcrossRestart(
                        context.getLedger(), task, components.eventWriter.getUnixMillis())) {
            return Replies.createError(
                    ErrorCode.ERROR_CODE_TASK_EXISTS,
                    "a task with id " + taskId
                            + " already exists, or ended in the last 10 minutes; PUT changes it or reuses the id");
        }
        String error = RequestValidation.findError(context, submission);
        return error == null ? null : createInvalidReply(error);
    }

    private void moveTask(
            String taskId,
            MoveCause cause,
            OpenRequest request,
            long firstSentNanos,
            long cutoverNanos,
            Overrun overrun) {
        components.shedder.recordOffload(taskId);
        TaskRecord task = tasks.findById(taskId);
        if (task == null) {
            requests.answer(request, views.describeTask(taskId));
            return;
        }
        if (cause == MoveCause.MOVE_CAUSE_OFFLOAD
                && context.isLocal(task.getPlacement().getSite())) {
            components.shedding.recordMove();
        }
        components.origin.moveTask(task, cause, request, firstSentNanos, cutoverNanos, overrun);
    }

    private @Nullable String findDrainError(DrainRequest drain) {
        return drain.hasMachine() ? RequestValidation.findMachineError(context.getSite(), drain.getMachine()) : null;
    }

    private ClientReply handleDrain(DrainRequest drain) {
        String error = findDrainError(drain);
        return error != null
                ? createInvalidReply(error)
                : ClientReply.newBuilder()
                        .setDrain(components.drainer.handleRequest(drain))
                        .build();
    }

    /** The lists of blocked tasks must not fill the room for other answers. A read always has its list. */
    private void changeDrain(DrainRequest drain, OpenRequest request) {
        ClientReply reply = handleDrain(drain);
        ClientReply withoutList = reply.hasDrain()
                ? reply.toBuilder()
                        .setDrain(reply.getDrain().toBuilder().clearBlockedTasks())
                        .build()
                : reply;
        if (context.getLedger().getOutcomes().exceedsLimitFraction(request.getRequestClass(), BLOCKED_LIST_FRACTION)) {
            reply = withoutList;
        } else if (reply.getSerializedSize() > WorkLimits.CHUNK_BYTES) {
            requests.storeProvisionalReply(request, withoutList);
        }
        requests.answer(request, reply);
    }

    private void planShed(int taskCount, OpenRequest request) {
        requests.answer(
                request,
                ClientReply.newBuilder()
                        .setShedPlan(
                                ShedPlan.newBuilder().addAllTaskIds(components.shedder.chooseTasksToShed(taskCount)))
                        .build());
    }

    private ClientReply removeSite(String siteId) {
        String error = findRemovalError(siteId);
        if (error != null) {
            return createInvalidReply(error);
        }
        components.grantor.removeSite(siteId, components.origin);
        components.host.removeSite(siteId);
        components.statusRelay.removeOrigin(siteId);
        components.workers.getCommands().removeStatesOfOrigin(siteId);
        return views.describeSite();
    }

    private @Nullable String findRemovalError(String siteId) {
        // A site that was down during the removal still has the tasks of an origin that has since left the directory.
        boolean known = context.getDirectory().containsSite(siteId)
                || context.getLedger().getReservations().isHosting(siteId)
                || components.grantor.dependsOn(siteId);
        if (context.isLocal(siteId) || !known) {
            return "the site to remove must be another site of this city, got " + siteId;
        }
        long silenceNanos =
                context.getObservedAge(components.peers.getPeer(siteId).getReceiptNanos());
        return silenceNanos >= REMOVAL_SILENCE
                ? null
                : "site %s must be silent for %.0f ms before its removal, but has been for only %.0f ms"
                        .formatted(siteId, Timing.toMillis(REMOVAL_SILENCE), Timing.toMillis(silenceNanos));
    }

    private static ClientReply createInvalidReply(String detail) {
        return Replies.createError(ErrorCode.ERROR_CODE_INVALID_REQUEST, detail);
    }

    /** Detects a key reused by mistake; the client is trusted. Two CRCs with different polynomials give 64 bits. */
    private static long computeFingerprint(ClientRequest request) {
        byte[] operation = request.toBuilder()
                .clearIdempotencyKey()
                .clearAgeNanos()
                .clearRejection()
                .build()
                .toByteArray();
        CRC32 high = new CRC32();
        CRC32C low = new CRC32C();
        high.update(operation);
        low.update(operation);
        return (high.getValue() << Integer.SIZE) | low.getValue();
    }
}
