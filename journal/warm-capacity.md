# Warm spare capacity, and bids that price the load

## Problem

A simulated chat takes up to 83 s to become ready on a cold machine, and an offload must release its source within 10 s
([baseline](service-gap-baseline.md)). Preparation hides a detector's load but not a language model's, so over 99% of the moved chats need a warm winner.

## Method

`simulate --processes-per-site 3 --idle-s 120`, one run per cell, default settings but for the mechanism that a row removes. "50 models" is
`scenario generate --shape many_models --sites 40`. Every run placed 100.0% with no violation. The rows without an option used temporary patches.
Rows with * ran on a slightly earlier build, so the two default rows show the noise. The measurements that chose the cache's value function were lost and not repeated.

## What each mechanism gains

Cells are p99 wait in ms / warm share in % / forced cutovers. From about five forced cutovers on (two with 50 models), the chats' p99 gap is 75 s.

| Without | `stadium` | `herding` | 50 models |
|---|---|---|---|
| Nothing | 95 / 99.8 / 0 | 139 / 100.0 / 0 | 127 / 86.3 / 6 |
| Nothing* | 95 / 99.9 / 0 | 143 / 100.0 / 0 | 128 / 87.5 / 4 |
| The cache* (`--cache-fraction 0`) | 137 / 16.9 / 434 | 164 / 5.7 / 487 | 134 / 21.9 / 143 |
| Warm room in the score of a site | 111 / 99.0 / 0 | 139 / 100.0 / 0 | 140 / 80.2 / 8 |
| ... only its discount for room under 8 tasks | 95 / 99.7 / 0 | 139 / 99.9 / 1 | 125 / 86.2 / 6 |
| Waiting, and a later round, after a cold bid | 95 / 99.6 / 2 | 140 / 99.6 / 7 | 111 / 84.1 / 21 |
| The load time in the price | Not run | 140 / 99.9 / 1 | 123 / 86.9 / 7 |
| Revision* (`--bid-revision false`) | Not run | 141 / 100.0 / 0 | 128 / 87.5 / 4 |

- **The cache gains nearly everything.**
- **The later round decides `herding`:** without it the chats' p99 gap is 75 s instead of 35 ms. With 50 models it costs 16 ms of p99 wait.
- **Warm room in the score saves rounds:** 5 requests of `stadium` need a second one instead of 51.
- **The price's gain is within the noise,** as is that of the discount, which was [later deleted](constants.md#each-rule-switched-off). The price only ranks two accepted bids, and a burst rarely has two.
- **Revision gains nothing here.** A load rarely finishes within one negotiation.

## Result

| Milliseconds | `stadium` | `herding` | `planetlab`* | 50 models |
|---|---|---|---|---|
| p99 gap, cameras / chats | 25 / 27 | 37 / 35 | 23 / 22 | 28 / **74,708** |
| p95 time to ready, submissions / camera offloads | 69 / 70 | 86 / 98 | 53 / 56 | **41,263** / 83 |
| p99 source release | 1,484 | 1,224 | 1,462 | 9,068 |
| p99 wait | 95 | 139 | 85 | **127** |
| ... without idle time* | 94 | 130 | | |
| ... of 0.3.0, without idle time | 94 | 128 | 83 | 109 |

With 50 models, filling time is not the limit: after 600 s the warm share is 87.8% instead of 87.5%.

## A wrong guess: `herding`'s longer wait

We first blamed the cache for 139 ms against 128. But 0.3.0 takes 138 ms when the same burst starts 120 s later. Most slow requests take one round, to a far
site, which suggested stale load reports. Requesting a report with every probe once the last is 10 s old made it worse: 155 ms, and 312 requests with further rounds
instead of 121. It was not kept.

## Reloading when demand shifts

In the city with 50 models, after 240 s, all 5,272 tasks were replaced within 60 s by tasks with the popularity ranks reversed. The figures are
the memory loaded in each 120 s over the machines' memory. They include tasks' own loads, which the cache's rate limit does not cover.

| From second | 0 | 120 | 240 | 360 | 480 | 600 |
|---|---|---|---|---|---|---|
| City | 1.24 | 0.04 | 0.96 | 0.08 | 0.03 | 0.04 |
| Highest machine | 3.26 | 1.39 | 2.94 | 1.80 | 1.15 | 2.00 |

The shift costs one refill, and the city is near its steady rate in the next interval.
