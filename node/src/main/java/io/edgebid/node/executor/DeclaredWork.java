package io.edgebid.node.executor;

import static io.edgebid.api.ApiLimits.checkRange;

import io.edgebid.node.executor.resource.StartException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The state and context of a simulated task. They reach its executor in the task's {@code parameters}, which the
 * protocol does not read.
 *
 * @param stateBytes 0 for a task whose only state is its count of results
 * @param contextTokens what it prefills on a new machine; 0 for the transcript of its {@link WorkProfile}
 * @param sparse whether a state file has the content that {@link SparseChunks} describes
 */
public record DeclaredWork(int stateBytes, int changedBytesPerS, int contextTokens, boolean sparse) {
    public static final DeclaredWork NONE = new DeclaredWork(0, 0, 0);

    private static final int MAX_STATE_BYTES = 1 << 30;
    private static final int MAX_CONTEXT_TOKENS = 10_000_000;
    private static final Pattern PARAMETERS =
            Pattern.compile("state_bytes=(\\d+) changed_bytes_per_s=(\\d+) context_tokens=(\\d+)");

    public DeclaredWork {
        checkRange("state_bytes", stateBytes, 0, MAX_STATE_BYTES);
        checkRange("changed_bytes_per_s", changedBytesPerS, 0, MAX_STATE_BYTES);
        checkRange("context_tokens", contextTokens, 0, MAX_CONTEXT_TOKENS);
        if (changedBytesPerS > 0 && stateBytes == 0) {
            throw new IllegalArgumentException("changed_bytes_per_s needs state_bytes, got " + changedBytesPerS);
        }
    }

    public DeclaredWork(int stateBytes, int changedBytesPerS, int contextTokens) {
        this(stateBytes, changedBytesPerS, contextTokens, false);
    }

    DeclaredWork withSparse(boolean newSparse) {
        return new DeclaredWork(stateBytes, changedBytesPerS, contextTokens, newSparse);
    }

    /** Returns {@link #NONE} for parameters of any other form, which are meant for a real task. */
    static DeclaredWork parseParameters(String parameters) throws StartException {
        Matcher matcher = PARAMETERS.matcher(parameters);
        if (!matcher.matches()) {
            return NONE;
        }
        try {
            return new DeclaredWork(
                    Integer.parseInt(matcher.group(1)),
                    Integer.parseInt(matcher.group(2)),
                    Integer.parseInt(matcher.group(3)));
        } catch (IllegalArgumentException e) {
            throw new StartException("the parameters of a simulated task are out of range: " + e.getMessage());
        }
    }

    public @Nullable String toParameters() {
        return equals(NONE)
                ? null
                : "state_bytes=" + stateBytes + " changed_bytes_per_s=" + changedBytesPerS + " context_tokens="
                        + contextTokens;
    }
}
