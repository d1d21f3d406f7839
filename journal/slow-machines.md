# Not waiting for slow machines

## Problem

In both [full-size runs](where-the-time-goes.md), one slow host made the tail. In the second, a site whose leader's host lost 61% of its time won 176 of the 300 slowest
requests, with 5% of all. It had two healthy followers. Nothing moved its leadership, and origins went on choosing it.

The waits below are from `simulate --processes-per-site 3` on `stadium`, one run each. Its p99 without a fault is 94 ms, with or without these rules.

## A slow leader hands over

This was the first rule. [A ratio](#a-ratio-that-describes-the-machine) has replaced it.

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

## A ratio that describes the machine

In the [last full-size run](where-the-time-goes.md#the-nearly-final-code-at-full-size), two leaders gave all 701 `unknown` answers. They offered their leadership 7 and 8 s into the burst, since their work hid their timers' lateness.
On real processes, a leader with 600 requests a second that ran for 40 ms in 100, or shared a core with four spinners, never handed over.

The records of that run have each event loop's processor time and run-queue time. These are percent of the burst's time, as work; wait, with the medians of each host's nodes.

| Stolen from the host | Its leader | Its followers | Its other machines |
|---|---|---|---|
| 68% | | 4.1; 61.5 | 2.7; 45.3 |
| 54% | 18.2; 63.3 | 4.2; 25.1 | 1.6; 12.9 |
| 32% | 12.8; 14.1 | 5.8; 8.4 | 0.8; 1.5 |
| 9% | 15.3; 6.3 | 4.3; 1.9 | 0.9; 0.5 |
| 0% | 7.7; 0.6 | 3.9; 0.3 | 0.7; 0.0 |

The share of waiting depends on the role, but **the wait for each unit of work** hardly does. It errs against followers, which is the safe side. We had expected stolen time to be missing from the run queue's.
But the starved leaders' two shares summed to about 90%: a thread that wakes on a descheduled virtual core waits in its queue.

| Signal | Verdict |
|---|---|
| The share of the time spent waiting | A follower always looks better, since it has little to do |
| A thread that only sleeps and measures its lateness | Not built. The scheduler favors it over a busy loop, and it has a few samples a second where the loop has thousands |
| The kernel's stolen time | Not built. It misses quotas and other processes |
| **The larger of the run-queue time and the timers' unexplained lateness, divided by the work** | Chosen. A busy leader sets a timer every 7 ms, so its work hides at most that much of a stall |

The time for which the node's other threads can have occupied all of its cores is subtracted, since a successor would have those threads too.

### When to hand over

For each follower, the leader sums its own waits, less twice those that this follower would have had, and less 2% of the time. It hands over to the voter with the lowest ratio once a sum exceeds the cost of a transfer:
200 ms and a second of its work. So an idle leader on a bad host leaves within some seconds, before any burst, and a busy one only for a large gain. For 30 s after a change of leader the cost counts four times.
That replaces the ban of 30 s, under which a successor that became starved had to stay.

| Version | Outcome |
|---|---|
| A follower's report counts only if the leader was already stalling when it came | 0.88 s until the transfer at a tenth of the speed, most of it waiting for a heartbeat |
| A follower reports at once when its ratio doubles | In the simulator, a pause of 40 ms twice a second then ended a leadership, and so did one onset of equal starvation in four |
| **Also, a sample counts only if the previous one waited too** | Chosen |

### Results

Real processes on 8 cores: three sites of three nodes, and 600 submissions a second at one of them for 8 s, whose leader is slowed from the third second. Without a fault the median wait is about 62 ms.
The old build is 0ec5e61a. Each pair ran alternately.

| The leader | Old: wait p50; p99, ms | New | The median is back to normal after |
|---|---|---|---|
| Runs for 40 ms in 100 | 169; 280 and 158; 279. No transfer | 62; 257 and 64; 273 | 1.5 s |
| Shares a core with four spinners, with the first version | 221; 417. No transfer | 64; 404 | 1 s |
| Runs for 10 ms in 100 | 62; 214, 61; 229 and 63; 224 | 63; 227 and 61; 239 | 0.5 s in both |

In the last row the followers' fast failure detection presumably acts first, since no leader logged a transfer. In two earlier runs, with the first version, the leader transferred instead, and the p99 was 880 and 1,000 ms. The second had 45 calls that the client refused.
The final version's transfer at that speed is timed only in the simulator, where it takes under 0.65 s.

| `stadium` in the simulator, three processes a site, with the first version. The busiest origin's leader has | Wait p99, ms |
|---|---|
| No fault | 103.7 |
| A tenth of its speed from the first request | 105.6 |
| The same from the middle of the burst | 112.3 |
| Syncs of 100 ms | 103.9 |

A full-size run of `metro` with the first version had no transfer in its burst, on hosts that lost a median of 4%.

**A site whose voters are all starved still collapses.** In that run, one origin's host was saturated, and it answered `unknown` 858 times. It kept announcing, but sent no award.
We repeated that with 700 submissions a second of 2 KiB states, and all three voters at 15% of their speed from the 3,850th on: almost every later answer was `unknown`, 2,083 in all.
The leader also handed over once, to a follower that was as slow. We suspect that the periodic states of the placed tasks fill the log ahead of the answers, since nothing limits them by the commit latency. We did not trace it.

## A starved machine gets no tasks

One host that lost 75% lost 653 leases, and its machines went on winning tasks. A machine is now starved while its loop waits for 5% of the time and three times its work, without its worst sample,
and most of its site waits less than half as long. By the medians of that run, about a dozen of the 120 hosts qualified in the burst.
It is treated like a quarantined one: it takes only a task that runs nowhere and fits nowhere else, and an execution that ends there restarts on another machine. That needed no new reason or rule of negotiation.

Its running tasks stay. Moving them needs that machine to send their states, which is more work for it, and starvation comes in bursts. We tested this rule only in the simulator.

## Round trips between starved leaders

404 of the 478 commits for a latency limit in that run were of two origins whose leaders waited for half of the time. Arrival timestamps remove the wait in the receiver's socket, but not that before the send, or in a virtual network on the same host.
Envelopes now have their sender's mean timer delay while it is busy. The lower bound that moves a task leaves out twice the sum of both ends' delays. The upper bound that admits one is unchanged.
The price is that a link which slows during the starvation is found up to 25 s after its end. The next full-size run had 40 such moves instead of 431, but its hosts also lost less than half as much.

## A site's restart

In `metro-faults`, six sites restarted together, and started their tasks 8.3 to 11 s later.

| Step | Seconds | |
|---|---|---|
| Until a node listens | 3 to 7, and up to 12 | The JVM's start, on hosts that lost 15% |
| Until the group has a leader | 0.3 to 1.5 more | |
| Until the first start | 1.4 to 3 more | **The wait for every other site's report of a rollback.** Each of the six waited for the last of them, or for 3 s |

We had guessed at the workers' earlier leases, but one site took new tasks 0.8 s after its group had formed. The wait stays: a shorter one would miss a site that is changing its leader, and then a task could run twice.
The last site had all others up, and still needed 2 s. Its leader had no routes, and so addressed all six voters of 119 sites, four handshakes at a time. It now addresses one voter of each, and others in turn only while a site is silent. We have not timed that by itself.

Two more figures of that run had other causes than we thought.

- **Lost machines' tasks were ready after 7.2 s at p99.** Of the 94 that started after 6 s, 82 were cameras with over 1 MiB of state that restarted at another site. Their fetches ran at about 1 MB/s, in the store's congestion window.
- **The median wait stayed over 400 ms for 4 s after a failover.** It was 1,145 and 675 ms for two seconds, and then 408 to 491. The busiest origin of `metro` had 473 to 573 ms in the same seconds without a failover, so only the first two are its cost.
