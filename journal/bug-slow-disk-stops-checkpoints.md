# One stalled or slow disk stopped checkpoints, moves and restarts

Found by a model that tested replication from outside, with a preloaded library that delays or blocks `fsync`. All of it needs states over 4,096 bytes.

| Fault | Result | Cause |
|---|---|---|
| A standby's syncs block for 40 s, and it is then reset | 41 s of work lost, with no `checkpoint_error` | A state was reported only once the worker's own disk had it, and none was taken meanwhile |
| The same machine's tasks are offloaded or recalled | They stop, and run nowhere for the whole stall | The report of the stop waited for that write. A start wrote its state to the disk before it read it back |
| A voter's syncs block | A third of the offloads from healthy machines hang | The voter answered `present`, and its read queued behind three stuck writes. The receiver took each answer for progress |
| A follower's syncs take 300 ms | A healthy machine's crash loses 14 s | Each durable copy kept one of 16 slots for 1 s, waiting for that voter: 16 blobs a second for the site |
| The same | Restarts there take 13 to 22 s | A start's fetch queued behind the voter's backlog of periodic copies |

Reading found two more. One voter's failed fetch dropped the whole copy, and a stalled voter fails every fetch once its queue has 4,096. And only the
leader fetched from other sites, so an idle origin whose leader's disk had stalled copied nothing.

## Fix

A timeout that stops the node, or one that sets `checkpoint_error`, would have made the loss visible. Neither was needed: a checkpoint is safe once two
voters have it, so the worker's disk never added anything.

- The worker's states are served from memory, which already has them (`WorkerStates`). The file is only written so that a replaced state can leave the heap, and not on a slow disk.
- A start takes its state from memory, the disk or the voters, and writes nothing (`StateLoader`). It has its own fetches, and asks the voters if a read takes 300 ms.
- Hashing, reads and writes have separate queues, and background work no longer waits for a thread. A node whose reads are overdue does not answer, so the receiver asks the next source.
- A node reports when its oldest write is 500 ms old. The leader then neither waits for it nor sends it copies while the other voters suffice, and lets another voter fetch from other sites.
- A durable copy frees its slot, and a copy fails only once too few voters are left for it.
- If the voters still store none of a task's states for 6 s, as with two slow disks, it shows a `checkpoint_error` until they do (`StoreDelays`).

`SlowDiskCheckpointTest` shows these, except the voter that blocks fetches: a simulated case of that passed without the fix, and was dropped. `FrozenDiskTest` shows it, by stalling reads.

## Cost

On a slow disk a replaced state stays in the heap for 2 s, up to 1 MiB more for each task. A slow voter gets blobs after their records, so a backup of it may lack some.
