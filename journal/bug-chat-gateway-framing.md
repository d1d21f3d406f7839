# The chat gateway took half a message, and sent chunks to HTTP/1.0

**Found by** a model that tested the clients and connectors from outside.

| Symptom | Cause | Fix |
|---|---|---|
| A message whose upload broke off entered the session's history | The body's length was not compared with `Content-Length` | 400 |
| An HTTP/1.0 client got chunk sizes in its reply | The reply was always chunked | The end of the connection ends that reply, and a reset marks an incomplete one |

**Tests.** `test_gateway_rejects_an_incomplete_message`, `test_gateway_sends_no_chunks_to_http_1_0` and `test_gateway_resets_an_incomplete_reply_to_http_1_0` in `examples_test.py`
fail without the fixes.

**Cost.** None.

**A regression, found by a model that tested the fix from outside.** If the gateway was stopped during a reply, an HTTP/1.0 client took that reply for complete.
The reset is now armed from the headers to the last byte. `test_gateway_resets_a_reply_to_http_1_0_when_it_is_stopped` fails without that.
