package io.edgebid.core.ledger;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.IdempotencyKeys;
import io.edgebid.core.model.RequestClasses;
import io.edgebid.core.proto.RequestClass;
import io.edgebid.core.proto.StoredOutcome;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The replies given to clients, by idempotency key. Each class of requests has its own queue and its own limit. */
public final class OutcomeTable {

    /** Retains the answers of about 1,900 shed tasks a second. */
    private static final int SHED_LIMIT_MIB = 96;

    /** Retains the answers of about 1,400 submissions a second. */
    private static final int SUBMISSION_LIMIT_MIB = 64;

    /** Retains about 700 answers a second, in each other class. */
    private static final int DEFAULT_LIMIT_MIB = 32;

    private final Map<RequestClass, RowQueue<StoredOutcome>> queues = new EnumMap<>(RequestClass.class);

    OutcomeTable() {
        RequestClasses.ALL.forEach(
                requestClass -> queues.put(requestClass, new RowQueue<>(StoredOutcome.parser(), true)));
    }

    /** journal/retained-rows.md has the rates that these allow, and what a ledger at its limits costs. */
    public static int getLimitMib(RequestClass requestClass) {
        return switch (requestClass) {
            case REQUEST_CLASS_SHED -> SHED_LIMIT_MIB;
            case REQUEST_CLASS_SUBMISSION -> SUBMISSION_LIMIT_MIB;
            case REQUEST_CLASS_MOVE, REQUEST_CLASS_CONTROL, REQUEST_CLASS_MAINTENANCE -> DEFAULT_LIMIT_MIB;
            case UNRECOGNIZED -> throw new IllegalArgumentException("unknown request class");
        };
    }

    /** The result has the whole reply, and does not repeat the key. */
    public @Nullable StoredOutcome findByKey(String idempotencyKey) {
        for (RowQueue<StoredOutcome> queue : queues.values()) {
            StoredOutcome outcome = queue.findByKey(idempotencyKey);
            if (outcome != null) {
                return outcome.getPartCount() == 0 ? outcome : joinParts(queue, idempotencyKey, outcome);
            }
        }
        return null;
    }

    /**
     * Returns the class whose outcomes rule out a new request of {@code requestClass}, or null. The cancel of a live task
     * is exempt from its limit, so only an end to new tasks bounds those outcomes.
     */
    public @Nullable RequestClass findFullClass(RequestClass requestClass) {
        if (exceedsLimitFraction(requestClass, 1)) {
            return requestClass;
        }
        return requestClass == RequestClass.REQUEST_CLASS_SUBMISSION
                        && exceedsLimitFraction(RequestClass.REQUEST_CLASS_CONTROL, 2)
                ? RequestClass.REQUEST_CLASS_CONTROL
                : null;
    }

    /** Returns whether the outcomes of the class take at least {@code fraction} times its limit. */
    public boolean exceedsLimitFraction(RequestClass requestClass, double fraction) {
        return getQueue(requestClass).getSizeBytes() >= fraction * getLimitBytes(requestClass);
    }

    /** Counts the oldest outcomes of the class that were stored before {@code cutoffNanos}. */
    public int countRemovable(RequestClass requestClass, long cutoffNanos) {
        return getQueue(requestClass).countRemovable(cutoffNanos, Long.MAX_VALUE);
    }

    void put(StoredOutcome outcome, long timeNanos) {
        getQueue(outcome.getRequestClass())
                .add(
                        outcome.getIdempotencyKey(),
                        outcome.toBuilder().clearIdempotencyKey().build(),
                        timeNanos);
    }

    RowQueue<StoredOutcome> getQueue(RequestClass requestClass) {
        return requireNonNull(queues.get(requestClass), "unknown request class");
    }

    void export(RowQueue.BlockSink sink) {
        queues.forEach((requestClass, queue) -> queue.export(
                (header, bytes, timeNanos) -> sink.accept(header.setOutcomeClass(requestClass), bytes, timeNanos)));
    }

    void copyRowsFrom(OutcomeTable source) {
        queues.forEach((requestClass, queue) -> queue.copyRowsFrom(source.getQueue(requestClass)));
    }

    /** Returns null once the first part has expired. */
    private static @Nullable StoredOutcome joinParts(RowQueue<StoredOutcome> queue, String key, StoredOutcome last) {
        ByteString reply = ByteString.EMPTY;
        for (int index = 0; index < last.getPartCount(); index++) {
            StoredOutcome part = queue.findByKey(IdempotencyKeys.derivePartKey(key, index));
            if (part == null) {
                return null;
            }
            reply = reply.concat(part.getReply());
        }
        return last.toBuilder().setReply(reply.concat(last.getReply())).build();
    }

    private static long getLimitBytes(RequestClass requestClass) {
        return (long) getLimitMib(requestClass) << 20;
    }
}
