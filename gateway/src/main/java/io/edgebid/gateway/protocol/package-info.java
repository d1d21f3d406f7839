/** What a gateway and the {@code openai} adapter exchange, and the transport code that both use. */
package io.edgebid.gateway.protocol;
