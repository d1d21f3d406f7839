# Raft library

## Problem

Each site needs a replicated log that fails over within about 450 ms, fits 360 times on one machine, and runs unchanged
in a deterministic simulator.

## Libraries tried

One group of three processes on loopback, Temurin 25, 20 virtual CPUs, ext4, synced writes of 128 bytes. The machine was
shared and medians varied up to 1.8-fold. MicroRaft ran on a prototype log without recovery or compaction.

| | MicroRaft 0.9 | Ratis 3.3.1, Netty | Ratis 3.3.1, gRPC | SOFAJRaft 1.4.1 |
|---|---|---|---|---|
| Serial commit p50/p99, ms | 0.52/0.90 | 1.42/2.30 | 1.56/2.28 | 1.45/2.28 |
| Failover after SIGKILL, ms | 313–418 | 416–685 | 392–697 | 421–715 |
| Idle RSS, MiB | 63 | 110 | 114 | 145 |
| Threads | 13 | 27 | 36 | 63 |
| Idle CPU, % of a core | 0.95 | 1.6 | 1.7 | 12 |
| Start-up, ms | 515 | 1,044 | 1,045 | 947 |

Not run: jgroups-raft (beta, tied to JGroups views), Aeron Cluster (polling threads, static members) and kafka-raft
(17 jars of Kafka).

MicroRaft was the smallest and fastest, and takes its executor, clock, randomness, transport and store from the caller.
Its weakness is maintenance: 22 commits by 5 authors in a year, against 359 by 39 for Ratis, which is the fallback.
The adapter uses classes under `io.microraft.impl`, so an upgrade needs the fault tests rerun.

## Store

MicroRaft's SQLite store took 0.71/1.73 ms per serial commit, 90 MiB and 1,183 ms to start, so the log is our own.
A 256-byte write and `fdatasync` took 0.34/0.80 ms when it grew the file and 0.19/0.40 ms in preallocated space. With 100
writers both took 4.2 ms at the median, so batching matters more than preallocation on a shared disk. The finished
`WriteAheadLog` measured medians of 0.22, 0.27 and 0.37 ms and p99s of 1.5 to 2.7 ms, at a load average above 100.

The store ignores MicroRaft's per-entry calls and reads the unsaved suffix from its in-memory log at each flush. That
gives one record per sync, and needs no truncation records and no second copy of the entries.

The first reader took any invalid last record for a torn write, which would silently drop an acknowledged entry after
a bit flip. It now also requires the zeros that an interrupted write leaves.

## Changes to MicroRaft's behavior

Each figure compares the adapter with and without that one change, on virtual time with one-way delays under 1 ms.

| Change | Measure | Without | With |
|---|---|---|---|
| Adopt the term of a rejected pre-vote | Seeds of 3,000 in which two survivors have no leader after 2 s | 328 | 0 |
| Drop appends that carry only the commit index | Messages per 1,000 serial commits | 8,148 | 4,150 |
| Randomize the heartbeat timer by 20% | Failovers of 2,000 over 450 ms; p99 | 165; 537 ms | 10; 400 ms |
| Do not count a stall of this process as a peer's silence | Runs of 200 with an election after all nodes pause for 0.5 s | 199 | 0 |
| Resume from the follower's commit index | Median rejoin with 1,500 entries | 1,565 ms | 51 ms |

Dropping commit notifications has a cost: an idle follower applies an entry up to 100 ms later, and the median rejoin
takes 51 ms instead of 14.

MicroRaft counts timeouts in whole seconds, so its clock runs ten times faster. No lease or hold uses that clock.

These were found in the trials or by reading the source, and have no separate measurement:

| Behavior | Response |
|---|---|
| Exceptions from the state machine, transport and futures are caught | `GuardedLoop` stops all writes, sends and callbacks at the first one |
| An entry that is appended while a leadership check is unanswered waits for the next heartbeat, up to 100 ms | The response sends it. A trace of a new leader's first answer showed this |
| A rejected append does not stop later ones | Any failure ends the leadership; a transfer ends it first |
| A full log has no room for a new leader's entry | 1,024 pending entries are allowed, and 16 are used |
| A snapshot response can have a null target | It is dropped |
| The leader's quorum check counts learners | A second check counts only voters |
| Four voters commit with two acknowledgements | A group never has four; see `voter-restarts.md` |
| Snapshots closer than the retained tenth of the log move its head backwards | The head is put back; see `snapshot-positions.md` |

A wrong guess: a follower does not answer a snapshot below its commit index, which looked like a permanent stall. With
the workaround disabled, 1,500 fault seeds still passed, and on a second reading only a delayed duplicate reaches that
state. The workaround was removed.

## Choosing again, for six voters and a pipelined log

Two later designs need more than the adapter used: quorums of four that stay four while a replacement leaves five voters, and appends that do not wait for
the previous one. The library must also hand over leadership on request, run in the simulator, and speak to nodes of release 0.5.0 during an upgrade.
The table comes from each library's published sources. None of the three others was run again.

| | MicroRaft 0.9 | Ratis 3.3.1 | SOFAJRaft 1.4.1 | kafka-raft 4.4.0 |
|---|---|---|---|---|
| Quorum of six voters; of five | **3**; 3 | 4; **3** | 4; **3** | 4; **3** |
| Where that is decided | `RaftState`, a final class | `PeerConfiguration`, `LeaderStateImpl` | `Ballot`, `NodeImpl` | `LeaderState`, `EpochElection` |
| Pipelined appends | No: one request for each follower | Not examined | Yes | No: followers fetch |
| Source files that start threads; that read a system clock | The caller supplies both | 9; 11 | 30; 17 | 2; 0 |
| Speaks to release 0.5.0 | Yes | No | No | No |

No library has a setting for the quorum, so a change of library would not solve the first problem. Ratis and SOFAJRaft would end the simulator's determinism. Any of the three would need
both libraries in one release, and a recovery to move each site from one to the other.

| Option with MicroRaft | Verdict |
|---|---|
| Rewrite its two quorum methods at build time | It works, but adds a bytecode step to the build and ships a changed copy of another project's jar |
| Replace it by an implementation of our own | It would save the codecs and corrections above, but gives up a tested election and snapshot protocol that 40,000 fault seeds have exercised |
| **List vacancies among its voters** | A group of six has seven voters, of which one is no node and never answers. During a replacement it has two. A majority of seven is always four, and MicroRaft lowers its commit quorum only for an even count |

Vacancies exist only inside the adapter's conversion of memberships: no file or message has one. The leader builds each change's resulting membership itself and appends it with `replicate`,
since `changeMembership` would compute one without them. Their cost is one empty request that is built and dropped at each broadcast.

Pipelining needs no change of the library either. Its followers accept any valid request, so the adapter moves a follower's next index for one call and lets MicroRaft build the request.
Both techniques depend on this version's internals, like the rest of the adapter. Directed tests fail if a later version commits with three, or stops accepting such requests.
