# Thousands of moves at once from one origin

## Problem

An origin's leader [needed 170 µs for a move](one-limiter.md#one-origin-at-once), where 8,000 moves in 800 ms allow 90. Its profile is flat, except that it applied each record twice: 15% of its event loop.

## The committed ledger

A leader has two ledgers: the controller's, which is ahead, and the committed one. Only a snapshot and a new leadership read the second.

| Option | Verdict |
|---|---|
| Drop it on the leader, and take snapshots from the controller's | Argued only. A deposed leader would have to rebuild it from its log, and a mistake there loses data |
| Defer it as followers do, in slices on the event loop | It helps a burst of one second, and none that lasts |
| **Every voter applies batches of 64 KiB on a background thread** | Chosen. It replaces the followers' slices, behind which their acknowledgements waited. Beyond 512 KiB the event loop helps |

The run record needs each change of capacity before the messages that depend on it. A leader now takes those from the controller's ledger, and reports them at the commit.

## Each change

| Change | Gain by itself |
|---|---|
| The committed ledger on another thread | It had 15% of the event loop's samples in a dense burst |
| The fastest level of compression for stored answers | 2.5% of the samples before, and 1.5% after, in different profiles |
| No validation of the frames that a leader sends itself | Up to 2% of the samples, and more in a shed. Not measured afterwards |
| [No thread hand-offs unless a node is busy](thread-handoffs.md) | 7 ms of a single request. A saturated origin keeps them |
| The window of evictions is refilled every 20 ms, and not at each tick | On virtual time, 3,500 tasks leave within 250 ms, where seven ticks were needed |

The table below times them only together, and with other changes of the same days.

## Results

Six sites of three processes, 10 to 18 ms apart, on 32 quiet cores of a virtual machine (AMD EPYC), with C2 and an AOT cache, tmpfs, and simulated tasks without state. An HTTP/2 client sent all offloads at once,
through the origin's three nodes. The leader's process also ran a third of the origin's tasks. The two builds alternated, with a new city each time, and each city took the bursts in this order.

| | 0ec5e61a | d6d8dd00 |
|---|---|---|
| The first burst, 1,500: wait p99, ms | 276, 289, 254 | 244, 242, 230 |
| Its busiest thread, ms | 190, 210, 160 | 160, 140, 140 |
| 8,000: placed | 7,216, 8,000, 8,000 | 8,000 each time |
| Wait p99, ms | 1,251, 1,075, 962 | 984, 960, 1,042 |
| Its busiest thread, ms | 1,180, 1,020, 860 | 860, 880, 950 |
| 1,500 again: wait p99, ms | 283, 314, 214 | 242, 236, 277 |
| 15,000: placed; the rest were refused as `overloaded` | 8,454, 2,777, 8,848 | 7,192, 9,675, 7,634 |
| 5,000 over the watermark: until the last was ready, s | 1.43, 1.81, 1.40 | 1.16, 1.04, 1.03 |

Only the first burst and the watermark gained more than the runs differ.

`tools/measure/measure-offload-cpu` ran for 0.5.0 and 249fa42c at the same time, on six cores each of a busy host, which they swapped. The leader's process took 775, 752 and 798 µs for an offload then, and takes 782, 768 and 774 now.
[The earlier pairs](reconciler.md), on a quieter host, had 20% between them.

## The targets

2ce41485 ran three times on 32 quiet cores, with the options of an installed node, which [has C1](default-compiler.md). The bursts are those above, without the second one of 1,500. The figures with C2 are repeated from there.
The syncs' rows have three sites of six voters on 12 cores, and two bursts of 300 offloads in 5 s for each run. The idle rows are `tools/measure/measure-idle-leader` on 10 cores. Both had a smaller heap and, the latter, a shorter warm-up.

| Benchmark | Target | Installed, C1 | With C2 | What stands in the way |
|---|---|---|---|---|
| 1,500 offloads at once: p99, ms | 200 | **424, 357, 347** | **244, 242, 230** | The event loop works for 250 to 310 ms of it, or 140 to 160 with C2. The round trips take up to 36 |
| 8,000 at once: placed | All | **7,555, 7,278, 7,203** | All | One thread, at 144 to 162 µs a move, or 108 to 119 with C2, where 90 are allowed |
| Their p99, ms | 800 | **1,358, 1,181, 1,272** | **984, 960, 1,042** | The same |
| 15,000 at once: `unknown` | 0 | 0, 0, 0 | 0, 0, 0 | Met. But C1 placed only 1,866, 6,183 and 2,476 |
| Syncs of 10 ms: p99, ms | 100 | 81 to 86 | | Met |
| Syncs of 40 ms | 270 | 215 to 233 | | Met |
| 5,000 over the watermark, s | 2 | 1.58, 1.15, 1.21 | 1.16, 1.04, 1.03 | Met |
| An idle leader with 8,000 tasks, % of a core | 3 | **4.1, 3.7, 3.4** | | See below. With half of them elsewhere: 4.3, 4.0, 3.9 |
| With 2 KiB of state each | 3 | **10.9, 9.8, 8.7** | | [The states' bytes pass through the leader](idle-leader.md#periodic-states). With half elsewhere: 13.8, 13.9, 11.8 |
| [A leader at a tenth of its speed; with syncs of 100 ms](slow-machines.md): the rise of the p99 | 20% | 2 to 8%; 0% | | Met in one simulated run each, of d6d8dd00 |
| `stadium-x10` on separate hosts | 98%, 140 ms | 100%, 121 ms | | Met in [one run](where-the-time-goes.md#the-release-at-full-size), on 80 hosts with grouped voters |

The earlier idle figures, 6.6% and 22 to 28%, are from a busy host, so the difference is not all a gain.

**The event loop's profile is flat, and waits for memory.** Its largest entries are the encoding of log entries, 6%, and the look-ups of a reservation and of a task, 4 and 3%. A move allocates 33 KB, and each of its four steps
meets rows that the thousand other open moves have pushed out of the cache. Encoding on another thread would gain those 6%, and reach neither target. That takes rows of fewer objects, or two threads for the tasks of one origin.

**An idle leader mostly pays for waking up.** One of three voters without any task took 1.4 to 1.7% in the same runs. The origin's also has five followers and eight other workers, and stores 1,100 running times a second.
Storing those more rarely for tasks without a duration might close the rest. We did not build it: they were a tenth of a profile on a busy host, and failure histories and quarantines read them too.

## Open

- After a disk has become much slower, its syncs stop overlapping for about 0.9 s: `OverlapLimit` compares them with the earlier ones, and tries again only after 16. The first 50 offloads of such a burst took up to 319 ms with syncs of 40.
  On a busy host, bursts that each followed such a change had a p99 of 279 to 286 ms, and those with syncs of 10 had 105 to 132.
- Of 15,000 at once, C1 sometimes places a quarter of what it places of 8,000. We take the cost of reading and refusing the others for the cause, and did not trace it.
- An origin whose host was saturated at full size answered nothing for 3 s. Its leader had a third of a core, and its bids arrived over a second late. Its profile is as flat as any other. We did not find which queue held them.
