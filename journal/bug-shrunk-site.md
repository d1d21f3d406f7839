# `city init` accepted removals that cost a site its quorum

Found by a model that tested the operator's tools from outside.

## Symptom

After a site shrank from three machines to two, the next restart waited for the deleted one for good. A site's first removal could also delete one of its last two running voters.

## Cause

A voter was removed only after a standby had caught up, and a recovery always waited for the voters of the previous membership too. The check of the remaining machines ran only after an earlier revocation.

## Fix

The leader of a site of two removes a silent voter that the directory lacks. A recovery ignores the previous membership once the latest is known to be committed. Every removal checks the remaining machines.

## Test

`DeadVoterTest.recoversWithoutAVoterThatWasDeletedFromTheSite` and `CityMaintenanceTest.refusesEachRemovalWhileTheOtherMachinesHaveNoQuorum`.

## Cost

Removing or replacing a machine of a site that is not running needs `--force`.
