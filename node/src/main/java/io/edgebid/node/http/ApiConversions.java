package io.edgebid.node.http;

import static io.edgebid.core.proto.TaskKind.TASK_KIND_CAMERA;
import static io.edgebid.core.proto.TaskKind.TASK_KIND_CHAT;

import io.edgebid.api.ApiLimits;
import io.edgebid.api.DeviceTypes;
import io.edgebid.api.DiffAnswer;
import io.edgebid.api.DryRunAnswer;
import io.edgebid.api.OnOriginUnreachable;
import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.PlacementAnswer.Candidate;
import io.edgebid.api.Problem;
import io.edgebid.api.ProblemType;
import io.edgebid.api.ShedAnswer;
import io.edgebid.api.Shortage;
import io.edgebid.api.TaskKind;
import io.edgebid.api.TaskState;
import io.edgebid.api.TaskStatus;
import io.edgebid.api.TaskSubmission;
import io.edgebid.core.model.Timing;
import io.edgebid.core.negotiation.DryRun;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.CandidateView;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.DeviceTypeCost;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.MoveView;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.RequestError;
import io.edgebid.core.proto.ShedResult;
import io.edgebid.core.proto.ShortageOrBuilder;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskDiffs;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskView;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Converts tasks, answers and errors between the API's records and the core's messages. */
public final class ApiConversions {
    public static final Map<RefusalReason, String> REFUSAL_CODES = deriveCodes(RefusalReason.class, "REFUSAL_REASON_");
    static final Map<DeclineReason, String> DECLINE_CODES = deriveCodes(DeclineReason.class, "DECLINE_REASON_");
    static final Map<MoveCause, String> CAUSE_CODES = deriveCodes(MoveCause.class, "MOVE_CAUSE_");
    /** A fixed number of digits makes times sort as text. */
    private static final DateTimeFormatter TIME_FORMAT =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

    private ApiConversions() {}

    public static SubmitTask toSubmitTask(TaskSubmission task) {
        SubmitTask.Builder submit = SubmitTask.newBuilder()
                .setSpec(TaskSpec.newBuilder()
                        .setId(task.id())
                        .setKind(task.kind() == TaskKind.CHAT ? TASK_KIND_CHAT : TASK_KIND_CAMERA)
                        .setModel(task.model())
                        .setAcceleratorSlots(task.acceleratorSlots())
                        .setMemoryMib(task.memoryMib())
                        .setUplinkMbps(task.uplinkMbps())
                        .setLatencyLimitMs(task.latencyLimitMs())
                        .setDurationMs(Math.max(
                                1,
                                Math.round(
                                        Objects.requireNonNullElse(task.durationS(), (double) ApiLimits.MAX_DURATION_S)
                                                * 1000)))
                        .setPriority(Objects.requireNonNullElse(task.priority(), TaskSubmission.DEFAULT_PRIORITY))
                        .setForwardingMbps(Objects.requireNonNullElse(task.forwardingMbps(), 0)));
        if (task.allowedDistricts() != null) {
            submit.getSpecBuilder().addAllAllowedDistricts(task.allowedDistricts());
        }
        if (task.onOriginUnreachable() == OnOriginUnreachable.FAILOVER) {
            submit.getSpecBuilder().setFailover(true);
        } else if (task.onOriginUnreachable() != null) {
            submit.getSpecBuilder().setOriginLeaseRequired(task.onOriginUnreachable() == OnOriginUnreachable.RETURN);
        }
        submit.getSpecBuilder()
                .setDisconnectTimeoutS(Objects.requireNonNullElse(task.disconnectTimeoutS(), 0.0))
                .setDeviceMemoryMib(Objects.requireNonNullElse(task.deviceMemoryMib(), 0))
                .addAllDeviceTypes(toTypeCosts(task.deviceTypes()));
        if (task.host() != null) {
            submit.setHost(task.host());
        }
        if (task.parameters() != null) {
            submit.getSpecBuilder().setParameters(task.parameters());
        }
        if (task.machine() != null) {
            submit.setMachine(task.machine());
        }
        return submit.build();
    }

    static DiffAnswer toDiffAnswer(TaskDiffs diffs) {
        return new DiffAnswer(diffs.getTasksList().stream()
                .map(diff -> new DiffAnswer.Diff(
                        diff.getTaskId(),
                        diff.getExists(),
                        diff.getFieldsList().stream()
                                .map(ApiConversions::toApiField)
                                .toList(),
                        diff.getRevertible(),
                        EntityTags.formatTag(diff.getVersion())))
                .toList());
    }

    private static String toApiField(String specField) {
        return switch (specField) {
            case "duration_ms" -> "duration_s";
            case "origin_lease_required", "failover" -> "on_origin_unreachable";
            default -> specField;
        };
    }

    public static PlacementAnswer toPlacementAnswer(Answer answer) {
        return switch (answer.getOutcome()) {
            case OUTCOME_PLACED ->
                answer.getStarted()
                        ? PlacementAnswer.createStarted(
                                answer.getTaskId(),
                                answer.getSite(),
                                answer.getMachine(),
                                answer.getFencingToken(),
                                emptyToNull(answer.getEndpoint()),
                                answer.getRttMs(),
                                answer.getRoundCount(),
                                EntityTags.formatTag(answer.getVersion()))
                        : PlacementAnswer.createDelayed(
                                answer.getTaskId(),
                                toDelay(answer.getPreparing()),
                                answer.hasCutoverNanos()
                                        ? Math.ceil(Timing.toMillis(answer.getCutoverNanos())) / 1000
                                        : null,
                                answer.getSite(),
                                answer.getMachine(),
                                answer.getRttMs(),
                                answer.getRoundCount(),
                                EntityTags.formatTag(answer.getVersion()));
            case OUTCOME_REFUSED ->
                PlacementAnswer.createRefused(
                        answer.getTaskId(),
                        answer.getRoundCount(),
                        Objects.requireNonNull(REFUSAL_CODES.get(answer.getReason())),
                        emptyToNull(answer.getModel()),
                        toCandidates(answer.getCandidatesList()));
            case OUTCOME_UNKNOWN, UNRECOGNIZED ->
                PlacementAnswer.createUnknown(answer.getTaskId(), "no leader answered before the deadline");
        };
    }

    private static String toDelay(boolean preparing) {
        return preparing ? PlacementAnswer.DELAY_PREPARING : PlacementAnswer.DELAY_FAULT;
    }

    static DryRunAnswer toDryRunAnswer(Answer answer) {
        List<Candidate> candidates = toCandidates(answer.getCandidatesList()).stream()
                .map(candidate -> candidate.reason().equals(DECLINE_CODES.get(DryRun.FITS))
                        ? Candidate.of(candidate.site(), DryRunAnswer.FITS, candidate.rttMs(), List.of())
                        : candidate)
                .toList();
        boolean fits = answer.getOutcome() == Outcome.OUTCOME_PLACED;
        return new DryRunAnswer(
                answer.getTaskId(),
                fits,
                fits ? null : REFUSAL_CODES.get(answer.getReason()),
                emptyToNull(answer.getModel()),
                candidates);
    }

    public static ShedAnswer toShedAnswer(ShedResult result) {
        List<PlacementAnswer> answers = new ArrayList<>(result.getResultsCount());
        for (Answer answer : result.getResultsList()) {
            answers.add(toPlacementAnswer(answer));
        }
        return new ShedAnswer(answers);
    }

    public static TaskStatus toTaskStatus(TaskView task) {
        TaskSpec spec = task.getSpec();
        TaskState state = switch (task.getState()) {
            case TASK_STATE_PENDING, UNRECOGNIZED -> TaskState.PENDING;
            case TASK_STATE_RUNNING -> TaskState.RUNNING;
            case TASK_STATE_CANCELLING -> TaskState.CANCELLING;
            case TASK_STATE_COMPLETED -> TaskState.COMPLETED;
            case TASK_STATE_CANCELLED -> TaskState.CANCELLED;
        };
        boolean assigned = !task.getSite().isEmpty();
        return new TaskStatus(
                spec.getId(),
                EntityTags.formatTag(task.getVersion()),
                state,
                assigned ? task.getSite() : null,
                assigned ? task.getMachine() : null,
                emptyToNull(task.getDeviceIdsList()),
                task.getFencingToken(),
                task.getReady(),
                emptyToNull(task.getNotReadyReason()),
                task.getUnreachableSinceUnixMillis() == 0 ? null : formatTime(task.getUnreachableSinceUnixMillis()),
                task.hasDelayedMove() ? toDelay(task.getPreparing()) : null,
                task.hasDelayedMove() ? CAUSE_CODES.get(task.getDelayedMove()) : null,
                task.hasMove() ? toMove(task.getMove()) : null,
                emptyToNull(task.getEndpoint()),
                task.getFailureCount(),
                emptyToNull(task.getLastFailure()),
                emptyToNull(task.getCheckpointError()),
                spec.getKind() == TASK_KIND_CHAT ? TaskKind.CHAT : TaskKind.CAMERA,
                spec.getModel(),
                spec.getAcceleratorSlots(),
                spec.getMemoryMib(),
                spec.getUplinkMbps(),
                spec.getLatencyLimitMs(),
                spec.getDurationMs() / 1000.0,
                spec.getPriority(),
                spec.getForwardingMbps(),
                emptyToNull(spec.getAllowedDistrictsList()),
                toOnOriginUnreachable(spec.getOriginLeaseRequired(), spec.getFailover()),
                spec.getDeviceMemoryMib() == 0 ? null : spec.getDeviceMemoryMib(),
                toDeviceTypes(spec.getDeviceTypesList()),
                spec.getDisconnectTimeoutS() == 0 ? null : spec.getDisconnectTimeoutS());
    }

    public static List<DeviceTypeCost> toTypeCosts(@Nullable DeviceTypes types) {
        return types == null
                ? List.of()
                : types.slotCountsByType().entrySet().stream()
                        .map(cost -> DeviceTypeCost.newBuilder()
                                .setDeviceType(cost.getKey())
                                .setSlotCount(cost.getValue())
                                .build())
                        .toList();
    }

    private static @Nullable DeviceTypes toDeviceTypes(List<DeviceTypeCost> costs) {
        TreeMap<String, Integer> slotCountsByType = new TreeMap<>();
        costs.forEach(cost -> slotCountsByType.put(cost.getDeviceType(), cost.getSlotCount()));
        return costs.isEmpty() ? null : new DeviceTypes(slotCountsByType);
    }

    static OnOriginUnreachable toOnOriginUnreachable(boolean originLeaseRequired, boolean failover) {
        if (failover) {
            return OnOriginUnreachable.FAILOVER;
        }
        return originLeaseRequired ? OnOriginUnreachable.RETURN : OnOriginUnreachable.CONTINUE;
    }

    private static TaskStatus.Move toMove(MoveView move) {
        return new TaskStatus.Move(
                Objects.requireNonNull(CAUSE_CODES.get(move.getCause())),
                move.getSite(),
                move.getMachine(),
                move.getSourceRunning() ? TaskStatus.Move.PREPARING : TaskStatus.Move.CUTOVER,
                move.getForced());
    }

    public static Problem toProblem(RequestError error) {
        ProblemType type = switch (error.getCode()) {
            case ERROR_CODE_UNAVAILABLE -> ProblemType.UNAVAILABLE;
            case ERROR_CODE_INVALID_REQUEST -> ProblemType.INVALID_REQUEST;
            case ERROR_CODE_TASK_NOT_FOUND -> ProblemType.TASK_NOT_FOUND;
            case ERROR_CODE_TASK_EXISTS -> ProblemType.TASK_EXISTS;
            case ERROR_CODE_IDEMPOTENCY_KEY_REUSED -> ProblemType.IDEMPOTENCY_KEY_REUSED;
            case ERROR_CODE_VERSION_MISMATCH -> ProblemType.PRECONDITION_FAILED;
            case UNRECOGNIZED -> ProblemType.INTERNAL_ERROR;
        };
        return type.createProblem(error.getDetail());
    }

    static List<Candidate> toCandidates(List<CandidateView> views) {
        List<Candidate> candidates = new ArrayList<>(views.size());
        for (CandidateView view : views) {
            String reason = Objects.requireNonNull(DECLINE_CODES.get(view.getReason()));
            List<Shortage> shortages = new ArrayList<>();
            if (view.hasShortage()) {
                shortages.add(toShortage(reason, view.getShortage()));
            }
            view.getFurtherShortagesList().forEach(shortage -> shortages.add(toShortage(reason, shortage)));
            candidates.add(
                    Candidate.of(view.getSite(), reason, view.getRttMs() > 0 ? view.getRttMs() : null, shortages));
        }
        return candidates;
    }

    private static Shortage toShortage(String reason, ShortageOrBuilder shortage) {
        String resource = Objects.requireNonNull(DECLINE_CODES.get(shortage.getResource()));
        return Shortage.of(reason, resource, shortage.getRequired(), shortage.getAvailable());
    }

    static @Nullable String emptyToNull(String text) {
        return text.isEmpty() ? null : text;
    }

    static <T> @Nullable List<T> emptyToNull(List<T> values) {
        return values.isEmpty() ? null : List.copyOf(values);
    }

    static String formatTime(long unixMillis) {
        return TIME_FORMAT.format(Instant.ofEpochMilli(unixMillis));
    }

    static <E extends Enum<E>> Map<E, String> deriveCodes(Class<E> type, String prefix) {
        Map<E, String> codes = new EnumMap<>(type);
        for (E constant : type.getEnumConstants()) {
            codes.put(constant, constant.name().replace(prefix, "").toLowerCase(Locale.ROOT));
        }
        return Collections.unmodifiableMap(codes);
    }
}
