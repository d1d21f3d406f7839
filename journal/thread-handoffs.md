# The threads on a request's path

## Problem

At full size, no origin's median wait was under 110 ms, although [the simulator](wait-path.md) gives about 105 for the p99. We expected to find a timer or a batching delay that it lacks.

## One offload, traced

Two sites of eight processes with six voters, 10 ms apart, with the laboratory's JVM options (C1) and four processors each. A patch added 3 ms to every round trip, and logged each frame
and log write at each thread. Syncs took 1 ms, and the task had 2 KiB of state.

There is no timer on the path. The delays add up to 48 ms, and the median wait was 75. The rest is about 60 wake-ups in sequence, each followed by code that has left the processor's caches.
The medians of 30 single offloads, in ms, from one run of each build on a busy host:

| Step, in sequence | Delay | Before | Now | Thread hand-offs: before; now |
|---|---|---|---|---|
| API to the event loop, and the choice of a bidder | 0 | 1.0 | 1.0 | 1; 1 |
| Announcement | 6.5 | 7.3 | 7.0 | 2; 0 |
| The hold's commit | 4 | 7.7 | 6.6 | 6; 2 |
| Bid | 6.5 | 7.3 | 7.0 | 2; 0 |
| The stop at the source's machine | 3 | 5.4 | 4.6 | 4; 0 |
| The decision's commit | 4 | 7.5 | 6.7 | 6; 2 |
| Confirm | 6.5 | 7.3 | 7.0 | 2; 0 |
| Its commit | 4 | 7.6 | 6.7 | 6; 2 |
| The start at the winner's machine | 3 | 5.4 | 4.6 | 4; 0 |
| Status | 6.5 | 7.3 | 6.9 | 2; 0 |
| The answer's commit, and back to the API | 4 | 8.2 | 7.0 | 7; 3 |
| **The client's wait** | 48 | **75** | **68** | 42; 10 |
| That of a submission to the other site | 45 | 72 | 64 | |
| That of 250 offloads a second: p50; p99 | | 86; 107 | 67; 80 | |

Each of the 16 messages also wakes its receiver, and the emulated link does so once more. A commit's two remaining hand-offs are to a follower's log thread and back.
"Now" also has [the ledger's own thread](dense-bursts.md), which a single request does not notice.

So most of the 110 ms was not waste. With winners 40 ms away and 3 ms added, the delays alone are 108. The limit of 84 counts three commits, and winners within the radius.

## Decision

The thread for the sockets was [made for a saturated leader](origin-loop.md). For every other node it added a wake-up at each end of each frame.

| Option | Verdict |
|---|---|
| Only the connections to other sites on that thread | Argued only. It removes 24 of the 32, but gives a busy origin's event loop the TLS of its log and its workers again |
| Move the sockets between the threads | Netty binds each channel and its timers to one thread, and a leader has up to 700 connections |
| A second thread for leaders only | Most leaders are winners, which are idle for 80% of a burst, and have half of the path |
| **Move the node's logic: it runs on the sockets' thread until it takes over a fifth of the time** | Chosen, as `MigratingEventLoop`. Its tasks and timers have queues of their own, so their order holds across a move |

The first version could deadlock. The sockets' thread blocks once 16 MiB wait for the node, and a loop that had become idle returned to it. The rewrite of an existing test showed that before it ran anywhere.

## What stands in the way

- **Cold code.** 20 ms remain beyond the delays, about 0.4 ms for each wake-up on this host with C1. No single step has over 3 ms of it.
- **[Four commits](three-syncs.md).** We looked again, and found no way to drop one that keeps every promise and fits in the existing rows.
- **The slowest of four disks.** With `metro`'s slow disks, by calculation, a commit's sync takes 5.6 ms on average, and would take 3.9 if it went to all six voters. That costs two more followers' wake-ups for each commit, and [gained 4 ms](wait-path.md#commits) of the p99.
- **Second rounds are no cause of their own.** They were 9.4% of the placements of one run at full size, but 93% of them had two holds: they were hedges against stalled hosts. About 0.6% of the placements followed a decline.
