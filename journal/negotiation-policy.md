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
