# A site's shutdown moved its tasks to a site that then killed them

**Found by** a model that tested the operator's tools from outside.

**Symptom.** After SIGTERM to a site of one machine, its task stopped in order and started at a neighbor. It was killed there 3.5 s later, and lost that work without a `checkpoint_error`.
It was a `return` task, or the city had two sites.

**Cause.** No witness renews such a task's lease. The origin placed it all the same, although it was about to exit.

**Fix.** While a shutdown ends every lease within the origin, it neither evicts such a task from its own machines nor places a pending one. The task stops in order and waits for the origin.

**Test.** `OriginShutdownTest`, which also checks that a task with a witness still moves.

**Cost.** Such a task misses those 3.5 s of service. One that already runs at another site is still killed there, which is an inherent limit.

## A late heartbeat ended an evacuation

A model that tested the fix paused one follower for 1 s while the other shut down. The site seemed to lose its quorum, the refusal was final, and the node's tasks were stopped unprepared.
The refusal is now transient until that condition has lasted 1.2 s (`OriginShutdownTest.lateHeartbeatEndsNoEvacuation`). A shutdown that does end the quorum can take that much longer.

## Open: a request during the shutdown

The same model saw that a client's offload still moves such a task (`offloadDuringAShutdownMovesNoTaskToASiteThatKillsIt`, expected to fail). No fix was built.
A refusal there needs the same care about late heartbeats, and would not cover a move that was decided just before the signal.
