# A voter with a slow disk counted as fault tolerance

Found by a model that tested the operator's tools from outside.

## Symptom

With syncs of 1.5 s on one voter, `TOLERANCE` was 1 and `city status` showed every machine ready. An operator may then restart or remove another voter, which stops the site. At 800 ms a restart killed its tasks.

## Cause

The leader counted the voters that answer heartbeats, and readiness ignored the disk. The removal check counts ready voters.

## Fix

Each replication message says whether its sender's latest sync took over 0.6 s, and the leader counts no such voter, nor itself. One of three voters whose latest sync took over 0.9 s, with which no quorum commits, fails `/readyz` with `slow_disk`.
The higher limit keeps a site ready that is slow on all disks, but works.

An idle site writes nothing, so a disk that had healed would have stayed slow. After such a sync the node appends an empty record: at once the first time, then every 5 s. Letting the mark expire instead would show 1 again beside a disk that is still slow.

## Test

`StalledFollowerTest.voterWithASlowDiskGivesNoFailureTolerance`. Two more tests there check that the tolerance returns, and that a restart beside syncs of 590 ms stops no task.

## Cost and limits

The probes, on a disk that is slow. A disk that turns slow in an idle site shows only at the next write.
