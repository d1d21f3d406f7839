package io.edgebid.node.runtime;

import io.edgebid.core.controller.SiteController;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.leader.Output;
import io.edgebid.core.model.FrameSender;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.LeaseExtension;
import io.edgebid.core.proto.SiteEnvelope;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.NodeObserver;
import io.edgebid.node.replication.ReplicatedLog;
import io.edgebid.node.runtime.InputScheduler.Lane;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drives the controller for one term. This is the one place that holds messages back until their records commit. */
final class LeaderRuntime {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeaderRuntime.class);

    /** Records that no message waits for, such as a task's readiness, share the next commit if one comes this soon. */
    private static final long MAX_DEFERRAL = Timing.fromMillis(120);

    private static final class PendingOutput {
        final Output output;
        int incompleteCount;

        PendingOutput(Output output) {
            this.output = output;
        }
    }

    private final LeaderContext context;
    private final SiteController controller;
    private final ReplicatedLog log;
    private final LedgerReplica replica;
    private final EventLoop loop;
    private final FrameSender sender;
    private final NodeObserver observer;
    private final Consumer<RuntimeException> onFailure;
    private final Queue<PendingOutput> pendingOutputs = new ArrayDeque<>();
    private final Queue<Runnable> waitingLogCalls = new ArrayDeque<>();
    private final InputScheduler inputs;
    private final Map<NodeId, LeaseExtension> unconfirmedExtensions = new LinkedHashMap<>();
    private boolean confirmingExtensions;
    private long commitLatencyNanos;
    private long lastCommitNanos = Timing.NEVER;
    private long deferralEndNanos = Long.MAX_VALUE;
    private int inFlightCount;
    private long wakeNanos = Long.MAX_VALUE;
    private boolean flushRequested;
    private boolean closed;

    /** {@code onFailure} must close this runtime, whose controller is then in an unknown state. */
    LeaderRuntime(
            LeaderContext context,
            SiteController controller,
            ReplicatedLog log,
            LedgerReplica replica,
            EventLoop loop,
            FrameSender sender,
            NodeObserver observer,
            Consumer<RuntimeException> onFailure) {
        this.context = context;
        this.controller = controller;
        this.log = log;
        this.replica = replica;
        this.loop = loop;
        this.sender = sender;
        this.observer = observer;
        this.onFailure = onFailure;
        this.inputs = new InputScheduler(loop);
        context.setClock(loop::readSliceClock);
        requestFlush();
    }

    /** Passes one input to the controller, and handles its effects once the inputs already queued have had their turn. */
    void deliver(Consumer<SiteController> input) {
        runGuarded(() -> input.accept(controller));
        requestFlush();
    }

    /** The same once {@code lane} has its turn, which is at once unless this leader is short of time. */
    void submitInput(Lane lane, Consumer<SiteController> input) {
        inputs.submitInput(lane, () -> {
            if (!closed) {
                deliver(input);
            }
        });
    }

    /** An envelope with a site lease overtakes the others only if they wait for long, since their statuses are then stale. */
    Lane selectLane(SiteEnvelope envelope) {
        boolean urgent = inputs.getDelayNanos(Lane.SITE) + inputs.getDelayNanos(Lane.LEASE) > Timing.REPLY_TIMEOUT
                && envelope.getMessagesList().stream()
                        .anyMatch(message -> message.hasLeaseRequest() || message.hasLeaseGrant());
        return urgent ? Lane.LEASE : Lane.SITE;
    }

    /** Answers a worker whose renewal is overdue. That waits for no input, timer or commit. */
    void extendLeases(NodeId worker, LeaseExtension request) {
        runGuarded(() -> {
            LeaseExtension extension = controller.extendLeases(worker.index(), request, loop.nanoTime());
            if (extension != null) {
                unconfirmedExtensions.put(worker, extension);
                confirmExtensions();
            }
        });
    }

    /** One confirmation at a time serves all the extensions that precede it. */
    private void confirmExtensions() {
        if (confirmingExtensions || closed || unconfirmedExtensions.isEmpty()) {
            return;
        }
        confirmingExtensions = true;
        Map<NodeId, LeaseExtension> extensions = new LinkedHashMap<>(unconfirmedExtensions);
        unconfirmedExtensions.clear();
        log.confirmLeadership(() -> {
            extensions.forEach((worker, extension) -> sender.send(
                    worker, Frame.newBuilder().setExtension(extension).build()));
            confirmingExtensions = false;
            confirmExtensions();
        });
    }

    /** See {@link LeaderContext#sendImmediately}. */
    void sendImmediately(String site, SiteMessage.Builder message) {
        context.sendImmediately(site, message);
        requestFlush();
    }

    /** Drops every output that has not been released. */
    void close() {
        closed = true;
    }

    private void requestFlush() {
        if (!flushRequested) {
            flushRequested = true;
            loop.execute(() -> runGuarded(this::flush));
        }
    }

    /** Only entries of whole transactions have left the controller, so a failure here is as safe as a crash. */
    private void runGuarded(Runnable action) {
        try {
            action.run();
        } catch (RuntimeException e) {
            onFailure.accept(e);
        }
    }

    private void flush() {
        flushRequested = false;
        if (closed) {
            return;
        }
        context.setTotalSyncNanos(log.getTotalSyncNanos());
        context.setCommitLatencyNanos(
                loop.nanoTime() - lastCommitNanos < Timing.MAX_BURST_DURATION ? commitLatencyNanos : 0);
        context.setInputDelayNanos(Math.max(inputs.getDelayNanos(Lane.WORKER), inputs.getDelayNanos(Lane.SITE)));
        // A failover table in this process then gets their messages in this batch.
        releaseCommittedOutputs();
        controller.endBatch(loop.nanoTime());
        long commitNanos = computeCommitNanos();
        boolean deferred = loop.nanoTime() < commitNanos;
        // While the log is full, further decisions accumulate into one output.
        Output output = !deferred && inFlightCount < ReplicatedLog.MAX_IN_FLIGHT_COUNT ? controller.takeOutput() : null;
        if (output != null) {
            deferralEndNanos = Long.MAX_VALUE;
            enqueue(output);
        }
        while (inFlightCount < ReplicatedLog.MAX_IN_FLIGHT_COUNT && !waitingLogCalls.isEmpty()) {
            inFlightCount++;
            waitingLogCalls.remove().run();
        }
        releaseCommittedOutputs();
        if (controller.hasDetectedRollback() && replica.getLedger().mayLackEntries()) {
            LOGGER.warn(
                    "another site has heard of entries that site {} lacks, so its disks were rolled back or emptied: it"
                            + " serves nothing until the executions that it has forgotten have stopped",
                    context.getSiteId());
            close();
            log.restartTerm();
            return;
        }
        controller.takeImmediateFrames().forEach(this::sendFrame);
        controller.sendEnvelopes(this::sendEnvelope, loop::nanoTime);
        scheduleWake(Math.min(controller.getNextDueNanos(), deferred ? commitNanos : Long.MAX_VALUE));
    }

    /** Returns the earliest time for the next output. */
    private long computeCommitNanos() {
        if (!controller.hasRecords() || !controller.isOutputDeferrable()) {
            return Timing.NEVER;
        }
        deferralEndNanos = Math.min(deferralEndNanos, loop.nanoTime() + MAX_DEFERRAL);
        return deferralEndNanos;
    }

    private void enqueue(Output output) {
        PendingOutput pending = new PendingOutput(output);
        long startNanos = loop.nanoTime();
        Runnable onComplete = () -> {
            // A confirmation of the leadership waits for no disk.
            if (!output.getEntries().isEmpty()) {
                recordCommit(loop.nanoTime() - startNanos);
            }
            pending.incompleteCount--;
            inFlightCount--;
            requestFlush();
        };
        for (Output.Entry entry : output.getEntries()) {
            pending.incompleteCount++;
            waitingLogCalls.add(() -> log.append(replica.encodeBatch(entry), onComplete));
        }
        if (output.getEntries().isEmpty() && output.isLeadershipRequired()) {
            pending.incompleteCount++;
            waitingLogCalls.add(() -> log.confirmLeadership(onComplete));
        }
        pendingOutputs.add(pending);
    }

    /** A quiet site commits too seldom for an average, which would outlast a slow period by many seconds. */
    private void recordCommit(long latencyNanos) {
        boolean quiet = loop.nanoTime() - latencyNanos - lastCommitNanos > Timing.TICK_INTERVAL;
        commitLatencyNanos = quiet ? latencyNanos : (commitLatencyNanos + latencyNanos) / 2;
        lastCommitNanos = loop.nanoTime();
    }

    private void releaseCommittedOutputs() {
        while (!pendingOutputs.isEmpty() && pendingOutputs.element().incompleteCount == 0) {
            Output output = pendingOutputs.remove().output;
            output.getNodeFrames().forEach(this::sendFrame);
            controller.releaseSiteMessages(output);
        }
    }

    private void sendFrame(Output.NodeFrame frame) {
        sender.send(new NodeId(context.getSiteId(), frame.node()), frame.frame());
    }

    private void sendEnvelope(String site, List<Integer> nodes, SiteEnvelope envelope, boolean background) {
        Frame frame = Frame.newBuilder().setEnvelope(envelope).build();
        for (int node : nodes) {
            sender.send(new NodeId(site, node), frame);
            observer.onEnvelopeSent(background, envelope.getSent().getNanos());
        }
    }

    private void scheduleWake(long dueNanos) {
        if (dueNanos < wakeNanos) {
            wakeNanos = dueNanos;
            loop.schedule(Math.max(0, dueNanos - loop.nanoTime()), () -> {
                if (wakeNanos == dueNanos) {
                    wakeNanos = Long.MAX_VALUE;
                    requestFlush();
                }
            });
        }
    }
}
