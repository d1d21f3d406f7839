# Syncs beside the event loop, and the cost of a burst

## Problem

A sync blocked the event loop, so a leader's stalled disk delayed entries that both followers had stored. And `herding` must stay under 500 ms at p99,
but prepared moves and the model cache made it slower than release 0.3.0.

## Roofline

The burst's first 0.56 s take about 13 processor-seconds on 360 processes: 4.3 ms a request, idle cost included. Leaders take 7 to 8 of them, and followers 3 to 4.
On 32 cores that is 400 ms, so a p99 of 250 ms needs about a third less work. The profile is flat.

## The first burst

This is what `bench` reports. Each row is one run on a quiet machine of 32 cores (AMD EPYC), unless noted.

| Build | Idle time, s | Wait p50; p99, ms | Also |
|---|---|---|---|
| 0.3.0 | 0 | 386; 558 | |
| Prepared moves, the cache, and a leader's syncs on their own thread | 0 | 597; 700 | |
| The same | 120 | 1,167; 1,658 | 80% placed, 9 violations, camera gap p99 1,318 ms; the driver paused for 130 ms |
| The same, on a shared machine | 90 | 611; 958 | Camera gap p99 630 ms |
| Also the new warm-up, all syncs on the loop, fewer probes, and the three rejected changes marked * | 70 | 487; 640 | 29 to 40% of the cores idle or waiting for I/O |

**The warm-up** never moved a ready task, so a node compiled 48 methods in the burst, mostly of preparations. It now moves a chat and a camera with a cold model.
A node then compiled 4, but in a city of 6 sites with no chat offload. At full size the compiler took 1.0 processor-seconds instead of 1.5.

**The idle cores are unexplained.** Later bursts of that run had 11 to 26%. We suspect the disk that all nodes share. The final build's first burst was not measured here.

## Each change by itself

One city ran a temporary build with switches, and repeated the burst every 6 s in random order. Its code is warm, so these waits are lower than a benchmark's.
Each column is one machine, and each cell the p99 of every burst in ms.

| Variant | First city | Second city, with fewer probes unless noted |
|---|---|---|
| A leader's syncs on their own thread; all probes | 657, 509, 550 | 541, 664, 540, 565 |
| **Fewer probes while commits are paced** | | 447, 682, 487, 413 |
| * That, and no requests for load reports in a burst | 398, 430, 509 | 437, 442, 543, 482 |
| **Syncs on the loop** | 489, 512, 582 | 367, 396, 396, 403 |
| * Requests wait for the next paced commit | 554, 497, 647 | |
| * Commits up to 45 ms apart | 691, 528, 439 | |
| Those two, and fast syncs on the loop | | 385, 430, 401, 342 |
| All three marked * | | 636, 608, 421, 350 |
| All three, and syncs on the loop | | 412, 358, 472, 408 |
| Requests examined every 25 ms | 609, 533, 540 | |
| A bidder shared across batches, for half of its room | 666, 666, 628 | |
| One follower gets entries 30 ms late | 476, 597, 536 | |
| The largest origins' leaders at niceness -5 | 686, 606, 536 | |

Longer batches saved a tenth of the processor time but no wait beyond the noise. Sharing bidders raised second rounds from 8 to 20%.

## Decision

A leader syncs on another thread, unless its commits are paced although its syncs average under 10 ms. Processor time is then short, and two more wake-ups
cost more than the sync. The experiment synced on the loop from a burst's first commit, and this rule only once commits are slow; that difference was not measured.
A follower syncs on the loop while its disk is that fast. So a sudden stall of a fast disk still blocks a follower or a busy leader once. [That rule has since been removed](bug-stalled-follower-blocks-its-node.md).

A follower acknowledges an entry, and a leader counts its own copy, only once it is durable. Withheld acknowledgements end with their term.
Full collections and the installation of a snapshot still block the loop ([stalls](stalls.md)).

## Probes outnumbered the negotiation

The run record counts envelopes per 100 ms. In the first 0.7 s of `herding`, negotiations and handovers sent 4,963, and everything else 8,124.
Nearly all of those were probes and their replies, from two sources:

- Each origin asked all 119 sites for a load report, 24 a tick, until 1 s after its last request. The reports came too late for a burst of 200 ms,
  and an origin that had finished flooded those that had not. Now only a tick that follows a new negotiation asks, and each open announcement replaces one probe.
- Every site probed one unwatched candidate per tick. Those samples only reveal a link that has become faster, since each bid is verified afresh.
  Now it is one in three ticks. A longer interval per site was tried first, but sites that are measured together then fall due together.

| One run each, 360 processes | Other envelopes in the first 0.7 s | Per 100 ms before the burst |
|---|---|---|
| Before | 8,124 | 530 to 730 |
| After, with the longer interval | 3,257 | 120 to 220 |

The simulated waits and shares of `stadium`, `herding`, `planetlab` and the machine faults did not change beyond their seeds' spread (three seeds each).

**Cold code.** A gateway repeats a request after 400 ms, and the first `equals` of a record links a chain of method handles. So each slow origin paid
that once, as did each that serialized its first shortage. With both in the warm-up, 90 nodes compiled 347 methods in the first 0.5 s instead of 696 and 933.
Followers now apply entries 1 s late instead of 0.5 s, which was the tail of the burst. The waits of these changes were not timed apart.

**What remains** is the largest origins. The leader with 510 requests needs about 0.3 s of processor time and gets a quarter to a half of a core, so
bids wait in its sockets for up to 300 ms. Small origins finish 100 to 250 ms sooner. Its one young collection took 32 ms, so that is not the cause.

## Paths that only a slow burst takes

With warm caches, `herding` waits two thirds longer than without. We profiled it at full size, on a virtual machine of 32 cores with `--idle-s` 100 or 120.
Its host took 7 to 28% of the processors' time, so **its waits compare nothing**: 875 and 972 ms before the change, and 811 after it. The counts below hardly depend on that.

The burst took about 19 processor-seconds: event loops 13.0, compilers 2.1, log threads 1.6, API threads 1.3 and the driver 0.9. On 32 cores that alone is 600 ms, and every origin is slow.
Leaders have three quarters of the loops' share. Of theirs, selection takes 6%, validation 6%, decoding 6% and sending 8%. The cache's planning takes 1%.

The JVMs' logs showed a feedback. Once a burst is slow, followers move their syncs to the log's thread, clients call followers, and origins sample round trips again.
No warm-up had run those paths, so 211 nodes started a thread and generated a lambda's class in the middle of the burst.

| One run each, all 360 nodes | Classes loaded in the burst | Methods compiled |
|---|---|---|
| Before | 571 | 9,653 |
| Those lambdas removed or shared, the bridge and the metrics exercised, and 48 log writes during the node's construction; with frame pointers and a profiler | 48 | 12,280 |
| **The log writes after the protocol's warm-up, waiting for the compiler** | 6 | 3,232 |

The first attempt failed because a backlogged compiler raises its thresholds, so the burst's first write triggered the compilations.

**The wait gained nothing measurable.** On quiet hosts the p99 was 807 ms before and [788 after](release-0.4.0.md#the-final-code), not alternated. We had expected a fifth.

**Left.** A full collection arms the entry barrier of every compiled method, and the next call of each disarms it: 3% of the burst. We found no option against that.
With C1 alone, each capturing lambda is allocated by a native call: 3% of the loops' time.

On 15 hosts of 8 cores the same burst has a [median wait of 175 ms](separate-hosts.md#herding-with-warm-caches), so most of the wait on one host is contention for it.

## Past saturation

Nine cities of `--shape sustained --sites 12` ran side by side, each on 3 cores, with no idle time and a leader's syncs on their own thread. They shared one disk.

| Offered per second | 1,000 | 1,500 | 2,000 | 3,000 | 6,000 |
|---|---|---|---|---|---|
| Placed per second | 449 | 475 | 446 | 511; 482 | No report within 170 s |
| Late answers | 103 | 2,922 | 7,795 | 12,703; 17,228 | |

Each finished run also answered 126 to 338 tasks as not started, and none lost a lease. Even the lowest rate failed, for reasons [traced later](client-throttle.md).
Cold models may fill these cities, since a task's running time now starts at its readiness.
