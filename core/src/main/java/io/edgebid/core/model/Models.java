package io.edgebid.core.model;

import com.google.protobuf.ByteString;
import io.edgebid.core.proto.ModelSpec;
import io.edgebid.core.proto.ModelSupport;
import io.edgebid.core.proto.TaskSpec;
import java.util.zip.CRC32C;

/** Tells other sites which models a site runs, compactly. It only explains refusals: a site decides by the names. */
public final class Models {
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
