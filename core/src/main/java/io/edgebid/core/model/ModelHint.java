package io.edgebid.core.model;

import static io.edgebid.core.model.SitePolicy.checkRange;

import com.google.protobuf.ByteString;
import io.edgebid.core.proto.ModelSpec;
import io.edgebid.core.proto.TaskKind;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The operator's advice that a site will be asked for a model. The site plans its cache as if it had {@code taskCount}
 * more tasks of this size.
 *
 * @param kind {@code camera}, the default, or {@code chat}. It only sets the load time of a simulated model
 */
public record ModelHint(String model, @Nullable String kind, int acceleratorSlots, int memoryMib, int taskCount) {
    /** The API's limit on a task's model name. */
    private static final int MAX_MODEL_BYTES = 256;
    /** In slots, MiB or tasks. It fits the 32-bit fields of a message. */
    public static final int MAX_AMOUNT = 1_000_000_000;

    public ModelHint {
        checkRange(
                "the length of model in bytes", ByteString.copyFromUtf8(model).size(), 1, MAX_MODEL_BYTES);
        kind = kind == null ? null : kind.toLowerCase(Locale.ROOT);
        if (kind != null && !kind.equals("camera") && !kind.equals("chat")) {
            throw new IllegalArgumentException("kind must be camera or chat, got " + kind);
        }
        checkRange("accelerator_slots", acceleratorSlots, 0, MAX_AMOUNT);
        checkRange("memory_mib", memoryMib, 0, MAX_AMOUNT);
        checkRange("task_count", taskCount, 1, MAX_AMOUNT);
    }

    public ModelSpec toModelSpec() {
        return ModelSpec.newBuilder()
                .setModel(model)
                .setKind("chat".equals(kind) ? TaskKind.TASK_KIND_CHAT : TaskKind.TASK_KIND_CAMERA)
                .setAcceleratorSlots(acceleratorSlots)
                .setMemoryMib(memoryMib)
                .build();
    }
}
