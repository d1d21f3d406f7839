# A voter synced on its event loop, and a stalled node did not exit

Found by the model that moved a follower's appends off the loop, by reading.

## Symptom

A disk that stalled just as its node took or installed a snapshot, accepted a fence, founded a group or learned of new voters blocked the worker too, so its tasks restarted elsewhere.
After SIGTERM, a real node with a stalled disk still ran 40 s later.

## Cause

Each of those steps must be durable before the node's next message, and blocking was the simplest way to ensure that. At the exit, the node waited for the append in progress, and then for its threads.

## Fix

`WriteQueue` performs all replication writes in order, beside the loop. A step that used to block now changes the memory at once and holds the node's replication messages until its write is durable,
so other nodes see what they saw before. Taking a snapshot and compacting the log hold nothing: their writes only queue behind the appends.
A shutdown waits 5 s for the log and 5 s for its threads. The kernel releases the data directory's lock only when the last write has ended.

## Test

`StalledSyncTest`.

## Cost

A stalled node keeps the last 64 messages for each held write.

## Open

A site's only voter still syncs on its loop when it becomes leader, since MicroRaft then counts its log as durable. `StalledSyncTest.onlyVoterAnswersInTimeIfItsDiskStallsAtTheStartOfATerm` is expected to fail for that.
MicroRaft runs that flush directly, past the executor, and commits as soon as it returns. So a flush that does not wait would commit a term that a crash can lose, and replacing the task needs a private field. Neither would save a task,
since a term that has not committed grants no lease. A write that the kernel cannot interrupt keeps the process until it ends.

**What was left, found by a model that tested the fix from outside.** A leader still blocked at each snapshot: MicroRaft flushes after the chunks, and the store took
every flush of a leader for a sole voter's election. That flush no longer waits. `StalledSyncTest.leadersStallBeforeASnapshotStopsNoTask` fails without that.

The mark for that flush stays set on a follower whose snapshot transfer is abandoned, as a model noticed. That is harmless: it matters only to a sole voter, and a follower becomes one only as the founder of a new group, which has a new mark.
