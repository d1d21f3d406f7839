# The simulator

The model check covered one task and no Raft, restarts, drift, deadlines or idempotency keys. Real processes run a fault
scenario in about a minute, and never the same way twice. We needed the production code, reproducible, at tens of
milliseconds a run.

## Decisions

**A sync blocks its node without a thread.** A task runs to its end at once, but its clock jumps at each sync, and its
later effects are queued at that time and dropped if the node dies first. The same mechanism pauses a node in the middle
of a task. A thread per node was not tried.

**Faults wait for a protocol step.** A handover takes milliseconds of a 30 s run, so a fault at a random time rarely
hits one. Two thirds of the faults wait for a kind of send or disk operation instead. In 30,000 seeds, each of the 72
crash points was hit at least 23 times. The rarest situations were witness replacement (262 runs), a task returned to
its origin (688), revocation (1,810) and suspension across a failover (2,213).

**One checker.** We planned invariants after every event. Checking the record afterwards is equivalent for the safety
rules, and no promise is written twice:

- Every start, step, stop and applied capacity change is recorded when it happens, on one exact clock. Nothing is sampled
  or buffered, so a crash loses no line of work that was done.
- A violation in a prefix of the record is one in the whole record. The ledger is replayed a line at a time, and later
  lines only lengthen an execution; they never shorten it or lengthen a reservation that has ended.
- A run that throws or hangs fails without a check.

Neither form would see state that never has an effect, such as a follower's wrong copy of a task record.

**Quorum outages are observed, not inferred.** Inferring them from `was_voter` gave 14 deadline alarms in 6,000 seeds,
all in runs where several machines of a site could fail. The simulator now reports them, and reports none when one
machine per site fails.

**Seeded bugs showed four missing faults:** replay of old envelopes, a cut of two sites together, and loss of one node's
replication frames, with and without a pause. See [seeded bugs](seeded-bugs.md).

## Bugs found

Each has a test in `RegressionTest` that fails on the core as first written. None ran a task twice at once or
overcommitted.

| Bug | Seeds | Fix |
|---|---|---|
| The forwarding uplink was committed only after the task ran elsewhere | 1,443 of 2,000 | Commit it with the decision; a full origin borrows the suspended task's uplink |
| A cancel turned a racing placement into `started: false` | 87 of 2,000 | The cancel waits for the start |
| After a failover, a submission's retry got 409 although the task ran | 25 of 2,000 | Reopen requests before the first worker report |
| Confirms renewed the site lease, so a busy host sent no request and was revoked after 3.7 s, with no fault | 2 of 6,000 | Request every second regardless |
| One key got `started: false` and `started: true` | 4 of 6,000 | Remove the provisional answer |
| An answer built from a completion named the held machine, not the one that ran | 1 of 12,000 | The completion carries both machine and token |
| A task that completed on an isolated worker ran again after the heal | up to 4 of 40,000 | The worker's completion names its task |
| A younger duplicate opened a request after a failover, and the older copy timed out | 1 of 40,000 | Every copy enforces its own deadline |

The provisional answer cannot be repaired: any change of the answer later than one failover before the deadline races
with a gateway's fallback. `started: false` is now final, at 1.4 s with evidence of a fault and otherwise at 1.8 s. In
the second case a failover in the last 0.4 s gives `unknown`.

## Where the checker was wrong

- It required a task to have stopped when its cancel was answered. An isolated worker runs for 3 s and the answer is due
  in 2 s, so such an answer now names the host.
- It excused a rerun only within 3 s, although a completion that dies with its worker is lost for good.
- It did not allow for a revocation's silence to begin with a failover, or for a leader that appends entries until it
  notices that its quorum is gone.
- It required a pending task with a 15 ms limit to use a link of exactly 15 ms (seed 18487). A fast clock measures that
  as 15.15 ms, as a slow clock does a 15.3 ms link that the checker forbids. `task_lost` now leaves out that 2%.
- It did not know that a shed answered `unknown` may have placed a hold just before a quorum was lost (seed 78154).

## The rarest failures

| Bug | Seeds | Fix |
|---|---|---|
| The founder of a recovered group applied entries that only its disk had, and then lost that disk | 71541 and 90371 at 4fcf5ea | The first snapshot carries them unapplied, and the group's first commit applies them |
| Two slow samples kept a 13.8 ms link over a pending task's 15 ms limit; the window takes 32 s to turn over | 72195 at 4fcf5ea | Probe such a link five times a second |
| A confirm or status was lost, other traffic kept the winner from appearing silent, and the origin's leader paused at 1.75 s | 6296 and 9161, of about 45,000 near 495a82b | Envelopes are numbered, and a gap in either direction is evidence of a fault |
| A leader elected at 1.57 s gave an inherited placement 200 ms to start, and failed itself meanwhile | 74138, of 100,000 | An inherited placement is answered from 1.4 s on |

Each has a test that fails without its fix. Options that were rejected on paper:

- Replicating the founder's tail as ordinary entries. A voter with the snapshot alone would have a "newer" log that lacks
  committed entries, and would overwrite its old one.
- Probing every link whose upper bound is over a pending limit. Each new window has a small chance to underestimate the
  mean, so only links whose median is within the limit are probed faster.
- Always answering `started: false` at 1.4 s. That closes the window for a late failover, but gives that answer under
  mere overload, which is far more common than a link fault and a failover together.

**Still open:** the last fix narrows that window without closing it. If a winner is only slow, and the origin's leader
fails when the request is about 1.5 to 1.8 s old, the answer is `unknown`.

Any change to the product redraws the rare seeds. Two runs of 100,000 failed 2 and then 4 seeds before one passed at
9689f84. The last four were errors of the simulator: it replayed a lost envelope faster than its link, which falsified a
round trip sample (51904, 69150), and it missed a quorum that returned for less than one 50 ms poll (36270, 88745).

## Where the checker excused too much

A later review narrowed three excuses, each with a test that the earlier checker fails:

- An observed quorum outage came from each node's own view of whether it votes. A voter that never rejoined would have
  turned any later fault into an excuse. The history must now explain the outage. One that has begun can still last as
  long as any node of the site is down, because a recovery may need that node.
- Any machine's fault at the host counted as a failover before a revocation. Only a voter's does now.
- Any task that was not running counted as being placed when a quorum was lost, even one refused long before.

## Speed

All on a 32-core machine that other work kept at a load of 30 to 260, so these are upper bounds.

`stadium` misses its 20 s target, at 24.5 to 27.9 s. Its profile is flat: no method has more than 6%, and booting takes
30%. At 1,200 sites, the event heap and the table of connections took a quarter of the samples during the boot. Sorting
only the current millisecond and keeping only busy connections together took `stadium` from 33.6 and 37.2 s to 31.5 and
33.3 s, with an identical history; they were not measured apart, or at 1,200 sites. Huge pages, the parallel collector
and compact object headers gained nothing measurable.
