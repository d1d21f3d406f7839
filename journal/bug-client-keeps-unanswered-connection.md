# The Java client kept a new connection whose first request might still arrive

**Found by** a model that read the fix for [a request that arrived after its call had failed](bug-client-sends-after-failure.md). It was not reproduced on real nodes.

**Cause.** A failed call reset its connection only if nothing had been read since its attempt began. Over TLS, the node's first settings arrive after that, even if the request is lost.
TCP could then deliver it late, at a node that has no earlier send time with which to date it.

**Fix.** A connection that has had no response is reset too.

**Test.** `Http2SessionTest.closesAConnectionThatHasReceivedOnlySettingsWhenItsCancelFails`.

**Cost.** A node that answers nothing on a new connection by a call's deadline loses that connection, and its other attempts are repeated.
