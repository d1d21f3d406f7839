# A machine that was down during a restore rolled the site back

Found by a model that tested the operator's tools from outside.

## Symptom

It returned with its old disk, and the site continued from that log. Three acknowledged tasks vanished, tokens fell, and `city status` exited with 0.

## Cause

The restore raised terms and task epochs by the clock, but the group's epoch only by one. Any restart of the site after the backup had used that epoch.

## Fix

The high bits of a group's epoch are a history id from the wall clock (`GroupEpochs`). It also replaces the step of 16 of a forced recovery, and tells every replica that entries may be lost.

## Test

`ReconciliationTest.machineThatWasDownDuringARestoreDoesNotRollTheSiteBack`.

## Cost

None beyond the right clock that a restore already needed. `site recover` now needs it too.
