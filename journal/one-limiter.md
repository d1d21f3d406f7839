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

## A limit in the client, on evidence of a stall

A node cannot protect itself here, since [a refusal costs a fifth of a placement](client-throttle.md#causes). So the client limits its open calls again, without the header, and only on direct evidence.

The same scenario, with the nodes on 2 cores and the driver on 2 others of a busy host. Each row is one run unless it lists several, and the same build varied by a third.

| Build | Placed | `unknown` |
|---|---|---|
| 0.5.0 | 2,731 | 700 |
| No limit | 13 | 39,987 |
| After a late ping, as many open calls as were answered in 300 ms, once one is 300 ms old. No repeats at other nodes meanwhile | 1,131; 1,719 | 1,939; 1,992 |
| With 150 ms for both | 2,144 | 1,238 |
| With 300 ms, once a call is 200 ms old | 2,233; 1,934 | 927; 1,225 |
| **Only if the site has also answered nothing for 200 ms, and with 600 ms** | 2,095 | 1,609 |

- **The fifth row was wrong at full size.** In `metro` it refused 14,097 of 30,000 calls. One late ping of any of 39 nodes armed it, and at a site whose wait exceeded 300 ms
  without any queue, the limit shrank itself to 24. We had known that spiral from the first throttle, and took a late ping for sufficient protection. `RequestThrottleTest` now has both cases.
- We restored the rule about repeats together with the limit, so its own gain is unknown.
- **What remains is the onset.** The first 200 ms are sent whole, which is 2 s of work, and the compilers then take half of both cores for 5 s: 6.1 processor-seconds in all, against 4.3 in 0.5.0.
  Of the 800 methods that a node compiled, about a third served the laboratory's sampler, which 0.5.0 lacks. Nearly nothing is placed from 0.5 to 4 s.
- Leaders also handed over 9 to 17 times, which 0.5.0 never does. See [slow machines](slow-machines.md#stalls-that-follow-the-leadership).

**The `run_after_completion` did not recur, so it is not traced.** Nine further runs had none. In two of them, the preloaded tasks were made to complete during the overload: one had 1,842 completions and 707 stops by an expired lease.
Starvation beyond a lease is the documented case of a completion that no node can report in time, and the checker excuses that only under a recorded fault. That is a guess. Keep the record of the next such run.
