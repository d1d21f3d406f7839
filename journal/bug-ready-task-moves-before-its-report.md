# A task was moved unprepared in the first second of its results

**Found by** a model that checked its record of clients' requests against the promises.

**How it showed.** A task became ready at another site than its origin, and a `PUT` or a recall came within 1 s. The task was stopped without a preparation: a defective update replaced it for good, and a recall left it without results for 4 s.

**Cause.** A host reports a guest's first readiness with its next lease renewal, which saves a message for each task. The origin took the status of the start for knowledge that the task was still loading.

**Fix.** The host knows, so it decides. A suspend says if the origin has skipped the preparation for that reason (`unless_ready`). A host whose task is ready keeps it running and replies with its status. The origin then has the same winner prepare it.
Reporting each readiness at once would add a message to every placement, and still leave a window of one trip.

**A regression, found by a model that tested the fix from outside.** If a cut lost that suspend, the origin [decided the move](bug-refused-request-restarts-task.md) after 1 s, and then stopped the task whether it was ready or not.
While the host is silent, that decision now begins a preparation (`updateDuringACutThatHidesTheFirstReadinessIsPrepared`). By reading, a failover of the origin before the host's reply still stops the task unprepared,
and the loss of that winner before it commits can still refuse a request whose task has stopped.

**Tests.** `WorkingSourceTest.moveOfATaskThatHasJustBecomeReadyIsPrepared`. `HandoverTest` had relied on the bug for one offload, which now asks for no preparation.
On real processes, the longest time without results of 10 tasks is now 0.0 s for the defective `PUT`, and 0.1 s for the recall.

**Cost.** Such a request takes one more round trip to the host, and is answered `started: false`. A host of release 0.4.0 stops the task at once, as before.

## Open: an offload or recall during a catch-up

A task that has started from a preparation and is not ready yet is still moved unprepared by an offload or recall (`offloadOfATaskThatIsCatchingUpIsPrepared`, expected to fail).
Preparing every such task [was tried](bug-working-task-moves-unprepared.md). Neither site can tell a catch-up of 0.2 s from a long load after a forced cutover, whose offload was then answered `started: false` with no fault and no results to keep.
