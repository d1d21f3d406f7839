package io.edgebid.node.validation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor.JavaType;
import com.google.protobuf.ProtocolMessageEnum;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.WorkerReport;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The first tests fail until a field or enum that is new in a frame has a rule in {@link FrameRules}. */
class FrameRulesTest {
    private static final Set<FieldDescriptor> FIELDS = new LinkedHashSet<>();

    static {
        collectFields(Frame.getDescriptor());
    }

    @Test
    void everyEnumHasAFallbackOrIsClosed() {
        assertThat(FIELDS.stream()
                        .filter(field -> field.getJavaType() == JavaType.ENUM)
                        .map(field -> field.getEnumType().getName())
                        .distinct())
                .containsExactlyInAnyOrderElementsOf(Stream.concat(
                                FrameRules.ENUM_FALLBACKS.stream().map(ProtocolMessageEnum::getDescriptorForType),
                                FrameRules.CLOSED_ENUMS.stream())
                        .map(type -> type.getName())
                        .toList());
    }

    @Test
    void everyTextHasALimit() {
        assertThat(FIELDS.stream()
                        .filter(field ->
                                field.getJavaType() == JavaType.STRING || field.getJavaType() == JavaType.BYTE_STRING)
                        .filter(field -> MessageSchema.findRule(FrameRules.TEXT_LIMITS, field) == null
                                && MessageSchema.findRule(FrameRules.EMBEDDED_MESSAGES, field) == null)
                        .map(FieldDescriptor::getFullName))
                .as("fields that FrameRules.TEXT_LIMITS lacks")
                .isEmpty();
    }

    @Test
    void everyListHasALimit() {
        assertThat(FIELDS.stream()
                        .filter(field ->
                                field.isRepeated() && MessageSchema.findRule(FrameRules.MAX_LIST_SIZES, field) == null)
                        .map(FieldDescriptor::getFullName))
                .as("fields that FrameRules.MAX_LIST_SIZES lacks")
                .isEmpty();
    }

    @Test
    void everyKeyMatchesAField() {
        assertThat(Stream.of(
                                FrameRules.NUMBER_RANGES.keySet(),
                                FrameRules.TEXT_LIMITS.keySet(),
                                FrameRules.MAX_LIST_SIZES.keySet(),
                                FrameRules.EMBEDDED_MESSAGES.keySet(),
                                FrameRules.OMISSIBLE_FIELDS,
                                FrameRules.STRICT_FIELDS,
                                FrameRules.REQUIRED_FIELDS,
                                FrameRules.OTHER_SITE_FIELDS)
                        .flatMap(Collection::stream))
                .allMatch(key ->
                        FIELDS.stream().anyMatch(field -> field.getFullName().endsWith(key)));
    }

    @Test
    void validFrameIsNotCopied() {
        Frame frame = createReport(ExecutionStatus.newBuilder().setFailure("exit code 1"));

        FrameValidator.Result result = FrameValidator.validateFrame(frame, "harbor");

        assertThat(result.frame()).isSameAs(frame);
        assertThat(result.problem()).isNull();
    }

    @Test
    void longProseIsTruncatedBetweenCharacters() {
        Frame frame = createReport(
                ExecutionStatus.newBuilder().setFailure("\u20ac".repeat(1000)).setRevision(7));

        assertThat(FrameValidator.validateFrame(frame, "harbor").frame())
                .isEqualTo(createReport(ExecutionStatus.newBuilder()
                        .setFailure("\u20ac".repeat(682))
                        .setRevision(7)));
    }

    private static Frame createReport(ExecutionStatus.Builder status) {
        return Frame.newBuilder()
                .setWorkerReport(WorkerReport.newBuilder().addExecutions(status))
                .build();
    }

    private static void collectFields(Descriptor message) {
        for (FieldDescriptor field : message.getFields()) {
            FIELDS.add(field);
            var embedded = MessageSchema.findRule(FrameRules.EMBEDDED_MESSAGES, field);
            if (field.getJavaType() == JavaType.MESSAGE) {
                collectFields(field.getMessageType());
            } else if (embedded != null) {
                collectFields(embedded.getDescriptorForType());
            }
        }
    }
}
