package io.edgebid.node.runtime;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import io.edgebid.api.ApiLimits;
import io.edgebid.core.model.Site;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.WorkerRecord;
import java.io.IOException;
import java.util.Set;

/**
 * Finds the values in an entry or snapshot that the ledger would store, but that would halt this node later: unknown
 * enum values, and machine indexes out of range. It scans the serialized form, which needs no reflection.
 */
final class LedgerDataValidator {
    /** Arrays are sized by these. */
    private static final Set<FieldDescriptor> MACHINE_FIELDS = Set.of(
            Reservation.getDescriptor().findFieldByNumber(Reservation.MACHINE_FIELD_NUMBER),
            Placement.getDescriptor().findFieldByNumber(Placement.MACHINE_FIELD_NUMBER),
            WorkerRecord.getDescriptor().findFieldByNumber(WorkerRecord.NODE_FIELD_NUMBER));

    private LedgerDataValidator() {}

    /**
     * Protobuf must have parsed {@code bytes}, which bounds their depth.
     *
     * @throws IllegalArgumentException at the first such value
     */
    static void checkValues(Descriptor type, ByteString bytes) throws IOException {
        checkMessage(type, bytes.newCodedInput());
    }

    private static void checkMessage(Descriptor type, CodedInputStream input) throws IOException {
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
            if (field == null || field.getLiteType().getWireType() != WireFormat.getTagWireType(tag)) {
                input.skipField(tag);
                continue;
            }
            switch (field.getType()) {
                case MESSAGE -> {
                    int outerLimit = input.pushLimit(input.readRawVarint32());
                    checkMessage(field.getMessageType(), input);
                    input.popLimit(outerLimit);
                }
                case ENUM, INT32 -> checkNumber(field, input.readInt32());
                default -> input.skipField(tag);
            }
        }
    }

    private static void checkNumber(FieldDescriptor field, int value) {
        if (MACHINE_FIELDS.contains(field)) {
            ApiLimits.checkRange(field.getFullName(), value, 0, Site.MAX_MACHINE_COUNT - 1);
        } else if (field.getType() == FieldDescriptor.Type.ENUM
                && field.getEnumType().findValueByNumber(value) == null) {
            throw new IllegalArgumentException(field.getFullName() + " has the unknown value " + value);
        }
    }
}
