# A server's JVM

## Problem

The options in [jvm-flags.md](jvm-flags.md) suited 360 processes on one host: C1 only, the serial collector and a heap of 20 MiB. On a machine
of its own they were a node's limit. A prototype measured 1,500 offloads at once, as the first burst after an idle minute, on 8 cores:

| Options, each row added to the one before | Wait p99 of three runs, ms |
|---|---|
| Those of 0.5.0 | 525, 409, 314 |
| A young generation of 720 MiB | 256, 360, 317 |
| C2, without method profiles | 686, 694, 479 |
| An AOT cache with the profiles of a burst | 296, 229, 234 |

C2 without profiles compiles during the burst, and loses. So a node uses C2 only with the cache that `edgebid tune` builds.

## Measured again

In the [runs of one origin](one-limiter.md#one-origin-at-once), with all other changes up to 8e37ca8a, and on a slower machine than the prototype's:

| Wait p99 of three runs, ms | 0.5.0 | G1, C2 and the cache | Target |
|---|---|---|---|
| 1,500 offloads at once, a leader's first burst | 922, 1,050, 662 | 740, 573, 640 | 200 |
| Its second | 962, 711, 639 | 417, 399, 420 | 200 |
| 300 offloads in 5 s, with syncs of 10 ms | 156, 170, 157 | 89, 85, 86 | 100 |
| The same with 40 ms | 500, 510, 488 | 296, 334, 237 | 270 |

The last two rows are the [pipelined log's](pipelined-log.md) gain. No leader changed in a burst. **The first two miss their target, and show less than the prototype promised.**
The origin's busiest thread ran for 0.26 to 0.40 s in a burst, no less than with C1. It may have been the compiler, which recompiles what the training run did not reach: the first burst is slower than the second. We did not check.
The next step is to count deoptimizations in a first burst, and to compare C1 and C2 on one build. The concurrent collectors were not measured.

## A restart

A node warmed up before it listened, for over 9 s. A voter that restarts leaves its site one failure from an outage for that long, and a machine's tasks wait for it.
It now runs one round of the warm-up, which loads the protocol's classes outside the event loop, then serves, and does the rest on its main thread.
A first start keeps the old order: nothing waits for it, and a benchmark must not begin during it.

Three restarts of a follower each, with the compact options and no cache, on 4 cores of a busy host:

| | Until it listens, s | Until it is ready, s | Processor time until it listens, s |
|---|---|---|---|
| 0.5.0 | 9.2, 10.0, 9.6 | 9.4, 10.3, 9.8 | 10.2 to 10.5 |
| **Serving after one round** | 3.0, 3.0, 3.1 | 3.3, 3.2, 3.3 | 5.0 to 5.1 |

Of the 3 s, the JVM, the configuration and TLS take 1.3 s, the node's construction 0.5 s, and the first round 1.2 s.

A voter that comes back with an empty disk counts as a first start, and needed 25 s on loaded cores. It should serve early too, once a laboratory can ask for the old order.
