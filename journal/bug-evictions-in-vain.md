# Making room and shedding undid each other

Found by the simulator's random runs, and so far only [slowed by a back-off](self-management.md).

## Symptom

An origin evicted two tasks for a pending one, but the city had room for one of them. Its new host shed it back, and the next try moved it again.

## Cause

A plan checked that each of its tasks had a destination, but not that they had one together.

## Fix

A plan starts only if the load reports have room for all of the origin's own tasks in it. The test is necessary and not sufficient, so with true reports it denies no plan that would succeed.

## What stays open

A plan can still fail in part for what that test does not count: quotas, guests, model servers, or another origin that is faster. The back-off then applies.

A new leader used to forget the back-off, and repeated the moves at once. The task's record now has its failed plans until it is placed. A failure's age is lost in a restart,
so a new leader waits 30 s from its own start, whatever the count. That bounds what a failover can postpone.

| Option | Why not |
|---|---|
| Take no background moves while the task is pending | Tasks would not return, and a neighbor would stay over its watermark, for a task that may never fit |
| Hold room for every eviction before any stops | It needs a protocol among the tasks' origins; not built |

## Tests

`MakeRoomTest.evictsNothingIfTheOtherSitesReportRoomForOnlySome`. `newLeaderDoesNotRepeatEvictionsThatAreShedBack` fails without the stored back-off. `planThatCannotSucceedMovesNoTask` is expected to fail.
The two tests of the back-off now use a hosting cap, since their plans would no longer start.

## Cost

A pending task no longer gains room one eviction at a time, if destinations appear only one at a time. After a failover, a task with a failed plan waits up to 30 s longer for a plan of the same size.

**A regression, found by a model that tested the fix from outside.** If the best tasks could not all leave, nothing moved, although one of them and a smaller one could.
The choice is then repeated, without the tasks for which no room remains. `MakeRoomTest.evictsOtherTasksIfTheFirstChoiceCannotAllLeave` fails without that.
