# The default compiler

## Problem

The systemd unit ran `edgebid tune`, so every installed node used C2 with an AOT cache. [A restart](origin-loop.md#a-restart) then took over twice as long, six dead sites of `metro-faults`
[came back after 20 to 33 s](full-size-runs.md) instead of 8 to 11, and C2 had not clearly won a benchmark. Its first burst had not been measured with its present options.

## Measured

An origin of three processes and three hosts of one process each, on 8 cores of a busy virtual machine (AMD EPYC), at d6352a1a. Simulated tasks without state, and tmpfs. A restart had 4 cores.
Both had G1 with `G1NewSizePercent=35` and a pre-touched heap. **Each column is one run.**

| | C1, no cache | C2 with the cache |
|---|---|---|
| A start's processor time, warm-up included | 22 s | 194 s |
| 1,500 offloads at once, the first burst: p50; p99, ms | 226; 271 | 294; 321 |
| The second | 298; 369 | 268; 280 |
| 1,000 a second for 3 s | 48; 96 | 40; 70 |
| A restarted voter answers, s | 4.4, 4.6, 4.7 | 5.5, 5.8 |
| It is ready, s | 5.1, 5.0, 5.3 | 10.0, 10.7 |
| Building the cache, for each release and JDK | | About 3 minutes, before the node starts |

Two further rows say nothing about the compiler. Of 8,000 at once, both placed 3,057, presumably at the three hosts' cap on holds; their p99 was 1,157 and 916 ms.
Half a second after a failover they started 1,332 and 988 of 1,500, and we did not trace the others. [Earlier runs](server-jvm.md#the-first-burst-was-compiled-during-the-burst) started nearly all of 8,000 with C2, and half with C1.

## Decision

**C1 is the default**: the unit no longer runs `tune`. C2 did not win the first burst, which is the one that a city is built for, and it doubles the time for which a restart leaves a site without a voter.
In a rolling upgrade, each machine was also down for the training run.
The large, pre-touched young generation applies to both, as measured. At full size, the voters of a saturated origin without it paused for 50 to 180 ms when their heaps first grew.

`tune` stays as an option, since C2 wins about a quarter under sustained or repeated load at one origin. The laboratory's production profile follows: it has a cache only with `--aot-cache on`.

**Later runs contradict the first reason.** [On 32 quiet cores](dense-bursts.md#the-targets), three runs each, C2 did win the first burst: a p99 of 230 to 244 ms against 347 to 424 for 1,500 at once, and it placed all of 8,000, where C1 refused 6 to 10%.
They came after the code was frozen and measured at full size with C1. The default now rests on the restart, the start's cost and [a slice of `metro`](full-size-runs.md), and should be decided again.

## C1 from a cache, which failed

The JVM can also compile every trained method with C1 at the start (`AOTReplayTraining` and `AOTCompileEagerly`), which would cover real sockets and files as no warm-up in memory does.
36 such nodes on 8 cores needed 258 s to start instead of 86. With 8 warm-up rounds they listened sooner, but their compilers still filled the cores during the burst, and 3 and 33% were placed.
We take the cause to be that the JVM scans its whole queue for each method that it compiles, but did not profile it. Once it had finished, a node compiled about half as many methods in a burst.
