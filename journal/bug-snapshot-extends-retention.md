# A restart keeps an ended task's id in use (open)

Found by a model that read the ledger's code, and reproduced by another.

## Symptom

After a rolling restart at second 300, a submission of an id that had ended 11 minutes earlier got 409. `PUT` reuses such an id at any time.

## Cause

A snapshot's row ages count up to its last record. The time from then until a replica installs it is lost, so rows stay up to twice as long.

## Considered, not built

The first entry after a snapshot has an age, from which a replica could date the snapshot. But a paused sender dates entries too late, and a sender of 0.4.0
counts ages up to its own start. Either would make rows look older than they are, and a key that expires early is executed twice.
A safe fix sends the snapshot's age with it, which changes the replication protocol. Today's error only keeps answers longer.

## Test

`SnapshotRetentionTest`, which is expected to fail.
