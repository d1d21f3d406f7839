# A refused offload could move its task

Found by the simulator's random runs.

## Symptom

A machine's slots were lowered below its use. An offload stopped one of its tasks, and was refused since the host's reply was lost. The task could not restart there, and recovered at another site.

## Cause

A stop before the decision assumes that it can be undone. We had judged this unavoidable without starting the task on a withdrawn slot.

## Fix

A suspend says whether its request may still be refused. A host ignores such a suspend for a task that could not restart on its machine, for its slots, devices, model or process limit.
The origin takes that for a slow stop: it commits the winner, answers `preparing`, and suspends again.

An owed or automatic move can still move a task whose offload was refused. That is its own cause, with its own event.

## Tests

`ExecutorLimitTest`: `refusedOffloadDoesNotMoveATaskThatCouldNotRestart` and `taskThatCouldNotRestartIsOffloadedOnceThatIsAnswered`.

## Cost

A requested move of such a task takes about 1 s longer, and is answered `started: false`. A host of 0.4.0 stops at once, as before, and so does one whose capacity is lowered during the stop.
