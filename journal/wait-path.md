# The wait when no processor is short

## Problem

In [`metro` at full size](where-the-time-goes.md#the-third-run-eb81775c-on-144-hosts-with-g1-and-c1), even the burst's first second had a median wait of 119 to 185 ms, against a target of 150 for the p99.
The share was 97.1%, and every refused task had a limit of 20 ms. We did not know whether looser tasks had taken their room.

## Instruments

**The simulator** kept every byte of every state. In a scenario, only the first and last 32 bytes of each chunk are now nonzero, and a simulated disk stores those alone. No code of the store knows about it.
Scaling the chunks down would have been faster, but the origin's estimates of transfers would then have been 64 times too small.
Two things went wrong. The store omits a chunk whose bytes have not changed, so the check of a state had to accept that. And each disk kept up to 8 MiB of unsynced changes as whole bytes, which we take to be what filled a heap of 45 GB.
**`metro` with its states has still not finished a simulated run.** After both fixes we stopped one at 34 minutes on shared cores, with about 25 GB live in a heap of 32, and did not trace those bytes.
`metro-small` runs, and so does `metro-faults` without states, in 13 minutes and 10 GB.

**A model** made the trials possible, since a simulated burst of that size takes 6 to 15 minutes. It runs the real `Manager`, selector, prober and envelopes against bidders that have no log or workers, in 15 s.
A commit takes 1 ms, or 4 to 8 at a site with slow disks. It knows no models, states or faults, and is not part of the repository.
On `metro` its round trips to the winners were 38, 44 and 45 ms at p50, p90 and p99, and the simulator's on `stadium-x10` were 39, 44 and 45. It has three optional kinds of noise:

| Noise | What it adds |
|---|---|
| Load N | To each step at a leader, a mean of N ms, divided by the idle share that its request rate leaves |
| Network N | N ms to every round trip, as the hosts' own network does |
| Jitter | A random delay of each envelope, which grows during the burst |

Every figure below is one run. Near-neutral changes move a p99 by 3 ms, and with jitter a share by up to a point.

## The steps of a wait

Simulated, in ms, for requests with one round: p50; p99. Each step is what it takes beyond its share of the round trips.

| | Until the hold | Until the winner's commit | Until the answer | All three | Wait |
|---|---|---|---|---|---|
| `stadium-x10`: fast disks, no state | 1; 1 | 1; 2 | 1; 1 | 3; 4 | 81; 93 |
| `metro-small` without states or caches: offloads | 1; 10 | 7; 14 | 5; 12 | 14; 27 | 58; 108 |
| `metro-small`, before any change: offloads | 5; 34 | 9; 38 | 5; 20 | 22; 64 | 70; 120 |

So no timer or batching delay was left, and the simulated share was 100%. What remained was the distance, slow disks, and the [states' queue at the uplink](state-congestion.md).

## Distance

A wait is twice the sum of a round trip, a commit at the winner and one at the origin. Selection counted only the first, and took the farthest sites first: 42 ms at the burst's peak, when origins are slowest, and 30 at its quiet end.

| p99, ms | `metro` | With load 2 | With load 5 |
|---|---|---|---|
| Before | 116 | 163 | 249 |
| Only: the winner's commits count as distance | 111 | 164 | 249 |
| Only: the origin's do | 111 | 149 | 233 |
| Both | 108 | 145 | 229 |
| Only: a radius around 55% of the slots, not two thirds | 107 | 144 | 234 |
| **All three** | 107 | 135 | |

| Also tried | Result |
|---|---|
| A radius around 50% or 45% | 5 ms less under load, but a city of 18 sites placed 97.8 to 98.7%, against 99.6 before |
| A minimum radius for an origin at the city's edge | No effect any more. Removed |
| Smoothing or limiting the origin's own latency; letting a quick origin go farther | Within the noise. Not kept |
| A second round goes nearer by the time that it has lost | No gain |
| The radius grows with the city's rate of demand | Mean p99 of six cities 126 ms before, 128 and 135 after |

A slow origin can find every site beyond its radius. It then asked only the nearest, which two tests caught. Sites within 2 ms of that one now count too.

| Share in %; p50; p99, without noise | Before | Now |
|---|---|---|
| `metro` | 100.0; 90; 116 | 100.0; 80; 108 |
| `metro-small` | 100.0; 67; 97 | 100.0; 56; 74 |
| `stadium` | 100.0; 83; 100 | 100.0; 76; **106** |
| `planetlab` | 100.0; 60; 90 | 99.7; 58; 90 |
| `herding`, 6 s after the start | 99.4; 69; 128 | 99.5; 66; 130 |
| `herding` with 18 sites | 99.6; 74; 104 | **98.9**; 67; 110 |
| `--sites 40 --demand 2` | 98.9; 42; 221 | 99.0; 41; 160 |
| `--shape overload` | 97.3; 77; 225 | 97.3; 68; 235 |
| Means of these and 12 more generated shapes, geometric for the waits | 99.77; 64; 109 | 99.73; 58; 100 |

**The price** is at the end of a burst that needs more than the radius: origins at the district's edge then go farther than before, as in `stadium`.
The simulator agrees on `metro-small` without states and with warm caches: 67 and 100 ms before, 54 and 93 after. Its chats share fewer machines, and the p99 of the sources' release rose from 3.4 to 3.8 s.
On the next run at full size, the median winner was 32 ms away instead of 40.

Two smaller changes are in those figures:

- The probe that each candidate gets every 30 s now fetches its load too. After 35 s of idle time, `herding`'s p99 fell from 141 to 112 ms by this alone.
- A refusal waits for fresh reports, which were requested at most every 200 ms. That was the p99 of each origin that refuses anything. The interval is now 2 ms for each site within the task's limit.

## The tasks with a limit of 20 ms

Their room was out of reach, and not taken. The nearest hosts of four origins are 15 to 18 ms away. With 2.7 ms added, even a central scheduler refuses 166 tasks. The estimates lost the rest.

| `metro` with network 2.4, load 2 and jitter | Share, % | p99, ms | Second rounds, % |
|---|---|---|---|
| Before | 95.9 | 212 | 1.3 |
| With the changes above | 96.5 | 172 | 1.5 |
| A settled window takes one sample in 10 s while the origin's burst delays its samples | 98.9 | 195 | 5.4 |
| **Also: selection keeps a margin of that delay from the limit** | 98.9 | 171 | 1.8 |

The margin was three times the mean delay in that row, and six gave 175 ms. It is four.

The next run at full size still refused 752 such tasks, from its first second on. Their sites had medians of 18.6 to 19.6 ms, but the second slowest of 16 probes was over 20, from the noise of idle hosts.
A history of 64 samples bounds the median at its third quartile instead. With heavy-tailed jitter, three seeds placed 99.2, 98.9 and 98.5% with it, and 98.9, 97.7 and 99.1% without: a likely gain, but within that noise.
We removed it again: it placed an offload just after a link had been over the limit for 5 s, which `RegressionTest.slowSamplesDoNotKeepTaskPending` forbids.

| Also tried | Result |
|---|---|
| An origin whose tight tasks lack room says so, and its bidders ask other origins to keep looser tasks away | No more placed, and 9 to 59 ms more at p99: too many sites are some origin's only near one. Commit "Try asking other origins to leave a site to tighter tasks", removed by the next |
| Reserving the nearest room even beyond the origin's own tight limits | About 0.1 points, for twice the second rounds |

## Commits

We built no change here. [The one safe way to three commits](three-syncs.md) overlaps the origin's decision with the winner's confirm, so it gains only the shorter of the two, and adds a message and a record to a busy leader.
A prepare could leave before the origin's commit without either, but the two busiest origins of `metro` only submit. The answer `preparing` says that the winner has committed the capacity, so it cannot come sooner.

[Deferred followers](deferred-followers.md) make a commit wait for the slowest of four disks. In `metro-small` without states, one spare follower at sites with slow disks lowered the p99 of all three steps from 27 to 20 ms for offloads, and from 29 to 24 for submissions.
The wait's p99 went from 108 to 104. It costs a third more appends at leaders that are short of processor time, so we did not keep it.

## Faults

`metro-faults` without states, with the tasks of other sites than the origins merged into larger ones, simulated with a process for each machine: 99.8% placed, a wait p99 of 129 ms, no `unknown` and no violation. Tasks were ready again after 5.5 s at p99.
One origin's p99 was 1.2 s, since the only site for its tightest tasks was dark.

## What stands in the way

- At full size, [leaders wait for a core](where-the-time-goes.md), and a wait has a median of 100 ms or more beyond its round trips. No choice of winners removes that.
- An origin that its hypervisor starves takes its own delay for slower links. One run made 225 moves for latency without a fault. The check of a degraded link does not use the common delay yet.
- `--shape wide` places 97.6% in the model, which we did not run on the earlier code. Its refusals have limits of 20 to 50 ms.
