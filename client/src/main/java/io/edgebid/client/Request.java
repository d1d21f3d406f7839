package io.edgebid.client;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.AsciiString;
import java.util.Map;

/** One attempt's request, for either version of HTTP. */
@SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
record Request(HttpMethod method, String target, Map<AsciiString, String> headers, byte[] body) {}
