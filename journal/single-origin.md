# Throughput of one origin

## Problem

The target is 3,000 placements a second from one origin for 10 s. It placed 1,613, and on slower hosts answered thousands late.

All figures are from a virtual machine with 32 AMD EPYC cores that also ran other builds and cities. **Each is one run**, so
only large differences mean anything. The small city has 14 sites on 11 cores, with hosts five times their generated size. It gets
the same 30,000 submissions. Profiles are from async-profiler.

## Roofline

One thread allows 333 µs a placement, collections included. In the small city the leader used 378: 262 in its event loop and 116 in the
collector. A placement needs an HTTP exchange (about 80 µs), four versions of the task's record, an outcome and events, each
applied to two ledgers, and a share of several envelopes. It allocated 33 KB, and the collector's time follows what survives of that.
The rest of the profile is flat, and its largest entries are map look-ups. Commits and envelopes batch more as the thread gets
busier, so its processor time hardly falls with a gain: the wait does.

## Each change, in the small city

| Build | Placed | Wait p50; p99, ms | Collector, s | Kept |
|---|---|---|---|---|
| Before | 84.4%, 220 `unknown` | 454; 1,978 | 2.9 | |
| Only a fixed young generation of 128 MiB | 98.9% | 247; 630 | 1.0 | No: every idle node would come to occupy it |
| The same, tenuring at once | 98.5% | 327; 703 | 1.3 | No |
| Only **A**, tenuring at once | 94.0% | 356; 965 | 1.8 | Yes |
| Only **B**, shared rows | 95.8% | 341; 830 | 2.3 | Yes |
| A, B and **C**, requests through followers | 100% | 209; 550 | 1.1 | Yes |
| Also **D**, **E** and **F** | 100% | 155; 426 | 1.1 | Yes |
| Also no snapshot until 1 s after a large append | 100% | 148; 299 | 1.0 | No: incremental snapshots, postponed while timers are late, replaced it |

- **A.** The serial collector resizes its young generation only while the survivor spaces are empty, which meant at full collections.
  With `-XX:MaxTenuringThreshold=0` it grows with the old generation, and `HeapTrimmer` shrinks both afterwards.
- **B.** The leader parsed its own entries for its committed ledger. It now applies the objects that it encoded.
- **C.** Followers already forward requests in batches, so a busy client lets them do the HTTP and JSON. That needs no second thread
  in the node. The first rule, spreading beyond 64 open requests, **collapsed a saturated host**, where requests also pile up and busy
  followers slow every commit. It now also requires a high rate ([admission control](admission-control.md)).
- **D.** Tasks are in a hash table, and a tree holds only their ids. Look-ups fell from 8.6% of the profile to 3.2%.
- **E.** `Resources` has an explicit `equals` and `hashCode`. The generated ones took 4.2% with 13 peers.
- **F.** A heap that is still growing is collected one check later, so a burst has 10 s without a full collection, which took 250 to 380 ms.

A to F cost nothing measurable in `herding` on 20 sites, in four pairs of simultaneous runs that swapped cores:

| | CPU per node in the burst, ms | Wait p99, ms | Resident, MiB | Idle share of a core, median |
|---|---|---|---|---|
| Before | 57.6, 57.3, 55.8, 56.0 | 557, 504, 461, 552 | 131 | 1.22 to 1.28% |
| After | 54.1, 58.1, 53.2, 58.0 | 434, 486, 399, 568 | 131 | 1.25 to 1.28% |

## 120 sites

**The small city hid a limit that had nothing to do with processors.** The simulator placed only 67.3% of the full scenario, and refused
8,265 requests as `no_capacity`. Load reports came only with bids and declines, so a host that the origin had filled counted as full
for seconds after its tasks had ended. A host now also reports when it frees a task.

Choosing bidders scans every candidate for each task: 10% of the leader at 60 sites. A batch now keeps filling a site that already hosts 16
of the origin's tasks. Simulated, that moves the p99 of `planetlab`, `stadium` and `herding` from 117, 161 and 212 ms to 116, 166 and 212.

| Simulated | Placed | Wait p99, ms | Messages per request | Holds per placement |
|---|---|---|---|---|
| Before | 67.3% | 1,036 | 3.9 | 1.75 |
| Reports on freeing | 100% | 188 | 2.5 | 1.08 |
| Also filling | 100% | 198 | 2.1 | 1.10 |

On 360 processes, with no violation in any run:

| `--demand` | Build | Placed | Wait p50; p99, ms | The leader waited for a core, s |
|---|---|---|---|---|
| 0.75, the default | Without filling | 70.8% | 441; 1,027 | 3.7 |
| 0.75 | With filling | 82.6% | 399; 892 | 2.9 |
| 0.75 | Also the reworked admission control | 79.5% | 406; 802 | 2.2 |
| 0.4 | With filling | 100% | 158; 390 | 0.5 |
| 0.4 | Also the reworked admission control | 100% | 251; 486 | 1.7 |

Other jobs took different shares of the host, as the last column shows, so these rows isolate neither filling nor demand. Demand does set a
limit of its own: 3,000 tasks of 1 s a second occupy 0.75 of the spare capacity only if each holds it for exactly 1 s. The hold, the
start and the release add to that, and at 333 ms the city is full.

## Late answers on slow hosts

Busy loops left chosen processes a third of a core each, in the small city:

| Slow | Build | Placed | `unknown` | Wait p99, ms |
|---|---|---|---|---|
| The origin's three nodes | Before | 4.8% | 21,368 | 2,012 |
| | A to F, no snapshot in a burst, deadlines from the kernel's receipt | 47.0% | 0 | 958 |
| | Final | 51.6% | 0 | 1,435 |
| Its leader only | Before | 78.3% | 315 | 1,980 |
| | A to F | 72.5% | 294 | 1,982 |
| | As in the second row | 77.5% | 9 | 1,628 |
| | Final, two runs | 85.7%; 56.7% | **1,715**; 0 | 2,053; 1,124 |
| The driver's client threads | As in the second row | 100% | 0 | 244 |

The first row has the symptom of the separate hosts. We did not isolate which change ends it. The burst threshold of 1,000, our first
suspect, was still set in the second row. Slow client threads did no harm either, but without TLS on the API, which the separate hosts had.
The driver now also counts a request's age from its own call, and not from when the client's thread got to it.

**Still open: a change of leader at this rate can break the 2 s deadline.** In the run with 1,715 `unknown` answers, the followers deposed
the slow leader. Nothing was answered for 0.8 s, and the cold successor did not clear the backlog of thousands of requests in time. Another 247
were answered as not started, as were 305 in the run with 9.

## Not tried

HTTP on a second thread, which C replaced; C2 for the hottest methods; storing ended tasks as bytes; skipping the gateway's repeats while
the leader answers. The run record's writes took 0.2% of the leader.
