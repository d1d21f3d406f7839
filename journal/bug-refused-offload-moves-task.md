# A refused offload could move its task

Found by the simulator's random runs.

## Symptom

A machine's slots were lowered below its use. An offload stopped one of its tasks, and was refused since the host's reply was lost. The task could not restart there, and recovered at another site.

## Cause

A stop before the decision assumes that it can be undone. We had judged this unavoidable without starting the task on a withdrawn slot.

## Fix

A suspend says whether its request may still be refused. A host ignores such a suspend for a task that could not restart on its machine, for its slots, devices, model or process limit.
It replies with `decision_required`. The origin then commits the winner at once. Once that has committed, the request can no longer be refused, and the origin suspends again.
If it loses that winner, it answers `started: false` and owes the move.

**A regression, found by the random runs** (5 of 9,000 seeds, such as 1011456). At first the host did not say why it kept the task running. The origin took that for a slow stop,
waited 1 s, and answered `started: false` with no fault. Committing the winner early did not help by itself: the request stayed open, and so did the chance of a refusal.

An owed or automatic move can still move a task whose offload was refused. That is its own cause, with its own event.

## Tests

`ExecutorLimitTest`: `taskThatCouldNotRestartMovesOnlyToItsAnsweredSiteIfRepliesAreLost`, `taskThatCouldNotRestartHasStartedAtItsWinnerWhenItsOffloadIsAnswered` and `offloadIsNotRefusedOnceItHasStoppedATaskThatCouldNotRestart`.

## Cost

A requested move of such a task takes one more round trip to its host and one to its winner. Its update, or any request under an older ledger format, takes about 1 s longer, and is answered `started: false`. A host of 0.4.0 stops at once, as before, and so does one whose capacity is lowered during the stop.
