# Fencing tokens fell after `site recover` or a rollback of whole disks

Found by a model that reproduced the project's known limits on real processes.

## Symptom

Token 10002 followed 10004 after a forced recovery from a lagging voter, and 20001 followed 20003 after a rollback of a disk image.

## Cause

Only a recognized restore raised the epochs. A restart in place takes the next start count of the stored epoch, which the lost entries had used.

## Fix

A forced recovery raises the minimum epoch to its history id. A rollback cannot be told from a restart, so a leader whose process has heard no earlier one, in any group but the first, raises it from the
wall clock too. A running execution keeps its token. The next one of a task with an older epoch goes through the origin, which resumes it in place under a new epoch.

A guest's start count can still repeat after an unmarked rollback of its host, if its origin has not revoked the lease meanwhile. Raising that needs the origin, which [a later fix](bug-unmarked-rollback.md) now asks after a restart of the whole host.

## Test

`ReconciliationTest.forcedRecoveryRepeatsNoToken` and `tokensRiseThroughARollbackOfEveryDiskWithoutAMark`.

## Cost

After a restart of a whole site, which includes each restart of a site of one node, its tokens have 15 digits.
