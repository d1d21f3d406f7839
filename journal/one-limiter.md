# One limiter

## Problem

Three mechanisms limited a burst, each tuned for 360 processes on one host, and two of them driven by late timers.

| Mechanism | What it did on machines of their own |
|---|---|
| The Java client's [throttle](client-throttle.md) | Refused 2,607 of the 30,000 requests of `stadium-x10` without sending them, while their origins were at most 70% busy |
| The commit pacer | Delayed commits to batch them, which group commit does by itself under load |
| The origin's [admission window and queue](admission-queue.md) | Let a move go once its task began to stop, so most of its work had no bound. A shed bypassed the queue. Of 15,000 moves at once, over 93% got `unknown` |

## Decision

Only the origin knows its queue, so only the origin refuses. The throttle, its response header and the pacer are deleted.

- A move stays in the window until its answer, unless its stop outlasts a handover.
- The queue takes any burst, and its capacity then falls steadily. A fixed capacity refuses what a fast leader could place, and an unbounded one leaves thousands of refusals to the deadline, when there is no time for them.
- A forwarder repeats at most 128 requests in a tick. It used to repeat all that were 400 ms old, to a leader that had them already.
- The window grows past 1,024 only for moves. Submissions leave work for the time when their tasks end, and a wider window made an overload oscillate.

At [full size](where-the-time-goes.md), the placed share of `stadium-x10` rose from 89.3% to 98.7%, and its p99 fell from 519 to 365 ms. That run also had the heartbeats' digests.
The four changes above were not measured apart.
