# What six voters cost for each commit

## Problem

At [full size](where-the-time-goes.md#with-six-voters-and-the-pipelined-log-at-full-size-and-without-state), the followers' event loops took 37 cores, more than all leaders together.
A commit cost ten messages and six syncs, and a move 3.6 commits. A follower's profile is flat, and only 14% of it applies entries: the cost is in waking up.
With slow disks, a move under load also waited for a fifth sync that nobody had traced.

## Each change by itself

Three sites of six voters, 10 to 12 ms apart, as 18 processes on 8 cores of an otherwise idle 32-core AMD EPYC machine, with the laboratory's JVM options (C1, serial collector) and TLS.
One origin offloads 150 simulated tasks a second for 8 s. A preloaded library then sleeps before each sync, for 300 offloads in 5 s.
Each row adds to the one before. Three runs each, four variants at a time; a single figure is the median.

| | Cores of all nodes | Syncs; TCP segments a second | Wait p99, ms | With syncs of 10 ms: p99 | Of 40 ms: p50; p99 |
|---|---|---|---|---|---|
| Before | 2.93, 3.03, 3.05 | 3,490; 9,290 | 82, 81, 68 | 88, 91, 93 | 232; 249, 248, 249 |
| A status waits only for earlier statuses | 2.88, 2.91, 3.01 | 3,450; 9,310 | 90, 68, 61 | 90, 91, 91 | **198**; 234, 249, 254 |
| Two followers are deferred | **2.19, 2.39, 2.38** | **2,410; 7,200** | 79, 66, 65 | 103, 91, 98 | 198; 318, 331, 299 |
| Appends replace heartbeats | 2.43, 2.38, 2.38 | 2,400; 6,850 | 79, 74, 60 | 93, 92, 91 | 201; 227, 246, 236 |
| Followers apply entries in slices | 2.42, 2.46, 2.61 | 2,450; 6,970 | 74, 70, 87 | 91, 96, 97 | 200; 287, 226, 311 |
| **No snapshot for the entry count** | 2.28, 2.34, 2.59 | 2,420; 6,830 | **67, 65, 63** | 90, 88, 98 | 198; **229, 233, 236** |
| Rejected: a commit waits up to 2 ms for the one before | 2.34, 2.34, 2.59 | 2,430; 6,550 | 64, 54, 61 | 85, 86, 93 | 200; 232, 236, 238 |
| Rejected: up to 5 ms | 2.41, 2.48, 2.75 | 2,370; 6,390 | 68, 58, 68 | 109, 95, 107 | 205; 240, 237, 241 |

The origin's leader went from 0.44 to 0.40 of a core on its event loop, and each of its followers from 0.19 to 0.13 in all.
An idle site sends 14% fewer segments, and **uses as much processor time as before**: 0.6 to 1% of a core at a follower, and 3% at a leader.

## The fifth sync

The report of a start depends on no uncommitted record, but must not overtake an earlier status. If one was waiting, it joined the current output, and then was such a status itself.
So one lease renewal began a chain that lasted as long as the burst. It now leaves with the earlier status.

## Deferred followers

| Option | Verdict |
|---|---|
| A fixed set of three followers | One slow disk would delay every commit |
| Rank the followers by their latencies | It needs an estimate for each, also for the leader's disk, and those of deferred followers would be of batches |
| **One entry a second goes to all, and those that commit it get the next ones** | Chosen. A commit that takes twice as long, and 5 ms more, goes to all at once |

We had [tried this with three voters](burst-cpu.md), and dropped it because a forced recovery from the deferred follower lost the latest placements. Groups of three therefore still send to both.
With six, that loss needs the four other disks to be gone for good, and is at most 100 ms of commits. It was a round trip's worth before.

**The price is in the tail of slow disks.** A stall of any selected follower costs the timeout and another sync, where the quorum used to pass it by. The rows of about 300 ms are probably a snapshot, whose rewrite takes several syncs.

## Snapshots and the followers' ledgers

All voters take a snapshot at the same index, and apply their deferred entries at the same moments, so no quorum avoids those pauses.

- The entry count, 2,048, caused a snapshot of a large ledger for each MiB of small commits. It is now 16,384, so the rule by bytes decides, and that waits for the end of a burst until the log is twice as long.
  The entries that are kept before a snapshot were limited only by their count, and now also to 4 MiB.
- A follower applied 128 KiB at a time, for about 13 ms in a profile. It now applies 8 KiB a millisecond. **The table shows no gain from that.** We kept it for logs that grow ten times as fast, as in `metro`, and have not measured it there. [A background thread](dense-bursts.md#the-committed-ledger) has since replaced it.

## A saturated leader was deposed

In [`metro`](full-size-runs.md), nine sites went through 6 to 12 leaders in 10 s, until their workers' leases ended. Each node lengthened its timeouts by its own lateness, and a follower has little to do.
It gave up on a leader with a backlog after 300 ms, and each successor began cold, with the same load.

| Option | Verdict |
|---|---|
| Double the timeout after each election | A second failure, such as that of another rack, would take longer at a site that has no load |
| Heartbeats from another thread | They would keep a leader whose event loop is stuck, and need a connection of their own |
| **Appends carry the leader's own factor, and every voter keeps the highest for 3 s** | Chosen. The successor has it from its first moment |

The price is that a saturated leader which loses power is replaced after up to 1.2 s. A killed one still is at once. `SaturatedLeaderTest` shows both effects on virtual time.

## Open

- A request still passes [four syncs](three-syncs.md).
- The log writes each byte twice, since it first fills the space with zeros. Reusing the replaced file would save that on a shared disk, and needs a torn-write rule that does not rely on zeros.
- An idle follower wakes about 33 times a second: for its worker's tick, its leader's heartbeat and the samples of its lateness. The last two could share the first's phase only if all voters' clocks did.
