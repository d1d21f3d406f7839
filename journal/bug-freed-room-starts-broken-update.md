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

Where only the failed version fits, it starts about 1 s later, and the task's history has two more refusals.

## The same under steady turnover

Found by a model that tested that fix from outside. With ten tasks ending a second, 11 and 13 of 40 pending tasks started the broken model.

**Cause.** A trial gives its room back, so one freed slot was a win for every task. One task's recovery took the slot, and the others' refusals counted as proof that their old version does not fit.
Two questions at different times cannot prove that, however often they are repeated.

**Fix.** The announcement of the failed version carries the old one (`preferred_spec`), and a site tests both at the same instant. It declines if it would admit the old one, which takes that room at its next try.
The origin tests its own room likewise. It leaves the field out for a site beyond the old version's latency limit, or neither version would start there.
The trials stay: room for a larger old version may be freed in parts.

Asking the winner for the old version after releasing the hold was not built: another task can take the room in between, which is the same race.

**Tests.** `OwedUpdateTest.roomThatIsFreedSteadilyRestartsTheOldVersion` fails without it, at the origin and at another site. `versionThatFailedToPrepareStartsAtASiteThatIsTooFarForTheOldOne` covers the false positive.

**Cost.** Such a decline shows in the task's history as `claimed`, or at the origin as `task_busy`. A site of release 0.4.0 ignores the field, so only the trials protect the old version there.
