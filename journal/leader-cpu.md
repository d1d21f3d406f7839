# Commits and processor time at a leader

## Problem

Release 0.2.0 made a dense burst 16% slower. Declines and reports of a start waited for paced commits, and a task's readiness had a commit of its own.

## Method

One city of 14 sites and 42 processes ran a temporary build that read its switches from a file, so that variants alternated in random order, ten bursts each.
A **dense** burst was 350 offloads from 5 origins in 200 ms, on 4 cores: the density of 3,000 on 32. A **light** one was 150 in 2 s, on 8 cores.
Processor time is that of all nodes over 1.2 or 2.2 s, idle cost included. The machine's load average was about 40, and the code was warm, unlike in a benchmark's one burst.

## Each change by itself

Medians of ten dense bursts. One variant's p99 ranged from 208 to 360 ms.

| Variant | Wait p50; p99, ms | Processor time a placement, ms |
|---|---|---|
| Before | 171; 255 | 5.95 |
| Deferred commits; declines and starts overtake commits; a node's own frames from its leader not validated | 163; 251 | 5.93 |
| The same without deferred commits | 175; 263 | 5.86 |
| The same with starts waiting | 173; 261 | 6.09 |
| The same, not paced by the lateness of timers | 166; 254 | 5.80 |
| Not paced at all, two commits in flight | 187; 284 | 6.16 |
| Not paced at all, one commit in flight | 181; 275 | 5.90 |

**Only the pacing by latency stands out from the noise**, at about a tenth of the wait. It stays, and the pacing by lateness is gone. In light bursts the wait beyond two round trips was
12.7 ms before, 12.4 after and 12.8 with no pacing, so pacing is not what they wait for here. Commits faster than 6 ms are nevertheless never paced now; that threshold was not measured.

The other two stay because they remove a wait whose length follows the disk's, and `CommitWaitTest` shows that.

- **A decline** promises nothing. **A start** reports an execution whose record committed before it could start. It must not overtake an earlier status, since the origin takes the
  last for the newest, so it waits if one is withheld for that origin.
- **Records that no message waits for**, such as readiness and released holds, wait up to 120 ms for the next commit. A failover loses them as it could a moment earlier: hosts report again, and holds expire.

These shares are from profiles before each change, and were too small to time:

| Work | Share | Change |
|---|---|---|
| Summing an origin's holds at each bid | 6.8% of a host's leader under 8,000 submissions a second | A running total. The cap is the same |
| Finding the certificate's expiry for each response | 2.6% of the origin's leader then | Found once |
| Describing the models for each probe | 0.2% of the city | Kept until a worker's availability or models change |
| Scanning a silent host's tasks at each tick | None without faults | Only after they may have changed |

## Validation stays whole

`FrameValidator` is 2.0% of the city's time in dense bursts, and 4.6% of an overloaded origin's leader. Skipping a node's own frames gained nothing measurable, and is unsafe: in that build the fuzz test halted
a node, and a reply that a later release stored reaches the gateway as the node's own frame. Scanning the received bytes would save the serialization, about half of that time, but the rules
assume protobuf's canonical order and no repeated fields. We did not build it.

## What remains

The profile of dense bursts is flat, and follows the number of messages and wake-ups. Followers take 45% of the time, and the origins' leaders 30%.

| | Share of all nodes' time |
|---|---|
| The kernel: waiting for events, syncs, sending | 20% |
| Dispatch through interfaces and virtual methods, and subtype checks, which C1 does not inline | 9% |
| BoringSSL and its wrapper | 6% |
| Netty's buffers | 4% |
| Allocating lambdas, which under C1 is a native call | 2.5% |
| The run record | 2.4% |

A sync took 0.65 ms here, and 0.52 with direct I/O, so four commits explain about 3 of a light burst's 12 ms. The rest is presumably the wake-ups of their 20 or so messages, on cold caches.
