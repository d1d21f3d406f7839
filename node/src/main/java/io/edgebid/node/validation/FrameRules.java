package io.edgebid.node.validation;

import static java.util.Map.entry;

import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.ProtocolMessageEnum;
import io.edgebid.api.ApiLimits;
import io.edgebid.api.DeviceTypes;
import io.edgebid.api.PromoteRequest;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Cutovers;
import io.edgebid.core.model.Device;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.FencingToken;
import io.edgebid.core.model.FrameLimits;
import io.edgebid.core.model.ModelVersions;
import io.edgebid.core.model.Models;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.StateReferences;
import io.edgebid.core.model.Timing;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.core.proto.ContentState;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.ErrorCode;
import io.edgebid.core.proto.EventDetails;
import io.edgebid.core.proto.EventGap;
import io.edgebid.core.proto.EventKind;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.RequestClass;
import io.edgebid.core.proto.StateRefusal;
import io.edgebid.core.proto.StopReason;
import io.edgebid.core.proto.TaskKind;
import io.edgebid.core.proto.TaskState;
import io.edgebid.core.state.StateStore;
import io.edgebid.node.blob.Chunks;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a frame may contain. A key matches every field whose full name, such as {@code edgebid.Bid.machine}, ends with
 * it, and the longest matching key applies. A test fails for a text, list or enum that has no rule here.
 *
 * <p>A release that speaks {@code edgebid/2} must keep to these rules:
 *
 * <ul>
 *   <li>Never reuse or retype a field number, or change the unit or meaning of a field or an enum value.
 *   <li>Put what a site must honor into {@code TaskSpec} or the request, and set it only when it is used. Put what it
 *       may ignore anywhere else.
 *   <li>Assign a task that needs a new field or kind only to a worker whose report offers it. An older worker ignores
 *       the field, and drops a start with an unknown kind.
 *   <li>Express a new phase as a known one plus a new field. Do not wait for the reply to a new message.
 *   <li>Raise a limit in two releases: first here, then in the sender.
 * </ul>
 */
final class FrameRules {
    /** Inclusive. A value above a {@code saturating} range becomes its maximum, since the receiver counts on from it. */
    record Range(long min, long max, boolean saturating) {
        Range(long min, long max) {
            this(min, max, false);
        }
    }

    /** A text that is too long is truncated if it is {@code prose}, and otherwise invalid. */
    record TextLimit(int maxBytes, boolean prose) {}

    // The ranges of numbers with no key below. Sums of a few do not overflow. Unsigned fixed-width types are opaque.
    static final Range INT32_RANGE = new Range(0, ApiLimits.MAX_RESOURCE_AMOUNT);
    static final Range INT64_RANGE = new Range(0, 1L << 59);
    static final Range SIGNED_RANGE = new Range(-INT64_RANGE.max(), INT64_RANGE.max());
    static final Range DECIMAL_RANGE = new Range(0, Integer.MAX_VALUE);

    private static final Range ID = new Range(0, Long.MAX_VALUE);
    private static final Range UNCHECKED = new Range(Long.MIN_VALUE, Long.MAX_VALUE);
    private static final Range MACHINE = new Range(0, Site.MAX_MACHINE_COUNT - 1);
    private static final Range PRIORITY = new Range(0, ApiLimits.MAX_PRIORITY);
    /** The API promises that a token is exact as a JSON number. */
    private static final long MAX_FENCING_TOKEN = (1L << 53) - 1;

    static final Map<String, Range> NUMBER_RANGES = Map.ofEntries(
            entry(".id", ID),
            entry("_id", ID),
            entry("_ids", ID),
            entry("Assignment.revision", ID),
            entry("_revision", ID),
            entry("Prepare.revision", ID),
            entry(".machine", MACHINE),
            entry(".machines", MACHINE),
            entry("StateHolder.node", MACHINE),
            entry(".nodes_without_state_store", MACHINE),
            entry("StateAudit.node", MACHINE),
            entry("priority", PRIORITY),
            entry(".slots", new Range(0, 1 << 20)),
            entry(".epoch", new Range(0, FencingToken.getEpoch(MAX_FENCING_TOKEN) - 1)),
            entry(".fencing_token", new Range(0, MAX_FENCING_TOKEN)),
            entry(".elapsed_ms", new Range(0, 2_000L * ApiLimits.MAX_DURATION_S, true)),
            entry(".failure_count", new Range(0, INT32_RANGE.max(), true)),
            entry(".duration_ms", new Range(0, 1_000L * ApiLimits.MAX_DURATION_S)),
            entry(".disconnect_timeout_s", new Range(0, ApiLimits.MAX_DISCONNECT_TIMEOUT_S)),
            entry(".latency_limit_ms", new Range(0, ApiLimits.MAX_LATENCY_LIMIT_MS)),
            entry(".max_preparation_nanos", new Range(0, Cutovers.MAX_PREPARATION, true)),
            entry(".restore_ms", new Range(0, 1_000L * ApiLimits.MAX_PREPARATION_S, true)),
            entry("extension_nanos", new Range(0, Timing.RETENTION)),
            entry(".turn_timeout_nanos", new Range(0, Cutovers.MAX_PREPARATION, true)),
            entry("StateTransfer.wait_nanos", new Range(0, Timing.RETENTION)),
            entry("StateTransfer.stall_nanos", new Range(0, Timing.REPLY_TIMEOUT, true)),
            entry(".move_bytes_per_s", new Range(0, 1L << 40, true)),
            entry(".first_state_bytes", new Range(0, StateStore.MAX_STATE_BYTES, true)),
            entry(".age_nanos", new Range(0, Timing.RETENTION)),
            entry("BlobReference.size", new Range(0, Checkpoints.MAX_STATE_BYTES)),
            entry(".shed_task_count", new Range(0, ApiLimits.MAX_SHED_TASK_COUNT)),
            entry(".rtt_samples_micros", new Range(0, Integer.MAX_VALUE)),
            entry(".max_execution_count", new Range(-1, Integer.MAX_VALUE)),
            // These are only displayed or compared.
            entry("_micros", UNCHECKED),
            entry("unix_millis", UNCHECKED),
            entry("EventCursor.id", UNCHECKED),
            entry(".reserve_price", UNCHECKED),
            // The leader answers with the machines that the site has.
            entry("SubmitTask.machine", UNCHECKED),
            entry("DrainRequest.machine", UNCHECKED));

    private static final TextLimit NAME = new TextLimit(ApiLimits.MAX_NAME_BYTES, false);
    private static final TextLimit PROSE = new TextLimit(2048, true);
    static final TextLimit DEFAULT_TEXT_LIMIT = new TextLimit(4096, false);

    /** For strings and bytes. They keep each ledger row far below the limit of a log entry. */
    static final Map<String, TextLimit> TEXT_LIMITS = Map.ofEntries(
            entry(".id", NAME),
            entry("_id", NAME),
            entry("_ids", NAME),
            entry("site", NAME),
            entry(".origin", NAME),
            entry(".host", NAME),
            entry(".witnesses", NAME),
            entry(".table_witnesses", NAME),
            entry("row_key", DEFAULT_TEXT_LIMIT),
            entry(".row_value", new TextLimit(2 * WorkLimits.CHUNK_BYTES, false)),
            entry(".model", NAME),
            entry(".device_type", NAME),
            entry("_model", NAME),
            entry(".models", NAME),
            entry(".district", PROSE),
            entry(".allowed_districts", NAME),
            entry("Entry.key", NAME),
            entry("TaskDiff.fields", NAME),
            entry("failure", PROSE),
            entry("reason", PROSE),
            entry("_error", PROSE),
            entry(".detail", PROSE),
            entry(".rejection", PROSE),
            entry(".definition", new TextLimit(ModelVersions.MAX_DEFINITION_BYTES, false)),
            entry("sources", DEFAULT_TEXT_LIMIT),
            entry("ContentChunk.data", new TextLimit(1 << 20, false)),
            entry("LogLine.text", new TextLimit(4096, true)),
            entry(".parameters", new TextLimit(ApiLimits.MAX_PARAMETERS_BYTES, false)),
            // A shed derives longer keys from its client's.
            entry(".idempotency_key", new TextLimit(2 * ApiLimits.MAX_IDEMPOTENCY_KEY_LENGTH, false)),
            entry(".endpoint", new TextLimit(2048, false)),
            entry(".after_id", new TextLimit(16 << 10, false)),
            entry("StoredState.small_state", new TextLimit(Checkpoints.MAX_INLINE_BYTES, false)),
            entry("Checkpoint.state", new TextLimit(Checkpoints.MAX_INLINE_BYTES, false)),
            entry("BlobReference.sha256", new TextLimit(32, false)),
            entry("StateChunks.data", new TextLimit(FrameLimits.MAX_LIST_BYTES, false)),
            entry("BlobChunk.data", new TextLimit(Chunks.CHUNK_BYTES, false)),
            entry("Frame.replication", new TextLimit(Integer.MAX_VALUE, false)));

    /** For a list that no row stores, and that costs time and memory in proportion to its frame. */
    static final int FRAME_BOUNDED = Integer.MAX_VALUE;

    static final Map<String, Integer> MAX_LIST_SIZES = Map.ofEntries(
            entry(".allowed_districts", 32),
            entry(".witnesses", 16),
            entry(".table_witnesses", 16),
            entry(".rows", FRAME_BOUNDED),
            entry(".writes", FRAME_BOUNDED),
            entry(".witness_nonces", 16),
            entry(".voters", 16),
            entry(".unchecked_positions", 64),
            entry("WitnessReply.site_ids", Directory.MAX_SITE_COUNT),
            entry(".quotas", 64),
            entry("VersionCondition.versions", ApiLimits.MAX_ETAG_COUNT),
            entry("TaskDiff.fields", 64),
            entry("CandidateView.further_shortages", FRAME_BOUNDED),
            entry(".kinds", 256),
            entry(".rtt_samples_micros", 256),
            entry(".models", 1024),
            entry(".warm_room", Models.MAX_TRACKED_COUNT),
            entry(".demand", Models.MAX_SHARED_COUNT),
            entry(".machine_models", Site.MAX_MACHINE_COUNT),
            entry(".model_instructions", FRAME_BOUNDED),
            entry(".slots", 1024),
            entry(".devices", Device.MAX_COUNT_PER_MACHINE),
            entry(".device_ids", Device.MAX_COUNT_PER_MACHINE),
            entry(".model_servers", 1024),
            entry(".device_needs", 1024),
            entry(".device_types", DeviceTypes.MAX_COUNT),
            entry(".task_leases", 2 * ApiLimits.MAX_DISCONNECT_TIMEOUT_S),
            entry(".device_rooms", FRAME_BOUNDED),
            entry(".max_task_slots", Site.MAX_MACHINE_COUNT),
            entry(".free_slots", Site.MAX_MACHINE_COUNT),
            entry(".free_memory_mib", Site.MAX_MACHINE_COUNT),
            entry(".machines", Site.MAX_MACHINE_COUNT),
            entry("Committee.members", Site.MAX_MACHINE_COUNT),
            entry("PromoteTasks.task_ids", PromoteRequest.MAX_TASK_COUNT),
            entry("ShedPlan.task_ids", ApiLimits.MAX_SHED_TASK_COUNT),
            entry(".locations", 16),
            entry("FailureLocation.slots", 32),
            entry(".source_nodes", 16),
            // A leader of release 0.4.0 can concatenate the lists of two checkpoints.
            entry("Checkpoint.versions", FRAME_BOUNDED),
            entry(".announcements", FRAME_BOUNDED),
            entry(".blobs", FRAME_BOUNDED),
            entry(".chunk_indexes", FRAME_BOUNDED),
            entry(".chunk_ages", FRAME_BOUNDED),
            entry(".holders", StateReferences.MAX_HOLDER_COUNT),
            entry(".nodes_without_state_store", FRAME_BOUNDED),
            entry("copies", FRAME_BOUNDED),
            entry(".ancestors", Checkpoints.MAX_VERSION_COUNT),
            entry("_hold_ids", FRAME_BOUNDED),
            entry(".checkpoint_requests", FRAME_BOUNDED),
            entry(".drain_progress", FRAME_BOUNDED),
            entry(".preparations", FRAME_BOUNDED),
            entry(".blocked_tasks", FRAME_BOUNDED),
            entry(".candidates", FRAME_BOUNDED),
            entry(".events", FRAME_BOUNDED),
            entry(".excluded_slots", FRAME_BOUNDED),
            entry(".executions", FRAME_BOUNDED),
            entry(".failover_tables", FRAME_BOUNDED),
            entry(".forget_execution_ids", FRAME_BOUNDED),
            entry(".holds", FRAME_BOUNDED),
            entry(".lines", FRAME_BOUNDED),
            entry("sources", 128),
            entry(".model_fetches", 1024),
            entry("ModelCatalog.versions", FRAME_BOUNDED),
            entry("ModelVersionList.versions", FRAME_BOUNDED),
            entry(".messages", FRAME_BOUNDED),
            entry(".model_hashes", FRAME_BOUNDED),
            entry(".offers", FRAME_BOUNDED),
            entry(".peers", FRAME_BOUNDED),
            entry(".policy", FRAME_BOUNDED),
            entry(".progress_ids", FRAME_BOUNDED),
            entry(".origin_fractions", FRAME_BOUNDED),
            entry(".quarantined_slots", FRAME_BOUNDED),
            entry(".queries", FRAME_BOUNDED),
            entry(".quotes", FRAME_BOUNDED),
            entry(".recorded_execution_ids", FRAME_BOUNDED),
            entry(".results", FRAME_BOUNDED),
            entry(".saved_executions", FRAME_BOUNDED),
            entry(".site_leases", FRAME_BOUNDED),
            entry(".starts", FRAME_BOUNDED),
            entry(".statuses", FRAME_BOUNDED),
            entry(".stops", FRAME_BOUNDED),
            entry(".tasks", FRAME_BOUNDED));

    /** What an unknown value of each of these enums becomes. */
    static final List<ProtocolMessageEnum> ENUM_FALLBACKS = List.of(
            DeclineReason.DECLINE_REASON_UNSPECIFIED,
            RefusalReason.REFUSAL_REASON_UNSPECIFIED,
            MoveCause.MOVE_CAUSE_UNSPECIFIED,
            StopReason.STOP_REASON_SUSPENDED,
            ContentState.CONTENT_STATE_ABSENT,
            ErrorCode.ERROR_CODE_UNAVAILABLE,
            EventGap.EVENT_GAP_UNKNOWN_CURSOR);

    /** No known value can safely stand for an unknown one of these, so that is invalid. */
    static final List<EnumDescriptor> CLOSED_ENUMS = List.of(
            TaskKind.getDescriptor(),
            StateRefusal.getDescriptor(),
            TaskState.getDescriptor(),
            Outcome.getDescriptor(),
            PlacementPhase.getDescriptor(),
            RequestClass.getDescriptor(),
            ExecutionPhase.getDescriptor(),
            EventKind.getDescriptor());

    /**
     * An invalid value invalidates the messages around it up to the nearest of these fields, which is omitted. The
     * protocol treats each as a lost message, and loses nothing else with it.
     */
    static final Set<String> OMISSIBLE_FIELDS = Set.of(
            "SiteEnvelope.messages",
            "SiteEnvelope.report",
            "SiteEnvelope.echo",
            "LeaseRequest.statuses",
            "Claims.announcements",
            "Claims.queries",
            "Probe.models",
            "Probe.demand",
            "WorkerReport.machine_models",
            "WorkerCommand.model_instructions",
            ".failures",
            "WorkerReport.executions",
            "ExecutionStatus.assignment",
            "WorkerCommand.site_leases",
            "LeaseExtension.site_leases",
            "WorkerCommand.preparations",
            "WorkerCommand.starts",
            "WorkerCommand.stops",
            "LeaderNotice.peers",
            "EventPage.events");

    /** These state requirements, so anything unknown in them is invalid. Elsewhere an unknown field is removed. */
    static final Set<String> STRICT_FIELDS = Set.of("ForwardedRequest.request", "Announcement.spec");

    static final Set<String> REQUIRED_FIELDS =
            Set.of(".spec", "TaskSpec.id", "ClientRequest.idempotency_key", "ForwardedReply.reply");

    /** These never name the receiver's site, which would then be its own peer. */
    static final Set<String> OTHER_SITE_FIELDS = Set.of("LeaseGrant.witnesses", "PeerSummary.site");

    /** Bytes that are a serialized message. */
    static final Map<String, Message> EMBEDDED_MESSAGES = Map.of("Event.details", EventDetails.getDefaultInstance());

    private FrameRules() {}
}
