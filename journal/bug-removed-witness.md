# After `site remove`, origin and host disagreed on the witnesses

Found by a model that tested the operator's tools from outside.

## Symptom

Two documented restores and any later link cut ran a task at two sites until the cut healed. So did one cut during one restore.

## Cause

The origin dropped the removed site from its list without a new version, so the host kept asking it. An empty list needed no revocation at all.
Lists of one or two were never refilled, which also left a grown city with one witness. For a removed host, no witness was told to revoke.

## Fix

A removal is an ordinary change of witnesses: a new version, and both lists count until the host has acknowledged it. A short list is refilled once enough sites reply.
The tasks of a removed host restart at once, but its revocation still runs to the end.

Counting a removed witness as having revoked was rejected: it may return with its disks, and a host that is cut off still asks it.
My first version counted a witness that the directory lacks. That is wrong for a leader whose directory is older than the witness, so it now needs the operator's removal too.

## Test

`WitnessRepairTest`, and `OutdatedDirectoryTest.originThatMissedAnAddedWitnessWaitsForIt`. `RestoreTest` now draws link cuts, and allows no overlap with or without the removal.

## Cost

If the host is already unreachable, removing its witness no longer frees its tasks. They wait for the host, for its removal, or for the witness to be [deleted from the inventory](bug-removal-lasted-one-term.md).
