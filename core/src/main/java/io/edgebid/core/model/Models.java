package io.edgebid.core.model;

import com.google.protobuf.ByteString;
import io.edgebid.core.proto.ModelSpec;
import io.edgebid.core.proto.ModelSupport;
import io.edgebid.core.proto.TaskSpec;
import java.util.zip.CRC32C;

/** Tells other sites about models compactly, and limits how many a site keeps track of. A site decides by the names. */
public final class Models {

    /** The models whose demand a site estimates, and that it reports as warm. */
    public static final int MAX_TRACKED_COUNT = 256;

    /** The models whose demand a site tells another. */
    public static final int MAX_SHARED_COUNT = 64;

    /** The idle models of one machine. */
    public static final int MAX_CACHED_COUNT = 32;

    private Models() {}

    public static int hashName(String model) {
        CRC32C checksum = new CRC32C();
        checksum.update(ByteString.copyFromUtf8(model).toByteArray());
        return (int) checksum.getValue();
    }

    public static ModelSpec toModelSpec(TaskSpec spec) {
        return ModelSpec.newBuilder()
                .setModel(spec.getModel())
                .setKind(spec.getKind())
                .setAcceleratorSlots(spec.getAcceleratorSlots())
                .setMemoryMib(spec.getMemoryMib())
                .build();
    }

    public static boolean supports(ModelSupport models, TaskSpec spec) {
        return models.getRunsAnyModel()
                || (models.getSimulates() && !spec.getProcessRequired())
                || models.getModelHashesList().contains(hashName(spec.getModel()));
    }
}
