# The client preferred a silent node to those that had refused a request

**Found by** a model that benchmarked one origin at 4,000 submissions a second over HTTP/1.1 and paused its leader. Another found this cause by reading.

**How it showed.** In one run, 34 of 48,000 calls were late by up to 142 ms. They had tried the paused node again, and waited 0.9 s for their next attempt.

**Cause.** A node is avoided after any failure, a 503 included. When all were avoided, the client took the first from its preferred index, even one that had left a ping unanswered.

**Fix.** Among avoided nodes, a silent one comes last.

**Test.** `NodeSelectorTest.selectsSilentNodeLastWhenAllAreAvoided`. The benchmark was not repeated.

**Cost.** A call tries the other nodes before a silent one that has recovered and has sent nothing yet.

**Open.** A call that every other node has failed still goes to the silent one, and at a saturated site waits 0.9 s there before it retries the others
(`FailureDetectorTest.retriesTheRespondingNodesOfASaturatedSiteWithoutWaitingForTheSilentOne`, expected to fail). Retrying sooner adds load to a saturated site, so it needs measuring under that load.
