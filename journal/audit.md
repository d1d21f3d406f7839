# Audit of limits, assumptions and defaults

A model that had not written the code read it against the sources named below.

## Limits and the heap

With a 256 MiB heap a site stopped answering before 50,000 running tasks. Its stated limit was 100,000, parameters and
checkpoints counted toward nothing, and hosted tasks were limited only per machine.

The heap is not the only bound. Snapshots, restores and a new leader's copy of the ledger block the event loop, and the
leader timeout is 300 ms. Thread CPU time with the node's compiler and collector, one run each:

| Running; ended; outcomes | Snapshot | Take; restore; copy, ms | Two ledgers and the snapshot |
|---|---|---|---|
| 100,000; 0; 170,000 | 30 MiB | 667; 615; 307 | 315 MiB |
| 20,000; 80,000; 170,000 | 23 MiB | 648; 579; 690 | 195 MiB |
| 20,000; 0; 0 | 3 MiB | 80; 74; 33 | 43 MiB |
| 0; 80,000; 0 | 4 MiB | 223; 150; 299 | 54 MiB |
| 0; 0; 170,000 | 15 MiB | 62; 103; 46 | 98 MiB |
| 20,000 with 800 B of parameters and 4 KiB checkpoints; 0; 170,000 | 205 MiB | 234; 182; 55 | 533 MiB |

Then one site of three processes and 120 machines was filled by 128 closed-loop clients, and its leader was killed and
restarted. The 32-core host ran other jobs, at load averages from 40 to 450 and highest in the first three runs, so the rows
are not a controlled comparison. Each is one run. A rejoin includes the JVM's start and the snapshot's transfer.

| Heap | Running; ended | `unknown` by timeout | Longest wait | Failover | Rejoin | Largest RSS |
|---|---|---|---|---|---|---|
| 2 GiB | 87,000; 0 | 640 | 2.9 s | 16.7 s | Not within 30 s | 2,180 MiB |
| 2 GiB | 20,000; 80,000 | 256 | 1.9 s | 1.2 s | 4.3 s | 1,310 MiB |
| 2 GiB | 20,000; 30,000 | 19 | 2.2 s | 0.7 s | 6.6 s | 724 MiB |
| 2 GiB | The same | 0 | 0.6 s | 0.8 s | 5.6 s | 711 MiB |
| 2 GiB | The same, and the outcomes at their limit | 0 | 0.4 s | 0.9 s | 5.8 s | 749 MiB |
| 256 MiB | 20,000; 30,000 | 0 | 1.0 s | 0.8 s | 6.7 s | 359 MiB |
| 2 GiB | 14,982 with 1 KiB of parameters, which is 16 MiB | 0 | 0.4 s | 0.6 s | 5.3 s | 803 MiB |

A larger heap alone does not work. Lower limits alone do for small records, with full collections of 0.4 s. We chose both:
the [limits](../docs/protocol.md#limits) of the last five rows, past which the median refusal took 13 to 50 ms, and 2 GiB.
The stall in the third run is [explained below](#the-stall-with-a-full-ledger).

The heap must be that large because checkpoints grow after admission. The byte limit then refuses new tasks, but dropping
a checkpoint would lose work. The worst case is the 533 MiB above, a second snapshot and a snapshot's worth of entries:
about 950 MiB, in an old generation of two thirds of the heap. That case was not run on real processes.

Idle RSS with the AOT cache, six nodes, three alternating runs: 122.7 to 124.0 MiB at 256 MiB, 123.7 to 124.5 MiB at 2 GiB.
A node under uninterrupted load now accumulates more garbage before a full collection.

### The stall with a full ledger

One site of three processes on 4 cores got 1,000 submissions a second: 30,000 that ended, 20,000 that kept running, then
refusals. A probe timed each node's event loop. The stall recurred as a chain of three elections:

1. Every 4 s a snapshot blocked the leader for 200 to 360 ms. Past about 320 ms it was deposed.
2. Its successor reached the same snapshot index and then copied the ledger. That took 770 ms, so it was deposed too.
3. The third voter did the same, and then had a full collection of 470 ms. Requests waited 2.08 s.

Serialization had 95% of a snapshot's profile samples, and writing the 16 MB file the rest. So `SnapshotEncoder` now reuses the
bytes of every block of about 127 rows in which no row has changed. A new leader copies the task and outcome tables'
maps instead of applying each row again. We did not try serializing on another thread, which needs lazy chunks in the Raft log.

| Build | Duration | `unknown` | Longest wait | Leader changes | Loop blocked over 200 ms |
|---|---|---|---|---|---|
| Before, and with more frequent full collections | 150 s | 126 | 2.08 s | 9 | Not counted |
| After | 150 s | 0 | 0.70 s | 2 | 5 times |
| Before | 120 s | 125 | 1.95 s | 4 | 19 |
| After | 120 s | 0 | 1.05 s | 2 | 5 |
| Before | 120 s | 0 | 1.42 s | 4 | 26 |
| After | 120 s | 0 | 1.14 s | 3 | 10 |

The two changes were not measured separately, and the host's load average was 20 to 320. Each remaining leader change followed
a full collection of 320 to 500 ms. Rows that change between snapshots, as checkpoints do, gain nothing, and the encoder keeps
their previous versions until the next snapshot. That case was not measured, and adds to the worst-case heap above.

## Assumptions

Netty's transport was read at 4.2.21. Its handler and codec sources were available only in other versions.

| Assumption | Checked against | Verdict |
|---|---|---|
| MicroRaft starts no thread and reads no system clock | A search of its 0.9 sources | Holds: only its unused default executor has a thread |
| Entries are synced before they count toward a quorum | `AppendEntriesRequestHandler`, `FlushTask`, `RaftNodeImpl.findQuorumMatchIndex` | Holds |
| A snapshot's transfer fits the 8 MiB queue | `SnapshotChunkCollector`, both `InstallSnapshot` handlers | Holds: the follower pulls one 512 KiB chunk at a time. A newer snapshot restarts the transfer |
| `isWritable` counts what waits in the TLS handler, which accepts a void promise | `SslHandler.handlerAdded`, `AbstractCoalescingBufferQueue` | Holds |
| Buffers are released on a closed channel, after a decoding error and after an HTTP read | `AbstractChannel`, `ByteToMessageDecoder`, `SimpleChannelInboundHandler` | Holds |
| An `Error` in a decoder reaches `exceptionCaught` unwrapped | `ByteToMessageDecoder` | Holds |
| Sockets are polled between tasks | `SingleThreadIoEventLoop` | Only once the task queue is empty, or after 1 s. So a task must not resubmit itself without a delay |
| The client's trust manager adds no host name check | The JDK's `SSLContextImpl` | Holds. The certificate's site is checked instead |
| `TCP_USER_TIMEOUT` spares a paused peer | tcp(7) | Only until its window is zero. That costs a reconnect; the comment is corrected |
| `ATOMIC_MOVE` is one `rename` | The JDK's `UnixFileSystem` | Holds. The file is synced before it and the directory after it |
| A new directory is durable | fsync(2) | **Fixed.** The data directory's own entry was never synced. No test can observe this without a power loss |
| A failed sync is never retried | PostgreSQL's commit "PANIC on fsync() failure" | Holds. The node halts, and the next incarnation writes a new file before it acknowledges anything |
| The leases' clock counts every pause | timerfd_create(2) | **Fixed**, below |
| An exception in a node's logic stops it | `ResponseQueue` | **Fixed.** One in `handleRequest` became a 500 |
| A lease renewal fits in a frame | `PlacementStatuses` | **Fixed.** Checkpoints bypassed the sample, and one origin's tasks had no limit. Suspended and returned tasks still carry theirs until they are released |

### Suspend

`System.nanoTime` is `CLOCK_MONOTONIC`, which stops during a system suspend. A resumed worker would run its tasks for the
rest of a lease that had ended, and so would the watchdog's timer allow. Both now follow `CLOCK_BOOTTIME`.

The watchdog calls it directly. For the event loop, that would put a foreign call into the most frequent operation of every
node. `BootClock` instead reads `/proc/uptime` whenever the wall clock has moved against the monotonic one, and counts a
suspend to within 20 ms. No real suspend was run: the clock is tested with injected readings, and the executor's tests
passed once in a time namespace whose two clocks differ by 100,000 s.

### Fuzzing

`WriteAheadLogFuzzTest` and `FrameCodecFuzzTest` run 2,000 seeds each, and passed 300,000 (`-DseedCount`). The decoder had no
defect. In the log reader, a length near 2^31 with a valid header checksum overflowed in two places.

## Defaults

| Caveat or default | Verdict |
|---|---|
| The log, with the tasks' parameters, had the umask's mode | **Fixed:** directories are created with mode 0700 |
| Every bidder received and stored a task's parameters | **Fixed:** they travel with the confirm |
| Every user of a host could read its dashboard and kill a demo's nodes | **Fixed:** the URL has a secret |
| `site recover`, `site remove`, and unsafe `city` changes | Kept: each needs `--force` |
| The API has no TLS on loopback | Kept: it still needs a token, and no option turns TLS off elsewhere |
| A site of under three machines tolerates no crash | Kept: it stops, and `city init` warns |
| Clients do not check revocation | Open: the remedy is to rotate the authority |

## Policies

| Finding | Response |
|---|---|
| A machine with 1,024 tasks looked free to `RoomMaker` and to other sites, so a refusal waited for the deadline | It counts as full for both |
| `RoomMaker` scanned all reservations per unplaced request, and `Shedder` and `Drainer` per tick | `ScanBudget`: 100,000 rows a second each. Up to 10,000 rows are still scanned at every tick. The gain was not measured |
| `MovePlanner` scans the remote and pending tasks per tick, and `ReturnPlanner` sorts the remote ones per second | At most 20,000. Later, a bound on each host's latency limits removed the scan for a healthy link, and only tasks that can return are sorted |
| Open submissions do not count toward an origin's limits | Kept: admission control bounds the excess |
