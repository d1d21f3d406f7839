# One admission queue, and clients last

It replaces the limiter of [admission control](admission-control.md).

## Problem

Release 0.2.0 collapsed when one origin got 8,000 submissions a second, or 4,000 and lost its leader. Its ten admission rules polled, and ignored priority.

## Method

`tools/stress/overload` sends an open-loop load over HTTP/1.1, with a connection for each open request, to the leader of one origin for 12 s. Every task is
negotiated and runs for 1 s, and every tenth is urgent. The 18 nodes had 8 cores of a 32-core virtual machine (AMD EPYC), and the driver 4 others.
**Builds and simulations kept that machine's load average at 12 to 107, and each row below is one run.** Only large differences mean anything.

## Each step

Each row includes those above it. A cell is placed per second; late answers; unknown answers.

| Build | 8,000 a second | 4,000 a second, leader killed at 4 s |
|---|---|---|
| 0.2.0 | 1,566; 8,889; 23,984 | 2,070; 2,093; 3,763 |
| The queue alone | 1,433; 587; 11,402 | 3,174; 21; 387 |
| The API on its own thread, and 128 requests a batch | 3,713; 0; 0, swinging between 271 and 7,956 a second | 3,060; 337; 1,075 |
| A window of at most 1,024 that halves at most, and no standing queue | 3,440; 0; 1,177, with over 8,192 requests open | 4,000; 0; 0 |
| Overdue requests refused when an overload begins; 16,384 connections | 4,414; 0; 0 | |
| The same beside background snapshots and a young generation of at most 64 MiB | 2,837; 0; 0, with a wait of 1,957 ms | 3,752; 0; 0 |
| The final build | See [performance](earlier-figures.md#overload-at-one-origin) | |

No run restarted a resident task, not even those of 0.2.0: its late answers were reproduced, and its lapsed leases were not. It refused 55% of the urgent requests,
as of the others.

## What mattered

**The queue alone did not end the collapse.** A profile showed the first leader as a follower, with about two thirds of its thread in HTTP, JSON and
accepting connections. No rule inside the leader can refuse that work, since a refusal costs the same exchange. So the API has its own thread, and the kernel isolates Raft and the
leases from it. Netty runs tasks that keep arriving without polling its sockets, so the two threads pass batches as timers.

**Forwarded requests** still arrive on the leader's thread, thousands at once after a failover. They wait in `RequestInbox`, which drops repetitions, and each
batch takes 128. The gateway's repeats every 400 ms stay: we estimate their cost at 60 ms of an overload's first second, and a lost frame needs them.

**The window** is delay-based, as in TCP Vegas. Its first version had two defects that the queue model did not show:

- It could grow to twice the open requests, and overshot.
- It shrank to the number still open at each slow answer. Answers arrive in batches, with no admission between them, so one stall emptied it.

**A standing queue uses up the time for a failover.** At 4,000 a second, just above capacity, requests were 800 ms old when the leader died. So a queue that has
not drained for 1.2 s, or has refused a request, holds requests for only 100 ms, as in CoDel for RPC servers. A burst of 3,000 is over before that. Ordering by that shortened deadline starved the
older requests, so the order is by age, and an overdue request is refused when it reaches the head.

**A move leaves the window while its task stops**, and a shed's offloads do not overflow the queue. Otherwise a shed of slow tasks, or of over 3,584, would be refused in part.

**The first two seconds are the worst.** Each young collection copies the open requests and their connections: 10 to 13 MiB every 0.3 s, for 20 to 40% of the
leader's time. A longer wait opens more connections, which lengthens it further. Four changes address that, and the noise hid each one's gain:

- A queue of 2,560, not 4,096.
- An exchange no longer keeps its request's headers and body.
- The listener accepts its whole backlog in each pass, not 256 connections.
- `-XX:NewRatio=1`. In runs of 6 s, the longest wait was 2,530 ms without it, 1,062 with it, 847 without huge pages, and 1,423 with a young generation of 64 MiB from the start.

The heap also passed the limit at which a leader transfers its leadership for a full collection, 5 to 15 s into each overload. That now waits while the heap grows so fast.

## Slow syncs

On real processes whose syncs averaged 40 ms, origins that got 44 requests a second refused 204 and 180 of 800. We first blamed the minimum of 12, which applies
because syncs make timers late. But the window only reached it because a placement then takes about 410 ms even at 10 a second, so nearly every answer narrowed it.
A minimum of 64 would only move the limit to about 150 a second (an estimate). With group commit, a narrower window does not shorten syncs.
So a request's delay now excludes the time for which the leader was blocked in them, up to 500 ms. Timer lateness is measured as before, so Raft's timeouts and the
wait for a slow start still grow with slow syncs.

Each cell is the requests refused in one simulated run of 6 s, with one origin and two hosts, and slow syncs at all three. The simulator charges no processor time.

| Mean sync | Requests a second | 0.2.0 | Before | Now |
|---|---|---|---|---|
| 40 ms | 44 | 81 of 264 | 56 | 0 |
| 40 ms | 200 | 292 of 1,200 | 384 | 0 |
| 40 ms | 1,000 | 1,193 of 6,000 | 2,712 | 0 |
| 60 ms | 200 | 727 of 1,200 | 906 | 0 |
| 60 ms | 1,000 | 1,640 of 6,000 | 4,507 | 0 |
| 80 ms | 44 | not run | 154 | 24 |
| 80 ms | 1,000 | not run | 5,083 | 1,570 |

In the rows with no refusal, the longest wait was 1,041 ms. Without the limit of 500 ms, the last two rows had 0 and 1,169 refusals, but the last also answered 166 tasks as
not started, against none. With syncs of 120 ms, every variant has tasks that do not start in time. Over three rates, unknown answers were 28 before, 41 now and 13 without the limit.
Slow syncs at only the followers or a host still count as delay, with a minimum of 64. Neither that case nor the run on real processes was measured after the change.
`SlowSyncTest` runs the first, second and fourth rows, and failed in all three before.

## What failed or is unexplained

Three runs of an almost final build failed at load averages of 50 to 68. Two at 8,000 a second stopped for 7 s once about 2 s of requests were open, and one with a killed leader
had 344 unknown answers. Nearly the same code then passed both loads at a load average of 100, with logging that showed no pause over 260 ms. We suspect the driver, which had left
thousands of ports in TIME_WAIT and read only 256 responses for each batch of sends. It now does neither and prints its own lag, but **the cause was not confirmed**.

## Limits

The API's thread needs about 60 µs a request, and is stopped by the same collections. We expect it to saturate a little above 10,000 a second at one node, and answers are then late.
The load of a whole saturated host (`--shape sustained` on 3 cores) was not measured again.

## A standing queue in the inbox

At 8,000 a second on shared cores, three runs placed 2,325, 3,705 and 3,538 a second, and release 0.3.0 between them 4,008 and 4,402. The first had 163 late and 101 unknown answers,
and even its refusals waited a second. A slow leader runs only 40 to 200 batches a second, each took 128 requests, and the gateway repeats every request that is 400 ms old.
At 12,000 a second, 6,169 requests waited in `RequestInbox`, where neither priority nor deadlines count, while the admission window was empty.

While the admission queue has a backlog, a batch now takes up to 1,024 submissions and offloads, since they only join that queue. In one run each at 12,000 a second:

| Build | Placed per second | Late answers | Wait p50; longest, ms | Urgent requests refused, of 9,600 |
|---|---|---|---|---|
| Before | 3,397 | 75 | 872; 2,070 | 2,041 |
| After | 2,943 | 0 | 452; 1,658 | 3,462 |

The refusals of urgent requests at that rate were not traced. [At 8,000](../docs/performance.md#past-saturation), goodput is 5% below that of 0.3.0. The leader's profile is flat:
validating frames takes 10% of its samples and compacting events 7%. Young collections take a quarter of its time in both releases.

Three runs stopped for over 10 s in the driver, with 19,800 connections open. Linux searches the even ephemeral ports first, and there are 14,116.
With eight source addresses, its lag was 62 ms at 18,462 connections. That probably explains the earlier stops of 7 s too.
