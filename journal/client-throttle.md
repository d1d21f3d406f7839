# Throttling in the client

It continues [the admission queue](admission-queue.md), which protects one origin but not a saturated host.

## Problem

Past saturation, 36 processes on 3 cores placed [about 500 tasks a second](commit-path.md#past-saturation), with thousands of late answers.
The goal, at two and four times what they sustain: over 90% of the peak goodput, no violation and no lost lease, in three runs of three. The first design missed it, and [changes for the onset](#the-onset) met it.

## Method

`--shape sustained --sites 12` for 10 s. The nodes had 3 cores of a 32-core virtual machine (AMD EPYC), and the driver 5 others. Other work kept the load average
at 20 to 450, and the same build's steady goodput varied from 1,250 to 2,050 a second. **Each row is one run**, so only large differences mean anything.

## Causes

1. **The scenario.** With no idle time, tasks wait up to 25 s for their model and fill the city: 68% of the placements were warm. After 30 s all are.
   Tasks were also shorter at higher rates, so goodputs were not comparable. The table now has the same tasks and spare capacity at every rate.
2. **A refusal is expensive.** At 3,000 a second, with 105 placed, the API threads took 32% of the processors, or 0.3 ms a request. The profile is flat: HTTP/2, JSON and the token.
   A placement takes 1.5 to 2.3 ms in all. Goodput stays above 90% at four times saturation only if a refusal costs a thirtieth of a placement, so no rule in the node can do it.
3. **The client added load.** A leader waits over 60 ms for a core, so the client took it as failed and sent calls and duplicates to its followers.
   Their API threads then took 6 of 30 processor-seconds, and their compilers 3.
4. **Cold code.** The collapse runs paths that no warm-up does, and the compilers took 20%. A process gets about 130 ms of a core in a second, so 70 ms of compilation is a long stall.
   A site's first snapshot, at all three voters after about 15 s of load, coincided with stalls of 1 to 2 s.

The scenario was not the main cause. With warm models and a driver on other cores, the unchanged build placed 143 of 3,000 a second, with 26,098 late answers and 1,518 stopped tasks.

## Decision

A node sets `Edgebid-Busy` while its timers run late. The client also takes a late answer to a ping as that sign, since a stalled node may send no response.
`RequestThrottle` then keeps open as many requests as were answered in the last 150 ms, and refuses the others after 500 ms **without sending them**.

- Only a call with a generated key qualifies. A caller's key may repeat a request that was placed, so a refusal could be false. `bench` now passes no key for timed requests.
  Callers with their own keys, and plain HTTP clients that ignore the header, still overload a host as before.
- The site has no event or metric for such a refusal.
- A limit from latency alone was rejected unbuilt: it would refuse requests at an idle site with slow syncs or slow stops.
- A burst of 200 ms is sent whole. In `herding` the driver lags by up to 250 ms, so a gap between calls counts as at most 5 ms. Only a unit test covers that.

## Each step

Placed per second; late or unknown answers; answers as not started. Tasks run for 0.125 s at 6,000 a second, and otherwise for 0.25 s.

| Build | Offered | Result |
|---|---|---|
| Unchanged, 10 s of idle time | 3,000 | 105; 28,146; 0 |
| The throttle, with 400 ms and at least 12 open | 3,000 | 1,507; 1; 17, and a median wait of about 520 ms |
| With 150 ms and at least 8 | 6,000 | 1,896; 0; 0, and a median of about 240 ms |
| At least 16, and the limit on gaps; two runs | 6,000 | 1,937; 0; 1, and 1,622; 560; 170 |
| Snapshots in the warm-up, late pings, a check of the handover's time, and 900 ms before a duplicate or another node | 6,000 | 1,482; 20; 91. Without the 900 ms: 1,170; 637; 19 |
| Also no further round after 600 ms at a saturated origin | 4,000 | 1,281; 70; 23 |
| The same | 800 | 755; 0; 0. The minimum of 16 refused a load that the city sustains, so it is now 24 |

The gains of the snapshots, the late pings and the origin's two checks were not measured alone, and no run shows one. The checks refuse a request at a saturated origin
if twice its bid's round trip no longer fits, or if it needs another round after 600 ms.

A sign of shortage first held for 1 s. A site that stalled for longer then got the whole load again, and 2,305 answers were late. It now holds for 3 s.

## Result

[Performance](../docs/performance.md#past-saturation) has the final runs. Goodput no longer falls as the load rises, but at twice the sustained rate it is 84 to 91% of the peak,
probably because the limit of open requests binds early. The sustained rate is 750 or a little more.

**Every remaining violation is of a request from the first second.** An overload cannot be told from a burst for 200 ms, and the allowance starts only when the limit is reached,
so about 300 ms of load is sent. At four times the sustained rate that is over a second of work, on cold code. At eight times, three runs of earlier builds also lost leases.
Not tried: a warm-up of declines, tombstones, quotas and the API's bridge, which the first second compiles; and a host that declines while it is saturated.

The cost to `herding`, and to a failover at a saturated site, was not measured on 360 processes.

## One origin

`tools/stress/overload` does not use the Java client. Its nodes had 7 cores and its driver 1, at load averages of 55 to 100. A cell is placed per second and late answers, at 8,000 offered.

| Build | Runs, mostly alternated |
|---|---|
| Before these changes, and others of the same hour | 3,160, 0; 3,328, 0; 2,961, 0 |
| After | 3,336, **42**; 3,242, 0; 2,784, 0; 2,630, **21** |

The longest wait was 2,051 ms. A first run of the new build, beside the check of another run, had a send lag of 5.5 s, placed 1,244 a second and left 49,842 answers unknown.
It and the run with 42 had a change of leader. **A regression is not ruled out, and was not traced.** At 4,000 a second with a killed leader, every request was placed within 654 ms.
It was [traced later](admission-queue.md#a-standing-queue-in-the-inbox).

## The onset

With 3 cores of its own, the unchanged build placed 1,449 of 1,500 a second and 1,780 of 3,000, with no violation. So four times the sustained rate is 6,000, not 3,000.
Except in the first row below, two cities ran at a time, each on 3 cores with its driver on 2 more. They started on more cores, and were then confined. The host's other cores were busy.

- **Cold code was a wrong guess.** At 3,000 a second, no node compiled more than 79 methods in the first 1.5 s. The warm-up was not extended.
- **The sign of shortage came late.** The allowance ends at about 270 ms, but some sites got their whole load for 500 to 900 ms. They had answered without the header, and then stalled.
- **Wide rounds multiplied the holds.** A late task was typically in its third or fourth round, and two that we traced had nine and ten holds, probably from revised declines.

The changes:

1. A node sets `Edgebid-Busy` when its timers run 1.5 ms late, not 4 ms.
2. At its limit, the client also waits if the site has answered nothing for 150 ms. Without a sign of shortage it then sends the request after 500 ms, and refuses nothing.
3. A saturated origin asks one site a round, once a negotiation is 200 ms old and was declined because of holds. Without the 200 ms, the p99 wait of a simulated `herding`
   of 18 sites, forced to count as saturated, rose from 115 to 170 ms.
4. The estimate of a handover uses the time until the winning bid, not until the first reply.
5. The rule against a round after 600 ms is deleted. No run showed a gain from it.

Each row is one run at 6,000 a second. Most change several things, so they suggest each gain and do not isolate it.

| Build | Placed per second | Not started; late or unknown |
|---|---|---|
| Unchanged | 1,728 | 38; 0 |
| A variant of 4, and no snapshots in the warm-up | 1,638 | 2; 172 |
| That variant, and one site in every round of a saturated origin | 1,764 | 0; 0 |
| 3 without the 200 ms | 1,776 | 4; 0 |
| One site in every round, 5, no late pings and no snapshots | 1,741 | 142; 106 |
| 1, and no snapshots | 1,682 | 20; 316 |
| 1, 3 without the 200 ms, the variant of 4, and 5 | 1,822 | 2; 0 |
| The same with the 200 ms; two runs | 1,767; 1,857 | 7; 10, and 0; 0 |
| All five; [three runs](../docs/performance.md#past-saturation) | 1,879 to 2,014 | 0; 0 |

Late pings stay: without them the median site was throttled from 461 ms, not from about 300 ms. Snapshots in the warm-up stay, since all three runs without them had over 100 unknown answers.
We did not find why.

The margin at 6,000 is small: the longest wait was 1,613 ms. The cost to `herding` on 360 processes was not measured.
