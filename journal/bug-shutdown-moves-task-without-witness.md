# A site's shutdown moved its tasks to a site that then killed them

**Found by** a model that tested the operator's tools from outside.

**Symptom.** After SIGTERM to a site of one machine, its task stopped in order and started at a neighbor. It was killed there 3.5 s later, and lost that work without a `checkpoint_error`.
It was a `return` task, or the city had two sites.

**Cause.** No witness renews such a task's lease. The origin placed it all the same, although it was about to exit.

**Fix.** While a shutdown ends every lease within the origin, it neither evicts such a task from its own machines nor places a pending one. The task stops in order and waits for the origin.

**Test.** `OriginShutdownTest`, which also checks that a task with a witness still moves.

**Cost.** Such a task misses those 3.5 s of service. One that already runs at another site is still killed there, which is an inherent limit.
