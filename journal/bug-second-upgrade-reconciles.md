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

## What remains

A model that reviewed the fix found two more ways to the same symptom. Each has a test that is expected to fail, and no fix was built.

- A leader also sets a minimum term halfway through the ids of its term, and the restore is then not recognized. Accepting that ledger would weaken the detection of a real rollback,
  since the old format does not say who set the value (`RollbackDetectorTest.downgradeByARestoreIsNoRollbackAfterALongTerm`).
- A downgrade with empty disks is a real rollback, which the next upgrade detects. The guests that were confirmed in between have no nonce, like those of a rolled-back ledger, and are dropped (`SecondUpgradeTest`).

Passing a dropped guest's final state to its origin as a late result would end the loss in both. It needs a mark in the reservation, to tell that stop from a cancel.
