# Checkpoints of up to 1 MiB

## The problem

A state over 4,096 bytes was dropped, so a chat lost its history at each move. The limit could not simply be raised: a log entry has 256 KiB, a
snapshot holds every row, and a state would wait in the same connection as bids and lease renewals.

Before the change, 8 of the first 11 cases of `LargeCheckpointTest` failed, every one with more than 4,096 bytes: the leader rejected the worker's status.
`WorkerTest` also showed a skipped periodic checkpoint. A status change took it, and the heartbeat of the same step replaced that unsent status. Now only a heartbeat takes it.

## Decisions

These were argued, not measured, unless they have numbers.

| Question | Chosen | Rejected |
|---|---|---|
| What waits for a blob? | One status or confirm. A running task's status passes at once without its blob | The whole frame, which also renews leases |
| Where is the queue? | At the leader, 16 copies at a time. Each task has one entry, which a newer blob replaces in its turn | A queue of blobs. Under overload each would be deleted at its source before its turn, and no task would store any |
| Where does a worker keep a blob until it is copied? | On its disk, like any other | In memory, which needs acknowledgements or several versions for each task |
| Two disks or three? | Two are required, and the third gets 1 s while its node reports | Two alone: a backup of the third voter would often name a blob that it lacks |
| When is a file deleted? | The node asks, and the leader answers after its earlier records have committed | A retention time. A record can commit any time after its blob was stored, such as after a power loss of the site |
| When is a blob lost? | Every live voter has asked every node. A silent one gets 60 s | The leader's word alone, which is wrong if only its own connections fail |
| How does a move avoid release 0.2.0? | A new field in the announced task, which that release declines | A filter in the selection of bidders. It would save a round in a mixed city, and be a second rule |
| An origin of 0.2.0 | The host never reports such a task as suspended | Reporting it: the origin would ignore the blob and place the task with no state |
| How does "too large" reach the origin? | As one fixed `checkpoint_error`, which release 0.2.0 passes on too | A flag in four messages and rows |
| The rate | A site policy, by default half of the declared uplink | A constant, our first version: 900 Mbit/s would fill a smaller uplink |

We ran a site of this release against a real one of 0.2.0, with a state that was large from the start or only at the stop, and with either site as the origin.
All four moves were refused. The two tasks that had been stopped resumed with all 1,048,576 bytes.

## Real processes

Two sites of six nodes on one host, with uplinks of 2,000 Mbit/s. 300 Python tasks, 50 to a node, each print 1 MiB every 3.5 s. All are offloaded at once, and run
for 20 s. Then the host site is killed. Nodes and tasks had 12 cores of an AMD EPYC, which other work also used (load average 38 to 65 of 32), so the times are pessimistic and noisy.

| Version | Placed, of 300 | All ready after | Promoted at the origin's voters | Their resident memory | p99 of a quorum read | Work lost with the site, median and maximum |
|---|---|---|---|---|---|---|
| A 32 MiB cache on the heap | 0 | | | Heaps up to 1.5 GiB | | |
| No cache | 220; 211 | not measured; 9.6 s | not measured; 40 to 48 MiB/s | 339 to 1,866 MiB | 104; 77 ms | not measured; 3.8 and 8.8 s |
| Reused buffers too | 275; 300; 282 | 9.0; 9.0; 9.6 s | 8 to 11 MiB/s | 256 to 348 MiB | 23; 14; 16 ms | 4.0 to 4.4 and 8.9 to 9.1 s |

Every answer took under 2 s, and the refusals were `deadline_exceeded` or `overloaded`. In the four runs with a working check, every placed task continued from its last state.
The lost work includes the task's own 3.5 s between reports. A voter had about two files for each task, and used 0.4 to 0.9 cores.

**Garbage.** A node's young collection promotes whatever is live, and a blob in transfer is. In the first row the collections took 50 to 80 ms each, back to back, during the burst.
Removing the cache was not enough. Reusing the transfer buffers cut the promotion to what the node's own tasks print.

**SHA-256.** Nodes use only the C1 compiler, which has no intrinsic for it: 12.2 to 12.9 ms for 1 MiB, against 0.9 ms with C2. The first version hashed a blob at each copy and read.
Those now check a CRC-32C, and the digest is computed where the blob is made and checked before a task gets it. In one run of each on three nodes a site, the origin's voters
went from 0.52 to 0.74 cores to 0.23 to 0.40.

**What still fails.** In those two runs, one node had 200 tasks that each printed 1 MiB every second. It reached 1.4 to 1.9 GiB and paused for long enough to lose its lease, and 45 and 214
tasks restarted. That was before the last two changes, and we did not repeat it. Each printed line is still new garbage in the executor, and a node with 50 such tasks still has
collections of up to 365 ms. That is the likely cause of the refusals in the last row.

## Simulation

Even seeds give tasks periodic checkpoints, and `CheckpointCheck` compares the state that each execution starts from with what the one before had. In seeds 4,001 to 8,000 nothing failed.
1,034 of them had a planned move with a blob, 83 a crash that the 10 s rule applied to, and each of the ten new fault points had 12 to 26 crashes.

| Seeded bug | First failing seeds |
|---|---|
| A stop is reported before its blob is stored | 4, 18, 26 |
| A periodic blob only once a minute | 302, 370, 618 |
| A blob is not synced | 208, 354, 488 |

The check excuses a loss after a fault of the task's own machine, of a link, or of several machines, since the only copy may be behind it. It never excuses a start from an older state than the origin had stored.
A review narrowed that to the task's host and origin, and took out graceful shutdowns, link changes and replays. A restart that kills a node which is still shutting down counts as a crash.

The run record's checker gained one exception. A task that has had a large checkpoint may be answered as `preparing` without a fault or a slow stop. Seed 304 showed why: 1 MiB over a small uplink takes more than a second.

A protocol test found that a task at its origin was announced without the new field, since its periodic checkpoints are only in its reservation.
