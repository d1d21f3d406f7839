# An upgrade after a downgrade was taken for a rollback

Found by a model that tested the operator's tools from outside.

## Symptom

A site was upgraded, restored from its backup under release 0.4.0, and upgraded again. It then answered 503 for 4 s, and dropped its guests, which lost up to 23 s of work without a `checkpoint_error`.

## Causes and fixes

1. The other sites still reported the positions of the first upgrade, and a restore by release 0.4.0 leaves no record of its own. It does raise both the term and the minimum epoch to the wall clock, which nothing else does without a minimum term.
   A position below that epoch predates the restore, so it is no longer a loss.
2. A reconciliation dropped every guest. After a rollback that is reported late, a guest's origin has confirmed it to the current group of voters, so no lost entry concerns it. Such a guest now runs on, and its origin can still stop it.

## Tests

`RollbackDetectorTest.downgradeByARestoreIsNoRollback`, and `RollbackTest.guestThatWasConfirmedAgainSurvivesALateReportOfItsHostsRollback`.

## Cost

None known.
