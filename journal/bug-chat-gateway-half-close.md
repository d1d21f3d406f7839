# The chat gateway ignored a client that had closed its sending direction

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** Such a client, as `nc -N` is, got no byte. Release 0.4.0 answered it.

**Cause.** The fix for [turns whose client has gone](bug-chat-message-fails-camera.md) took the end of input for a disconnection. Its test asserted that.

**Fix.** At the end of input the gateway writes `100 Continue`. Only a client that has gone resets the connection, and that ends the turn.

**Tests.** `examples_test.py` has a half-closed client that gets its reply, which fails without the fix. The earlier test now closes the whole connection, and
checks that the session is free again.

**Cost.** A client that goes away in the middle of a reply, while its session moves, is noticed at the next token.

**A regression, found by reading.** An HTTP/1.0 client took that `100 Continue` for its answer. It no longer gets one, so its departure is noticed only at the reply or the turn's timeout.
`test_gateway_sends_no_interim_response_to_http_1_0` fails without that.
