# The Java client kept a new connection whose first request might still arrive

**Found by** a model that read the fix for [a request that arrived after its call had failed](bug-client-sends-after-failure.md). It was not reproduced on real nodes.

**Cause.** A failed call reset its connection only if nothing had been read since its attempt began. Over TLS, the node's first settings arrive after that, even if the request is lost.
TCP could then deliver it late, at a node that has no earlier send time with which to date it.

**Fix.** A connection that has had no response is reset too.

**Test.** `Http2SessionTest.closesAConnectionThatHasReceivedOnlySettingsWhenItsCancelFails`.

**Cost.** A node that answers nothing on a new connection by a call's deadline loses that connection, and its other attempts are repeated.

## A response to an earlier request

Found by a model that tested that fix from outside. A proxy delayed a read by 1.2 s and the next cancel by 2.7 s. The read's response kept the connection open, the node took its delay for clock offset, and the failed cancel ended a later task: 5 of 5 times.

**Fix.** The connection now stays only if the node has answered a request or a ping that was written after the failed one, which shows that it has arrived.

**Test.** `Http2SessionTest.closesAConnectionThatHasAnsweredOnlyAnEarlierRequestWhenItsCancelFails`.

**Cost.** A node that is a whole timeout behind with reading a connection loses it, even while it answers earlier requests. That was not measured at a saturated site.
