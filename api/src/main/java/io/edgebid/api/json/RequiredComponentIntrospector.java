package io.edgebid.api.json;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.deser.std.NumberDeserializers;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import org.jspecify.annotations.Nullable;

/**
 * Makes every record component required and non-null, unless it is {@code @Nullable} or declares a {@link
 * JsonProperty#defaultValue}. The latter is for a primitive that earlier releases omit, which is then 0 or false.
 */
final class RequiredComponentIntrospector extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1L;

    @Override
    public Boolean hasRequiredMarker(AnnotatedMember member) {
        return isRequired(member) ? Boolean.TRUE : super.hasRequiredMarker(member);
    }

    @Override
    public JsonSetter.Value findSetterInfo(Annotated annotated) {
        JsonSetter.Value declared = super.findSetterInfo(annotated);
        return isRequired(annotated) ? declared.withValueNulls(Nulls.FAIL) : declared;
    }

    /** Jackson's own deserializers supply the zero of an absent primitive. */
    @Override
    public @Nullable Object findDeserializer(Annotated annotated) {
        Class<?> type = annotated.getRawType();
        return hasDefaultValue(annotated)
                ? NumberDeserializers.find(type, type.getName())
                : super.findDeserializer(annotated);
    }

    private static boolean hasDefaultValue(Annotated annotated) {
        JsonProperty property = annotated.getAnnotation(JsonProperty.class);
        return property != null && !property.defaultValue().isEmpty();
    }

    private static boolean isRequired(Annotated annotated) {
        if (!(annotated instanceof AnnotatedParameter parameter
                && parameter.getMember() instanceof Constructor<?> constructor
                && constructor.getDeclaringClass().isRecord())) {
            return false;
        }
        RecordComponent[] components = constructor.getDeclaringClass().getRecordComponents();
        return !hasDefaultValue(parameter)
                && components.length == constructor.getParameterCount()
                && !components[parameter.getIndex()].getAnnotatedType().isAnnotationPresent(Nullable.class);
    }
}
