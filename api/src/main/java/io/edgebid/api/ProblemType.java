package io.edgebid.api;

import java.util.Locale;

/** The API's errors. A constant's name determines its type URI, so renaming one breaks clients. */
public enum ProblemType {
    INVALID_REQUEST(400, "Invalid request"),
    UNAUTHORIZED(401, "Missing or invalid bearer token"),
    FORBIDDEN(403, "The token's role is too low"),
    ROUTE_NOT_FOUND(404, "Route not found"),
    TASK_NOT_FOUND(404, "Task not found"),
    METHOD_NOT_ALLOWED(405, "Method not allowed"),
    REQUEST_TIMEOUT(408, "Request timeout"),
    TASK_EXISTS(409, "Task already exists"),
    RECOVERY_REFUSED(409, "Recovery refused"),
    PRECONDITION_FAILED(412, "The task does not match If-Match"),
    BODY_TOO_LARGE(413, "Request body too large"),
    IDEMPOTENCY_KEY_REUSED(422, "Idempotency key reused for a different request"),
    TOO_MANY_REQUESTS(429, "Too many pipelined requests"),
    INTERNAL_ERROR(500, "Internal error"),
    UNAVAILABLE(503, "Site unavailable"),
    TOO_MANY_CONNECTIONS(503, "Too many connections");

    private final int status;
    private final String title;

    ProblemType(int status, String title) {
        this.status = status;
        this.title = title;
    }

    public String getUri() {
        return "urn:edgebid:problem:" + name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    public Problem createProblem(String detail) {
        return new Problem(getUri(), title, status, detail, status >= 500 ? Outcome.UNKNOWN : null);
    }
}
