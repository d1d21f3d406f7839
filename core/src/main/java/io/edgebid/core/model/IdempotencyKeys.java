package io.edgebid.core.model;

/** The keys that a forwarder creates. Clients' keys are printable, so a line feed keeps these apart from them. */
public final class IdempotencyKeys {
    private static final char SEPARATOR = '\n';

    private IdempotencyKeys() {}

    /** Returns the key of a request that came without one. */
    public static String generateKey(long callId) {
        return SEPARATOR + Long.toHexString(callId);
    }

    /** Returns the key of one of a shed's offloads. */
    public static String deriveKey(String shedKey, int offloadIndex) {
        return shedKey + SEPARATOR + offloadIndex;
    }

    /** Returns the key under which one part of a large reply is stored. */
    public static String derivePartKey(String key, int partIndex) {
        return deriveKey(key + SEPARATOR, partIndex);
    }

    public static boolean isDerived(String key) {
        return key.lastIndexOf(SEPARATOR) > 0;
    }
}
