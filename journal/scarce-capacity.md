# Scarce capacity in a large city

## Problem

`--shape wide` (1,200 sites, 200 origins, ten times the area) placed 94.2% of the central reference with 8.7 messages a request.
The targets are 98% and 1.5 times the messages of 120 sites. Batching had changed neither figure.

- The reference is **farthest-first**, which places 25,247 tasks where nearest-first places 19,952. Steering protected only an origin's
  own tighter tasks. In a wide district, one origin's middle distance is another's only neighborhood.
- By estimate, two thirds of the messages asked sites that had already said that they were full.
- Of the refusals, 781 were avoidable. The unused sites were mostly at 80 to 100% of the limit, and an origin knows only 128 of 1,199.

## Trials

`simulate --processes-per-site 3`, one run each with seed 1. Other work moved the baseline between 94.2 and 94.6% meanwhile, so
differences under 0.3 points mean little. **Distance** multiplies a site's weight by `exp(k × round trip / limit)`, and **scarcity**
`s` is the fraction of candidates within the limit that are unlikely to have room. The last column is the p99 in ms of
`stadium` / `planetlab` / `herding`, which started at 172 / 130 / 221.

| Change | Share | Messages | Avoidable | Reference p99 |
|---|---|---|---|---|
| None | 94.2% | 8.7 | 781 | |
| No affinity within a batch | 94.2% | 8.7 | 753 | 173 / 132 / 232 |
| "Full" is believed for as long as the site has freed nothing | 94.2% | 7.7 | 756 | |
| ... four times as long | 94.0% | 6.7 | 776 | 170 / 130 / 221 |
| Distance, k = 3 | 95.3% | 8.3 | 727 | 175 / 137 / 244 |
| k = 8 | 96.2% | 8.0 | 721 | |
| k = 20 s | 96.4% | 7.9 | 739 | 184 / 139 / 223 |

The following rows believe "full" four times as long (eight where marked *), and ignore what a shedding site frees, which took
messages from 6.1 to 4.8. All but two have the search.

| Change | Share | Messages | Avoidable | Reference p99 |
|---|---|---|---|---|
| k = 60 s, no search | 97.1% | 4.6 | 745 | 188 / 158 / 261 |
| k = 60 s | 97.4% | 4.6 | 618 | |
| ... searching nearest first | 97.0% | 4.6 | 785 | |
| ... with 200 candidates | 97.9% | 5.1 | 352 | |
| k = 200 s * | 97.8% | 4.3 | 658 | 213 / 174 / 341 |
| k = 100 | 97.6% | 4.5 | 625 | 242 / 183 / 432 |
| k = 400 × the recent fraction of rounds with no likely bidder * | 96.7% | 4.6 | 652 | |
| k = 400 s⁴ | 96.9% | 4.9 | 657 | 171 / 130 / 218 |
| k = 1,600 s⁴, no search | 96.9% | 4.8 | 776 | |
| **k = 1,600 s⁴** | 97.1% | 4.8 | 663 | 169 / 133 / 223 |
| k = 8,000 s⁴ | 97.3% | 4.8 | 654 | 194 / 173 / 224 |

The **search** (`CandidateSearch`) probes sites beyond the candidates once at most three likely bidders remain. It gains 0.2 to 0.3
points, and on `dense` cut avoidable refusals from 264 to 180. Twice as many concurrent trials gained 0.1.

## Choice

The fourth power is the strongest setting that leaves the reference scenarios alone; k is capped at 200. With the other changes of
the time, `wide` ends at 96.9% and 4.9 messages, and `dense` at 99.5% and 3.6.

**`wide` still misses both targets.** Nearly strict farthest-first reaches only 97.6 to 97.8%, and doubles the wait of `herding`. The rest is
the reference's knowledge of all 1,200 sites: 200 candidates gain 0.5 points for 56% more connections at every voter. The 120-site figure
fell to 2.8 messages meanwhile, so the ratio is 1.75. That city refuses almost nothing, whereas `wide` must refuse a sixth of
its requests; the 120-site `overload` shape takes 5.5.

## The `overload` shape

It places 96.9% and 96.2% with seeds 101 and 102, as before, and 98.4 to 98.9% with seed 1 under every setting above. We had blamed the mix of
task sizes, wrongly: the share of slots is as low, 96.9% and 95.6%. Here the reference is **nearest-first** (1,951 and 1,906
tasks), and we match farthest-first (1,892 of 1,897, and 1,834 of 1,828). Nearest-first probably wins by sending submissions to
the room that neighbors' offloads free, which saves outside room for further offloads. It loses 21% on `wide` and 3% on `stadium`, and an
origin cannot tell these cases apart when the burst starts.

We tested that explanation by sending a submission first to a shedding site with room. These rows have the depletion estimate below.

| A submission prefers shedding sites | `overload`, seeds 101 and 102 | `stadium` p50 / p99, ms | `planetlab` |
|---|---|---|---|
| **Never** | 96.9%, 96.0% | 84 / 165 | 65 / 115 |
| At a scarcity over 0.5 | 96.9%, 96.2% | | |
| Over 0.25 | 97.2%, 97.0% | 84 / 165 | |
| Always | 98.9%, 98.5% | 67 / 161 | 49 / 109 |

The explanation holds, and "always" would meet the target and shorten the wait. **We rejected it.** It refills the sites that an operator is
emptying, even while the rest of the city has ample room, and the placed share does not count that against it. Waiting for signs of scarcity
is too late to gain much. The miss is the price of relieving the district.

The other 16 shapes of `tools/measure/simulate-shapes` meet every target with both seeds. The lowest share is 98.4%, and the shape
with small mixed machines rose from 97.7 to 99.3%. The cost is in waits where room is short: p99 rose from 157 to 242 ms on
the ring, and from 151 to 204 with `--sites 120 --demand 1.5`.

## Herding to the far sites

`planetlab`'s p99 on 360 processes was 135 ms at 9329791, before these changes, and 149, 160 and 241 ms after them; the baseline has 143.

We made two mistakes. We first blamed the preference for current hosts; limiting it gave 151, 155 and 157 ms. And we concluded that the
simulator did not show the cost, from a run that had 126 ms. With three processes a site, as in the benchmark, it has 139 ms.
Nearly all of the slowest 1% had needed a third or fourth round, in the burst's last four seconds. Every origin steered to the same far
sites, whose reports were a second or two old. A weight of `exp(k × distance)` overrides any difference in room.

| Change, simulated with seed 1 | p99, ms | Requests with three rounds or more | Messages |
|---|---|---|---|
| None | 139 | 49 | 4.69 |
| No weight of distance | 120 | 11 | 4.37 |
| ... after the first round | 125 | 28 | 4.58 |
| k = 4,800 s⁶ | 129 | 25 | 4.49 |
| k = 16,000 s⁸ | 125 | 11 | 4.35 |
| A third bidder in the second round | 123 | 21 | 4.81 |
| Weight `exp(-2 × depletion)` | 123 | 23 | 4.46 |
| **`exp(-8 × depletion)`** | 115 | 10 | 4.35 |
| `exp(-30 × depletion)` | 119 | 23 | 4.44 |

**Depletion** extrapolates a site's last reports: the multiple of its reported room that it has lost since, if it kept filling as in the second
before. We chose it as the best row, and because it corrects the stale estimate and leaves the steering that `wide` needs. `wide` rose from 96.9 to
97.3%; with k = 4,000 s⁴ it had 97.4%. `stadium` and `herding` stayed within 6 ms at p99. The kept form tracks only the scarcest resource and shares
the exponent of the steering: 117, 119 and 121 ms with three seeds. On 360 processes, one pair of runs gave 169 ms before and 139 ms after.
