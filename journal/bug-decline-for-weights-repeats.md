# A decline for weights kept a negotiation open

**Found by** a model that tested moves from outside.

**How it showed.** An origin asked one site 20 times, refused the task as `deadline_exceeded`, and had no time left to make room.

**Cause.** A load report knows nothing of weights, so it still said that the task fits, and the site stayed worth asking.

**Fix.** A decline for memory or for a quota that the report does not explain stands until a later report shows more free memory. Making every such decline final would refuse a task beside room that was freed a moment later.

**Test.** `ServerPolicyTest.siteWithoutRoomForTheWeightsIsAskedOnceAndTheRefusalSaysSo`.
