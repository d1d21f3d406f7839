package io.edgebid.lab.scenario;

import static io.edgebid.api.ApiLimits.checkDecimalRange;
import static io.edgebid.api.ApiLimits.checkRange;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.edgebid.api.ApiLimits;
import io.edgebid.api.OnOriginUnreachable;
import io.edgebid.api.TaskKind;
import io.edgebid.api.TaskSubmission;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.lab.emulation.DiskSpec;
import io.edgebid.lab.emulation.Link;
import io.edgebid.lab.emulation.LinkFaults;
import io.edgebid.lab.emulation.Slowdown;
import io.edgebid.lab.scenario.City.CityLink;
import io.edgebid.node.executor.DeclaredWork;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One line of {@code workload.jsonl}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "op")
@JsonSubTypes({
    @JsonSubTypes.Type(name = "submit", value = WorkloadEvent.Submit.class),
    @JsonSubTypes.Type(name = "offload", value = WorkloadEvent.Offload.class),
    @JsonSubTypes.Type(name = "cancel", value = WorkloadEvent.Cancel.class),
    @JsonSubTypes.Type(name = "shed", value = WorkloadEvent.Shed.class),
    @JsonSubTypes.Type(name = "recall", value = WorkloadEvent.Recall.class),
    @JsonSubTypes.Type(name = "drain", value = WorkloadEvent.Drain.class),
    @JsonSubTypes.Type(name = "undrain", value = WorkloadEvent.Undrain.class),
    @JsonSubTypes.Type(name = "kill", value = WorkloadEvent.Kill.class),
    @JsonSubTypes.Type(name = "pause", value = WorkloadEvent.Pause.class),
    @JsonSubTypes.Type(name = "resume", value = WorkloadEvent.Resume.class),
    @JsonSubTypes.Type(name = "restart", value = WorkloadEvent.Restart.class),
    @JsonSubTypes.Type(name = "isolate", value = WorkloadEvent.Isolate.class),
    @JsonSubTypes.Type(name = "slow_disk", value = WorkloadEvent.SlowDisk.class),
    @JsonSubTypes.Type(name = "slow_processor", value = WorkloadEvent.SlowProcessor.class),
    @JsonSubTypes.Type(name = "partition", value = WorkloadEvent.Partition.class),
    @JsonSubTypes.Type(name = "heal", value = WorkloadEvent.Heal.class),
    @JsonSubTypes.Type(name = "set_link", value = WorkloadEvent.SetLink.class)
})
public sealed interface WorkloadEvent {
    /** Returns when the event is due after the preload, or null for the preload itself. */
    @Nullable
    Double atMs();

    /** A call to the API of {@code site}. */
    sealed interface Request extends WorkloadEvent {
        String site();
    }

    /** A request about one task, sent to its origin. */
    sealed interface TaskRequest extends Request {
        String task();
    }

    /** A request to move a running task, which gets a placement answer. */
    sealed interface MoveRequest extends TaskRequest {}

    /** Starts or ends the drain of one machine, or of the whole site if {@code machine} is null. */
    sealed interface DrainChange extends Request {
        @Nullable
        Integer machine();
    }

    /** A change to processes or links, repairs included. */
    sealed interface Fault extends WorkloadEvent {}

    /** A fault that hits whole processes of one site. */
    sealed interface MachineFault extends Fault {
        String site();

        /** Null if the fault names a rack. */
        @Nullable
        MachineSelector machine();

        default @Nullable String rack() {
            return null;
        }
    }

    /** Slows processes for {@code durationMs}. They stay up, so it excuses no late answer. */
    sealed interface SlowFault extends MachineFault {
        double durationMs();

        Slowdown toSlowdown(NodeId node);
    }

    /** Where a task of the preload runs. */
    record Location(String site, int machine) {}

    /**
     * {@code location} is for the preload only, and defaults to the first machine of {@code site} that fits. The last
     * three components are those of {@link DeclaredWork}.
     */
    record Submit(
            @Nullable Double atMs,
            String task,
            String site,
            TaskKind kind,
            String model,
            int acceleratorSlots,
            int memoryMib,
            int uplinkMbps,
            double latencyLimitMs,
            double durationS,
            @Nullable Integer priority,
            @Nullable Integer forwardingMbps,
            @Nullable List<String> allowedDistricts,
            @Nullable Location location,
            @Nullable OnOriginUnreachable onOriginUnreachable,
            @Nullable Double disconnectTimeoutS,
            @Nullable Integer stateBytes,
            @Nullable Integer changedBytesPerS,
            @Nullable Integer contextTokens)
            implements TaskRequest {
        /** Creates a task that declares no state and no context. */
        public Submit(
                @Nullable Double atMs,
                String task,
                String site,
                TaskKind kind,
                String model,
                int acceleratorSlots,
                int memoryMib,
                int uplinkMbps,
                double latencyLimitMs,
                double durationS,
                @Nullable Integer priority,
                @Nullable Integer forwardingMbps,
                @Nullable List<String> allowedDistricts,
                @Nullable Location location,
                @Nullable OnOriginUnreachable onOriginUnreachable) {
            this(
                    atMs,
                    task,
                    site,
                    kind,
                    model,
                    acceleratorSlots,
                    memoryMib,
                    uplinkMbps,
                    latencyLimitMs,
                    durationS,
                    priority,
                    forwardingMbps,
                    allowedDistricts,
                    location,
                    onOriginUnreachable,
                    null,
                    null,
                    null,
                    null);
        }

        /** Also validates the task's fields. */
        public TaskSubmission toSubmission() {
            return new TaskSubmission(
                    task,
                    kind,
                    model,
                    acceleratorSlots,
                    memoryMib,
                    uplinkMbps,
                    latencyLimitMs,
                    durationS,
                    priority,
                    forwardingMbps,
                    location == null ? null : location.machine(),
                    allowedDistricts,
                    location == null || location.site().equals(site) ? null : location.site(),
                    getWork().toParameters(),
                    onOriginUnreachable,
                    null,
                    null,
                    disconnectTimeoutS);
        }

        /** Returns a task with the same origin and requirements. */
        public Submit copyAs(String newTask, @Nullable Double newAtMs, @Nullable Location newLocation) {
            return copyAs(newTask, newAtMs, newLocation, getWork(), disconnectTimeoutS);
        }

        public Submit withWork(DeclaredWork work) {
            return copyAs(task, atMs, location, work, disconnectTimeoutS);
        }

        public Submit withDisconnectTimeout(@Nullable Double timeoutS) {
            return copyAs(task, atMs, location, getWork(), timeoutS);
        }

        private Submit copyAs(
                String newTask,
                @Nullable Double newAtMs,
                @Nullable Location newLocation,
                DeclaredWork work,
                @Nullable Double timeoutS) {
            return new Submit(
                    newAtMs,
                    newTask,
                    site,
                    kind,
                    model,
                    acceleratorSlots,
                    memoryMib,
                    uplinkMbps,
                    latencyLimitMs,
                    durationS,
                    priority,
                    forwardingMbps,
                    allowedDistricts,
                    newLocation,
                    onOriginUnreachable,
                    timeoutS,
                    omitZero(work.stateBytes()),
                    omitZero(work.changedBytesPerS()),
                    omitZero(work.contextTokens()));
        }

        private static @Nullable Integer omitZero(int value) {
            return value == 0 ? null : value;
        }

        public DeclaredWork getWork() {
            return new DeclaredWork(getStateBytes(), requireNonNullElse(changedBytesPerS, 0), getContextTokens());
        }

        public int getStateBytes() {
            return requireNonNullElse(stateBytes, 0);
        }

        public int getContextTokens() {
            return requireNonNullElse(contextTokens, 0);
        }

        public int getPriority() {
            return requireNonNullElse(priority, TaskSubmission.DEFAULT_PRIORITY);
        }

        /** Returns the site at which it starts if it is part of the preload. */
        public String getPreloadSite() {
            return location == null ? site : location.site();
        }

        public boolean isAllowedAt(Site host) {
            return allowedDistricts == null || allowedDistricts.contains(host.district());
        }

        /** Returns whether it stops at a host that cannot reach {@code origin}. */
        public boolean requiresOriginLease(Site origin) {
            return onOriginUnreachable == null
                    ? origin.policy().requiresOriginLease()
                    : onOriginUnreachable == OnOriginUnreachable.RETURN;
        }

        /** Returns whether it belongs to the failover table of {@code origin}. */
        public boolean requiresFailover(Site origin) {
            return onOriginUnreachable == null
                    ? origin.policy().onOriginUnreachable() == SitePolicy.OnOriginUnreachable.FAILOVER
                    : onOriginUnreachable == OnOriginUnreachable.FAILOVER;
        }

        public Resources getResources() {
            return new Resources(acceleratorSlots, memoryMib, uplinkMbps);
        }

        /** Returns what the origin commits while the task runs elsewhere. */
        public Resources getForwardingResources() {
            return new Resources(0, 0, requireNonNullElse(forwardingMbps, 0));
        }
    }

    record Offload(Double atMs, String task, String site) implements MoveRequest {}

    record Recall(Double atMs, String task, String site) implements MoveRequest {}

    record Cancel(Double atMs, String task, String site) implements TaskRequest {}

    record Shed(Double atMs, String site, int taskCount) implements Request {
        public Shed {
            checkRange("task_count", taskCount, 1, ApiLimits.MAX_SHED_TASK_COUNT);
        }
    }

    record Drain(Double atMs, String site, @Nullable Integer machine) implements DrainChange {}

    record Undrain(Double atMs, String site, @Nullable Integer machine) implements DrainChange {}

    record Kill(
            Double atMs,
            String site,
            @Nullable MachineSelector machine,
            @Nullable String rack) implements MachineFault {
        public Kill(Double atMs, String site, MachineSelector machine) {
            this(atMs, site, machine, null);
        }
    }

    record Pause(
            Double atMs,
            String site,
            @Nullable MachineSelector machine,
            @Nullable String rack) implements MachineFault {
        public Pause(Double atMs, String site, MachineSelector machine) {
            this(atMs, site, machine, null);
        }
    }

    record Resume(
            Double atMs,
            String site,
            @Nullable MachineSelector machine,
            @Nullable String rack) implements MachineFault {
        public Resume(Double atMs, String site, MachineSelector machine) {
            this(atMs, site, machine, null);
        }
    }

    /** A null {@code disk} means {@code INTACT}. */
    record Restart(
            Double atMs,
            String site,
            @Nullable MachineSelector machine,
            @Nullable String rack,
            @Nullable DiskState disk)
            implements MachineFault {
        public Restart(Double atMs, String site, MachineSelector machine, @Nullable DiskState disk) {
            this(atMs, site, machine, null, disk);
        }
    }

    /** Each sync takes {@code syncMs}. */
    record SlowDisk(Double atMs, String site, MachineSelector machine, double syncMs, double durationMs)
            implements SlowFault {
        public SlowDisk {
            checkDecimalRange("sync_ms", syncMs, 0, DiskSpec.MAX_SYNC_MS);
        }

        @Override
        public Slowdown toSlowdown(NodeId node) {
            return new Slowdown(node, syncMs, 1);
        }
    }

    /** The process runs for {@code fraction} of each {@link Slowdown#PERIOD_NANOS}. */
    record SlowProcessor(Double atMs, String site, MachineSelector machine, double fraction, double durationMs)
            implements SlowFault {
        public SlowProcessor {
            checkDecimalRange("fraction", fraction, Slowdown.MIN_PROCESSOR_FRACTION, 1);
        }

        @Override
        public Slowdown toSlowdown(NodeId node) {
            return new Slowdown(node, 0, fraction);
        }
    }

    record Isolate(Double atMs, String site, MachineSelector machine) implements MachineFault {}

    record Partition(
            Double atMs,
            List<String> sites,
            @Nullable List<String> others,
            @Nullable Boolean oneWay) implements Fault {
        public LinkFaults applyTo(LinkFaults faults) {
            return faults.withPartition(sites, others, requireNonNullElse(oneWay, false));
        }
    }

    record Heal(Double atMs) implements Fault {}

    record SetLink(
            Double atMs,
            String from,
            String to,
            double rttMs,
            @Nullable Double jitterMs) implements Fault {
        public SetLink {
            var _ = CityLink.createLink(from, to, rttMs, jitterMs);
        }

        public Link toLink() {
            return CityLink.createLink(from, to, rttMs, jitterMs);
        }
    }

    /** {@code STALE} is the disk as it was after the preload. */
    enum DiskState {
        INTACT,
        EMPTY,
        STALE
    }
}
