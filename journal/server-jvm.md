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
