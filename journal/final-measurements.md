# Final measurements

The plan was to measure everything on one frozen commit, abddd83. Measuring found two defects, so two small commits follow it.
What each could affect most was measured again, and the rest was not.

| Commit | Change | Figures in [performance](../docs/performance.md) |
|---|---|---|
| abddd83 | | `stadium`, `planetlab`, both fault scenarios, the soak, listings, the whole city, throughput on separate hosts, 1,200 sites and the shapes. On the shared machine, the first `single_origin` and the first two `sustained` runs at 7,500 |
| f5e7478 | [Back-off from making room](self-management.md#making-room-and-shedding-undid-each-other) | Power loss, the plotted `stadium`, and the other runs of those two shapes at 3,000 and 7,500 on the shared machine |
| 1c6a894 | The burst allowance, below | `herding`, idle cost, the other `sustained` runs, past saturation, `match_night`, the dashboard and the simulated `stadium` |

1c6a894 also passed 100,000 random seeds and three black-box sessions: 331 (`flood`), 332 (`surge`) and 333 (`policy`, with processes).

## Deferral slowed `herding`

On abddd83, `herding` had a p99 of 997, 1,005 and 678 ms, against the baseline's 1,352, 912 and 929, and 630 before deferral was added.
In a further run, the 36 slowest requests were all submissions of the largest origin, sent in the first 0.15 s. We infer that its leader read them
after the 300 ms allowance and deferred them. The allowance now goes by when a request was sent, which gave 580, 648 and 568 ms.
Neither small cities nor the simulator had shown this.

## Twice saturation did not hold

[One run](admission-control.md#result) had placed 1,889 of 3,000 a second on three cores with no violation. Five later runs all had violations.
Other jobs were using other cores of the machine, as in the first run. The last two runs of 1c6a894 were simultaneous with those of abddd83, and swapped cores.

| Build | Placed per second | Violations | Stopped by a lapsed lease |
|---|---|---|---|
| abddd83 | 854; 447 | 3,677; 11,161 | 213; 718 |
| 1c6a894 | 1,060; 171; 1,277 | 739; 19,185; 620 | 0; 996; 0 |

The spread hides any effect of the allowance. In the first run of 1c6a894, the leaders' event loops ran for 15.5 s and waited 97 s for a core.

At full size, 20,000 a second on a reserved machine kept goodput and leases, but not deadlines: 66e62dc placed 10,135 a second, stopped no task,
and answered half of the requests late or as `unknown`. We suspected the driver's 16 client threads. With 120, on the shared machine, it placed
as many and was later still. Most of those tasks run at their origin for one commit, which a refusal also costs, so refusing probably relieves little.

## The simulator's speed

Alternating on the shared machine, `simulate` ran `stadium` in 37.7, 40.3 and 38.6 s, and the baseline in 32.8, 35.8 and 34.1 s. The baseline
took 17 s on another machine, so the host explains most of the miss against 20 s. The other 13% is a slowdown that we did not trace.
