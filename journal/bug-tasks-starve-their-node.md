# A burst of tasks starved its node, which lost their leases

Found by `SlowStopTest` on a busy host. Earlier, 200 tasks that printed 1 MiB a second had cost a node its lease.

## Symptom

While 300 processes printed their last 1 MiB, 273 were killed for a lapsed lease, and 3 lost their state. On 4 cores the test fails every time, also with 200 tasks.

## Cause

I sampled each thread's `schedstat` and logged the safepoints. The event loops ran for under 25 ms a second and waited 600 to 750 ms for a core. Young collections, which have one thread, took up to 900 ms.

1. Each task has its own session, and Linux gives each session the weight of the whole node.
2. Each stopping task's thread read `/proc` every 50 ms: 1.5 to 2 cores for 300 stops.
3. Hundreds of threads parsed output at once, and competed with the collector for the node's share.
4. At half of `stop_timeout_ms` each stop listed every process of the host: over 2 cores.

The `executions` file and the blob copies were suspected. Their threads used under 0.4 cores during the stall, so they are not the cause.

## Fix

Tasks and their wrappers have niceness 10, also as sessions. An unprivileged node can lower only ten sessions a second, so the systemd unit asks for a processor cgroup, in which sessions do not count.
`PollBackoff` limits all polls together to about 500 a second, one thread at a time parses output, and descendants are found through the `children` files.

Niceness 19 alone did not help, since causes 2 to 4 are inside the node. I kept 10, so that other programs of the host do not starve the tasks.

## Test

`ProcessIsolationTest.taskHasALowerPriorityThanItsNode` and `ProcessOutputTest.oneThreadParsesAtATime`. The burst with 200 tasks on 4 cores failed before and passes after (one run each).
With 300, a listing of the tasks still timed out on 4 cores in each of my runs with niceness 19; CI gives the test 8.

## Cost

On a saturated host without the unit, a task gets a ninth of another program's share. With hundreds of stops at once, each end is noticed up to 10% later.

**A regression, found by a model that tested the fix from outside.** Each 8 KiB of a checkpoint waited for a turn of every task that printed short lines.
Beside 100 of them, a final state of 1 MB took over 10 s, and its task was killed. The rest of a long line now has a lock of its own.
`ProcessOutputTest.restOfALargeCheckpointDoesNotWaitForAnotherTasksLog` fails without that.

The same model found that under a user other than root no command's session was lowered: the write for its wrappers had used up the kernel's one write in 100 ms. That write
is now left out there. Every process of the host shares that limit, so `ProcessIsolationTest.unprivilegedNodeLowersOnlyTheSessionOfTheCommand` counts the writes in the command.
It fails without the fix when `theSameHoldsForAnUnprivilegedNode` runs it as another user.
