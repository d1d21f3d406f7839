# The Java client's request arrived after its call had failed

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** A cancel for a paused node failed at 1.98 s, before its connection was ready. The task was cancelled elsewhere, and its id was placed again. The node resumed
at 2.7 s, and the client's cancel ended the new task: 3 of 3 times.

**Cause.** Attempts stay open for 1 s past the deadline, to keep their connections. One that had not been written yet was written then, with its age capped at 1.98 s.

**Fix.** An attempt asks its call for the request just before the write, and gets none if the call has failed or is past its timeout. That also replaces the rule that closed
unsent attempts after a 4xx. Cancelling them at the deadline was rejected: a pause of the client can put the write before the timer.

**Test.** `Http2SessionTest.sendsNoAttemptThatGetsItsConnectionAfterItsCallHasFailed`.

## The same through the kernel

The same model cut an idle client's link for 3.1 s. The client closed its silent connection in order, so its kernel went on retransmitting the cancel, and delivered it after the cut.

The client's sockets now have `SO_LINGER` 0, so a close or the end of the process discards what is undelivered. A failed call that changes something closes its silent connections at once, not after 1 s.
`Http2SessionTest.resetsASilentConnectionAsSoonAsItsCancelFails` fails without either.

**What stays.** Another client's request can still arrive that late. Without a send time, a node cannot tell it from a new one. With one, 3 s after 150 s of idleness are within
the 2% that two clocks may drift, so rejecting it would also reject every request of a slow clock.
`DelayedCancelTest` shows it with an HTTP/1.1 client that has closed its connection in order, and is expected to fail.
No node can prevent that by itself. A client that has given up and keeps its socket open, as behind a proxy, sends the same bytes and acknowledgements as one whose request is new and who waits.
A close helps only in part. Its FIN can arrive after the cancel has been executed, and a client that half-closes sends one too.
Writing an interim response and waiting for a reset would detect a closed socket, at one more round trip for each cancel. That was not built, since it leaves the open socket.
A client that repeats its cancel with the same idempotency key is safe: the late one is then a duplicate.

**Cost.** A node that is silent from an attempt to its call's deadline loses the connection 1 s earlier, and needs a new handshake.
