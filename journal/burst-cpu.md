# Processor time in a burst

## Problem

`herding` (3,000 requests in 200 ms) had a p99 of 257 ms in the simulator. Its first run on 360 real processes placed 139
requests and answered 2,399 with `unknown`.

## Roofline

To answer within 500 ms on 32 cores, the whole burst may cost 16 processor-seconds, less 3 for the idle nodes: about 4 ms
a request. A profile of the fourth run below showed roughly 20 for the burst. About 70% of the event loops' time is C1
code with no hot spot. The likely cause is that 360 JVMs, each with its own compiled code, share one 32 MiB cache: a Raft
heartbeat cost 200 to 300 µs. So the cost follows the number of envelopes and commits, not the number of tasks.

## Runs

Rows 1 to 4 are single runs on a machine that also ran builds and tests. Rows 5 and 6 ran on other, idle machines. **Most
rows change several things, so they do not isolate each gain**, and rows on different machines are not comparable.

| | Added | Placed | p99, ms | Holds per placement | Messages per request |
|---|---|---|---|---|---|
| 1 | Three round trips | 4.6% | 2,702 | 38 | 7.4 |
| 2 | Protocol warm-up; reserve price | 35.7% | 2,205 | 7.8 | 7.8 |
| 3 | Arrival timestamps, fewer probes, no widening on timeouts; reserve price off | 84.9% | 1,476 | 1.5 | 5.5 |
| 4 | Reserve price; huge pages | 100% | 830 | 1.1 | 4.1 |
| 5 | Paced commits; suspension without a commit | 97.8, 100, 100% | 1,435, 1,283, 1,202 | 1.3 | 4.4 |
| 6 | Batched announcements that share bidders; 200 ms reply slack; cheaper record lines | 100, 100% | 880, 841 | 1.2 | 2.2 |

Rows 1 and 2 had violations, as did the first run of row 5 (19 answers of `started: false`).

## The collapse in rows 1 and 2

Three feedback loops, none visible in the simulator:

- Round trip samples included the time that each process waited for a core. Bids for tight tasks failed the latency test,
  which sent probes and started further rounds.
- Inflated samples made the estimator probe faster: 137 background messages a second per site. One attempt to clear
  start-up noise sooner, by probing wide windows every second, was part of this.
- A timeout doubled the bidder count, so late replies multiplied holds and commits.

We first guessed that cold code was the whole problem. The warm-up was not enough, and C1 still takes about 15% of a burst.

**Arrival timestamps.** A sample now ends when the frame arrived, not when the leader got to it. On an emulated link within
one host, that is the moment at which the link delivers it, as a kernel receive timestamp would be. Otherwise it is when
the event loop read the socket, which still includes queueing. So a saturated production node measures more pessimistically
than the benchmark does; kernel timestamps would close that gap. Either way a sample is never too low.

## Batching

In the simulator, with announcements batched every 25 to 50 ms in a dense burst:

| | `herding` p99 | Messages per request | `stadium` p99 | Messages per request | `stadium` placed |
|---|---|---|---|---|---|
| No batching or pacing (an earlier commit) | 174 | 5.1 | 165 | 4.6 | 99.9% |
| Batches and paced commits | 232 | 4.0 | 173 | 4.4 | 100.0% |
| Batches also share bidders | 221 | 2.0 | 172 | 3.9 | 99.9% |

Batching costs about 50 ms where processors are free, and we accept that for half the messages. Pacing commits at 12 ms has
no isolated gain to show: we timed it alternately against its parent, but failed to capture the parent's waits. It probably
accounts for some of the 19 to 25 ms by which the median of a 10 s burst exceeds two round trips, so measure it again.

## Pipelining

A leader starts its next commit while earlier ones are in flight, up to `MAX_COMMITTING_COUNT`. Simulated at `1f9b736` with three
processes a site and seed 1, one run each; every run placed 100.0% with no violation. Each cell is p50 / p99 in ms.

| Commits in flight | `stadium` | `herding` | `planetlab` |
|---|---|---|---|
| 1, no pipelining | 87.5 / 164 | 104.7 / 213 | 69.5 / 145 |
| **2** | 88.3 / 166 | 105.6 / 196 | 69.9 / 139 |
| 16 | 88.6 / 167 | 105.8 / 208 | 69.8 / 136 |

The medians agree within about 1 ms, and p99 has no consistent order. A simulated sync takes 0.5 ms and a busy leader's commits are
paced, so they probably seldom overlap. The depth stays at 2. It was not compared on real processes or slow disks.

## Sustained overload

3,000 requests a second at one origin, one run each:

| | Placed | Late or unknown | Longest wait, ms |
|---|---|---|---|
| Only the limit of 10,000 open negotiations | 5,708 | 24,294 | 2,159 |
| Also refuse while over 400 requests are open and the oldest has waited 200 ms | 18,223 | 0 | 678 |

A lower limit on the count alone would refuse most of one large shed, which finishes in time. The rule does not help when
the whole host is saturated by 7,500 a second, since each origin then gets only 62 a second. That case still breaks the
deadline, and needs a signal that tells it from `herding` and from one slow winner. [Admission control](admission-control.md) replaced the rule.

## Each change by itself

In a profile of `herding` on a busy host, C1 took 20% of the nodes' time. Of the event loops' time, followers took nearly half, the
controller about 15% and system calls 14%; Netty, TLS and protobuf took much of the rest, with no hot spot.

A full-size run takes two minutes, so six cities of 20 sites ran side by side on an idle 32-core machine, each on five cores
(`scenario generate --shape herding --sites 20`, `tools/measure/measure-cpu`). The control has a first version of the new warm-up, a C1-only
driver and a deferred follower. Rows marked * ran together, alternating with the others. **The control alone varies by 25%.**

| Variant | p99 of each run, ms | CPU per node in 1.2 s, median, ms | Decision |
|---|---|---|---|
| Before these changes | 730, 676, 696 | 56 | |
| Control | 589, 459, 502 | 49 | |
| Both followers get each entry at once | 548, 474, 588 | 53 | Chosen, see below |
| No commit pacing | 515, 497, 558 | 52 | |
| * Commits 30 ms apart, and a slower change of follower | 392, 416, 372 | 42 | Made adaptive |
| * Announcements 50 ms apart | 743, 507, 360 | 51 | No |
| Client duplicates after 900 ms, not 300 | 498, 461, 409 | 48 | No: it delays a failover. They have a budget instead |
| * Followers apply entries 700 ms late | 494, 433, 369 | 50 | Yes, with 500 ms |
| * Netty's pooled allocator | 550, 466, 390 | 47 | Yes, on weak evidence |
| * C2 in the driver | 658, 509, 380 | 46 | No: the driver took 690 ms of CPU against 174 |
| `SCHED_BATCH` | 599, 408, 455 | 46 | No |
| * Compiler thread at niceness 5 | 784, 695, 657 | 66 | No |

A second series had the [finished warm-up](node-cpu.md#a-warm-up-that-waits-for-the-compiler). Only five cities ran at once, so it is not
comparable with the first.

| Variant | p99 of each run, ms |
|---|---|
| Control: commits twice their latency apart, announcements batched above 120 a second | 397, 279, 249 |
| Commits at least 12 ms apart, announcements batched above 40 a second | 347, 329, 258 |
| Commits four times their latency apart | 402, 290, 286 |
| Announcements batched above 60 a second | 397, 348, 336 |
| Followers apply entries at once | 482, 320, 316 |

**Pacing.** The adaptive rule gains nothing on `herding`. It is for moderate bursts, where the simulator isolates the cost of fixed intervals:

| Commit; announcement interval, ms | 0; 0 | 12; 0 | 0; 25 | 12; 25 | 30; 25 | Adaptive |
|---|---|---|---|---|---|---|
| `planetlab` p99, ms | 117 | 116 | 122 | 132 | 162 | 121 |
| `stadium` p99, ms | 163 | 161 | 166 | 167 | 197 | |

Our guess that pacing explained the median beyond two round trips was wrong: 12 and 25 ms add 0.6 ms to it in the simulator, and
nothing measurable on 20 real sites. Of the 15 ms at full size, the simulator accounts for under 4; the rest is presumably
wake-ups, cold code and slower syncs, which we did not separate.

**One eager follower** ("Send each entry at once to only one follower", removed by "Send each entry to both followers again"). The
other follower got its entries with the next heartbeat. That halved the messages of a commit, but gained nothing beyond noise,
probably because a saturated follower already takes several entries at a time. It also broke two things that 3,000 random seeds did
not notice. Commits stalled for 285 ms when the eager follower left, which a timer fixed. And a forced recovery from the other
follower lost the latest placements, which has no fix.

**At full size**, alternating with the baseline, `herding` took 651, 654 and 644 ms against 923, 943 and 873. A node used 59 ms of CPU in
the first 1.2 s against 75, of which 18 are its idle cost. The burst therefore still costs 15 processor-seconds, and with the idle
nodes and the driver, 32 cores need about 580 ms for it. A p99 of 500 ms needs roughly a quarter less work.

Those runs refused 96, 94 and 104 requests as `overloaded`, which neither the small cities nor the simulator showed. One origin sends 510
requests, and admission control allowed only 200 ms once 400 were open. We infer that its leader read the last ones too late. The threshold
is now 1,000, which one origin places in 0.8 s at its slowest measured rate. The figures above predate that, and lack 3% of the work.

## Not tried

A data path that bypasses Netty's pipeline after the handshake; renewing site leases less often in a burst; fewer connections, to shorten the
start-up of 80 s or more; and backing off task restarts under starvation. In one run on a host that lost about half of its
processor time to other tenants, worker leases lapsed 60,000 times and nothing was placed.
