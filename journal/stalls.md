# Stalls of a leader with many tasks

## Problem

One site of 3 processes got 19,000 tasks with ids and models of 256 bytes and 1 KiB of parameters, then 100 short tasks a second, and then all of
its processes were killed and started again. On 7aebb24 the leader stalled for up to 738 ms, changed three times in 46 s, and 8 answers were `unknown`.
It dropped worker commands of 9.7 MB. After the restart the site was not ready within a minute, when we stopped it.

We had expected three causes: snapshots, forced collections and oversized frames. A sampler of long tasks showed two more.

## Snapshots

| Option | Verdict |
|---|---|
| Encode into memory on another thread | The 100 MB of bytes stay in the heap, and young collections copy them with every thread stopped |
| Encode in slices on the loop | Needs a copy of the ledger anyway, and the write still blocks |
| **Capture references to the immutable rows, and serialize a part only when it is written or sent** | No bytes are retained, so the cache of encoded blocks is gone too |

The old file is appended to until the new one has the snapshot and the same appends, so a crash at any step leaves a complete log. Only the last
megabyte, the rename and two syncs are on the loop. `SiteLogFaultTest` delays the background steps by up to 2 s, and crashes nodes between them.
With the write on the loop, `SiteLogTest` loses its leader during a snapshot of 40 MiB. The rule that postponed snapshots on a busy processor is gone.

## Installing a snapshot

It blocked the receiver for 0.6 s, and so its worker and API. MicroRaft installs and acknowledges a snapshot in the task that receives the last chunk.

| Option | Verdict |
|---|---|
| Return from the installation at once, and queue later entries until the ledger is decoded | Not built: every reader of the ledger, an election and the next snapshot would need a waiting state |
| Decode each chunk on arrival | Not built: a first snapshot's chunks end in the middle of a row |
| **Withhold the last chunk, decode and write beside the loop, then deliver it** | To Raft it is a slow network. The results are used only if they are for the very chunks that it installs |

In `SiteLogTest`, with 40 MiB, syncs of 20 ms and an injected decoding time of 4 s, the longest stall fell from 4.2 s to at most 0.1 s.
On 3 real processes and 6 cores, with 15,000 tasks of 1 KiB of parameters, one node was killed and restarted three times with each build, not alternately.
Its slowest answer to `/readyz`, after the first, fell from 453, 608 and 563 ms to 174, 122 and 151. It was ready after 8 to 9 s before, and 8 to 11 s now.
The log files differed, 92 MiB before and 64 now, so part of the gain may be that.

**The first version could starve a node.** If the leader takes snapshots faster than one is prepared, each is superseded before its delivery.
With background work up to 4 s late, 84 of 1,000 seeds of `SiteLogFaultTest` lacked a voter 10 s after the faults. The snapshot after a superseded one is now installed on the loop, and all 1,000 pass.

Still on the loop: that case, a snapshot of under 4 MiB, the rename with two syncs, and the first snapshot at the node that founds a group.
So are the entries that a restarted voter receives before its log is as new as its old file.

## Full collections

A collection takes 35 to 55 ms on an idle node, and 190 to 290 ms with these tasks. `surge` on 7aebb24, 42 processes on 12 cores, one run each:

| Collector | Processor time per node in the burst, ms | p99 wait, ms | Resident, MiB |
|---|---|---|---|
| Serial | 69 | 155 | 138 |
| G1, with one thread of each kind | 90 | 227 | 151 |
| Shenandoah | 106 | 291 | 146 |

So the collector stays. Passing on the leadership before every collection would be simplest, but a takeover at this size blocks the successor for 130 ms and
restarts the open negotiations, and the old thresholds asked for one every 20 to 30 s. For a small idle leader it would replace a harmless pause with
an election. So a heap of up to 256 MiB is collected in place while nobody places tasks, and any other is rare and follows a transfer.
Our first version transferred in the middle of the 19,000 submissions, for growth that was live data; the limit now counts the ledger's rows.
We also tried to predict the pause from the previous one, first in proportion to the heap and then by adding the growth. The first pause is mostly fixed cost,
and took up to 185 ms while 36 nodes started, so both postponed the collections of small heaps: a soak's largest node reached 367 MiB in 11 minutes.
The checks have jitter, since all three voters had paused in the same second.

Young collections grew with the heap, to 136 ms. A young generation of at most 64 MiB bounds them.

## Work on all tasks at once

With the frames fixed, the restart still never ended in one of two runs. When the earlier workers' leases were over, one tick cleared all 19,000
executions, which took 420 to 650 ms. The followers elected another leader before any of it committed, and that one waited 3 s and did the same: ten times in a row.
A tick now clears, restarts and reports at most 1,000 tasks each.

## Frames

| List | Before | Now |
|---|---|---|
| Starts for a worker | Unbounded | 2 MiB. Splitting was not enough: the connection's queue has 8 MiB, and drops Raft's frames too. The existing retry sends the rest |
| A worker's statuses | Unbounded | Several reports. The lease is released only by a heartbeat in one part, so no final checkpoint is overtaken |
| A lease renewal | 4,096 statuses of any size | Successive renewals list ranges of attempts, and the origin audits only the range |
| An envelope | 512 messages of any size | Also split by size |
| A page of tasks; the holds | 2,000; 20,000 | End at 3 MiB, and say so |
| A snapshot chunk | 512 KiB | The same, now of whole rows |

The limit for a list is 3 MiB rather than less, since a connection to another site queues only 1 MiB behind its first frame: smaller parts would lose what one frame carried before.
The simulated network now rejects an oversized frame, so every simulation checks the limit. Without the limits, `FrameSizeTest` fails on a command and a report of 5.6 MB.

## Result

The same load on 6 cores of a shared machine, one run of each build:

| | 7aebb24 | Now |
|---|---|---|
| Longest stall of the leader, ms | 738 | 134 |
| Longest wait, ms; `unknown` answers | 1,902; 8 | 236; 0 |
| Leader changes without a fault | 3 | 0 |
| From starting the processes again until all tasks run | Not ready after 60 s | 28 s, with one leader |
| Largest resident size before the restart, MiB | 813 | 755 |

The recovery leaves so much garbage that the nodes reach 1.4 GiB before they collect it. When the leader was then killed, its successor stalled once for 464 ms.

`tools/stress/soak` with 300 tasks per origin passed in 30 minutes with no change of leader. Its largest node had 246 MiB in the middle third and 254 in the last, and
the collections that we read took 84 to 154 ms. About 1% of its offloads were refused as `task_busy`; one that we traced was placed elsewhere by its site's own move.
