# A restart kept an ended task's id in use

Found by a model that read the ledger's code, and reproduced by another.

## Symptom

After a rolling restart at second 300, a submission of an id that had ended 11 minutes earlier got 409. `PUT` reuses such an id at any time.

## Cause

A snapshot's row ages count up to its last record. The time from then until a replica installed it was lost, so rows stayed up to twice as long.
The entries that a restarted site had recovered were dated anew by each node that joined later.

## Fix

Each chunk of a snapshot is sent with the time since the snapshot was taken, and the replica dates the snapshot's rows and recovered entries from then. A delay or a sender of 0.4.0 only makes rows look younger.

Rejected: dating the snapshot by the first entry after it. A paused sender dates entries too late, so rows could look older than they are, and a key that expires early is executed twice.

## What stays open

If all voters restart at once, the age of each row on their disks is unknown, so its 10 minutes start again, less its age in the last snapshot. No monotonic clock spans that restart, and a wall clock
that was set forward would expire keys early. A periodic record of the elapsed time would save all but the downtime, at the price of commits at an idle site; it was not built.
It would shorten the refusal and not end it: after a power cut of 5 s and one of 10 minutes the disks are the same, and the first must still refuse the id.

## Test

`SnapshotRetentionTest`. Its case with a restart of the site is expected to fail.

## Cost

A few bytes in each snapshot chunk.
