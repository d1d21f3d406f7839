# A restart of the origin forced every cutover

Found by three models that tested moves, histories and replication from outside.

## Symptom

A rolling restart of the origin stopped a healthy task at another site 30 s into a preparation that had 600 s. A broken update then replaced the working version.

## Cause

A record from a snapshot or a recovered log has no known age, and its cutover deadline counted as passed.

## Fix

Such a timeout starts again. So that it does not start from the full 600 s, the leader stores what is left every 2 s.
The time left in each snapshot would not have been enough: the snapshot's own age is unknown, and so is that of the entries after it.

## Test

`LongPreparationTest.restartOfTheOriginKeepsTheCutoverDeadline`, which bounds the cutover from both sides.

## Cost

One write of the task's record for every 2 s of a preparation. A restart can postpone a deadline by 2 s, plus the time without a leader.
