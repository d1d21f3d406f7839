# Less work per placement

## Problem

`herding` saturates its 32 cores: about 6 ms a placement, 42% of it at followers, for a p99 of 615 to 730 ms against a limit of 500.
Eleven JVMs share each core, so every wake-up starts with cold caches. The cost follows the number of wake-ups and the amount of
distinct code that each runs, more than the number of instructions.

## Method

`scenario generate --shape herding --sites 8` (24 processes, 200 requests) on 2 cores, which is the full city's density, with an AOT
cache. Four builds ran side by side, twice, and changed cores in between. Processor time comes from `schedstat`. The host's other
24 cores ran builds and tests at a load average of 30 to 85 and share its cache, so **one build varies by up to 50% between runs**.
Profiles are `perf` samples of 10 sites on 3 or 4 cores. No run had a violation.

| Build, each adding to the last | Per node in 1.2 s, ms | p99, ms | Idle event loop, ms/s | Idle wake-ups a second | C1 in the burst, ms |
|---|---|---|---|---|---|
| Before | 49.9, 50.7 | 247, 274 | 15.7, 16.0 | 64, 64 | 2.9, 3.7 |
| TLS without `SslHandler` | 43.9, 40.4 | 218, 237 | 14.1, 12.3 | 65, 61 | 2.8, 3.1 |
| One tick for periodic work | 51.8, 34.6 | 326, 185 | 10.5, 9.4 | 35, 36 | 2.9, 2.5 |
| No heartbeat after an append; the run record in the warm-up | 40.7, 36.2 | 208, 228 | 15.0, 10.7 | 37, 36 | 1.9, 1.7 |

All changes together, on 30 sites (90 processes, 750 requests) and 8 cores, one build at a time. The later builds also have 20 minutes of
other commits, among them the client's failure detector. No site changed its leader in any of these runs.

| Build | Per node in 1.2 s, ms | p99, ms | Placed share | Idle event loop, ms/s | C1 in the burst, ms |
|---|---|---|---|---|---|
| Before | 63.2, 60.3 | 469, 443 | 99.4% | 22.2, 20.6 | 3.8, 3.7 |
| Without making room in the warm-up | 57.2, 66.6* | 413, 497* | 99.4, 99.3% | 15.5, 18.5* | 3.8, 5.0* |
| **All** | 50.0, 53.6* | 311, 355* | 99.2, 99.3% | 13.8, 16.9* | 1.5, 2.3* |

\* With `perf` attached. The last two rows differ by more than their compilations explain, so some of that is the host's noise.

## TLS without Netty's handler

Netty's own packages took 20% of the samples, and BoringSSL 3.5%. A frame passed through three handlers, five pooled buffers, a
coalescing queue and promises. `TlsStream` drives the `SSLEngine` on four buffers that a node's connections share, and writes a record
to the socket itself unless an earlier one is queued. Netty still polls, reads, and queues what the kernel refuses. Its packages now take 10%,
including the API's.

We kept the public `SSLEngine` instead of calling BoringSSL's bindings, so that one implementation serves the JDK's provider and NIO too.
An epoll handle of our own would save about 3% more by the profile, but needs its own write queue, and was not built.

Two tests failed on the first version, both because BoringSSL's engine reports an event one call late:

- A handshake whose last record was followed by no data never completed (`TransportTest`).
- A corrupt record was answered with an alert, but the connection stayed open until its next use (`TlsStreamTest`).

## One tick

A leader had five periodic timers and a follower three, each with its own phase. They now fall on multiples of 100 ms of the node's clock.
Raft's heartbeat lost its jitter, since the nodes' clocks have unrelated phases, and the log's tick went from 250 to 200 ms.
The gain in wake-ups is clear. In a saturated burst some of them already coincided, and the two runs above disagree on the rest.

Running a timer early, whenever the loop happens to be awake, would save more. It would also hide the timers' lateness, which
keeps a saturated site from electing, so we did not try it.

A heartbeat within 50 ms of an append is skipped. A follower then hears its leader at least every 150 ms instead of 100, against a
timeout of 300. We estimate 2% of a burst, which these runs cannot resolve.

## Compilation and class loading

From the JVM's logs, per node in the first 0.7 s, one run each:

| Build | Compilations | Classes loaded | C1, ms | What remained |
|---|---|---|---|---|
| Before (8 sites, earlier bidder selection) | 13.5 | 0.25 | 4.6 | The run record, 44%; file writes, 12% |
| The run record in the warm-up | 8.7 | 0.8 | 3.4 | Tombstones, awards and revised declines read from the jar; then the class loader itself compiled |
| A scratch log on the real disk; every class of `core` in the AOT cache | 2.0 | 0 | 1.1 | Scattered |

The 30-site city is contended enough that its origins make room, which the smaller ones never did: 10.7 compilations per node, and C1 took 10% of the
burst. With one eviction in each round of the warm-up there were 5.3, mostly of lease generations and the choice among several tasks.

A compilation costs about 0.35 ms on a cold core, however small the method. The move states, the admission queue and the checkpoint gate
were already covered by the warm-up.

We first tried to reach the missing classes from the warm-up, with a second city that announces to all sites and never awards in advance,
and then with a slow link. That reached awards but neither tombstones nor revised declines, and would go stale with the next change of
selection. `TrainingMain` loads them all instead. A node without an AOT cache still loads them at their first use.

## What did not help, and what is left

- **`O_DIRECT` and `O_DSYNC`.** In a loop of 500-byte appends, a sync took 271 and 308 µs of processor time with `fdatasync`, 315 and 339
  with `O_DSYNC`, and 252 and 309 with both flags. Each sleeps three times on this ext4 without a journal: for the data, the inode and the flush.
- **Capturing lambdas** take 2.7%, since C1 allocates them through a native call. No call site has more than 0.4%.
- **Fast heartbeats** raise a node from about 11 to 22 ms/s, from 0.5 s after its site's first announcement until 1 s after its last.
  They start too late to affect a p99 under 500 ms, but run throughout `stadium`.
- The rest of a burst is flat: protobuf 12%, the API's thread 10%, interface dispatch 9%, the log's writes and syncs 7%, socket and
  file writes 6%, validation 4%, polling 4%. The load driver adds a tenth. Fewer commits and envelopes are the remaining lever.
