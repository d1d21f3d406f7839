# Transport

**Problem.** Every voter keeps a mutual TLS connection to every voter of its candidate sites, so that no failover waits
for a handshake. With 360 processes on one host that is 64,620 connections, opened by cold JVMs that run only the C1
compiler. In a burst, CPU per message is the bottleneck.

All figures: Temurin 25, C1 only, a virtual machine with 32 AMD EPYC CPUs that was running other builds. The harnesses
were throwaway programs around `Transport`.

## TLS provider and key types

Forty transports on one thread, three runs each. CPU covers both ends, and a message includes both system calls.

| | Handshake, ms | 200 B message, µs | 8 kB message, µs | Memory per end, KiB |
|---|---|---|---|---|
| JDK TLS, RSA authority | 15.1–16.9 | 41–51 | 573–656 | 13 |
| BoringSSL, P-256 authority | 9.4–10.3 | 20–25 | 26–32 | 16 |
| **BoringSSL, RSA authority** | 3.6–3.8 | 21 | 27–29 | 17 |

Netty validates certificates in Java even with BoringSSL, and a P-256 verification is slow there. Hence an RSA authority
with P-256 node keys. The first measurement showed no difference between the authorities (2 ms for both): the JDK
caches verified certificates, and one JVM saw the same forty. The table clears that cache before each handshake.

No gain beyond noise per message: the pooled allocator (17–20 µs, and 7 MiB more RSS), leak detection off, JFR events
off, session tickets off, epoll against NIO. epoll stays for its timers and `TCP_USER_TIMEOUT`.

## Start-up

| Change | Gain per node |
|---|---|
| JKS instead of PKCS12 for Netty's in-memory key store | about 0.2 s |
| Parsing the key with the JDK; Netty otherwise loads the Bouncy Castle provider because it is on the class path | about 0.4 s of CPU, 13–16 MiB |

One cold node then dialed 359 warm peers (three runs, process CPU):

| | s | |
|---|---|---|
| Default | 1.74–2.06 | Of the event loop: interpreter 31%, BoringSSL 19%, kernel 11%, RSA 11% |
| Own trust manager (signature and dates only) | 1.52–1.61 | Rejected: too little to give up PKIX validation |
| `-Djdk.tls.namedGroups=x25519` | 1.44–1.50 | A launcher flag, not the node's default |
| `-XX:CompileThresholdScaling=0.1` | 1.30–1.44 | Likewise |

## Dial pacing

360 transport-only JVMs start dialing at the same instant, and each sends an in-site frame every 100 ms. A gap over 300 ms
would start an election. One run each, so the last three rows may differ partly by other load.

| Background dials | Full mesh | Longest gap, median node, ms | Gaps over 300 ms |
|---|---|---|---|
| 2 at once, each counted for at most 150 ms | not in 30 s; handshake timeouts | 1,650 | 13,007 |
| 1 at once, counted until its handshake ends | not in 30 s | 454 | 2,460 |
| **Also a pause of 5 dial durations, and one accept per loop pass** | not in 36 s; about half done | 392 | 1,013 |
| The same with the two flags above | 30 s | 262 | 122 |

The first design was wrong: under load every dial outlived its 150 ms, so the limit became a fixed rate above what the
host could serve. The mesh is bound by CPU (2 s per node with or without the flags, a third to a half of it compilation),
and the pause costs some throughput. Frames that wait for a connection bypass the pause, so a city serves requests
before its mesh is complete. A benchmark should wait for it. Elections during such a start remain possible. A
fully connected transport-only JVM had 100 MiB RSS.

## Dead connections

Application pings were rejected without a trial: 129,000 ends pinging often enough to matter would outweigh all other
traffic, and a paused peer would be disconnected and then face hundreds of handshakes. `TCP_USER_TIMEOUT` is free while
idle, and a paused peer's kernel still acknowledges.

Two network namespaces, all packets dropped for 7.2, 8 and 9.3 s; time from the heal to the next frame:

| | ms |
|---|---|
| TCP defaults | over 7,000; 6,900; 4,900 |
| **1 s user timeout**, between sites | 101; 346; 9 |
| **1 s user timeout**, within a site | 72; 58; 125 |

When a pair has two connections, a node cannot tell a simultaneous dial from a half-open connection. It writes an empty
message on the preferred one and closes the other only if the preferred one is still open 2 s later.

## Link emulation

1,000 round trips on a 4 ms link:

| Delay counted from | min, ms | p50, ms | p99, ms |
|---|---|---|---|
| Arrival | 4.47 | 5.29 | 8.9 |
| **Send time** | 4.22 | 4.48 | 8.1 |

Control messages to each node were rejected, because a resumed node could read frames before the message that cuts them
off, and a restarted node would miss it. File watching needs a thread and an inotify instance per node. A memory-mapped
revision costs one load per frame and has neither problem.
