# JVM flags and the launcher

## Problem

A 120-site city is 360 JVMs on one host. Start-up, compilation and memory are paid 360 times, and the load driver shares
their cores while its own delay counts in every wait.

All figures: Temurin 25, a virtual machine with 32 AMD EPYC CPUs. Other work kept its load average between 30 and 440, so CPU
times are more reliable than waits. They predate the nodes' own protocol warm-up.

## The base flags

From a Raft-only prototype, 120 JVMs, one run each:

| Flags | All ready, s | PSS, MiB | Idle cores | First 100 writes of 35 groups, p99, ms |
|---|---|---|---|---|
| Serial GC, two visible processors | 30 | 74 | 3.9 | 52 |
| Also C1 only | 14 | 53 | 2.6 | 32 |
| Also compact object headers (the difference may be noise) | 7.8 | 53 | 1.9 | 23 |
| Also an AOT cache | 4.6 | 52 | 1.2 | 15 |

C1 against tiered compilation was not measured again on the whole node. A sustained load may prefer C2.

## On the whole node

42 processes on 8 cores, 240 requests in 4 s, three alternating runs each:

| | CPU until ready, all nodes, s | PSS, MiB | p99 wait, ms |
|---|---|---|---|
| Base flags | 177, 161, 176 | 87 | 206, 180, 251 |
| **AOT cache** | 99, 120, 115 | 85 | 173, 250, 239 |
| Cache and `-XX:+UseTransparentHugePages` | 114, 114, 131 | 87 to 90 | 1,749, 164, 214 |
| Cache and `-XX:CompileThresholdScaling=0.1` | 123, 130, 130 | 88 to 89 | 163, 225, 236 |

- **The AOT cache** saves 1.4 s of CPU per node, a third of start-up. We expected it to shorten the first burst too; no such gain
  shows through the noise. It holds classes and profiles but no machine code, and C1 still took 1.2 s per node, beside 1.5 s on the
  main thread and 0.7 s on the event loop.
- Building it (nine recording JVMs, then one dump of 55 MiB) took 28 to 33 s. On 32 cores, 360 nodes repay that in about two
  starts and a demo in dozens, so it is built automatically from 100 processes and used whenever it exists.
- Huge pages and lower compile thresholds gained nothing measurable in waits, but save CPU time and were set later
  ([node-cpu.md](node-cpu.md), which also has the other flags). `-Djdk.tls.namedGroups=x25519` is not set: it
  drops the post-quantum key share for no gain in total CPU ([transport.md](transport.md)).

The memory check assumes 150 MiB per node: the 87 MiB above, plus slack for 359 connections and a larger heap. It is an
estimate; PSS was not measured at 360 processes.

## Start-up at 360 processes

Three starts took 2,240 to 2,600 s of CPU and 100 to 140 s, for 64,620 TLS connections.

- Handshakes can continue after a node is ready, so the launcher also waits for every connection.
- Progress first counted only finished nodes. It showed 0 for up to 109 s, just short of the 2-minute stall timeout. Live nodes and
  connections now count as progress.
- Preloading all 120 sites at once failed in both of two runs, apparently from CPU starvation: pinned submissions were refused.
  With one site per three cores, the only run completed, in 30 s.

## The driver's priority

36 processes and the driver on 4 cores, with 1,000 requests in 200 ms. That is far beyond what those cores serve, and nearly every
request was refused or timed out either way. Three alternating runs:

| Nodes | Send lag p50, ms | p99, ms | Longest wait (the client gives up at 1,980), ms | Unknown outcomes |
|---|---|---|---|---|
| At the driver's priority | 3.1, 1.8, 3.9 | 18, 12, 20 | 2,171, 2,299, 2,284 | 173, 484, 443 |
| **At niceness 10** | 0.2, 0.8, 0.2 | 13, 10, 9 | 1,997, 2,020, 2,006 | 625, 818, 815 |

At equal priority the driver added up to 320 ms to a wait; now it adds up to 40. The cost is more unknown outcomes under
overload, probably because the client now retries and gives up on time, and because any other load on the host takes more from
the nodes. We chose the accurate driver. The 6 to 8 ms of p99 lag that light runs show is probably the first execution of the timed
dispatch code, which the preload does not reach.

## Finding processes

`cluster down` must stop nodes that a user restarted, and never signal a reused pid, so it matches command lines. The JDK reports
no arguments once a command line exceeds a page, which a class path can, so the options are in an argument file.

The lower priority was later reverted ("Run a benchmark's nodes at normal priority again"): it raised the count of unknown
answers, and lets any other load on the host starve the nodes.

## A node of its own

An installed node took all of these options from `lab`, through a second JVM that printed them. It so saw two processors and mapped
its class archive at a fixed address, which helps only JVMs that share a host. `bin/node.options` omits those options, and the two for
AOT profiles and lock deflation. A city on one host has the same set as before.

That gave a node on 32 cores up to 15 compiler threads, and its start took 12.8 to 13.5 s of processor time. With `-XX:CICompilerCount=1`, as two processors
imply, it takes 9.0 to 9.3 s (three alternating pairs on a busy host). Release 0.3.0 took 6.9 s; the rest is mostly the longer warm-up.

The collector and the compiler stay, on earlier evidence: C2 placed more under sustained load in one run
([separate-hosts.md](separate-hosts.md)), but more than doubled the start-up time ([admission-control.md](admission-control.md)).
Neither C2 nor the new set was measured on a machine with one node.

The node decides whether to load the plugin, since the launcher would have to parse JSON, and a second command would break
`edgebid node` on a released benchmark's configuration.
