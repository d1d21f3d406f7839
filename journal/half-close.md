# Answering a half-closed request

## Problem

`nc` and `socat` close their sending direction after the request. Netty closes the whole connection at the FIN, so the
request ran but its answer was lost.

## Plain TCP

`ALLOW_HALF_CLOSURE`, and the response queue closes the connection once it is empty. A FIN no longer shows that the
client is gone, so an event stream ends at its first failed write, which takes up to two heartbeats.

I expected level-triggered epoll to spin on a half-closed socket that is then reset. It does not: the loop used 0 ms of
CPU in the 600 ms after a reset, with a response still due.

## TLS

That was not enough for an installed city. A FIN alone worked, but a client that half-closes properly sends
`close_notify`, and Netty's OpenSSL engine then closes both directions, as TLS 1.2 required and TLS 1.3 does not.

| Option | Verdict |
|---|---|
| The JDK's engine for the API | Not built: it gives up BoringSSL on the request path for a rare client. |
| Frame all records, and withhold input while a response is due | Not built: it needs a bounded buffer, and changes how pipelining is limited and timed. |
| Withhold only a trailing record of the alert's size (chosen) | Two comparisons per read. |

The first version knew one size, 19 bytes, and failed with a Java client: the JDK pads every record with 16 bytes. Other
padding, and an alert in two reads, were [fixed later](bug-split-close-notify.md).
