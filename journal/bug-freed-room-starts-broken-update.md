# Freed room started a broken version in place of the working one

Found by a model that tested the fix for [an update that never got its turn](bug-owed-update-never-started.md) from outside.

## Symptom

Twelve pending tasks were owed a version that had failed to prepare. As other tasks ended, 6 to 8 of them started that version, and failed in a loop.

## Cause

After each refused recovery the planner tried the owed version, so new room went to whichever came next. A refusal that was 0.1 s old counted as proof that the old version fits nowhere.

## Fix

Such a version is not tried if it has the same model and asks for nothing less. Otherwise it gives its first two winners back, and starts only if the old version was refused after each (`UpdateTrials`).
Comparing the two specs alone does not suffice: most updates change the model, and the origin does not know every site's commands and weights.

## Test

`OwedUpdateTest.roomThatFitsBothVersionsRestartsTheOldOne`.

## Cost

Where only the failed version fits, it starts about 1 s later, and the task's history has two more refusals. It can still win wrongly if new room reaches it three times in a row, and other tasks take that room from the old version twice.

**Open, found by a model that tested the fix from outside.** With ten tasks ending a second, 11 and 13 of 40 pending tasks started the broken model: a trial gives its room back,
so one freed slot is a win for every task. `OwedUpdateTest.roomThatIsFreedSteadilyRestartsTheOldVersion` is expected to fail. Not yet tried: when the update has a winner,
ask that site for the old version in place of the hold, and start the new one only if it declines.
