package io.edgebid.core.origin;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.OutcomeTable;
import io.edgebid.core.model.IdempotencyKeys;
import io.edgebid.core.model.Replies;
import io.edgebid.core.model.RequestClasses;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ErrorCode;
import io.edgebid.core.proto.ForwardedReply;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.OpenCancel;
import io.edgebid.core.proto.OpenRequest;
import io.edgebid.core.proto.RequestClass;
import io.edgebid.core.proto.StoredOutcome;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** Gives every copy of a request the same reply, which is committed under its idempotency key before anyone sees it. */
public final class RequestTable {

    /** A call at a node's forwarder. */
    public record Caller(int node, long callId) {}

    private record Entry(long fingerprint, Set<Caller> callers) {}

    private final LeaderContext context;
    private final OutcomeTable outcomes;
    private final Map<String, Entry> openByKey = new HashMap<>();
    private final AdmissionQueue admission;

    public RequestTable(LeaderContext context) {
        this.context = context;
        this.outcomes = context.getLedger().getOutcomes();
        this.admission = new AdmissionQueue(context);
    }

    /**
     * Returns whether the request is new and must be executed. A duplicate gets, or waits for, the original's reply.
     *
     * @param limitExempt the request is executed even if the stored answers of its class are at their limit
     */
    public boolean open(OpenRequest request, Caller caller, boolean limitExempt) {
        String key = request.getIdempotencyKey();
        Entry entry = openByKey.get(key);
        StoredOutcome stored = outcomes.findByKey(key);
        if ((entry != null && entry.fingerprint() != request.getFingerprint())
                || (stored != null && stored.getFingerprint() != request.getFingerprint())) {
            sendReply(
                    caller,
                    Replies.createError(
                            ErrorCode.ERROR_CODE_IDEMPOTENCY_KEY_REUSED,
                            "this idempotency key was used for a different request"));
            return false;
        }
        if (stored != null && !stored.hasOpenCancel()) {
            sendReply(caller, parseReply(stored));
            return false;
        }
        // A shed that was accepted runs whole.
        RequestClass fullClass = entry != null || stored != null || limitExempt || IdempotencyKeys.isDerived(key)
                ? null
                : outcomes.findFullClass(request.getRequestClass());
        if (fullClass != null) {
            // Not a refusal: without a stored outcome, a delayed duplicate could still succeed.
            sendReply(
                    caller,
                    Replies.createError(
                            ErrorCode.ERROR_CODE_UNAVAILABLE,
                            "this site's stored answers to %s are at their limit of %d MiB, and each is kept for 10 minutes; retry later"
                                    .formatted(
                                            RequestClasses.describeClass(fullClass),
                                            OutcomeTable.getLimitMib(fullClass))));
            return false;
        }
        getEntry(request).callers().add(caller);
        return entry == null;
    }

    public boolean isOpen(String idempotencyKey) {
        return openByKey.containsKey(idempotencyKey);
    }

    public boolean isOpen(OpenRequest request) {
        Entry entry = openByKey.get(request.getIdempotencyKey());
        return entry != null && entry.fingerprint() == request.getFingerprint();
    }

    /** Stores the reply and sends it, unless the request has been answered already. */
    public void answer(OpenRequest request, ClientReply reply) {
        Entry entry = openByKey.remove(request.getIdempotencyKey());
        if (entry != null) {
            admission.release(request.getIdempotencyKey(), reply.getAnswer());
            store(request, reply, StoredOutcome.newBuilder());
            entry.callers().forEach(caller -> sendReply(caller, reply));
        }
    }

    /** Stores the key in the transaction that ends the task. The request stays open, and a repeat opens it at a later leader. */
    public void storeOpenCancel(OpenRequest request, ClientReply reply, OpenCancel cancel) {
        store(request, reply, StoredOutcome.newBuilder().setOpenCancel(cancel));
    }

    /** Stores the key in the current transaction, ahead of an {@link #answer} whose reply may need several. */
    public void storeProvisionalReply(OpenRequest request, ClientReply reply) {
        store(request, reply, StoredOutcome.newBuilder());
    }

    public void sendReply(Caller caller, ClientReply reply) {
        context.sendToNode(
                caller.node(),
                Frame.newBuilder()
                        .setReply(ForwardedReply.newBuilder()
                                .setCallId(caller.callId())
                                .setReply(reply)));
    }

    /** The caller refuses through {@link #answer}, which also ends an admission. */
    public AdmissionQueue getAdmission() {
        return admission;
    }

    /** Takes over a request that an earlier leader placed but did not answer. */
    public void reopen(OpenRequest request) {
        openByKey.put(request.getIdempotencyKey(), new Entry(request.getFingerprint(), new LinkedHashSet<>()));
    }

    private Entry getEntry(OpenRequest request) {
        return openByKey.computeIfAbsent(
                request.getIdempotencyKey(), _ -> new Entry(request.getFingerprint(), new LinkedHashSet<>()));
    }

    /** If a failover loses the last part, the request counts as unanswered and its repetition replaces the others. */
    private void store(OpenRequest request, ClientReply reply, StoredOutcome.Builder row) {
        String key = request.getIdempotencyKey();
        row.setRequestClass(request.getRequestClass());
        ByteString remaining = reply.toByteString();
        // Only a shed's plan, which changes nothing, or a drain's status, which has a provisional reply, can be larger.
        int partCount = 0;
        for (; remaining.size() > WorkLimits.CHUNK_BYTES; remaining = remaining.substring(WorkLimits.CHUNK_BYTES)) {
            context.write(LedgerRecord.newBuilder()
                    .setPutOutcome(row.setIdempotencyKey(IdempotencyKeys.derivePartKey(key, partCount++))
                            .setReply(remaining.substring(0, WorkLimits.CHUNK_BYTES))));
            context.endTransaction();
        }
        context.write(LedgerRecord.newBuilder()
                .setPutOutcome(row.setIdempotencyKey(key)
                        .setFingerprint(request.getFingerprint())
                        .setPartCount(partCount)
                        .setReply(remaining)));
    }

    public static ClientReply parseReply(StoredOutcome stored) {
        try {
            return ClientReply.parseFrom(stored.getReply());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a stored outcome is not a ClientReply", e);
        }
    }
}
