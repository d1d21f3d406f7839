# An offload soon after a recall showed a false checkpoint error

**Found by** a model that tested the clients and examples from outside. A task with a large state was offloaded 5 to 10 s after its recall, and got a `checkpoint_dropped` event with no late copy.

**Cause.** `CopyDelays` kept the delay by task id, so the new placement's first blob continued the wait of the previous placement's last.

**Fix.** It is kept by attempt and epoch.

**Test.** `OriginCopyTest.offloadSoonAfterARecallShowsNoError`.
