package io.edgebid.api;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The limits on request values. Every check throws {@link IllegalArgumentException}, naming the field. */
public final class ApiLimits {
    public static final int MAX_NAME_BYTES = 256;
    public static final int MAX_PARAMETERS_BYTES = 1024;
    public static final int MAX_IDEMPOTENCY_KEY_LENGTH = 255;
    /** The sum of two amounts still fits an {@code int}. */
    public static final int MAX_RESOURCE_AMOUNT = 1_000_000_000;

    public static final int MAX_LATENCY_LIMIT_MS = 3_600_000;
    public static final int MAX_DURATION_S = 1_000_000_000;
    public static final int MAX_DISCONNECT_TIMEOUT_S = 300;
    public static final int MAX_PREPARATION_S = 600;
    public static final int MAX_PRIORITY = 9;
    public static final int MAX_ETAG_COUNT = 16;
    public static final int MAX_SHED_TASK_COUNT = 10_000;
    public static final int MAX_BODY_BYTES = 64 << 10;
    public static final int MAX_PAGE_SIZE = 2_000;

    private ApiLimits() {}

    /** Checks an id or a model name: any text of bounded length. */
    public static String checkName(String field, @Nullable String value) {
        if (value == null) {
            throw new IllegalArgumentException(field + " is required");
        }
        return checkText(field, value, 1, MAX_NAME_BYTES);
    }

    /**
     * Takes the district of each site. Two that differ only in letter case or surrounding spaces are ambiguous, since
     * {@code allowed_districts} matches exactly.
     */
    public static void checkDistrictSpellings(List<? extends @Nullable String> districts) {
        Map<String, String> spellings = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (int index = 0; index < districts.size(); index++) {
            String district = districts.get(index);
            String earlier = district == null ? null : spellings.putIfAbsent(district.strip(), district);
            if (earlier != null && !earlier.equals(district)) {
                throw new IllegalArgumentException("sites[" + index + "].district: \"" + district + "\" differs from \""
                        + earlier + "\" only in letter case or surrounding spaces");
            }
        }
    }

    static String checkText(String field, String value, int minBytes, int maxBytes) {
        byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
        if (bytes.length < minBytes || bytes.length > maxBytes) {
            throw new IllegalArgumentException(
                    field + " must have " + minBytes + " to " + maxBytes + " bytes in UTF-8, got " + bytes.length);
        }
        // Encoding replaces an unpaired surrogate, which would make two different ids equal.
        if (!value.equals(new String(bytes, StandardCharsets.UTF_8))) {
            throw new IllegalArgumentException(field + " must not contain an unpaired surrogate");
        }
        return value;
    }

    public static String checkIdempotencyKey(String key) {
        boolean valid = !key.isBlank() && key.length() <= MAX_IDEMPOTENCY_KEY_LENGTH;
        for (int index = 0; valid && index < key.length(); index++) {
            valid = key.charAt(index) >= ' ' && key.charAt(index) <= '~';
        }
        if (!valid) {
            throw new IllegalArgumentException(ApiHeaders.IDEMPOTENCY_KEY + " must have 1 to "
                    + MAX_IDEMPOTENCY_KEY_LENGTH + " printable ASCII characters");
        }
        return key;
    }

    public static int checkRange(String field, int value, int minimum, int maximum) {
        if (value < minimum || value > maximum) {
            throw new IllegalArgumentException(
                    field + " must be from " + minimum + " to " + maximum + ", got " + value);
        }
        return value;
    }

    /** Accepts null, the value of an absent optional field. */
    public static void checkDecimalRange(String field, @Nullable Double value, double minimum, double maximum) {
        if (value != null && !(value >= minimum && value <= maximum)) {
            throw new IllegalArgumentException(
                    field + " must be from " + minimum + " to " + maximum + ", got " + value);
        }
    }

    static void checkPositive(String field, double value, int maximum) {
        if (!(value > 0 && value <= maximum)) {
            throw new IllegalArgumentException(field + " must be above 0 and at most " + maximum + ", got " + value);
        }
    }
}
