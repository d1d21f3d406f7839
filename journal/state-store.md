# The state store

## The problem

A large state went whole to every voter of its source, its origin and its winner, through leaders that waited for each copy. A burst of 150 states of 1 MiB stopped tasks for 3 to 8 s,
a byte of state cost 25 to 81 bytes on disk, and a state over 1 MiB could not move. On `metro_small`, those writes kept the voters' disks 82 to 100% busy.

## The design

The ledger protocol is unchanged. A checkpoint has a third form, which names a state and its holders, and which passes through every message as a small state does.
Workers choose the replicas, copy the states and fetch them. [The manual](../docs/checkpoints.md) has the rules.

| Question | Chosen | Instead of |
|---|---|---|
| Who may read and write | Whoever knows the state's random secret, which travels in the checkpoint | A plan from the leader for each sender and receiver. It was built first, and needed messages to four nodes at three sites for each move, and their repair after each failover |
| Which chunks have changed | Each chunk has the sequence number of its last change, so the changes since any ancestor are known without that ancestor | Content hashes. SHA-256 of a state costs more than sending it, and the receiver must first say what it has |
| Files | One file of slots, and one log of manifests. Two syncs a second, whatever the number of tasks | A file for each state, which costs two syncs for each |
| When a ledger may name a state | Once a second machine has it in memory | At once: a crash in the next millisecond would leave a start waiting for a dead node. After a sync: that lies in the gap |
| Replicas | The same few for all tasks of a node. The origin's copy stays where the task came from | By a hash of the task, which needs a TLS handshake with every node of both sites |
| Garbage | A holder asks the origin about an unused copy | A retention time, which loses the state of a task that is pending for longer |
| A backup | The node fetches its site's states, and pins their slots while the command copies the file | A standing copy on each voter, which is the load that the store removes |
| An upgrade | The old route, for as long as a site knows a node of release 0.5.0 | Translating at each border, which keeps most of the old route too, and adds to it |

## Measurements

`tools/measure/write-state-bursts` writes the scenarios: one origin and three hosts of three machines each, 12 ms apart, with distinct random states. Every task is offloaded at once.
These are **single runs** of 12 real nodes with `--idle-s 8 --jvm-option=-Xmx1g`, on 8 cores of a saturated 32-core host, at the lowest scheduling priority. None had a violation or a forced cutover.
Release 0.5.0 was not measured again beside them.

| Scenario | Gap p50; p99, ms | All sources released; bytes ÷ bandwidth, s | Bytes per byte moved: between sites; written | Simulated gap p99, ms |
|---|---|---|---|---|
| `fast`: 150 of 1 MiB, 10 Gbit/s | 27; 46 | 1.3 (a model's load); 0.13 | 1.07; 1.4 | 25 |
| `fast-rewritten`: the same, changing wholly | 34; 84 | 1.7; 0.13 | 1.38; 4.8 | 44 |
| `narrow`: 100 Mbit/s | 32; 104 | 14.7; 12.6 | 1.19; 4.1 | 36 |
| `congested`: 50 over 20 Mbit/s, declared as 1,000 | 52; 102 | 24.0; 21.0 | 1.36; 5.1 | 101 |
| `slot`: 512 MiB, 1 Gbit/s | 18; 18 | 5.7; 4.3 | 1.00; 1.0 | 7 |
| `trackers`: 150 of 15 MiB, `--idle-s 25` | 61; 245 | 32.7; 1.9 | 1.39; 5.3 | Not run |
| `trackers` with `--idle-s 8` | 2,387; 7,490 | 5.9; 1.9 | 1.05; 3.7 | Not run |

- The bytes are all that the nodes sent and wrote during the burst. So a long run also counts periodic copies, and a short one lacks the winners' replicas.
- `slot` reached 76% of its link's rate from the request to the release, and 94% in the simulator. Its task is simulated, and its heap was not sampled.
- In `trackers`, the host was 99% busy. It needs a run on quiet cores.
- In its shorter run, most tasks stopped before 15 MiB could have arrived. The likely cause is that their first states had no second copy yet, so no ledger named them, and nothing was copied ahead.
- The simulated runs had slightly different declared uplinks and slot counts. With wholly changing states over 100 Mbit/s, the 95 or so tasks that had their turn had gaps of up to 1.6 s.
  The others were stopped together at their deadline, and waited for up to 11 s. That city declared 100 times its bandwidth, so the deadline was 16 s. `narrow-rewritten` declares the true one, and has not been run.

### After the changes below

[The manual](../docs/performance.md#large-states) has the current single runs. They did not alternate with those above, and used tmpfs.

| Change | By itself |
|---|---|
| The first state goes to the task's file while it arrives | `slot`: 5.9 to 4.8 s, or 89% of the link. The second run also had tmpfs and the new window |
| No early copy of a state that changes wholly | `narrow-rewritten` ends in 17.0 s, without a forced cutover. Its gap p99 was 1,727 ms until the [window changed](state-congestion.md#a-shorter-queue-for-the-state-store) |
| A preparation starts again when a first large state is stored | Tested in the simulator. It did not repair the short run of `trackers` |

- **The short run of `trackers` got worse**, from a p99 of 7.5 s to 28, and we did not separate the causes. Of its answers, 72 named a deadline of 9 s, since no ledger had a state yet.
  An origin's node then sent 9.5 MB/s on 0.4 cores, while its event loop waited for a core as long as it ran. So we suspect the window, whose halved target makes it more sensitive to such waits.
  `narrow` also takes 18.1 s instead of 14.7. **Compare both targets on real processes first.**
- Three more rounds ran three cities at once on one disk of a quiet 32-core host. `trackers` had a gap p99 of 104, 645 and 92 ms, the last with 332 violations. Each short run had hundreds.
  The neighboring cities' answers missed their deadline, so they have no figures. We suspect that 7 GiB of first copies stalled the logs' syncs, and did not confirm it. Nothing paces a store's writes.

## What an idle task costs

Two sites of `metro-small`: 19 nodes and 1,143 tasks on 4 cores and one disk, one run of each build, side by side. Two voters were traced with `strace` for 7 s.

| Each second | Before | Rounds and the sweep |
|---|---|---|
| The stores' threads: cores; wake-ups | 0.30; 560 | 0.20; 279 |
| A voter's `states`: syncs; KiB; writes | 1; 1,472, 2,485; 189, 256 | 1; 1,481, 2,487; 72, 95 |
| Its `states.index`: syncs; KiB | 1; 4, 8 | 1; 5, 8 |
| Its `log`, before small states were taken less often | 11, 17; 2,140, 1,985 | 13, 18; 2,140, 2,141 |

- **Rounds.** Periodic copies leave together once a second, and only a task that waits for something gets the tick of 100 ms.
- **We blamed the number of syncs, and were wrong.** With 128 writers of 135 MB/s in all on that disk, a probe's sync had a p99 of 1.7 ms with two syncs for each commit, and 1.4 with one.
  The size of the requests mattered: 2.2 ms at 32 KiB and 5.2 at 8. Committing every 3 s instead of every second made the latter 205 ms.
- **The sweep.** In a model of the allocator, the lowest free slot gave requests of 15 KiB after 20 s, and 4.7 after 400. A sweep with a slack of an eighth, a quarter, a half and the whole gave 7.8, 13, 23 and 56 KiB after 400 s.
  We took a half, since the slack is also page cache. Skipping small holes gained little.
- On one disk of a quiet 32-core host, `metro-small` (eb81775c, with every other change of the release) now has no violation in three runs. It placed 99.8 to 100%, with a wait p99 of 829, 878 and 1,021 ms and a gap p99 of 434, 498 and 619.
  Syncs took 12 to 20 ms, and origins' leaders waited for a core for 41 to 44% of the time.

## Wrong guesses

- **One witness is enough for a final state.** It may be the one that the origin cannot reach, and no later state follows. A final state goes to all of them.
- **A final state can wait for the next sync, a second later.** It can if another machine has it. A node that is cut off and then killed lost it, so its own node syncs within 200 ms.
- **A copy that the checkpoint does not list is garbage.** After a restore it is the only one. It goes only while the task works.
- **The holders of a state are the nodes that its source sends it to.** In seed 712786, the source's site lost power 0.8 s after a stop. Both replicas lost the final state, and the source came back with a stale disk.
  The winner had synced it, but crashed before it saved a state of its own, so no later start asked it. Now a ledger adds each machine that it tells to start from the state.
  Syncing a final state within 200 ms on every holder was tried first. It only narrows the window, and multiplies the syncs of a burst by five.
- **A silent holder at the origin is worth 60 s.** It is if the alternative is to start again. A power cut in a cutover left a task pending for a minute to save 4 s of work, so such a start now waits for 3 s.
- **A large state can replace a small one in a ledger.** In seeds 178 and 720896, a guest's state first outgrew 4 KiB during a cut. A witness relayed its name but not its bytes, so the origin restarted the task from nothing.
  The name now carries the last small state until the origin has a copy. Waiting for the holders instead would keep a task that must return from running for the length of the cut.
- **A store answers.** One whose writes block let a preparation run into its deadline, and the start then waited for ever. The worker now pings the store's thread while a restore is open.
- **An unheard node is upgraded.** In seed 712589, a new leader put a task in the store before it had heard its node without one, and every move was then refused. It now inherits that knowledge.
  The opposite default would send every task that a new leader recovers to the blob route, which has no room for a state over 1 MiB. A site that restarts whole during an upgrade still has nothing to inherit.

## A first state that no ledger names yet

The short run of `trackers` had two causes, and the halved queue target was neither: it is unchanged. A task whose first state had no second copy looked stateless, so it was stopped at once or after 9 s.
And first copies took turns frame by frame, so all 100 of a machine ended last. A status now has the size of such a state, its move waits for it, and first copies go shortest first.
We did not measure these apart from [the window's changes](state-congestion.md#a-slow-machine-is-no-full-uplink).

| `trackers --idle-s 8`, 8 cores, single runs | Gap p50; p99, ms | Wait p99, ms | Violations |
|---|---|---|---|
| 08013522, tmpfs | 3,620; 9,741 | 1,027 | 88 |
| After, tmpfs | 30; 119, and 29; 101 under a profiler | 154, 167 | None |
| After, all 12 nodes on one disk, with the slices below | 35; 119, and 37; 134 | 210, 311 | None |

## States and the log on one disk

A sync of the file `states` gave the disk everything that had arrived, up to hundreds of megabytes, and the log's next sync waited behind it. `Writeback` now syncs ranges of 1 MiB, one at a time.
In the last two runs above, 11 GiB were written in 16 and 18 s, and the leaders' syncs took 1.2 to 4.6 ms on average until the answers. The earlier code's run on the disk was not repeated beside them.

**Our first slices failed in one of two runs**, with 165 violations: syncs took a second, and leases expired. Slices grew with the sync time, to keep 50 MiB/s for each store, and the disk, which others used too, probably had less than twelve times that.
A slice also covered any later writes between its slots. The floor is now 5 MiB/s, and a slice counts every unsynced slot in its range. One run has followed that fix.

| Option | Verdict |
|---|---|
| Slow the writes down when syncs are slow | Argued only. A slow disk would then delay moves, which need only the page cache |
| `sync_file_range` | Argued only. It leaves the data in the device's cache, for the log's flush to pay for, and needs a descriptor that the JDK hides |
| Slices that follow the sync time, as a window does | Argued only. Stores that share a disk would each take the others' slices for its latency, and grow together |
| **`msync` of 1 MiB, or more if that keeps 5 MiB/s** | Chosen |

**This does not explain `metro-small` on one disk**, where a node commits only about 1.5 MB a second. At 08013522 it had a wait p99 of 233 to 301 ms on tmpfs, and 829 to 1,021 on the disk.
Its tasks change 41 MB a second, so three copies cost 123 MB a second, whatever the store does. It has not run on one disk since.

## The processor time of an idle task

The two sites above, profiled for 20 s: 0.37 cores in the stores' threads, or 0.32 ms a second for each task. The 425 or so large states send 16 MB a second, and a burst costs 9 ns for each byte sent, so about half follows the bytes.
The profile is flat: system calls for sockets 14%, for files 6%, copies in the heap 6%, and making up the simulated task's bytes 4%.
TLS records now share a write, a read is no longer copied whole, chunks are parsed in place, and a frame within a site has 128 KiB. **We did not measure the result.** By the profile, they can save at most a fifth.

## The blob route

A rolling upgrade needs nearly all of it: an upgraded leader must copy, gate, repair and delete blobs for the workers and sites of release 0.5.0. Only `FallbackStates` could go.
It kept a slow voter's backup whole, which during an upgrade was already not certain.

**Every task would have stayed on that route.** An upgrade restarts each one while the city is mixed, and it entered the store only at its next move, which then had the old gaps. A site's own tasks now switch while they run.
Our first version did that in a mixed city too, since a new leader takes an unheard site for upgraded. It now waits for 10 s.

## The rows of the target

[The manual](../docs/performance.md#large-states) has the runs. What still stands in their way:

- **`trackers`: 101 to 134 ms against 100.** Its 8 cores were 78 to 86% busy with the 10 GB that the burst and the first copies send. An origin's loop waited for a core for a fifth to a third of the time.
- **`fast-rewritten`: 133 ms, and 405 before the store tolerated stalls.** An earlier build had 84. In the worse run one machine's window had collapsed on a saturated host, and it held the site's turn meanwhile.
  A turn has no time limit while its holder renews it.
- **`congested`: 1.4 and 5.2 bytes for each one moved.** It lasts 24 s, in which 2% a second adds half a state for each copy.
- **Chats whose prefill takes 8 to 15 s**, four times the row's: two of the first nine were forced, and the longest pause was 16 s. We infer that their reported costs were too low, and did not trace it.
- `StateCrashTest` cuts a store's power at each frame and disk operation of a transfer. `StoredMoveCrashTest` now does so in whole sites, for the source, the winner and a replica of each.

## What is left

- **Delete the rest of the blob route** once release 0.5.0 is no longer a peer: `node/blob` but for reading old files, `CheckpointGate`, `BlobReplicator`, `LostBlobs`, `StateFetches`, and the tests marked `@BlobRoute`.
  Guests must first switch without a move too. It is also what a state of up to 1 MiB takes when its own node's store is full or frozen, so the store needs chunks in memory for that.
- **The bytes of states that change wholly.** Over a narrow link their burst lasts 15 s, in which each task that is not moving must still copy its whole state to three machines every 3.5 s, or a crash would lose more than 10 s.
  That alone is 13 bytes written for each one moved. Each guest also sends its whole state back to its origin. The move itself sends 1.01.
- No test has a real `llama-server` slot, or samples the heap during a move of 512 MiB.
- The node's warm-up does not run the store.
- The copies of a task that runs nowhere are not repaired once its last node has restarted.
- A winner at the origin fetches from the source, although its own site has nearly all of the state.

## Each row, at the release

Unless a row names another commit, these are single runs of 2ce41485 with tmpfs, three cities at once on a host of 32 cores: `trackers` on 16, and the others on 8 each.
A loop at idle priority kept each core awake. None had a violation or a forced cutover.

| Row | Target | Measured | What stands in the way |
|---|---|---|---|
| 150 of 1 MiB, 10 Gbit/s | Gap p99 of 100 ms | 69 ms, on a busy host shortly before 06cff38a | Met |
| The same, changing wholly | 100 ms | 38 ms, and 58 in that earlier series | Met |
| 100 Mbit/s; 20 declared as 1,000 | 100 ms and the last changes; 1.5 times bytes ÷ bandwidth | 83; 70 ms. 1.15; 1.15 times | Met |
| 100 Mbit/s, changing wholly | 184 ms; 1.5 times | **311 ms**, at a median of 98. 1.31 times | Untraced. 78fffb45 had 171, and single runs cannot tell a regression from noise. On virtual time, the longest gap varies from 0.25 to 0.45 s with the seed |
| A shed of 50 over 20 Mbit/s, declared as 1,000 | Released in 10 s | 17 placed and 33 refused. 8.5 s, with gaps of up to 166 ms | Met |
| 150 of 15 MiB | 100 ms | **201**, 90 and **113 ms**, at medians of 17 to 19 | The p99 is the second longest gap. In the first run, the cores waited for their hypervisor for 199 s in all. On 8 cores, the long gaps came while other states filled the same connection, and we infer that the last changes wait behind those |
| A slot of 512 MiB | 80% of the link, and no growing heap | 89% | The task is simulated, and only `-Xmx1g` bounds the heap |
| Bytes for each one moved: between sites; written | 1.3; 5 | 1.0 to 1.2; 1.0 to 5.0, and once **5.8**. Over 20 Mbit/s **1.4; 5.1**. Changing wholly: 1.0; **6.4**, and over 100 Mbit/s **2.0; 19.9** | The copies that bound a crash's loss to 10 s, [while the burst lasts](#what-is-left) |
| Sixteen chats | 2 s, none forced | 1.55 s, none forced, at 39857046 | Met. A prefill of over twice its reported cost [is still forced](timed-bids.md#no-estimate-bounds-a-transfer) |
| Cold models; a city that is 97% full (simulated, shortly before 06cff38a) | Gap p99 of 100 ms | 35; 40 ms. Shares of 98.9; 95.2%. Ready after 85; 25 s at p99 | Met. Six cold cutovers were forced, with gaps of up to 85 s. We did not keep the source release |
| A crash at every step | | `StateCrashTest` and `StoredMoveCrashTest` pass | Met. A voter's disk operations are left to the random runs |
| States of release 0.5.0 | Open whole, and move both ways | An upgrade under load at 06cff38a moved 89 large states, each verified by its task. `ReleasedDataTest` and `StoredStateTest` have the directed cases | Met. That run failed another rule: two tasks' children worked 10 and 57 ms too long |
| The old routes | Deleted | 2,150 lines of the blob route remain | A node of release 0.5.0 speaks nothing else, so a [rolling upgrade needs them](#the-blob-route) |
