package io.edgebid.core.controller;

import io.edgebid.core.failover.FailoverTables;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.Capacity;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.ledger.TaskCounts;
import io.edgebid.core.model.Formats;
import io.edgebid.core.model.FrameLimits;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Quorum;
import io.edgebid.core.model.Replies;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.model.TableIds;
import io.edgebid.core.model.Timing;
import io.edgebid.core.origin.TaskViews;
import io.edgebid.core.peer.Peer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.DeviceView;
import io.edgebid.core.proto.DrainState;
import io.edgebid.core.proto.ErrorCode;
import io.edgebid.core.proto.EventPage;
import io.edgebid.core.proto.GuestPage;
import io.edgebid.core.proto.HoldList;
import io.edgebid.core.proto.HoldView;
import io.edgebid.core.proto.ListGuests;
import io.edgebid.core.proto.ListTasks;
import io.edgebid.core.proto.MachineHealth;
import io.edgebid.core.proto.MachineList;
import io.edgebid.core.proto.PeerList;
import io.edgebid.core.proto.PeerView;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.ResourceView;
import io.edgebid.core.proto.SiteView;
import io.edgebid.core.proto.TaskPage;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskView;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers the API's reads from the leader's ledger. */
record SiteViews(LeaderContext context, Components components, Quorum quorum, FailoverTables failover) {
    /** In rows. Bounds the time for which one listing blocks the leader. */
    private static final int MAX_PAGE_SIZE = 2000;

    ClientReply describeTask(String taskId) {
        TaskRecord task = context.getLedger().getTasks().findById(taskId);
        return task == null
                ? Replies.createError(
                        ErrorCode.ERROR_CODE_TASK_NOT_FOUND,
                        "site " + context.getHomeSiteId() + " is not the origin of a task with id " + taskId)
                : ClientReply.newBuilder()
                        .setTask(TaskViews.describeTask(context.getLedger(), task))
                        .build();
    }

    /** A refused submission has a history and no task. */
    ClientReply describeHistory(String taskId) {
        EventPage history = context.getLedger().getEvents().findHistory(taskId);
        ClientReply task = describeTask(taskId);
        return task.hasError() && history.getEventsCount() == 0
                ? task
                : ClientReply.newBuilder().setEvents(history).build();
    }

    ClientReply listTasks(ListTasks query) {
        int limit = resolveLimit(query.getLimit());
        TaskPage.Builder page = TaskPage.newBuilder();
        Iterator<TaskRecord> tasks =
                context.getLedger().getTasks().streamAfter(query.getAfterId()).iterator();
        for (int sizeBytes = 0;
                tasks.hasNext() && page.getTasksCount() < limit && sizeBytes < FrameLimits.MAX_LIST_BYTES; ) {
            TaskView task = TaskViews.describeTask(context.getLedger(), tasks.next());
            sizeBytes += FrameLimits.computeElementBytes(task);
            page.addTasks(task);
        }
        return ClientReply.newBuilder()
                .setTasks(page.setTruncated(tasks.hasNext()))
                .build();
    }

    /** A page is far below the limit of a frame, since a guest's parameters and districts are left out. */
    ClientReply listGuests(ListGuests query) {
        ReservationTable reservations = context.getLedger().getReservations();
        NavigableMap<String, Reservation> guestsById = new TreeMap<>();
        reservations
                .streamHosted(_ -> true)
                .filter(guest ->
                        !context.isLocal(TableIds.getSiteId(guest.getOrigin())) && ReservationTable.isCommitment(guest))
                .forEach(guest -> guestsById.put(
                        TableIds.getSiteId(guest.getOrigin()) + "/"
                                + guest.getSpec().getId(),
                        guest));
        Collection<Reservation> remaining =
                guestsById.tailMap(query.getAfterId(), false).values();
        GuestPage.Builder page = GuestPage.newBuilder();
        remaining.stream()
                .limit(resolveLimit(query.getLimit()))
                .forEach(guest -> page.addTasksBuilder()
                        .setOrigin(TableIds.getSiteId(guest.getOrigin()))
                        .setSpec(guest.getSpec().toBuilder().clearParameters().clearAllowedDistricts())
                        .setMachine(guest.getMachine())
                        .setRunning(guest.getExecutionId() != 0));
        return ClientReply.newBuilder()
                .setGuests(page.setTruncated(page.getTasksCount() < remaining.size()))
                .build();
    }

    private static int resolveLimit(int limit) {
        return limit > 0 ? Math.min(limit, MAX_PAGE_SIZE) : MAX_PAGE_SIZE;
    }

    ClientReply describeSite() {
        Capacity capacity = context.getLedger().getCapacity();
        TaskCounts counts = context.getLedger().getTasks().getCounts();
        int machineCount = context.getSite().machines().size();
        SiteView.Builder site = SiteView.newBuilder()
                .setId(context.getSiteId())
                .setDistrict(context.getSite().district())
                .putAllPolicy(describePolicy(context.getSite().policy()))
                .putAllOriginFractions(context.getSite().policy().resolveOriginFractions())
                .setOriginLeaseRequired(context.getSite().policy().requiresOriginLease())
                .setFailover(context.getSite().requiresFailover(TaskSpec.getDefaultInstance()))
                .setLeader(context.getNode().index())
                .addAllVoters(quorum.getVoters())
                .setFailureTolerance(quorum.getFailureTolerance())
                .setRackTolerance(quorum.getRackTolerance())
                .setCapacity(toView(capacity.getTotal()))
                .setCommitted(toView(capacity.getCommitted()))
                .setHeld(toView(capacity.getHeld()))
                .setMachineCount((int) context.getSite().machines().stream()
                        .filter(Machine::isPresent)
                        .count())
                .setAvailableMachineCount((int) IntStream.range(0, machineCount)
                        .filter(components.workers::isAvailable)
                        .count())
                .setPendingTaskCount(counts.getPendingCount())
                .setFailingTaskCount(counts.getFailingCount())
                .setUnreachableTaskCount(counts.getUnreachableCount())
                .setDelayedMoveCount(counts.getDelayedCount())
                .setQuarantinedMachineCount((int) capacity.listMachineHealth().stream()
                        .filter(MachineHealth::getQuarantined)
                        .count())
                .setQuarantinedSlotCount(capacity.listMachineHealth().stream()
                        .mapToInt(health -> listQuarantinedSlots(health).size())
                        .sum())
                .setOverloadedServerCount(components.models.countOverloadedServers())
                .putAllWarmRoom(components.models.listWarmRoom())
                .setDrainState(describeDrain(capacity.getDrainState()))
                .setShedding(components.shedding.isShedding());
        failover.describeTables(site);
        return ClientReply.newBuilder().setSite(site).build();
    }

    /** The ledger keeps the drain of a removed machine, since this leader's directory may be the outdated one. */
    private DrainState.Builder describeDrain(DrainState state) {
        List<Machine> machines = context.getSite().machines();
        return state.toBuilder()
                .clearMachines()
                .addAllMachines(state.getMachinesList().stream()
                        .filter(machine -> machine < machines.size()
                                && machines.get(machine).isPresent())
                        .toList());
    }

    ClientReply listHolds() {
        ReservationTable reservations = context.getLedger().getReservations();
        List<HoldView> holds = FrameLimits.takePrefix(
                reservations.listHolds().stream().map(this::describeHold).iterator(), FrameLimits.MAX_LIST_BYTES);
        return ClientReply.newBuilder()
                .setHolds(HoldList.newBuilder()
                        .addAllHolds(holds)
                        .setTruncated(holds.size() < reservations.getHoldCount()))
                .build();
    }

    private HoldView describeHold(Reservation hold) {
        long remainingNanos = context.getLedger().getReservations().getExpiryNanos(hold) - context.getNowNanos();
        return HoldView.newBuilder()
                .setId(hold.getId())
                .setOrigin(TableIds.getSiteId(hold.getOrigin()))
                .setSpec(hold.getSpec().toBuilder().clearParameters().clearAllowedDistricts())
                .setMachine(hold.getMachine())
                .setAwarded(hold.getState() == ReservationState.RESERVATION_STATE_AWARDED)
                .setExpiresInMs((long) Timing.toMillis(Math.max(0, remainingNanos)))
                .build();
    }

    ClientReply listMachines() {
        Capacity capacity = context.getLedger().getCapacity();
        MachineList.Builder machines = MachineList.newBuilder();
        for (Machine machine : context.getSite().machines()) {
            int index = machines.getMachinesCount();
            Resources free = capacity.getFreeOnMachine(index);
            MachineHealth health = capacity.getHealth(index);
            machines.addMachinesBuilder()
                    .setNode(machine.node())
                    .setAvailable(components.workers.isAvailable(index))
                    .setDraining(capacity.isDraining(index))
                    .setQuarantined(health.getQuarantined())
                    .addAllQuarantinedSlots(listQuarantinedSlots(health))
                    .setQuarantineReason(health.getReason())
                    .setAcceleratorSlots(machine.acceleratorSlots())
                    .setMemoryMib(machine.memoryMib())
                    .setFreeAcceleratorSlots(free.acceleratorSlots())
                    .setFreeMemoryMib(free.memoryMib())
                    .addAllDevices(describeDevices(index, health))
                    .addAllModels(FrameLimits.takePrefix(
                            components.models.describeMachine(index).iterator(),
                            FrameLimits.MAX_LIST_BYTES
                                    / 2
                                    / context.getSite().machines().size()));
        }
        return ClientReply.newBuilder().setMachines(machines).build();
    }

    private List<DeviceView> describeDevices(int machineIndex, MachineHealth health) {
        Machine machine = context.getSite().machines().get(machineIndex);
        Capacity capacity = context.getLedger().getCapacity();
        return IntStream.range(0, machine.listDevices().size())
                .mapToObj(index -> DeviceView.newBuilder()
                        .setId(machine.listDevices().get(index).id())
                        .setSlotCount(machine.listDevices().get(index).slots())
                        .setDeviceType(machine.listDevices().get(index).getTypeName())
                        .setMemoryMib(machine.listDevices().get(index).getUsableMemoryMib())
                        .setFreeMemoryMib(capacity.getDeviceUsage(machineIndex).getFreeMemoryMib(index))
                        .setFreeSlotCount(capacity.getDeviceUsage(machineIndex).getFreeSlotCount(index))
                        .setQuarantined(machine.hasAnySlot(index, health.getQuarantinedSlotsList()))
                        .build())
                .toList();
    }

    ClientReply listPeers() {
        return ClientReply.newBuilder()
                .setPeers(PeerList.newBuilder()
                        .addAllPeers(components.peers.getCandidates().stream()
                                .sorted(Comparator.comparing(Peer::getId))
                                .map(this::describePeer)
                                .toList()))
                .build();
    }

    /** The ledger has only the first slot of a quarantined device. */
    private List<Integer> listQuarantinedSlots(MachineHealth health) {
        List<Integer> slots = health.getQuarantined() ? List.of() : health.getQuarantinedSlotsList();
        return slots.isEmpty()
                ? slots
                : context.getSite().machines().get(health.getMachine()).widenToDevices(slots);
    }

    private static ResourceView toView(Resources resources) {
        return ResourceView.newBuilder()
                .setAcceleratorSlots(resources.acceleratorSlots())
                .setMemoryMib(resources.memoryMib())
                .setUplinkMbps(resources.uplinkMbps())
                .build();
    }

    private PeerView describePeer(Peer peer) {
        PeerView.Builder view = PeerView.newBuilder()
                .setSite(peer.getId())
                .setReachable(!components.peers.isSilent(peer))
                .setLacksNodeCalls(!peer.hasFormat(Formats.RELEASE_0_6));
        if (peer.getRtt().isMeasured()) {
            view.setRttMs(peer.getRtt().getMedianMillis());
        }
        return view.build();
    }

    private static Map<String, Double> describePolicy(SitePolicy policy) {
        Map<String, Double> values = new LinkedHashMap<>();
        putIfSet(values, "high_watermark", policy.highWatermark());
        putIfSet(values, "low_watermark", policy.lowWatermark());
        putIfSet(values, "reserved_fraction", policy.reservedFraction());
        putIfSet(values, "reserved_priority", policy.reservedPriority());
        putIfSet(values, "hosting_fraction", policy.hostingFraction());
        putIfSet(values, "checkpoint_rate_mbps", policy.checkpointRateMbps());
        putIfSet(values, "cache_fraction", policy.cacheFraction());
        putIfSet(values, "move_cooldown_s", policy.moveCooldownS());
        putIfSet(values, "returns_per_second", policy.returnsPerSecond());
        putIfSet(values, "disconnect_timeout_s", policy.disconnectTimeoutS());
        putIfSet(values, "max_disconnect_timeout_s", policy.maxDisconnectTimeoutS());
        return values;
    }

    private static void putIfSet(Map<String, Double> values, String key, @Nullable Number value) {
        if (value != null) {
            values.put(key, value.doubleValue());
        }
    }
}
