# A refused request had stopped and restarted its task

**Found by** two models that checked their records of clients' requests against the promises.

**How it showed.** An offload or a `PUT` began to stop its task, and was then refused. The task restarted cold at its source, although `refused` says that nothing has changed. Each of these caused it:

- The link to the task's host was cut for 1.5 s.
- The origin failed over, and the repeated request found no site.
- The winner's hold expired during an outage of the origin.
- The origin's leader was paused for 1.4 s.

**Cause.** A move without a preparation stops its task before the decision, and the origin kept the right to refuse until the start. A new leader did not even know of the stop.

**What failed.** The first attempt delayed every stop until the winner had committed, as for [tasks that could not restart](bug-refused-offload-moves-task.md).
`ScaleTest` counted 6.5 messages per request against its bound of 4.5, updates were answered `started: false` with no fault, and 19 protocol tests failed.

**Fix.** The stop need not wait, since the winner's durable award already allows the answer `started: false`. So once the origin has asked for the stop, a fault no longer refuses the request, and the move is owed.

- The task's record gets the winner and the request (`undecided_move`) in the transaction that asks for the stop. A new leader decides that move, and continues as after a slow stop.
- A silent host or a pause of the leader no longer prevents the decision.
- A winner that is lost after the stop has begun gives `delay: fault`.

**Tests.** `OrphanedHoldTest`: six cases fail without the fix. A test of `ExecutorLimitTest` had expected the refusal for a silent host, and now expects that the task moves once, to its answered site.

**Cost.** Each requested move without a preparation writes its task's record once more, and its suspend waits for that commit. No message between sites is added.
A request for a task whose host has just been cut off is now placed, and its winner keeps the capacity until the host answers or its lease is over.

**Limits.** A new leader needs ledger format 5, and ignores the field after a restore. A request is still refused after the stop if its task ends, or if the final state is too large for a winner of release 0.2.0.

## Open: a task without a source

A model that tested the fix from outside still got a refusal after a restart of the whole origin, for 4 of 31 requests, against 12 of 12 before. If the host has given the task up, it reaches its winner without a `source`,
which `Origin.handleGone` takes for a task that has not stopped. Never refusing there should fix it, but that is not tested, and not built.
`OrphanedHoldTest.updateThatHasStoppedItsTaskIsNotRefusedAfterARestartOfTheWholeOrigin` is expected to fail.
