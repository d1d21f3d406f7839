# The completion of an old version ended an acknowledged update

Found by three models that tested the real system from outside.

## Symptom

A `PUT` raised `duration_s` from 8 to 3600 and was answered `placed`. The task completed after 8 s, while the new version was preparing.
After a cut, a stale owner's late completion ended a new version that was already ready.

## Cause

A completion named only the task and an epoch, and the origin ended the task for any epoch of it.

## Fix

The record has the first epoch of its spec, and earlier epochs complete nothing. If the current version completes while another is owed, the origin takes the task
back with its checkpoint, unless no running time is left. A completion drops a final state that is a blob, so the origin also forces the cutover 1 s before a
duration that the update extends. That alone would not do: an owed update may have no winner.

## Test

`UpdateCompletionTest`, and random short durations in `UpdatePropertyTest`.

## Cost

Ledger format 5. Such a forced cutover leaves the task without results for the rest of its preparation. A version that completes by its own exit during an update is followed by the new one,
from its last checkpoint. If an update has no winner at the old duration, a state of over 4 KiB continues from its last periodic checkpoint.
