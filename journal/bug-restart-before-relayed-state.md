# A returning origin restarts tasks before their states have come from a witness

Found by a model that tested saved and relayed states on real processes. An origin was down for 25 s, and its host was then lost. The witness had a thin uplink, and 17 of 32 tasks with 900 KB of state lost up to 30 s without a `checkpoint_error`.

**Cause.** A recovery does not wait for a fetch from a witness, and its new epoch invalidates the state. Only a late result counted as a lost state, and a relayed status had its blob removed before the check.

**Fix.** `StateFetches` lists the blobs that the origin is fetching from a witness or a previous host. `MovePlanner` delays a pending task's recovery while its blob is listed, and the origin
drops a prepared winner instead of cutting over. The wait ends 3 s after the status was last repeated, or once no state of that host has arrived for 20 s. A state that comes later still sets the error.

A fixed timeout for each task was rejected: the last of many states needs as long as all before it. Waiting only for a state that is over 10 s ahead was too, since the relayed state is itself up to 6 s old.

A second model showed the same with the host itself as the source: 18 of 24 pending guests restarted from nothing at the host that had their final states. Its first bid can precede its first status,
so a host now declines the recovery of a task whose state it still keeps, and the origin releases that reservation only after the fetch.

**Tests.** `OriginCopyTest.returningOriginWaitsForTheStatesOfAThinWitness`, and `witnessThatStopsDelivering...` for the bound. `LateStateTest.pendingTaskWaitsFor...` and `hostDoesNotRestartATask...`.

**Cost.** A recovery takes as long as the transfer, or 20 s more if that stalls. A recovery at the task's previous host waits for one lease renewal.

The list is in the leader's memory, which left [a gap at a failover](bug-new-leader-restarts-before-state.md).
