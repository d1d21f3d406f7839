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

## After a restart of all voters

The age of each row on their disks is then unknown, so its 10 minutes start again, and a submission was refused for up to 20. No monotonic clock spans that restart.
A periodic record of the elapsed time would have cost commits at an idle site, and still lost the downtime.

The task's last event has a wall clock, though. A submission now takes the id of an ended task from before such a restart, as `PUT` does, once that event is 10 minutes old.
A refusal does not count: a model that tested the fix saw one take a freed id again.
The rows themselves still expire by the monotonic clock: a wall clock that was set forward must not expire a key, which would be executed twice.

## Test

`SnapshotRetentionTest`, which also checks that the id stays in use before that time, and that a wall clock alone frees none.

## Cost

A few bytes in each snapshot chunk. A submission with the id of such a task scans the events, as a request for its history does.
If a site restarts with a wall clock that is ahead, the ids of its ended tasks are free that much earlier. With one that is behind, they are refused as before.
