# The published figures before release 0.4.0

This was the performance page. "This release" is 0.3.0. [The current page](../docs/performance.md) has what was measured since.

**Wait** runs from when a request was due to its answer, refusals included. **Placed share** compares with an online
central scheduler that has exact knowledge, no delay and no faults. The [run record](../docs/run-record.md) defines both.
The bursts, the overload of one origin and the simulations are of this release (each run). The other figures are of release 0.1.0, and the
[journal](final-measurements.md) names the commit of each.

## 360 processes on one host

Virtual machines with 32 AMD EPYC cores and 128 GiB, Temurin 25, default settings, TLS and fsync on. A **reserved** one has priority on its
physical host; a **shared** one is slower, by a varying amount. Each city has 120 sites of three processes and about 15,000 running tasks.

```sh
bin/edgebid bench SCENARIO --output runs/first && tools/records/summarize-run runs/first
```

The measured scenarios are not in this repository. `scenario generate --shape stadium` and `--shape herding` write similar ones.

Each has 3,000 requests, on a reserved machine. Figures are medians of three runs, alternating with release 0.2.0, with the worst run in parentheses.
The TLS column is one run with `--api-tls`, which opens no connections ahead. No run had a violation, and every placed task had started.

| Scenario | Burst | Placed share | Wait p50, ms | p99 | p99 of 0.2.0 | p99 with TLS | Interruption p99 | Messages per request | Holds per placement |
|---|---|---|---|---|---|---|---|---|---|
| `stadium` | 20 sites, 10 s | 99.9% | 95 | 121 (132) | 175 (176) | 117 | 32 (36) | 4.1 | 1.03 |
| `herding` | 40 sites, 200 ms | 100.0% | 348 | 564 (603) | 613 (640) | 558 | 266 (288) | 2.1 | 1.14 |
| `stadium`, five leaders killed or paused | 20 sites, 10 s | 99.9% | 94 | 212 (218) | 565 (608) | | 38 (44) | 4.2 | 1.09 |

With the five faults, the longest wait was 432 ms and the longest recovery 3.4 s. `planetlab`, which is `stadium` on measured round trips, placed 100.0%
with a p99 of 97 ms in one run on a shared machine.

### Where the wait goes

The floor is two round trips to the winner and four commits. Medians in ms, for placed offloads:

| Until | Includes | `stadium` | `herding` |
|---|---|---|---|
| The winner commits the hold | One way, a commit, any earlier rounds | 25 | 93 |
| The source stops the task | One way | 22 | 32 |
| The winner commits the confirm | A commit, one way, a commit | 26 | 72 |
| The task starts | | 0.4 | 1.0 |
| The answer | One way, a commit | 25 | 50 |
| Wait beyond two round trips | | 15 | 284 |

`stadium` is bound by the network. `herding` is bound by the host: it saturates all 32 cores, and takes 130 ms at p99 in the
simulator, which charges no processor time.

### Idle cost

`tools/measure/measure-cpu SCENARIO runs/first` measures the nodes a few seconds after a short burst, with their tasks running and the run
record on. Medians of three `herding` runs:

| Start-up of the city | Share of a core: median node (a follower) | Mean | Busiest node | Resident | Proportional |
|---|---|---|---|---|---|
| 77 s | 0.90% | 1.4% | 4.3% | 133 MiB | 83 MiB |

### Sustained load

`scenario generate --shape sustained` or `--shape single_origin`: 10 s of submissions of short tasks. Every run is listed, and repeated runs
have different seeds. Other rates use `--requests N --duration-s S`, with N × S = 75,000.

| Shape | Machine | Offered per second | Placed per second | Wait p99, ms | Violations |
|---|---|---|---|---|---|
| `sustained` | Reserved | 7,500 | 7,498; 7,495; 7,500 | 621; 537; 498 | 0 |
| | Shared | 2,500 | 2,500 | 405 | 0 |
| | Shared | 7,500 | 6,039; 6,964; 7,299 | 2,429; 1,029; 970 | **3,186**; **8**; 0 |
| | Shared | 10,000 | 8,254 | 2,223 | **1,701** |
| `single_origin` | Shared | 3,000 | 2,405; 2,571; 2,456 | 977; 788; 1,225 | 0 |
| ... with `--demand 0.4` | Shared | 3,000 | 2,909 | 761 | 0 |

![Wait and goodput against load on the shared machine, with the median run at 7,500](wait-against-load.svg)

Most `sustained` tasks run at their origin; every `single_origin` task is negotiated. One origin is bound by its leader's single thread, which
competes with 359 other processes here, and [refuses the rest](../docs/protocol.md#overload) in time. `tools/records/plot-waits` draws the plot.

### Overload at one origin

`tools/stress/overload runs/overload --node-cpus 0-7 --rate N [--kill-leader-at-s 4]` sends submissions to one leader for 12 s, over HTTP/1.1 with a connection for each
open request. Its 18 nodes had 7 or 8 cores of a shared machine, and the driver others. No run restarted a task. A fifth run beside other load, whose driver stalled for 5.5 s, left half of its answers `unknown`.

| Offered per second | Placed per second | Longest wait, ms |
|---|---|---|
| 8,000 | 3,739; 3,786; 4,750 | 1,187; 1,091; 878 |
| 8,000, beside other load on the machine | 3,336; 3,242; 2,784; 2,630 | **2,051**; 1,795; 1,538; **2,043** |
| 4,000, and the leader is killed, beside that load | 3,636; 3,841; 3,396 | 1,508; 928; 1,663 |

One burst of 3,000 in 200 ms was placed whole, within 372 ms.

## Repeated bursts

```sh
bin/edgebid scenario generate --shape match_night --sites 12 --output runs/soak-scenario
bin/edgebid cluster up --city runs/soak-scenario/city.json --dir runs/soak && tools/stress/soak runs/soak --tasks-per-origin 300
bin/edgebid cluster down --dir runs/soak
```

One run of 30 minutes, with 36 processes on 8 cores. Every 10 s, three origins got 900 submissions and then 900 offloads at once.
All 162,000 offloads were placed.

| Median | Minutes 1 to 10 | 11 to 20 | 21 to 30 |
|---|---|---|---|
| Wait p50; p99, ms | 341; 464 | 340; 456 | 350; 468 |
| Data directory, mean, MiB | 3.0 | 4.0 | 3.9 |
| Anonymous memory, mean, MiB | 113 | 125 | 127 |
| Resident memory of the largest node, MiB | 190 | 231 | 234 |

## Separate hosts

AMD EPYC virtual machines, run as in [benchmarking](../docs/benchmarking.md#several-hosts), with TLS on the API and no AOT cache.
Their network is tunnelled, which adds about 2 ms to every round trip and uses their cores. Their speeds may differ twofold.

### One process per machine

2,892 processes (`cluster init --processes-per-site all`) on 60 hosts of 4 cores, at 141 MiB each, started within 280 s with no handshake timeout.
One run each, of a build between 0.3.0 and 0.4.0:

| `stadium` | Placed share | Wait p50; p99, ms | Violations |
|---|---|---|---|
| No faults | 100.0% | 111; 180 | 17, all [in the shutdown, while the records were copied](separate-hosts.md#repeated-on-4a7d8587-with-nodes-started-in-batches) |
| Five leaders and two sites cut off | 99.0% | 115; 665 | 0 |

### Packet loss

`scenario generate --shape equidistant` on 21 hosts of 2 cores, with that build and [real delay and loss](packet-loss.md#method). All 400 offloads were placed, with no violation.

| Loss | Wait p99 of three runs, ms | Release 0.1.0 |
|---|---|---|
| None, with an experimental socket option | 103; 106; 136 | 114; 124; 132 |
| 1% | 142; 160; 168 | 170; 230; 355 |

### Bursts over TLS

Release 0.3.0, before its last changes to selection and processor time, with the driver on a host of its own.

| Burst | Hosts of 8 cores | Placed | Wait p99, ms | Release 0.2.0 |
|---|---|---|---|---|
| `herding` by `bench --cluster`, three runs | 15 | 99.8%; 99.8%; 100% | 592; 511; 481 | 93%; 52%; 72% placed |

The second `herding` run opened no connections ahead.

`tools/measure/time-cold-client` sends 800 requests in 200 ms from a new JVM's `SiteClient` over TLS. With 42 processes on 14 cores of one host, all were placed, with a p99 of 189, 196
and 202 ms. The client's constructors took 1.5 to 1.9 s before that.

### Power loss and partitions

`match_night` with 14 sites on 42 hosts of 2 cores, and three bursts of 700 submissions. Across their peaks, two leaders and two whole
sites lost power, and two sites and another leader were cut off. One run with each executor; neither had a violation.

| Executor | Placed | Refused | `unknown` | Automatic moves | Tasks stopped by faults; lost | Longest recovery: machine | Host site |
|---|---|---|---|---|---|---|---|
| Simulated | 1,950 | 71 | 119 | 2,003 | 221; 0 | 3.2 s | 10.3 s |
| Process | 1,960 | 65 | 115 | 1,775 | 277; 0 | 3.5 s | 5.3 s |

Every refusal was at the origin that was cut off, and every `unknown` at the one without power. The 10.3 s are of tasks whose origin
was cut off too. Tasks that had to wait for the origin without power, whose restart began after 7 s, took up to 20 s.

## Simulated

`simulate --processes-per-site 3`, one run each. The simulator charges no processor time.

| Scenario | Placed share | Wait p99, ms | Release 0.2.0 |
|---|---|---|---|
| `stadium` | 100.0% | 94 | 100.0%, 163 ms |
| `planetlab` | 100.0% | 86 | 100.0%, 119 ms |
| `herding` | 100.0% | 130 | 100.0%, 196 ms |
| `--shape overload`, mean of two seeds | 96.7% | 266 | 96.1%, 311 ms |
| `--faults region`: 15 leaders fail; median of three seeds, after 0.3.0 | 99.1% | 140 | |
| `--shape wide`: 1,200 sites and 30,000 requests | 94.9% | 221 | 96.7%, 302 ms |

`tools/measure/simulate-shapes` simulates 17 shapes. On those and 11 scarcer ones, with two seeds that no tuning had used, p99 is 23% lower than in release 0.2.0, and lower in each.
The share is within 0.5 points in all but one: if all loose tasks arrive first and demand equals the spare capacity, it is 98.2% against 100%.
In `wide`, an origin knows 128 of the sites, and its radius takes room that distant origins need ([details](selection.md#unseen-cities)). In `overload`, the central scheduler
[refills the sites that are shedding](scarce-capacity.md#the-overload-shape).

## Listing and status

`tools/measure/time-listings DIR TASKS_PER_SITE DURATION_S` on a city from `cluster up`, with three processes per site, on 8 cores.
A route's time is the median of five requests to one leader. Waits are those of 250 submissions a
second at that leader. Each column is one run, except the third, which gives the range of three. Times are in ms.

| | 15 sites × 1,000 tasks | 15 × 10,000 | 1 × 15,000 |
|---|---|---|---|
| `GET /v1/site` | 2 | 3 | 1 to 2 |
| A task's history | 3 | 6 | 6 to 8 |
| `GET /v1/tasks` | 23 | 308 | 468 to 579 |
| Wait p99 with no listing | 30 | 27 | 33 to 56 |
| Wait p99 beside eight listings | 77 | 68 | 52 to 486 |

With 150,000 tasks, `edgebid status` took 0.9 s for the city and 1.6 s for one site's tasks, JVM start-up included.
