# A restored witness renewed a lease that it had revoked

Found by a model that reproduced the project's known limits on real processes.

## Symptom

With the link between origin and host cut, a restore of the witness restarted the task at the host, beside its new execution, for as long as the cut lasted.

## Cause

A witness granted every generation that it had no revocation for, and the backup was older than the revocation.

## Fix

Envelopes carry the sender's history id, which a restore or forced recovery raises. An origin that hears a new one confirms each unrevoked generation to that witness, after
a check of its own leadership. The witness stores that, and grants nothing else.

Using the table of revocations for this failed on paper: a delayed revocation of an older generation would pass for a confirmation of the forgotten one.
Requiring a confirmation of every witness would also cover a site that starts again with only empty disks, but an origin that fails right after a placement would then lose the task. [A later fix](bug-unmarked-rollback.md) covers that case, and replaces the confirmation by a nonce.

## Test

`WitnessRepairTest.restoredWitnessRenewsNoLeaseThatItHadRevoked`. `restoredWitnessRenewsAConfirmedLeaseThroughItsOwnFailover` checks for the false positive.

## Cost

A restored site is no witness for an origin that has been down since, or that runs release 0.4.0. The simulator cannot run that release, so this is by reading: its grants carry no nonce, and nothing else that it sends
shows a witness that a lease was unrevoked after the restore. The host could derive that from the order of two messages, but only by probing its witnesses, and that code would serve only old origins.
The upgrade of the origin ends it.
