package io.edgebid.gateway.protocol;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.edgebid.api.json.Json;
import org.jspecify.annotations.Nullable;

/** An error of the OpenAI API, with its HTTP status. */
public record ApiError(
        int status,
        String message,
        @Nullable String param,
        @Nullable String code) {
    public ApiError(int status, String code, String message) {
        this(status, message, null, code);
    }

    public boolean hasServerStatus() {
        return status >= 500;
    }

    public byte[] formatBody() {
        ObjectNode body = JsonNodeFactory.instance.objectNode();
        body.putObject("error")
                .put("message", message)
                .put("type", hasServerStatus() ? "server_error" : "invalid_request_error")
                .put("param", param)
                .put("code", code);
        return Json.toBytes(body);
    }

    public RequestException toException() {
        return new RequestException(this);
    }

    /** Ends a request with an error. */
    public static final class RequestException extends RuntimeException {
        private final transient ApiError error;

        private RequestException(ApiError error) {
            super(error.message(), null, false, false);
            this.error = error;
        }

        public ApiError getError() {
            return error;
        }
    }
}
