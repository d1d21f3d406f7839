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

## One origin, at once

0.5.0 and 8e37ca8a ran alternately, three times each, on a virtual machine with 32 AMD EPYC cores. Each had its installed JVM options and an AOT cache. Twelve processes on 24 cores formed four sites, 10 to 14 ms apart,
and another city started on other cores meanwhile. One origin shed simulated tasks without state.

| | 0.5.0 | Now | Target |
|---|---|---|---|
| 8,000 tasks: started, % | 50, 59, 80 | 84, 91, 81 | 100 |
| Their wait, ms | 1,751, 1,675, 1,900 | 1,640, 1,417, 1,448 | 800 |
| 15,000 tasks: started | 0, 512, 1,136 | 5,428, 4,496, 6,144 | |
| Their `unknown` answers | 12,048, 11,724, 4,496 | **0, 0, 0** | 0 |

Every answer is now true and in time. The speed is not there: the origin's busiest thread ran for 1.1 to 1.2 s to move about 7,000 tasks, or 170 µs each, where the target allows 90.
Its profile with C1 is flat. The reconciler's driver, with the rows that it writes, has 33%, and the second application of each record, to the committed ledger, has 11%. Encoding entries and validating frames have 5% each.
No local change gains more than a tenth. The next step is to take the committed ledger and the frames' encoding off the event loop.
Up to 3,480 of the 8,000 also needed a second round, against up to 2,896 before. We did not trace that.

## What it cost

**Goodput now collapses where nodes lack the processor time to refuse.** In the same runs, 24 processes on 2 cores got 40,000 requests in 10 s from the Java client.

| | 0.5.0 | Now |
|---|---|---|
| Placed | 3,583, 4,033, 4,031 | **437, 649, 622** |
| `unknown` | 203, 0, 0 | 39,563, 39,351, 39,378 |
| Runs with violations | One: late answers and starts, overdue holds | All: late answers and overdue holds, and once `run_after_completion` |
| Warnings of a [starved leader](slow-machines.md) that offers its leadership, at 8 sites | | 8, 9, 3 |

0.5.0 refused over 35,000 as `overloaded`, and this build none. We take the deleted throttle for the cause, but did not isolate it. Its deletion also removed the rule that kept the client from
repeating calls at other nodes of a saturated site. We should have run this case before deleting it.

The next step is a limit in the client that needs real evidence, and not late timers: no limit until calls time out, and then a window of open calls that grows with the answers. First restore the rule about repeats, and measure it by itself.
Both must leave `stadium-x10` and a failover without a refusal.
