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

**One checker.** We planned invariants after every event. The record has every ledger change and execution event, so
checking it afterwards sees the same states, and no promise is written twice.

**Quorum outages are observed, not inferred.** Inferring them from `was_voter` gave 14 deadline alarms in 6,000 seeds,
all in runs where several machines of a site could fail. The simulator now reports them, and reports none when one
machine per site fails.

**Seeded bugs showed four missing faults:** replay of old envelopes, a cut of two sites together, and loss of one node's
replication frames, with and without a pause. Removing a single leadership check still survives 2,000 seeds.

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

## Open

At commit 4fcf5ea, at least 65,000 of seeds 1 to 70,000 passed before a time limit ended that run, with no failure.
Three of seeds 70,001 to 100,000 failed:

- 71541 and 90371: the founder of a recovered group applies its whole log, and reports entries that only its own disk
  has as ledger changes. If it then loses that disk, the record has a change that never committed. No message depended on
  it. Deferring the reports would instead lose them whenever the founder dies after sending its snapshot, so the fix is
  to replicate that tail as entries.
- 72195: two slow samples put a 13.8 ms link's upper bound over a pending task's limit of 15 ms, and the task was still
  pending 10 s after the last repair. Probing faster for a pending task would shorten that.

## Speed

All on a 32-core machine that other work kept at a load of 30 to 260, so these are upper bounds.

`stadium` misses its 20 s target, at 24.5 to 27.9 s. Its profile is flat: no method has more than 6%, and booting takes
30%. At 1,200 sites, the event heap and the table of connections took a quarter of the samples during the boot. Sorting
only the current millisecond and keeping only busy connections together took `stadium` from 33.6 and 37.2 s to 31.5 and
33.3 s, with an identical history; they were not measured apart, or at 1,200 sites. Huge pages, the parallel collector
and compact object headers gained nothing measurable.
