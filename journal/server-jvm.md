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

## The first burst was compiled during the burst

One origin and two hosts, nine processes on 8 cores of an otherwise idle virtual machine (AMD EPYC), four such cities at a time. Simulated tasks without state, and three runs of each row, all with four warm-up rounds except the last.
**No traps** is `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0`; **young** is `G1NewSizePercent=35`.

| Options | 1,500 at once: first burst, p99 in ms | Second | Of 8,000 at once: started |
|---|---|---|---|
| G1, C2 and the cache | 1,415; 1,277; 1,143 | 439; 363; 353 | 4,499; 6,406; 4,104 |
| No traps | 1,809; 1,104; 1,218 | 464; 327; 350 | 6,373; 6,504; 6,544 |
| Young | 996; 1,179; 1,310 | 324; 302; 415 | 7,032; 7,048; 6,128 |
| No traps and young | 1,395; 1,240; 1,324 | 507; 392; 308 | 4,480; 6,184; 4,931 |
| **No traps, young and a pre-touched heap** | 1,212; 1,343; 1,511 | 336; 234; 238 | 8,000; 7,320; 7,272 |
| No traps, ZGC | 1,974; 1,977; 2,147 | 922; 944; 902 | 3,812; 2,680; 2,344 |
| No traps, generational Shenandoah | 1,256; 1,620; 1,833 | 211; 435; 232 | 5,932; 6,856; 4,947 |
| Young, only C1 | 465; 397; 423 | 449; 606; 575 | 4,096; 4,512; 3,584 |

No leader changed in any run, so G1 stays. Shenandoah is as fast in a second burst, but not in the large one. With ZGC, C2 ran three times as long in the first burst; we did not trace why.

**With C2, a first burst was three times as slow as with C1, and deoptimization was a wrong guess.** The leader's log had 29 deoptimizations, but 512 compilations, for 1.8 s of C2's time.
The JVM compiles a trained method only at a notification from its counters: after 128 calls in the interpreter, and 32 more. Four rounds call most methods 4 to 12 times.

| Warm-up, one run each with five processes | First burst p99, ms | Compilations in it |
|---|---|---|
| 4 rounds | 1,441 | 512 |
| 48 rounds | 355 | 97 |
| **8 rounds and a notification at every fourth call**, with the chosen row above, on busy cores | 425 | 137, and no deoptimization |

**The training run is the next limit.** It has three sites, no state and no full origin, so `metro` runs much code without profiles. Before these changes, its origins needed three times as long for a request with C2 as with C1.
That was not measured again. The next step is to train on a small city of `metro`'s shape.

## A restart

A node warmed up before it listened, for over 9 s. A voter that restarts leaves its site one failure from an outage for that long, and a machine's tasks wait for it.
It now runs one round of the warm-up, which loads the protocol's classes outside the event loop, then serves, and does the rest on its main thread.

Three restarts of a follower each, with the compact options and no cache, on 4 cores of a busy host:

| | Until it listens, s | Until it is ready, s | Processor time until it listens, s |
|---|---|---|---|
| 0.5.0 | 9.2, 10.0, 9.6 | 9.4, 10.3, 9.8 | 10.2 to 10.5 |
| **Serving after one round** | 3.0, 3.0, 3.1 | 3.3, 3.2, 3.3 | 5.0 to 5.1 |

Of the 3 s, the JVM, the configuration and TLS take 1.3 s, the node's construction 0.5 s, and the first round 1.2 s.

A first start at first kept the old order. But a voter that comes back with an empty disk looks the same, and needed 25 to 40 s on loaded cores, for which a restarted site of three had no leader.
A node cannot tell the two apart before it has asked its peers, so every node now serves early. Only the laboratory's launcher asks for the old order, since a benchmark must not begin during the warm-up.
