package io.edgebid.api.json;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.io.JsonEOFException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.InvalidNullException;
import com.fasterxml.jackson.databind.exc.InvalidTypeIdException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.Collection;
import java.util.Locale;
import java.util.Objects;

/** Restates library exceptions in terms of keys and values instead of Java classes. */
final class ErrorMessages {
    private ErrorMessages() {}

    static String describeReadFailure(IOException error) {
        return switch (error) {
            case NoSuchFileException _ -> "no such file";
            case AccessDeniedException _ -> "permission denied";
            case CharacterCodingException _ -> "the encoding must be UTF-8";
            default -> "cannot be read: " + error.getMessage();
        };
    }

    static String describeJsonError(JsonProcessingException error) {
        if (error.getCause() instanceof JsonProcessingException cause) {
            return describeJsonError(cause);
        }
        String path = error instanceof JsonMappingException mapping ? formatPath(mapping) : "";
        return (path.isEmpty() ? "" : path + ": ") + describeCause(error);
    }

    private static String describeCause(JsonProcessingException error) {
        String message = error.getOriginalMessage();
        return switch (error) {
            case UnrecognizedPropertyException e ->
                "unknown key; expected one of "
                        + e.getKnownPropertyIds().stream()
                                .map(String::valueOf)
                                .sorted()
                                .toList();
            case InvalidTypeIdException e ->
                describeSubtypes(e.getBaseType().getRawClass()) + ", got " + Objects.toString(e.getTypeId(), "none");
            case InvalidNullException _ -> "must not be null";
            case MismatchedInputException _ when message.startsWith("Missing required") -> "required key is missing";
            case InvalidFormatException e ->
                "must be " + describeType(e.getTargetType()) + ", got " + Json.toText(e.getValue());
            case MismatchedInputException e
            when e.getTargetType() != null -> "must be " + describeType(e.getTargetType());
            case ValueInstantiationException e
            when e.getCause() instanceof RuntimeException cause -> String.valueOf(cause.getMessage());
            case JsonMappingException _ -> message;
            case JsonEOFException _ -> "invalid JSON: unexpected end of input";
            // Jackson appends hints about its own settings and source locations.
            default ->
                "invalid JSON: "
                        + message.replaceAll(
                                ", from `[^`]*`|: enable `.*| \\((for \\w+ starting|not recognized as).*", "");
        };
    }

    private static String describeSubtypes(Class<?> baseType) {
        return baseType.getAnnotation(JsonTypeInfo.class).property() + ": must be one of "
                + Arrays.stream(baseType.getAnnotation(JsonSubTypes.class).value())
                        .map(JsonSubTypes.Type::name)
                        .toList();
    }

    private static String describeType(Class<?> type) {
        if (type.isEnum()) {
            return "one of " + Arrays.toString(type.getEnumConstants()).toLowerCase(Locale.ROOT);
        }
        if (type.isArray() || Collection.class.isAssignableFrom(type)) {
            return "an array";
        }
        return switch (type.getSimpleName()) {
            case "int", "Integer", "long", "Long" -> "a whole number";
            case "double", "Double" -> "a number";
            case "boolean", "Boolean" -> "true or false";
            case "String" -> "a string";
            default -> "an object";
        };
    }

    private static String formatPath(JsonMappingException error) {
        StringBuilder path = new StringBuilder();
        for (JsonMappingException.Reference reference : error.getPath()) {
            if (reference.getFieldName() == null) {
                path.append('[').append(reference.getIndex()).append(']');
            } else {
                path.append(path.isEmpty() ? "" : ".").append(reference.getFieldName());
            }
        }
        return path.toString();
    }
}
