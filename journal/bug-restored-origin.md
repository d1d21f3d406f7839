# A restored origin started a task that still ran elsewhere

Found by models that tested restores from outside.

## Symptom

A task that had moved after the backup ran twice for up to 29 s: while it was slow to stop, while its host was unreachable, or if `site remove` was skipped.

## Cause

The restore revoked only the leases in the backup, and waited a fixed 3.1 s. A forced recovery, which loses entries too, revoked none, and restarted guests that had left.

## Fix

The invariant: an origin starts a new epoch only if each earlier execution was reported stopped, or every grant of its lease is over for good, or an operator has declared its host stopped.

After lost entries any site may be a host. `ForgottenLeases` gives each site a generation that is never granted, so that it stops renewing earlier ones, and waits one lease.
For one silent site, all the others revoke instead. Two silent sites could be a host and its only witness, so the origin waits, and its 503 names them. These are messages that release 0.4.0 understands.
`Reconciler` blocks every start until then, and until the workers run only what the ledger names. A forced recovery takes the same path.

What failed: dropping a guest's reservation at once freed capacity under an execution that still had its lease (random seed 39). A running guest is now released as usual.
My first version also let the waiting origin place tasks, and only withheld its own grant. A model that attacked the fix showed that the witnesses then granted the new lease, for 20 s of overlap.
It now sends no confirm while it waits.
It also ended each lease at once, which killed healthy tasks 3 s into their stop and lost their final states. A host that reports known tasks now keeps its witnesses' grants until it has handed them over.
Delaying a revocation is always safe. Letting those tasks run on was not built: the lost entries may have revoked their lease, so the origin must not grant it again.
Waiting for the hosts to report each stop was not built, since the end of a lease kills a process however slowly it stops.

## What remains

A rollback of whole disks without the mark looks like a restart. Treating every restart as a restore would stop the tasks that an origin's outage must not stop.
A host and its witness that were both removed, and return while still cut off from the origin, have heard of neither the restore nor their removal.
[A later fix](bug-unmarked-rollback.md) covers both.

## Test

`ReconciliationTest`.

## Cost

After a restore or `site recover`, a site serves nothing for about 4.2 s (3.1 s in a city of one site), plus the stops of its tasks at other sites, and without bound while two other sites are unreachable.
`site recover` now restarts the site's tasks at other sites and drops its guests.
