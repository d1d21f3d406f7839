# A drain was done while tasks that had been in their restart backoff were loading

Found by a model that read the fix for [tasks that fail during a drain](bug-drain-done-after-failure.md), and reproduced in the simulator.

## Symptom

Eight tasks had just failed when their machine or site was drained. The drain reported no remaining and no loading task while none of them was ready.

## Cause

A drain followed a task from the end of its execution on a draining machine. These executions had ended before the drain.

## Fix

It also follows a confirmed task without an execution that changes its machine, is suspended or is returned to its origin.

## Test

`DrainReadinessTest.drainWaitsForTasksThatWereInTheirRestartBackoff` fails without it, for a machine and for a site.

## Cost

Such a task now blocks the drain as `task_failing` if it keeps failing after it has left.
