# Selecting bidders within a radius

## Problem

A placement takes two round trips to its winner. Release 0.2.0 drew winners from the whole city and steered loose tasks to its far
side, so `stadium`'s p99 was two round trips of about 78 ms. It also delayed announcements by up to 50 ms to collect batches.

## Roofline

| Limit on `stadium` | p99, ms |
|---|---|
| A linear program that knows all requests needs a radius of 35 ms | 70 |
| An online rule with the best fixed radius that we tried, 42 ms, simulated | 88 |
| The rule below, which is not told the radius, simulated | 94 |
| Real processes add four commits and their wake-ups | See [performance](../docs/performance.md) |

An origin cannot know a burst's size. Halfway through `stadium`, which takes 72% of the spare slots, the city's room would last 4.9 s
at the current rate. In a steady burst that takes all of them, it is 5.0 s. Only the later trend tells the two apart.

## Method

`simulate --processes-per-site 3` on the reference cities, the 17 shapes of `tools/measure/simulate-shapes`, 11 harder ones in which offloads free
nothing or demand is near the spare capacity, and three variants of the references: **tight** (24% less spare), **far** (55% of the nearer
half's spare removed) and **blind** (`herding` in 20 ms, so that no report arrives in time). Cells are placed share in % / p99 in ms, from
one run each. Near-neutral changes move p99 by 3 ms, and a share of 300 requests by 0.6 points.

## Trials

Each row adds to the last kept one.

| Change | `stadium` | Tight | Far | Small mixed machines | Kept |
|---|---|---|---|---|---|
| Release 0.2.0 | 100.0 / 163 | 99.9 / 172 | 98.7 / 182 | 99.7 / 102 | |
| No batching delay; reports from all sites in a burst; the smallest radius that holds the next second's demand | 99.8 / 116 | 98.4 / 140 | 96.9 / 133 | 95.0 / 70 | Yes |
| A minimum radius, around 60% of the origin's candidates' slots; far sites first; avoid borderline links | 100.0 / 113 | 99.9 / 146 | 98.5 / 140 | 99.0 / 73 | Yes |
| Widen later: keep 5% of the room inside, not 25%, and reserve for 2 s, not 3 | 100.0 / 104 | 99.6 / 131 | 97.7 / 131 | | Yes |
| ... reserving for 1 s | 100.0 / 99 | 99.0 / 128 | 97.2 / 129 | | No |
| A minimum of 60% of the slots of sites that are not shedding | 100.0 / 97 | 99.9 / 131 | 98.9 / 134 | | Replaced |
| ... reserving for 0.4 times the burst's age | 100.0 / 114 | 99.8 / 131 | 99.0 / 133 | | No |
| One fixed radius of 42 ms for all origins, as a bound | 100.0 / 88 | 100.0 / 130 | 99.2 / 132 | | No |
| The mean of the radii that the sites advertise | 100.0 / 93 | 100.0 / 133 | 99.8 / 131 | | Yes |
| ... around 60% of the slots, not two thirds | 100.0 / 98 | 100.0 / 133 | 99.7 / 138 | | No |

- **Growing the radius from nothing was the wrong guess.** It is the natural reading of "follow the demand", but it spends the room that
  every origin can reach first. Late in the burst, origins at the district's edge then had to go 58 ms. Starting at the final radius and
  working inward is better for both the share and the p99. It costs the median: 2 x 36 ms instead of 2 x 25 ms early in a burst.
- **One radius for all beats each origin's own.** A central origin that goes as far as its neighbors must leaves them its near room.
- **Two thirds is a prior, not a result.** It is the part of a city that a burst is assumed to need. A burst that needs less gains less than it
  could, and one that needs more widens the radius by the reserve.
- **The first site beyond the radius counts too.** With six hosts, the radius fell just short of one, and the share was 98.5% against 100%. With it: 99.9%.
  Over six such cities, a minimum of 50% of the origin's own slots placed 98.4% and one of 60% placed 99.2%, against the release's 99.3%.
- **Borderline links.** A site within 1 ms of a task's limit often fails the sample that verifies its bid. 14 such requests waited 120 to 557 ms, which was
  the release's longest wait too. Such a site now counts as a 70% risk.

These were each switched off in the final rule, or in one close to it:

| Without | Effect |
|---|---|
| Reports from all sites during a burst | `stadium` 116 ms instead of 93; 5.4 messages instead of 3.5 at 2.7 times the spare |
| A longer validity for the report of a site that has long freed nothing | 8.3 messages instead of 3.6 at 2.7 times the spare. We had deleted this rule, and restored it |
| The lower prior in the origin's own district | `herding`: 426 requests with a second round instead of 193 |
| Weight by room squared, with plain room instead | `herding`: 270 instead of 193. Blind: 591 instead of 786, since squaring overfills large sites. Room squared over size is the first when sites differ in load, and the second when nothing is known |
| A second bidder when the first has a risk over 3% | It was in the first trial. Without it `stadium` had 116 ms instead of 117, so it went |

A second round asks two sites. Asking one when its estimated risk is under 5% cut the holds of the blind burst from 1.25 to 1.10 a placement. But 225 requests
then needed a third round instead of 39, and p99 rose from 145 to 163 ms, so rounds still double.

The three affinities, the fourth power of scarcity, the depletion estimate and the announcement pacer are gone. One rule remains of them: tasks that
are already waiting share a bidder. On 360 real processes, `herding` had 2.3 to 2.8 messages a request with or without the pacer, since a saturated
node's inputs accumulate by themselves. Its p99 was 615, 722 and 730 ms with three settings, which is within the noise of that host.

## Result

Means of generator seeds 101 and 102, which were used for tuning, before the change in the next section.

| Shape | Release | Now |
|---|---|---|
| `stadium`, `planetlab`, `herding` | 100.0 / 163, 120, 210 | 100.0 / 94, 82, 127 |
| Far | 98.5 / 182 | 99.5 / 130 |
| `overload` | 96.3 / 241 | 97.0 / 200 |
| Small mixed machines | 99.3 / 129 | 99.3 / 96 |
| All 37: geometric mean of the ratio of p99s, and mean change of share | | 0.77, +0.04 points |
| The worst of them | | 1.02 (`small`), -0.4 points (`herding` with a third less spare) |

## Unseen cities

Seeds 201 and 202 showed losses of up to 3.9 points where half of the room lay beyond 50 ms and demand equalled the spare. The tasks with
limits up to 50 ms needed all of the nearer half from the first request on, and the reserve covered only 2 s of demand.

| Change | That city | Four cities of its shape | Small mixed machines | `stadium` | `planetlab` |
|---|---|---|---|---|---|
| Release 0.2.0 | 98.8 | 99.7 | 99.2 | 163 ms | 119 ms |
| The rule above | 94.9 | 98.5 | 99.2 | 94 | 82 |
| Limits within the radius reserve their share of all remaining room | | 99.1 | 99.3 | 94 | 82 |
| ... and only sites within a task's limit set its spread | 96.7 | 98.9 | 99.8 | 94 | 84 |
| **... and far sites are preferred twice as steeply** | | 99.2 | 99.9 | 94 | 85 |
| ... with a reserve 1.3 times as large | 98.0 | 99.4 | 99.9 | 94, or 104 when less steep | 89 |
| ... twice as large | 98.4 | 99.5 | 99.9 | 123 | 87 |

The kept rule then ran once on seeds 401 and 402 of the 28 shapes. Every p99 was lower than the release's, by 23% in the geometric mean, and the mean share
changed by -0.03 points. **Two cases miss the goal of losing at most 0.5 points:**

- **All loose tasks first, with demand equal to the spare:** 98.2% against 100.0%. The reserve assumes that limits arrive mixed.
- **`--shape wide`,** 1,200 sites: 94.9% against 96.7%, at a p99 of 221 ms against 302. There the reference is farthest-first, one
  origin's rim is another's neighborhood, and an origin sees a tenth of the city. The removed scarcity weight had served this case.

## One round trip: rejected

The design review of this release modelled standing holds with a provisional lease, so that an origin could answer after one round trip. We did not
repeat its measurements. The design was safe in an exhaustive model and answered in 55 ms. But no task was served any sooner, the service gap
tripled, and 20 to 40% of the spare slots were held at all times. Answering at the origin's decision, in 51 ms, also starts nothing sooner. An earlier
answer for a task that starts no earlier is no gain, so a placement still takes two round trips, and `placed` still means started.
[Announcing ahead of demand](negotiation-policy.md#announcing-ahead-of-demand) failed in a similar way.

## The cost of a selection

An origin scored all of its candidates for each task, unless tasks were already waiting. We profiled the busiest origin of `stadium-x10` alone in its city: 6,718 submissions and 119 candidates, simulated, with C1.

| Change | Selection, % of all leaders' samples |
|---|---|
| Before: about 250 µs a request | 5.6 |
| Tasks with the same limit and model reuse a ranking for 40 ms, and the candidates stay sorted | 4.6 |
| **Tasks with the same limit do, whatever their model** | 3.0 |

One run each. With the model in the key, 20 kinds of task left little to reuse. A drawn site must still suit the task, and have three quarters of the room that it was ranked with, or the origin scores again.
The simulated p99 of `stadium` stayed 94 ms, and that of `herding` went from 119 to 118.
The candidates no longer stay sorted, which the last row includes: that changed the order of equally distant sites, and `ScaleTest` counted 4.95 messages a request, against 4.84. We did not find whether that was chance.

The same profile showed that each check of a machine scanned all of its site's nodes for a shutdown: 2.2% with three processes a site, and quadratic with a process for each machine. It is now a set.

A site takes at most 4,096 tasks of one origin, which selection ignored. It now avoids such a site. In a shed of 8,000 tasks to two sites, no task needed a second round in 15 of 24 runs, and over 360 in one. [Up to 3,480](one-limiter.md#one-origin-at-once) had before, with three sites.

## What the protocol itself adds to a wait

| Simulated, without processor time | Wait p50; p99, ms | Beyond two round trips to the winner, p99 |
|---|---|---|
| The busiest origin of `stadium-x10` alone | 78; 93 | 4 |
| `metro-small` | 70; 126 | 72 |
| With states that may queue for 3 ms at the uplink, and not 10 | 69; 107 | |
| With unlimited bandwidth | 67; 95 | |

- No timer or batching delay is left on the path. `metro-small`'s tail is the [queue that states build](state-congestion.md) at the origin's uplink, which an announcement and a confirm each pass, and the second announcements that it causes.
  The shorter queue also lowered the gap's p99 from 55 to 46 ms, but raised that of the sources' release from 2.1 to 3.2 s. It is not adopted, since the links' utilization was not measured with it.
- The 10 ms by which winners exceed the needed radius are the price of [not knowing a burst's size](#roofline). We did not change that rule: its best fixed radius gains 6 ms, and the trials above lost with a smaller prior.

[The wait when no processor is short](wait-path.md) continues from here, with commit latencies as distance, a smaller radius, and round trip samples under load.
