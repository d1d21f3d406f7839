# Each accepted peer connection leaked its handshake's buffers

**Found by** a model that saw Netty's leak report in the log of the node's tests.

**Cause.** A peer connection never released its input, since the transport reads into one unreleasable buffer. The handshake pacer passes on pooled copies instead.
So each accepted connection, authenticated or not, leaked the bytes of its handshake in direct memory.

**Fix.** The connection releases its input.

**Test.** `PeerRejectionTest.connectionReleasesTheInputOfAHandshake`.

**Cost.** None.
