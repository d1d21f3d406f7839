# The end of many guests' lease made the watchdog kill all tasks

Found by a model that tested the executors from outside. It remained after [the first fix](bug-lease-end-during-launch-kills-all-tasks.md).

## Symptom

60 guests restarted just as their lease ended, and the node's own task got SIGKILL. On 4 cores that happened in the second round.

## Cause

For a launched command, `kill` only woke that command's thread, which then sent the signal and removed the deadline. All 60 threads had to run within 150 ms,
while 60 launches [starved the node](bug-tasks-starve-their-node.md).

## Fix

`CommandProcess.kill` sends SIGKILL itself, so the worker removes each deadline in the same call. The same holds for a model server. Launches also have a lower priority now.

## Test

`KillDuringLaunchTest.killDoesNotWaitForTheThreadOfTheProcess`.

## Cost

Three signals for each killed task on the event loop.
