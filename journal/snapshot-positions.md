# Snapshot positions and MicroRaft's ring buffer

## Problem

A site stopped committing for good after this: an early (size-triggered) snapshot at index 1,952, an isolated follower, a
new term, commits past the periodic snapshot at 2,048, and a crash of the other follower.

`RaftNodeImpl.findHighestLogIndexToTruncateUntilSnapshotIndex` keeps up to a tenth of the interval (204 entries) before a
snapshot, and `RaftLog.truncateLogEntriesUntil` sets the ring buffer's head to that index without comparing it with the
current head. If the previous snapshot is closer than that and kept nothing (all followers were current, or it was
installed), the head moves back onto slots that are null. The leader then believes that it has those entries, throws
while it builds each append for the lagging follower, catches the exception, and never sends the snapshot instead.

The adapter already kept an early snapshot 205 entries after the previous one, but not before the next one. No random
seed found that: early snapshots needed 4 MiB of entries, and the seeds write about 300 bytes each. The city simulation's
"snapshot transfer" coverage was met by the snapshot at index 1, with which every group starts.

## Options

| Option | Verdict |
|---|---|
| Also skip early snapshots within 204 entries before a periodic one | Fixes the example. It holds only while every node of a site has the same interval, since a follower installs snapshots at its leader's positions. The two gaps let 408 entries of 256 KiB (102 MiB) accumulate |
| Turn periodic snapshots off with a huge interval | The ring buffer's capacity and the retained tenth grow with it |
| Put a patched `RaftLog` on the class path | A fork that depends on class path order |
| **Put the head back after each snapshot** | Holds for any two positions, and both gaps go. Needs a `VarHandle` for one private field; a MicroRaft without it fails at the first group's start |

The same method has a second defect, which only the last option reaches. To install a snapshot it clears one slot for
each index between the log's head and the snapshot. A learner starts at index 0, and a busy group passes 10^9 entries in five
months (at 80 commits a second); a malformed index of 2^50 blocked the event loop until the test's timeout. The buffer is now
emptied and positioned first.

## Evidence

| Test | Old rule | Head put back |
|---|---|---|
| `SnapshotPositionTest`: an early snapshot at each index from 3 to 63, interval 64 | No commit for 59 to 63 | All pass |
| `SiteLogFaultTest`, with the byte threshold drawn from the seed | 3 of 1,000 seeds fail | 0 of 3,100 |
