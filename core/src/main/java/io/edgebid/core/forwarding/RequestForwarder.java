package io.edgebid.core.forwarding;

import io.edgebid.core.model.IdempotencyKeys;
import io.edgebid.core.model.Replies;
import io.edgebid.core.model.RequestClasses;
import io.edgebid.core.model.Timing;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.ErrorCode;
import io.edgebid.core.proto.ForwardedReply;
import io.edgebid.core.proto.ForwardedRequest;
import io.edgebid.core.proto.RequestClass;
import io.edgebid.core.proto.ShedResult;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/** Forwards each request to the leader, again after a loss or a failover, and answers it before it is 2 s old. */
public final class RequestForwarder {

    /** Bounds how late an overdue request is answered. */
    public static final long TICK_INTERVAL = Timing.fromMillis(25);

    /** The greatest age that a client can state, and a request's way from its socket. */
    public static final long MAX_RETRY_AGE = Timing.REQUEST_TIMEOUT + Timing.TICK_INTERVAL;

    private static final class Call {
        final long id;
        final ClientRequest request;
        final long firstSentNanos;
        /** Earlier than {@link #firstSentNanos} if the request arrived past {@link Timing#START_DEADLINE}. */
        final long declaredSentNanos;

        final Consumer<ClientReply> onReply;
        long forwardNanos;
        /** When the current leader was first sent this call. */
        long firstForwardNanos;

        Call(
                long id,
                ClientRequest request,
                long firstSentNanos,
                long declaredSentNanos,
                Consumer<ClientReply> onReply) {
            this.id = id;
            this.request = request;
            this.firstSentNanos = firstSentNanos;
            this.declaredSentNanos = declaredSentNanos;
            this.onReply = onReply;
        }
    }

    private static final ClientReply NO_LEADER = Replies.createError(
            ErrorCode.ERROR_CODE_UNAVAILABLE,
            "no leader of this site answered in time; retry with the same idempotency key");

    /** Also gets the time at which the request had its stated age. The process may have paused since. */
    private final ObjLongConsumer<ForwardedRequest> leaderSender;

    private final Map<Long, Call> callsById = new LinkedHashMap<>();
    private final int[] openCountsByClass = new int[RequestClasses.ALL.size()];
    private long lastCallId;
    private long leaderContactNanos = Timing.NEVER;
    /** A call that was sent until then has been read or lost, and so is not just waiting in a leader's input. */
    private long settledNanos = Timing.NEVER;

    /** Call ids start at the random {@code incarnation}, so a reply meant for an earlier process matches nothing. */
    public RequestForwarder(long incarnation, ObjLongConsumer<ForwardedRequest> leaderSender) {
        this.lastCallId = incarnation;
        this.leaderSender = leaderSender;
    }

    public boolean hasOpenCalls() {
        return !callsById.isEmpty();
    }

    public void handleRequest(ClientRequest request, Consumer<ClientReply> onReply, long nowNanos) {
        RequestClass requestClass = RequestClasses.classifyRequest(request);
        if (openCountsByClass[requestClass.getNumber()] >= WorkLimits.MAX_BACKLOG_COUNT) {
            onReply.accept(Replies.createError(
                    ErrorCode.ERROR_CODE_UNAVAILABLE,
                    "this node is at its limit of %d open requests for %s"
                            .formatted(WorkLimits.MAX_BACKLOG_COUNT, RequestClasses.describeClass(requestClass))));
            return;
        }
        openCountsByClass[requestClass.getNumber()]++;
        lastCallId++;
        ClientRequest keyed = request.getIdempotencyKey().isEmpty()
                ? request.toBuilder()
                        .setIdempotencyKey(IdempotencyKeys.generateKey(lastCallId))
                        .build()
                : request;
        // Even an overdue retry gets time to fetch its stored answer.
        long ageNanos = Math.clamp(request.getAgeNanos(), 0, Timing.START_DEADLINE);
        // The leader must know the whole wait, since later requests may have overtaken this one. A client's last retry
        // keeps one tick for its way there.
        long declaredAgeNanos = request.getAgeNanos() > MAX_RETRY_AGE
                ? MAX_RETRY_AGE
                : Math.clamp(request.getAgeNanos(), 0, Timing.REQUEST_TIMEOUT - TICK_INTERVAL);
        Call call = new Call(lastCallId, keyed, nowNanos - ageNanos, nowNanos - declaredAgeNanos, onReply);
        callsById.put(call.id, call);
        call.firstForwardNanos = nowNanos;
        forward(call, nowNanos);
    }

    public void handleReply(ForwardedReply forwarded, long nowNanos) {
        Call call = callsById.get(forwarded.getCallId());
        if (call == null) {
            return;
        }
        removeCall(call);
        settledNanos = Math.max(settledNanos, call.firstForwardNanos);
        ClientReply reply = forwarded.getReply();
        if (reply.hasShedPlan()) {
            offloadAll(call, reply.getShedPlan().getTaskIdsList(), nowNanos);
        } else {
            call.onReply.accept(reply);
        }
    }

    public void handleLeaderChange(long nowNanos) {
        for (Call call : callsById.values()) {
            call.firstForwardNanos = nowNanos;
            forward(call, nowNanos);
        }
    }

    /** The connection to the leader has closed, which may have lost any call. */
    public void handleDisconnection(long nowNanos) {
        settledNanos = nowNanos;
    }

    /** A leader with a quorum sends each node a frame at least once per worker heartbeat. */
    public void recordLeaderContact(long nowNanos) {
        leaderContactNanos = nowNanos;
    }

    /** Returns {@link Timing#NEVER} if this process has heard no leader. */
    public long getLeaderContactNanos() {
        return leaderContactNanos;
    }

    /** Must be called every {@link #TICK_INTERVAL} while {@link #hasOpenCalls} is true. */
    public void tick(long nowNanos) {
        long maxAgeNanos =
                nowNanos - leaderContactNanos >= Timing.START_DEADLINE ? Timing.START_DEADLINE : Timing.ANSWER_DEADLINE;
        // A leader that is slow has every call already, and a copy of each would take the time that it has left. So
        // only one call is repeated without a sign that the leader has read past it.
        int repeatCount = 0;
        for (Call call : List.copyOf(callsById.values())) {
            if (nowNanos - call.firstSentNanos >= maxAgeNanos) {
                removeCall(call);
                call.onReply.accept(NO_LEADER);
            } else if (nowNanos - call.forwardNanos >= Timing.LEADER_CHANGE_TIMEOUT
                    && repeatCount < (call.forwardNanos <= settledNanos ? WorkLimits.MAX_REQUESTS_PER_BATCH : 1)) {
                repeatCount++;
                forward(call, nowNanos);
            }
        }
    }

    private void removeCall(Call call) {
        callsById.remove(call.id);
        openCountsByClass[RequestClasses.classifyRequest(call.request).getNumber()]--;
    }

    private void forward(Call call, long nowNanos) {
        call.forwardNanos = nowNanos;
        leaderSender.accept(
                ForwardedRequest.newBuilder()
                        .setCallId(call.id)
                        .setRequest(call.request.toBuilder().setAgeNanos(nowNanos - call.declaredSentNanos))
                        .build(),
                nowNanos);
    }

    /** The plan is stored under the shed's key and each offload under a derived one, so a retry moves nothing more. */
    private void offloadAll(Call shed, List<String> taskIds, long nowNanos) {
        Map<Integer, Answer> answers = new TreeMap<>();
        Runnable replyIfComplete = () -> {
            if (answers.size() == taskIds.size()) {
                shed.onReply.accept(ClientReply.newBuilder()
                        .setShed(ShedResult.newBuilder().addAllResults(answers.values()))
                        .build());
            }
        };
        replyIfComplete.run();
        for (int index = 0; index < taskIds.size(); index++) {
            int answerIndex = index;
            String taskId = taskIds.get(index);
            ClientRequest offload = shed.request.toBuilder()
                    .setIdempotencyKey(IdempotencyKeys.deriveKey(shed.request.getIdempotencyKey(), index))
                    .setAgeNanos(nowNanos - shed.declaredSentNanos)
                    .setOffloadTaskId(taskId)
                    .build();
            handleRequest(
                    offload,
                    reply -> {
                        // An error leaves the default answer, whose outcome is unknown.
                        answers.put(
                                answerIndex,
                                reply.getAnswer().toBuilder().setTaskId(taskId).build());
                        replyIfComplete.run();
                    },
                    nowNanos);
        }
    }
}
