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

## After a downgrade with empty disks

Found by a model that reviewed the fix. Such a downgrade is a real rollback, which the next upgrade detects about 0.1 s after it has raised the format. The guests that were confirmed in between got the group's nonce only with
their worker's next report, and were dropped if the reconciliation came first.

The leader now records the nonce in every guest that it knows to be running as it raises the format. It costs no further write, since their next reports would have done so.
`SecondUpgradeTest` fails without that in three of its five phases of the heartbeat.

## After a long term

A leader also sets a minimum term halfway through the ids of its term, and a restore by release 0.4.0 was then not recognized. Found by a model that reviewed the fix.
The term itself shows it: only a restore or a reconciliation takes a term past 2^32, so a position below that predates one. `RollbackDetectorTest` has the long term before and after the restore.

That leaves a site whose terms already came from the wall clock before the downgrade. It reconciles needlessly, but keeps its running guests as above
(`RollbackDetectorTest.downgradeOfASiteThatWasRestoredBeforeIsNoRollbackAfterALongTerm`, expected to fail). Two comparisons were considered and rejected:

- With the minimum term: a long term raises it above its own term, so a real loss in that term would pass (`lossInALongTermAfterSuchARestoreIsARollback`).
- With the minimum epoch alone: the first restart under this release overwrites it, possibly before the ledger has a format that could keep the old value.

## A loss that was not this bug

A model that tested the fix saw a one-machine site's own tasks lose 3.6 and 6.7 s at the other site in a second upgrade. Its city had two sites and so no witness, and the tasks printed no periodic checkpoint.
Their lease ended while the origin restarted, before any reconciliation. A plain restart without a change of release lost 3.5 and 6.6 s, and the second upgrade with a third site lost nothing (one run each).
No reported state was lost. An origin without a witness cannot be told from one that is cut off, so that stop is an inherent limit, which the upgrade steps now name.
