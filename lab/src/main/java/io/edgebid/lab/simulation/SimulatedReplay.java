package io.edgebid.lab.simulation;

import io.edgebid.api.TaskStatus;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.ListTasks;
import io.edgebid.lab.emulation.LinkFaults;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.record.RunRecord;
import io.edgebid.lab.replay.ReplayTarget;
import io.edgebid.lab.replay.ReplayTarget.ProcessFault;
import io.edgebid.lab.replay.ReplayTarget.Roles;
import io.edgebid.lab.replay.ReplayTiming;
import io.edgebid.lab.replay.ScenarioReplay;
import io.edgebid.lab.replay.SiteReply;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.scenario.WorkloadEvent;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.scenario.WorkloadEvent.Request;
import io.edgebid.node.http.ApiConversions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Replays a scenario on a {@link SimulatedCity}, with the {@link ScenarioReplay} that also drives real processes. */
public final class SimulatedReplay implements ReplayTarget {
    private final SimulatedCity city;
    private final RequestSender requestSender;
    private final Runnable onPreloaded;

    /** {@code requestSender} is {@code city}, or a decorator of it. */
    public SimulatedReplay(SimulatedCity city, RequestSender requestSender, Runnable onPreloaded) {
        this.onPreloaded = onPreloaded;
        this.city = city;
        this.requestSender = requestSender;
    }

    /** Boots the scenario's city and replays the workload. {@code trace} receives a {@link MessageTrace}. */
    public static RunRecord simulateScenario(
            Scenario scenario, ReplayTiming timing, SimulationSettings settings, @Nullable Consumer<String> trace) {
        SimulatedCity city = new SimulatedCity(scenario.city(), settings);
        city.listNodes().forEach(node -> node.getProcessModel().enableSparseStates());
        if (trace != null) {
            city.addListener(new MessageTrace(city.getEvents(), trace));
        }
        city.runUntilReady();
        return city.createRecord(new SimulatedReplay(city, city, () -> {}).replayScenario(scenario, timing))
                .withSettlingTime();
    }

    /** Advances time to the end of the run and returns its history. */
    public List<HistoryLine> replayScenario(Scenario scenario, ReplayTiming timing) {
        return city.getEvents().runUntilResult(new ScenarioReplay(scenario, timing, city.getDirectory(), this)::start);
    }

    @Override
    public long getTimeUs() {
        return city.getEvents().getNowUs();
    }

    @Override
    public void scheduleAt(long timeUs, Runnable task) {
        city.getEvents().scheduleAt(timeUs * 1000, task);
    }

    @Override
    public void sendRequest(Request request, String idempotencyKey, ObjLongConsumer<SiteReply> onReply) {
        ClientRequest.Builder builder = ClientRequest.newBuilder().setIdempotencyKey(idempotencyKey);
        switch (request) {
            case WorkloadEvent.Submit submit -> builder.setSubmit(ApiConversions.toSubmitTask(submit.toSubmission()));
            case WorkloadEvent.Offload offload -> builder.setOffloadTaskId(offload.task());
            case WorkloadEvent.Recall recall -> builder.setRecallTaskId(recall.task());
            case WorkloadEvent.DrainChange change -> {
                DrainRequest.Builder drain =
                        DrainRequest.newBuilder().setDraining(change instanceof WorkloadEvent.Drain);
                builder.setDrain(change.machine() == null ? drain : drain.setMachine(change.machine()));
            }
            case WorkloadEvent.Shed shed -> builder.setShedTaskCount(shed.taskCount());
            case WorkloadEvent.Cancel cancel -> builder.setCancelTaskId(cancel.task());
        }
        requestSender.sendRequest(
                request.site(), builder.build(), reply -> onReply.accept(convertReply(reply), getTimeUs()));
    }

    @Override
    public void listTasks(String site, Consumer<List<TaskStatus>> onTasks) {
        listTasksAfter(site, new ArrayList<>(), onTasks);
    }

    private void listTasksAfter(String site, List<TaskStatus> tasks, Consumer<List<TaskStatus>> onTasks) {
        ListTasks.Builder query = ListTasks.newBuilder()
                .setAfterId(tasks.isEmpty() ? "" : tasks.getLast().id());
        city.sendRequest(site, ClientRequest.newBuilder().setListTasks(query).build(), reply -> {
            reply.getTasks().getTasksList().forEach(task -> tasks.add(ApiConversions.toTaskStatus(task)));
            if (reply.getTasks().getTruncated()) {
                listTasksAfter(site, tasks, onTasks);
            } else {
                onTasks.accept(tasks);
            }
        });
    }

    @Override
    public void findRoles(String site, Consumer<Roles> onRoles) {
        List<Integer> voters = city.listNodes(site).stream()
                .filter(node -> node.getStatus().voter())
                .map(node -> node.getId().index())
                .toList();
        onRoles.accept(new Roles(
                city.findLeader(site).map(node -> node.getId().index()).orElse(null), voters));
    }

    @Override
    public void saveDisks(List<NodeId> nodes, Runnable onSaved) {
        nodes.forEach(id -> city.getNode(id).backUpDisk());
        onSaved.run();
    }

    @Override
    public void prepareTimedEvents(Runnable onPrepared) {
        onPreloaded.run();
        onPrepared.run();
    }

    @Override
    public void applyProcessFault(ProcessFault fault, List<NodeId> nodes, Runnable onApplied) {
        for (NodeId id : nodes) {
            SimulatedNode node = city.getNode(id);
            switch (fault) {
                case KILL -> node.kill();
                case PAUSE -> node.pause();
                case RESUME -> node.resume();
                case RESTART_INTACT -> node.restart(DiskState.INTACT);
                case RESTART_EMPTY -> node.restart(DiskState.EMPTY);
                case RESTART_STALE -> node.restart(DiskState.STALE);
            }
        }
        onApplied.run();
    }

    @Override
    public void applyLinkFaults(LinkFaults faults, Runnable onApplied) {
        city.getNetwork().setLinkFaults(faults);
        city.listNodes().forEach(node -> node.setSlowdown(faults.getSlowdown(node.getId())));
        onApplied.run();
    }

    private static SiteReply convertReply(ClientReply reply) {
        return switch (reply.getResultCase()) {
            case ANSWER -> new SiteReply.Placement(ApiConversions.toPlacementAnswer(reply.getAnswer()));
            case SHED -> new SiteReply.Shed(ApiConversions.toShedAnswer(reply.getShed()));
            case TASK -> new SiteReply.Cancellation(ApiConversions.toTaskStatus(reply.getTask()));
            case ERROR -> new SiteReply.Failure(ApiConversions.toProblem(reply.getError()));
            case DRAIN -> new SiteReply.Acknowledgement();
            // The other results answer reads, which a workload does not send.
            default -> throw new IllegalStateException("unexpected reply " + reply.getResultCase());
        };
    }
}
