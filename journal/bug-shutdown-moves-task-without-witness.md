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

## A request during the shutdown

The same model saw that a client's offload still moved such a task. A refusal of the request alone would miss a move that was decided just before the signal.
So the rule sits where a winner is tested, before the source is stopped and again after it: a remote winner is dropped while a shutdown ends the origin's quorum.
A request gets `task_busy`. An acknowledged move stays due, and runs once the origin is back.

The rule had asked whether the shutdown ends the origin's fallback leases too. That was wrong: only a leader renews a remote lease, so the end of the quorum is enough.

**Tests.** `offloadDuringAShutdownMovesNoTaskToASiteThatKillsIt` and `moveThatWasPreparingBeforeAShutdownEndsAtNoSiteThatKillsTheTask`.

**Cost.** A late heartbeat during a shutdown can refuse such an offload as `task_busy`, or make an acknowledged move find its winner again.
