# The figures of release 0.4.0, run by run

Virtual machines with 32 AMD EPYC cores that ran nothing else, 360 processes. Each pair of commits alternated. No run had a violation or an `unknown` answer.
The figures are not of one commit: those before d4386387 lack the [client's throttle](client-throttle.md) or the [fewer probes](commit-path.md).

## The final code

379eab59 is the last commit that changes the behavior of a node or the client. The sections after this one are of earlier commits.

| Milliseconds at p99 | 379eab59 | Alternated with it |
|---|---|---|
| `herding`: wait | 461, 494, 449 | 7aebb24: 693, 643, 695 |
| `herding` with `--idle-s 120`: wait | **788, 782, 792** | e02d7df: 554, 671, 711 |
| Its gap: cameras; chats | **349, 337, 371**; 48, 45, 79 | |
| `stadium` with `--idle-s 120`: wait | 119, 119, 119 | e02d7df: 177, 173, 177 |
| Its gap: cameras; chats | 33, 32, 32; 33, 33, 33 | |
| Also `--cache-fraction 0`, in `stadium`: wait; camera gap; source release | 165; 36; 9,200 | |
| The same in `herding` | 653; **287**; 9,244 | |

Every share was 100.0%. In the first row, 101, 14 and 106 answers were `preparing`. The last two rows are single runs with 436 and 485 forced cutovers.
They ended before the slowest chats were ready, so they give no figure for chats.

One run of `stadium-machine-faults` on 7fa78415 placed all 3,000 with a p99 of **311 ms**, a longest wait of 561 ms and no violation. Earlier medians were 247 and 250 ms.
The client has since [waited at a stalled site](client-throttle.md); one run cannot say whether that is the cause.

Seeds 58505 and 95440 of 1 to 100,000 failed there, both by [errors of the checker](rare-seeds.md). All pass on dae802c6. All 69 seeded bugs are detected on 379eab59.
A rolling upgrade from 7aebb24 under load (seed 7031) passed the black-box check.

## Waits, p99 in ms

| Scenario | Commit | Runs | 7aebb24, between them | Target |
|---|---|---|---|---|
| `stadium` | 8e853865 | 112, 112, 117 | 178, 180, 182 | 100 |
| `stadium-machine-faults` | 8e853865 | 238, 582, 250 | 657, 743, 535 | 250 |
| `herding` | 964bfd23 | 466, 475, 687 | 733, 594, 607 | |
| `herding` | d4386387 | 474, 500, 485 | 706, 588, 675 | 330 |
| `planetlab` | d4386387 | 93, 99, 97 | | 95 |
| With `--api-tls`: `stadium`; the faults; `herding` | d4386387 | 110; 184; 561 | | |

The fewer probes did not lower the median of `herding`; whether they removed its slow runs, three runs cannot say. During the first two rows the virtual processors waited
160 to 702 s for their host, against 1 to 93 s in the others. The run with 582 ms was not examined.

`stadium` misses its target by the network: the simulator, which charges no processor time, has 94 ms. `herding` misses it by [processor time](commit-path.md#probes-outnumbered-the-negotiation).

## Service gaps, with `--idle-s 120`, on cb84580a

| Milliseconds | `stadium` | `herding` | Target |
|---|---|---|---|
| Gap p99, cameras | 33, 34, 32 | **341, 380, 328** | 100; 250 |
| Gap p99, chats | 33, 34, 33 | 47, 60, 49 | 100; 250 |
| Forced cutovers | 0, 0, 0 | 1, 0, 0 | |
| Source release p99 | 1,522, 1,538, 1,525 | 2,154, 2,251, 2,124 | 10,000 |
| Time to ready p95, submissions | 78, 80, 79 | 607, 680, 659 | 1,000 |
| Time to ready p95, camera offloads | 81, 83, 81 | 573, 679, 579 | 1,000 |
| Wait p99 | 112, 115, 114 | **761, 853, 807** | That of 0.3.0: 121; 564 |

In `herding` all 504 chats are prepared, and a request takes 3.1 messages instead of 2.0. We suspected the cache's planning and its part of each load report.
A profile of 30 such sites on 8 cores shows neither: it is as flat as without them. A [profile at full size](commit-path.md#paths-that-only-a-slow-burst-takes) found no single cause either.

## Other shapes, simulated with `--idle-s=120`, on da02c3df

| Shape | Placed share | p99 wait, ms | 5 round trips, ms | Avoidable refusals | Messages per request | p99 service gap, ms | Forced cutovers |
|---|---|---|---|---|---|---|---|
| `--shape small` | 100.0% | 60 | 154 | 0.0% | 4.0 | 16 | 0 |
| `--shape herding --sites 18 --offload-fraction 1` | 100.0% | 121 | 300 | 0.0% | 5.1 | 30 | 2 |
| `--shape fragmented --sites 40` | 99.4% | 162 | 337 | 0.0% | 3.8 | **32272** | 6 |
| `--sites 40 --topology ring --scarce memory` | 100.0% | 151 | 410 | 0.0% | 3.5 | 39 | 0 |
| `--sites 40 --topology star --scarce uplink` | 103.7% | 210 | 442 | 0.0% | 2.7 | 63 | 0 |
| `--sites 40 --topology clustered --task-sizes large` | 100.0% | 114 | 293 | 0.0% | 5.0 | 28 | 0 |
| `--sites 40 --topology non_metric --offload-fraction 0` | 100.0% | 98 | 548 | 0.0% | 4.0 | 0 | 0 |
| `--sites 40 --arrival loose_first --demand 1` | 99.6% | 128 | 337 | 0.0% | 3.4 | 32 | 0 |
| `--sites 40 --arrival tight_first --demand 1.2 --task-sizes small` | 100.0% | 121 | 337 | 0.0% | 2.9 | 31 | 0 |
| `--sites 40 --demand 2` | 98.8% | 179 | 337 | 0.1% | 3.2 | **10023** | 5 |
| `--sites 40 --demand 0.3 --offload-fraction 1` | 100.0% | 108 | 337 | 0.0% | 5.0 | 28 | 0 |
| `--sites 40 --area-scale 0.1 --demand 1 --burst-ms 1000` | 100.0% | 56 | 130 | 0.0% | 3.5 | 15 | 0 |
| `--sites 40 --origins 1 --offload-fraction 0` | 100.0% | 120 | 337 | 0.0% | 4.0 | 0 | 0 |
| `--sites 60 --min-machines 3 --max-machines 6 --requests 300 --mixed-machines` | 100.0% | 131 | 350 | 0.0% | 4.3 | 33 | 0 |
| `--sites 120 --demand 1.5` | 99.8% | 142 | 344 | 0.2% | 3.3 | 36 | 5 |
| `--sites 160 --area-scale 2` | 100.0% | 155 | 462 | 0.0% | 3.3 | 40 | 2 |
| `--shape overload` | **97.3%** | 281 | 344 | 0.1% | 3.7 | 39 | 4 |

## Random runs

Seeds 1 to 100,000 pass on d923dcef. All 69 seeded bugs are detected there, in 161 s on 32 cores. Those seeds had guided fixes before. Of seeds that had not, about one in 11,000 failed; [those are fixed](prepared-moves.md#fresh-seeds).

## A test that assumed a simultaneous start

`ReleasedDataTest` failed once on a busy host, waiting for a site's stored commitments to return. Delaying one site's start by 16 s gives such a state:
its guests are recovered at their origin, as they should be. The test now compares the commitments with the sum of the tasks, wherever they run.
