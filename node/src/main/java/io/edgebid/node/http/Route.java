package io.edgebid.node.http;

import java.util.function.BiConsumer;

/**
 * One method of one path.
 *
 * @param handler either responds exactly once, possibly later, or throws {@link io.edgebid.api.ApiException}
 */
record Route(boolean tokenRequired, int maxBodyBytes, BiConsumer<ApiRequest, Responder> handler) {}
