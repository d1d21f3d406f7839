# Not waiting for slow machines

## Problem

In both [full-size runs](where-the-time-goes.md), one slow host made the tail. In the second, a site whose leader's host lost 61% of its time won 176 of the 300 slowest
requests, with 5% of all. It had two healthy followers. Nothing moved its leadership, and origins went on choosing it.

The waits below are from `simulate --processes-per-site 3` on `stadium`, one run each. Its p99 without a fault is 94 ms, with or without these rules.

## A slow leader hands over

| Signal | Verdict |
|---|---|
| Late timers | A busy leader has them too. Its successor would get the same work, and the site would change leaders in every burst |
| The kernel's run-queue time | It misses the time that a hypervisor takes, which was the case that we had |
| **A timer's lateness, less the processor time that the event loop used since it was set** | Chosen. It covers hypervisors, quotas and other processes alike |

Every voter samples that each 137 ms. Four stalls of 10 ms in eight samples end a leadership, but only for a follower that has had none. A pause, however long, is one stall.
The price of the subtraction is that a leader which is both busy and starved is found only while it has little work.

| Leaders at a tenth of their speed from the first request on, with all the rules of this page | Wait p99, ms |
|---|---|
| The busiest origin's | 95 |
| The top winner's | 105 |
| Those of the two top winners | 136 |

The handover takes at least four samples, or 0.55 s, which probably explains the rest. A leader that was slow before the burst is gone by then. We did not run these cases without the rules.

A leader with a slow disk needs no rule: two followers commit without it. With syncs of 100 ms at the busiest origin's leader, the p99 stayed 94 ms.

## Origins avoid slow sites

Three sites that win 11% of the requests get syncs of 40 ms on all voters. Each row adds to the one before.

| | Wait p99, ms | Holds for each placement |
|---|---|---|
| Before | 278 | 1.03 |
| A site whose bids are overdue counts as a 70% risk | 224 | 1.03 |
| An overdue bid gets a second announcement | 196 | 1.10 |
| A site counts as slow from its first overdue bid (rejected) | 196 | 1.09 |
| **Load reports give the commit latency, and a slow site is drawn only after the others** | **127** | 1.04 |

We expected the measured bids to suffice. But each of 20 origins had to learn by itself, and again every 3 s, and 1% of the requests is only 30. A report tells all of them at once.
The bids still count, since they show a stall that the site does not measure.

Both limits are relative to the median site. An origin with a backlog sees every bid late, and a city whose disks are all slow has nothing to avoid.
Second announcements have a budget, a tenth of the negotiations, since more holds are what a real overload needs least. They also end an old outlier: a bid at the edge of its
latency limit could wait for a passing sample until the reply timeout, 372 ms in one run.

## The cap on holds

A site holds at most half of its free room for one origin. An origin now treats a site at that point like a slow one, instead of collecting its declines. It changes nothing in `stadium` or `herding`,
which have many sites. In `BidderChoiceTest`, 440 submissions to three sites get no decline.
We first had a negotiation wait while every site was at its cap. That needed another timeout, since unanswered announcements may have been lost.

## Two tails that are no fault

Both in the simulator, with three processes a site, one run each.

- **Origins whose load follows Zipf's law**, with submissions only: p99 336 ms, at 111% of the central reference's placements. Each of the slowest requests that we looked at has a limit of 20 or 35 ms,
  and is placed at its own origin after another task has moved away. It waits for that whole move. The reference refuses such requests.
- **A city that is 97% full**, with three times as many requests as fit: 97.7% of the reference, p99 305 ms. The slowest compete for the last slots, in four to eight rounds. We did not find where the missing 2.3% go.

## On real processes

A leader that was stopped for 90 ms of every 100 had handed over within 1.5 s in three of three runs, where 0.5.0 kept it. No leader changed in 18 bursts of up to 15,000 moves, with idle cores around it.
**The rule has false positives where leaders share saturated cores.** Their followers have little to do, and so look healthy: [3 to 9 offers](one-limiter.md#what-it-cost) at 8 sites on 2 cores. Its cost to `herding` on one host was not measured.

## Stalls that follow the leadership

Under a [tenfold overload](one-limiter.md#a-limit-in-the-client-on-evidence-of-a-stall) of shared cores, a site handed over as often as every 2 s, since the limit of once in 30 s is each node's own.

| Rule | Offers at 8 sites in 10 s |
|---|---|
| Before | 9, 12, 12 |
| A follower's report counts only if it came two samples after the leader's first stall | 11, 15, 17, 11 |
| A leader whose stalls began within eight samples of its leadership waits 30 s | Not measured |

The first rule was a wrong guess at the cause: those followers really had no stalls, since the backlog was the leader's. It stays, since an older report cannot speak for the time of the stalls.

The opposite error remains. A leader that is both busy and starved is not found, as at three origins of the [full-size run](where-the-time-goes.md#with-six-voters-and-the-pipelined-log-at-full-size-and-without-state).
The kernel's run-queue time would find it, but a handover in a burst costs a cold leader, which `metro` showed to be worse.
