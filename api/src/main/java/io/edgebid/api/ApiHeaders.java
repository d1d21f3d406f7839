package io.edgebid.api;

/** The names of the API's own HTTP headers. */
public final class ApiHeaders {
    public static final String IDEMPOTENCY_KEY = "Idempotency-Key";
    /** Request: milliseconds since the first attempt, so that a retry keeps the original deadline. */
    public static final String REQUEST_AGE_MS = "Edgebid-Request-Age-Ms";
    /** Request, over HTTP/2: the client's monotonic time of sending, from an origin that is fixed for the connection. */
    public static final String SENT_MS = "Edgebid-Sent-Ms";
    /** Response: whether the responding node leads its site. */
    public static final String LEADER = "Edgebid-Leader";

    private ApiHeaders() {}
}
