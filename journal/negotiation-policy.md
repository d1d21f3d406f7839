# Negotiation policy

A district sheds thousands of tasks at once. Each origin knows little about the other sites, that knowledge is stale,
and all origins compete for the same capacity. The policy decides who is asked, how many at a time, and who wins. It
affects the placed share, the wait and the message count, and never safety.

## Prior work

"Opened" names the part of a source that was read. Everything marked "unverified" is from memory.

| Source | Opened | What it says | What was adopted |
|---|---|---|---|
| [Smith, 1980](https://aitopics.org/doc/classics:03845B71) | Abstract | Announce, bid, award. Unverified: eligibility conditions, directed contracts, and bids that reserve nothing | The message flow; the latency filter before announcing |
| FIPA [SC00029](http://www.fipa.org/specs/fipa00029/SC00029H.html), [SC00030](http://fipa.org/specs/fipa00030/SC00030H.html) | Title pages | Unverified: calls have deadlines, and the iterated form calls again | Rounds under one deadline; an explicit release of every loser |
| [JADE](https://github.com/ekiwi/jade-mirror/tree/655982e/src/jade/proto) | Protocol classes | Proposals can be evaluated on arrival. The parts read have no capacity accounting | A round closes as soon as it has a usable bid |
| Schillo and others: [eager bidders](http://www.dfki.uni-kl.de/dfkidok/publications/RR/01/03/abstract.html), [confirmation](http://www.dfki.uni-kl.de/dfkidok/publications/TM/01/01/abstract.html) | Abstracts | Reserving at the bid blocks capacity; reserving at the award overcommits | Reserve at the bid, with few bidders and short holds |
| [Aknine and others, 2004](https://doi.org/10.1023/B:AGNT.0000009409.19387.f8) | Abstract | Parallel negotiations with fewer decommitments. Unverified: a revisable pre-bid | Load reports as non-binding pre-bids |
| Sandholm: [TRACONET](http://aaai.org/Library/AAAI/1993/aaai93-039.php), [leveled commitment](https://studylib.net/doc/13760585/revenue--equivalence-of--leveled--commitment--contracts) | Abstracts | Marginal-cost bids while others are unresolved; withdrawal for a penalty | The price includes holds. No withdrawal: revision ends at the award |
| Focused addressing (Ramamritham and others) | No | Unverified: send to a node with reported surplus, and solicit bids as a fallback | A narrow first round, then wider ones |
| [Sugawara and others, 2010](https://scitepress.org/PublishedPapers/2010/27122/pdf/index.html) | Introduction | Concurrent awards concentrate on the best contractors | Random choice, applied to the addressees |
| [Jin and Li, 2022](https://www.sys-ele.com/EN/10.12305/j.issn.1001-506X.2022.10.20) | Abstract | Bidding on a whole task set saves negotiations | Many tasks per envelope |
| [SHARP](https://scholars.duke.edu/display/pub764771) | Abstract | Oversubscribed tickets are redeemed for leases | Reports may oversubscribe; holds may not |
| [Escrow transactions](https://mwhittaker.github.io/papers/html/o1986escrow.html) | A summary | Grant only what is safe whichever pending transactions commit | `committed + held <= capacity` |
| [Seata try-confirm-cancel](https://seata.incubator.apache.org/blog/seata-tcc-fence) | Introduction | Duplicates, cancel without try, try after cancel | Attempt ids and tombstones |
| Akash [bid engine](https://github.com/akash-network/provider/blob/286294d/bidengine/order.go), [a leak report](https://github.com/akash-network/support/issues/193) | Both | Reserve, then bid. Reservations outlived their orders by 15 to 25 minutes | The ledger expires holds itself |
| [Sparrow](https://amplab.cs.berkeley.edu/publication/sparrow-distributed-low-latency-scheduling/) | Abstract, a summary | Sampling comes within 12% of an ideal scheduler. Unverified: two probes per task | Sampling. No worker queues, since tasks run for hours |
| [Omega](https://huu.la/blog/review-of-omega-flexible-scalable-schedulers-for-large-compute-clusters) | A summary | Optimistic commits with retries. Unverified: all-or-nothing doubles conflicts | Each task is bid on and awarded by itself |
| Ray [spillback](https://github.com/ray-project/ray/pull/20050), [top-k choice](https://github.com/ray-project/ray/pull/31868) | Both | Stale views made requests bounce between nodes | Bidders never forward; negotiations run concurrently |
| [Mitzenmacher, 2000](https://www.eecs.harvard.edu/~michaelm/abstracts/tpds2000.html) | Abstract | Choosing the least loaded server by stale reports herds | Never choose the apparent best |
| Dahlin, 2000 | No | Unverified: derive probabilities from reported load and its age | Weights by estimated room, aged toward a prior |

None of the parts read gives a comparable latency or throughput figure.

## Trials on a model

Before the product existed, a discrete-event model compared addressing policies: 120 sites, 3,000 new tasks of five
sizes, limits of 20 to 150 ms, link delay, holds and a 2 ms commit, but no faults, CPU cost, prices or revision. Each
cell is the mean of three seeds: **share of the LP bound in slots / p99 wait in ms / messages per request**.

| Policy | 20 origins, 10 s | 40 origins, 200 ms | Demand 1.35x the bound |
|---|---|---|---|
| All sites within the limit, no holds | 99.5% / 468 / 214 | 96.9% / 1,078 / 607 | 94.8% / 951 / 669 |
| The same, with holds | 98.4% / 197 / 263 | 94.3% / 451 / 345 | 95.6% / 726 / 647 |
| Nearest 8 | 21.1% / 34 / 17 | 19.9% / 41 / 17 | 26.8% / 36 / 17 |
| Nearest 8, then the next 8 | 88.5% / 422 / 97 | 89.8% / 467 / 97 | 95.2% / 617 / 123 |
| Two at random, repeated | 97.9% / 447 / 11 | 98.3% / 311 / 12 | 94.9% / 1,046 / 39 |
| Split: one site drawn by estimated room, doubling each round | 97.7% / 164 / 5.9 | 98.9% / 178 / 6.6 | 95.1% / 234 / 5.5 |
| Split, preferring near sites | 94.2% / 168 / 6.1 | 95.9% / 189 / 7.3 | 95.0% / 232 / 5.5 |
| **Split with steering** | 99.6% / 214 / 6.4 | 99.8% / 263 / 7.3 | 95.2% / 223 / 5.6 |
| Split with steering, preferring near sites | 99.3% / 207 / 6.3 | 99.6% / 259 / 7.1 | 95.1% / 228 / 5.7 |
| ... with two bidders in round one | 98.6% / 173 / 8.2 | 99.1% / 201 / 8.6 | 95.2% / 183 / 6.8 |
| ... with no doubling | 99.2% / 395 / 5.9 | 99.3% / 408 / 6.0 | 95.2% / 520 / 5.3 |
| ... with 20 ms batches | 99.3% / 250 / 6.1 | 99.6% / 300 / 5.5 | 95.2% / 295 / 5.4 |
| ... asking full sites again | 99.3% / 229 / 6.7 | 99.6% / 284 / 9.2 | 95.1% / 1,050 / 36 |

Neighbors are overloaded by the same event, so a burst must spread over the city. Broadcast costs hundreds of messages
and up to 54 holds per placement. Preferring near sites was the wrong guess: it fills the only sites that tight limits
can use. Waiting to batch only added its delay. The product therefore started as split with steering, doubling rounds
and no batching delay.

## Changes during development

Measured in the simulator with 3 processes per site, one run each. Bid revision was off by accident at the time.

| Change | Result | Kept |
|---|---|---|
| Reserve price: a cheap enough bid is awarded in advance, which saves a round trip | p99 from 229 to 165 ms on `stadium`, 257 to 174 on `herding`, 163 to 117 on `planetlab`; 6.5 to 4.6 messages | Yes |
| Believe a "full" report for 20 ms per site within the limit, not for a fixed 1 s | `overload`: p99 from 361 to 325 ms, 10.4 to 9.2 messages | Yes |
| Fill later rounds with sites that are probably full | 322 ms, 9.8 messages: no gain | No |
| 50 ms per site, measured together with that filling | 298 ms, 6.4 messages, but 21 avoidable refusals against 13 | No |
| Latency margin of 1%, not 2.5% | Star topology: 4 avoidable refusals, not 37 | Yes |
| Only declines widen a round | On real processes, widening after timeouts contributed to a collapse with 7.8 holds per placement | Yes |

## Each change by itself

`edgebid simulate SCENARIO --processes-per-site 3`, with one option changed; a row marked * needed a code change. The
default is a reserve price of 1.1, steering 8, one bidder in round one, bid revision and best fit. The last two columns
are generated scenarios: one with far more demand than capacity, and one with fragmented capacity. Each cell is
**placed share in % / p99 wait in ms / messages per request**, from one run with seed 1. Near-neutral changes move p99
by about 7 ms (20 under overload) and the share by 0.2 points, so smaller differences mean nothing. No run had a violation.

| Change | `stadium` | `herding` | `planetlab` | Overloaded | Fragmented |
|---|---|---|---|---|---|
| **Default** | 100.0 / 156 / 4.5 | 100.0 / 180 / 5.1 | 100.0 / 119 / 4.6 | 98.3 / 353 / 9.2 | 98.6 / 172 / 4.2 |
| Reserve price off | 100.0 / 224 / 6.4 | 100.0 / 252 / 7.0 | 100.0 / 162 / 6.5 | 98.5 / 367 / 9.8 | 98.7 / 233 / 5.4 |
| Steering 0 | 99.5 / 145 / 4.8 | 100.0 / 150 / 5.3 | 100.0 / 104 / 4.6 | 97.5 / 318 / 9.8 | 97.3 / 169 / 4.6 |
| Steering 4 | 99.9 / 149 / 4.6 | 100.0 / 158 / 5.1 | 99.9 / 106 / 4.5 | 98.4 / 331 / 9.3 | 98.2 / 165 / 4.3 |
| Steering 16 | 100.0 / 179 / 4.7 | 100.0 / 209 / 5.4 | 100.0 / 133 / 4.8 | 98.3 / 346 / 9.4 | 98.9 / 171 / 4.1 |
| Two bidders in round one | 99.8 / 127 / 7.2 | 100.0 / 139 / 7.2 | 100.0 / 96 / 7.0 | 98.3 / 281 / 10.1 | 97.8 / 132 / 5.8 |
| Bid revision off | 100.0 / 156 / 4.5 | 100.0 / 173 / 5.1 | 100.0 / 119 / 4.6 | 98.4 / 332 / 9.2 | 98.5 / 170 / 4.2 |
| First fit * | 100.0 / 160 / 4.5 | 100.0 / 173 / 5.1 | 100.0 / 120 / 4.6 | 98.2 / 335 / 9.3 | 98.4 / 168 / 4.2 |
| Worst fit * | 100.0 / 156 / 4.5 | 100.0 / 174 / 5.1 | 100.0 / 119 / 4.5 | 100.5 / 347 / 9.3 | 97.2 / 247 / 5.4 |
| Weight by room squared * | 99.8 / 147 / 4.4 | 100.0 / 183 / 5.0 | 100.0 / 106 / 4.4 | 98.3 / 337 / 9.6 | 98.7 / 162 / 4.0 |
| "Full" believed 50 ms per site * | 100.0 / 156 / 4.5 | 100.0 / 180 / 5.1 | 100.0 / 119 / 4.5 | 98.4 / 329 / 6.2 | 98.5 / 169 / 3.9 |
| Trunk reservation * | 99.9 / 171 / 4.7 | 100.0 / 183 / 5.2 | 100.0 / 119 / 4.9 | 98.4 / 334 / 9.8 | 98.3 / 173 / 4.2 |
| Announcing ahead * | 99.7 / 147 / 7.1 | 100.0 / 183 / 9.5 | 100.0 / 105 / 6.7 | 99.0 / 1215 / 20.9 | 97.6 / 172 / 7.0 |
| Announcing ahead, one round trip (unsafe) * | 99.8 / 128 / 7.1 | 100.0 / 189 / 9.5 | 100.0 / 95 / 6.8 | 98.9 / 1198 / 18.9 | 97.7 / 171 / 6.8 |
| Baseline `all` | 95.9 / 76 / 182.8 | 98.3 / 187 / 147.0 | 96.4 / 67 / 190.1 | 99.5 / 286 / 63.3 | 89.4 / 119 / 110.0 |
| Baseline `nearest_8` | 21.0 / 55 / 7.5 | 28.3 / 105 / 3.3 | 25.3 / 62 / 7.8 | 5.2 / 38 / 7.7 | 11.1 / 65 / 8.2 |

- **The reserve price** is the largest gain: one round trip and two messages, for at most 0.2 points.
- **Steering** buys 0.5 to 1.3 points where capacity is short, for up to 35 ms, because loose tasks travel farther.
  Strength 4 is faster but leaves little margin over 98%; 16 costs another 14 to 29 ms on the reference scenarios.
- **A second bidder** takes 23 to 72 ms off p99, but nearly doubles the holds (1.95 per placement against 1.08), passes
  the budget of six messages, and loses 0.8 points when fragmented. It stays an option.
- **Bid revision** gains nothing measurable here. With 1.1 holds per placement, few holds are ever released, so a
  decline is rarely worth revising. With two bidders, where more holds are released, it gains nothing either:
  `stadium` has a p99 of 139 ms with and without it, and `herding` 167 against 169.
- **Packing** does not matter with ample capacity. Worst fit loses 1.4 points and 75 ms when fragmented. It gains 2
  points under overload, probably because the share counts tasks and small gaps shut out the large ones. Best fit stays.
- **Weighting by room squared** is up to 16 ms faster but loses 0.2 points on `stadium`. That is too close to the noise
  to change the default.
- **`all`** has the lowest p99 on `stadium` and `planetlab`, since the nearest site with room answers first and the
  simulator charges no CPU. It pays with 40 times the messages, 58 holds per placement and 4 points on `stadium`.
  **`nearest_8`** places about a quarter at best.

### Trunk reservation

A bidder with under 5% of its capacity free declined first-round announcements whose limit was over 50 ms. The share
moved by -0.2 to +0.1 points. When loose tasks arrive first, the case it was meant for, the share stayed at 99.5% and
p99 rose from 136 to 164 ms. Steering already protects the near sites, without spending a round trip on a decline. Only
this one threshold was tried.

### Announcing ahead of demand

During a burst, each request also negotiated a hold for a future task of the same size, kept for 700 ms. The hope was
a wait of one round trip. But the award of this very task must be durable at the winner, and the placement needs a
round trip sample taken after the request. Binding the hold to the task therefore takes the round trip that the
announcement took, and only second rounds are saved: the median on `stadium` fell from 83 to 78 ms.

To bound the gain, an uncommitted variant confirmed without waiting for the binding, which breaks both rules. Its median
was 48 ms, but p99 fell only from 156 to 128 ms, and not at all on `herding`: the tail is the requests that find no hold.
Under overload, 113 requests waited until the deadline with the safe form, and avoidable refusals rose from 2 to 108.

Both designs are in the commit "Try trunk reservation and announcing ahead of demand", and were taken out by "Remove
trunk reservation and announcing ahead of demand".

## Other shapes

`tools/measure/simulate-shapes` with `--seed 101` and `--seed 102`, which no tuning had used. The targets are a share of 98%, a
p99 of five times the city's p99 round trip, and 0.5% avoidable refusals. Misses are in bold.

| Shape | Placed share | p99 wait, ms | 5 round trips, ms | Avoidable refusals | Messages per request |
|---|---|---|---|---|---|
| `--shape small` | 100.0%, 100.0% | 48, 52 | 111, 102 | 0.0%, 0.0% | 2.4, 2.8 |
| `--shape herding --sites 18 --offload-fraction 1` | 100.7%, 100.0% | 180, 132 | 364, 278 | 0.0%, 0.0% | 4.1, 3.7 |
| `--shape fragmented --sites 40` | 100.8%, 100.0% | 108, 129 | 344, 334 | 0.0%, 0.0% | 3.1, 2.7 |
| `--sites 40 --topology ring --scarce memory` | 99.6%, 99.9% | 157, 160 | 380, 388 | 0.0%, 0.0% | 2.7, 2.6 |
| `--sites 40 --topology star --scarce uplink` | 99.6%, 99.3% | 181, 182 | 519, 542 | 0.0%, 0.0% | 2.1, 2.2 |
| `--sites 40 --topology clustered --task-sizes large` | 100.0%, 100.0% | 98, 91 | 237, 221 | 0.0%, 0.0% | 2.5, 2.6 |
| `--sites 40 --topology non_metric --offload-fraction 0` | 100.0%, 100.0% | 235, 224 | 575, 503 | 0.0%, 0.0% | 4.1, 4.2 |
| `--sites 40 --arrival loose_first --demand 1` | 100.0%, 100.0% | 107, 127 | 344, 334 | 0.0%, 0.0% | 2.4, 2.5 |
| `--sites 40 --arrival tight_first --demand 1.2 --task-sizes small` | 100.0%, 100.0% | 107, 145 | 344, 334 | 0.0%, 0.0% | 2.6, 2.7 |
| `--sites 40 --demand 2` | 98.6%, 99.8% | 150, 181 | 344, 334 | 0.0%, 0.0% | 4.2, 4.3 |
| `--sites 40 --demand 0.3 --offload-fraction 1` | 100.0%, 100.0% | 107, 127 | 344, 334 | 0.0%, 0.0% | 3.7, 3.8 |
| `--sites 40 --area-scale 0.1 --demand 1 --burst-ms 1000` | 100.0%, 100.0% | 62, 78 | 128, 124 | 0.0%, 0.0% | 2.5, 2.6 |
| `--sites 40 --origins 1 --offload-fraction 0` | 100.0%, 100.0% | 101, 129 | 344, 334 | 0.0%, 0.0% | 4.0, 4.0 |
| `--sites 60 --min-machines 3 --max-machines 6 --requests 300 --mixed-machines` | **97.7%**, 98.7% | 105, 126 | 338, 320 | 0.0%, 0.0% | 3.5, 3.9 |
| `--sites 120 --demand 1.5` | 100.0%, 100.0% | 140, 151 | 366, 328 | 0.0%, 0.0% | 3.1, 3.4 |
| `--sites 160 --area-scale 2` | 99.9%, 99.9% | 149, 171 | 477, 461 | 0.0%, 0.0% | 2.8, 2.7 |
| `--shape overload` (demand 3; run separately, with simulator seed 1) | **97.2%**, **96.4%** | 242, 249 | 366, 328 | 0.1%, 0.0% | 8.0, 8.3 |

The share misses come with almost no avoidable refusals: capacity was not left unused, but went to a different mix of
tasks than the central scheduler's. They are not fixed. The overloaded scenario of the previous table also misses the
wait target, with 353 ms against 344.

On real processes, `--shape herding --sites 18 --offload-fraction 1` once placed 96.1%, with 17 avoidable refusals. The
simulator places 100% of the same scenario. The missing tasks all had a 20 ms limit, and exactly 17 refusals came from
the two origins whose nearest non-shedding site is 18.0 and 18.5 ms away. That points to processing delay in the
measured round trip, which errs on the safe side, and not to the choice of bidders.

## 1,200 sites

One run each, with 3 processes per site and about 10 minutes per run on a busy machine.

| Scenario | Placed share | p99, ms | Messages per request | Busiest site's background messages/s | Avoidable refusals |
|---|---|---|---|---|---|
| Reference `stadium`, 120 sites | 100.0% | 156 | 4.5 | 152 | 0 |
| `--shape stadium`, 120 sites | 99.0% | 145 | 3.6 | 91 | 0.1% |
| `--shape dense` | 98.8% | 170 | 4.4 | 95 | 0.9% |
| `--shape wide` | 94.2% | 301 | 8.7 | 96 | 2.5% |
| `wide`, "full" believed 50 ms per site | 93.9% | 300 | 6.4 | 97 | 2.7% |
| `wide`, own district's sites beyond 10 ms chosen last as candidates | 92.3% | 316 | 6.0 | 107 | 0.7% |

Background traffic is flat, because a site has at most 128 candidates. `dense` is within 1.5 times the messages of 120
sites; its whole loss is tasks with a 20 ms limit. `wide` is not. Most of its spare capacity is beyond the tighter
limits, so even the central scheduler places only 25,247 of 30,000 requests, and it costs what a 120-site overload costs.

Leaving the origin's own district out of the candidates was a wrong guess. Avoidable refusals fell, but so did the
share, probably because offloads free capacity in that district which new tasks then cannot reach.

Believing "full" for 50 ms per site is the best open lead. On three overloaded scenarios it saved a third of the
messages for at most 0.1 points, and it changed nothing on the reference scenarios. It is not the default because it has
not been run with faults or on real processes. [Scarce capacity](scarce-capacity.md) continues from here.
