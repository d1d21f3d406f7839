package io.edgebid.core.move;

import java.util.List;

/**
 * The result of one input.
 *
 * @param dueNanos when the task next needs an {@link Input.Tick}, or {@link Long#MAX_VALUE}
 */
public record Decision(Task task, Progress progress, List<Effect> effects, List<Command> commands, long dueNanos) {}
