# A TLS client's close made its expired request look new

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** curl sent a cancel without a key to a paused node, and gave up after 5 s. The task was cancelled elsewhere, and its id was placed again. When the node
resumed, it cancelled the new task: 9 of 9 times, and never without TLS.

**Cause.** A request was dated by the last data on its socket, unless the HTTP layer saw more input behind it. That layer never sees a `close_notify` or a key update,
and its list of HTTP/2 frames lacked `WINDOW_UPDATE`, `SETTINGS` and others. Reading the code showed three more ways to the same mistake:

- `Edgebid-Sent-Ms` was calibrated against that same time, so a connection's first such request looked new too.
- The kernel was asked after the read. A pause between the two gave the time of data that the node had not read.
- A backlog that fills the receive window ends in the client's kernel, and arrives after the pause.

**Fix.** `InputClock` dates the bytes below TLS, and replaces both lists of what may follow a request. In a stall's backlog it passes the socket's last byte on by itself. Only a
request that needs that byte gets the kernel's time, which is now taken before the read. Every other one, and each one of a backlog over 16 KiB, is as old as the stall.

Taking every request of a backlog for old was simpler, but would reject those that arrive in the 200 ms after a pause.

**Test.** `RequestAgeTest`: an alert, a key update, an HTTP/2 frame with and without a send time, and a long backlog. The pause between a read and the query has no test.

**Cost.** After a pause of over 2 s, a few more young requests get 503. HTTP/2 needs a second `TCP_INFO` call for each read.
A request that the network, or a retransmission, delays on its way to the node still counts from its arrival.
