# Work that follows changes

## Problem

An idle leader took 2.8% of a core with 300 tasks, and 7.7% with 3,000. At full size, one origin's event loop was 44% busy in a second with 52 requests.
Three periodic messages or records grew with the number of tasks.

| Source | Change |
|---|---|
| Each heartbeat of a worker listed all of its executions, twice a second | It lists the changes, with a digest of the rest |
| Each renewal of a site lease listed all of the host's tasks for that origin, once a second | The same |
| Each task's running time is stored every 7 s, at its host and at its origin | Unchanged. It is most of what remains |

The renewals explain the busy origin. Each status was parsed, validated, looked up and passed through the reconciler, for about 25 µs with C1. By the end of `stadium-x10`,
the busiest origin has over 6,000 tasks elsewhere, and a task that loads or prepares sends further statuses. We did not repeat that run to confirm it.

## The digest of a renewal

Repeated statuses also repaired things: a lost status or release, readiness that the origin had withdrawn, and a new leader's memory.

| Option | Verdict |
|---|---|
| Number the lists, and acknowledge each | It shows that a list arrived, but not that the origin's rows still agree. Each rule that changes a row would have to invalidate it |
| Packed ids in place of statuses | No resynchronization, but bytes for each task remain, and an unknown id still needs a second exchange |
| **The origin computes the digest from its own rows** | Chosen. Any disagreement shows, whatever its cause, and costs one whole list, a round trip later |

A host omits a status only after a grant that says that the origin agreed. A leader of 0.5.0 never says so, and neither does a new leader before its first whole list.
Both sides still visit each task once a second, but only to add a hash. A status with a failure, an error or an inline state is never omitted.

We first took a task as unchanged if its worker's status was the same object. That saved little, since a heartbeat also lists some unchanged executions in turn.

## Result

The whole process of an idle leader, in % of a core over 7 s, in the [runs of one origin](one-limiter.md#one-origin-at-once). Its worker also runs a third of the site's tasks.

| | 0.5.0 | Now | Target |
|---|---|---|---|
| 8,000 tasks at the origin | 9.0, 6.4, 7.9 | 7.0, 7.6, 6.6 | 3 |
| After it has shed them: 5,060 to 6,952 elsewhere then, 6,512 to 7,260 now | 9.9, 8.0, 8.9 | 6.4, 6.9, 5.9 | 3 |

**The target is missed, and the first row shows no gain beyond the noise.** These figures begin 3 s after a load and include the compiler's threads, so they may be too high. The two digests were not measured apart.
In a profile of the first row with C1, the event loop spent about a third on the running times, a fifth on its worker's tick over all executions, and an eighth on the workers' leases, whose renewal visits each task.

## Periodic states

On `metro`, the busiest origin's event loop stayed 60% busy after its burst. We expected the ledger writes to be the cause, and they were the smaller part. Most was repetition:

| Source | Before | Now |
|---|---|---|
| A worker listed each stateful execution with its state, although it took a new state only every 4 s | Every second | Once. Its digest covers the version of the last state, so a lost one shows |
| A heartbeat listed 8 unchanged executions in turn | 16 a second for each node | Only on a node with at most 8 |
| A host listed each guest with its state, and the origin passed each through the reconciler | Every second, or every 3 s beyond 256 guests | One `TaskProgress` for each new state or running time, which the origin writes without a pass |
| A row's write removed and added its capacity, and replaced it in up to seven indexes, on each voter and twice on the leader | Always | The indexes share a `RowHandle`, and only what changes is touched |
| A worker's lease renewal visited each of its tasks, and the cache planner each of the site's | Twice and once a second | An index by lease, and totals by model |
| The log had each state whole | 2 KiB | The changed 64ths (`StateDeltas`). By calculation, that is about 45% of a camera's state in `metro` |

| Option | Verdict |
|---|---|
| Small states through the state store, as the one route for all | Argued only. The store cost 0.3 ms a second for each task, and more for each that used it, so the city would pay no less. A move would need a fetch, or the inline route anyway |
| One opaque block for each machine, which the leader logs and forwards unread | Argued only. It saves the rows' work, but not the bytes, which cost more. Every reader of a checkpoint would need a look-up, and unchanged states would be sent again |
| The same block outside the log, straight to other machines | Not built. **It is the only design that takes the bytes off the leader.** A loss is detected by comparing with the ledger's pointer, so it also needs a new rule for that, and for backups and witnesses |
| A state's version in the renewal's digest | A state that waits for the congestion window would look lost, and the repair would queue every state again |
| **An acknowledgement in the grant** | Chosen. It follows the origin's commit, so it also tells the host when to show that the origin's copy is behind |

### Measurements

`tools/measure/measure-idle-leader` runs an origin of 9 processes with 8,000 tasks, and three hosts of 3. The leader's machine has 80 of the tasks. These runs had G1 and C1, and 4 cores of a host whose other
cores were saturated. A figure is the leader's process without its compilers, and in parentheses its event loop, in % of a core over 7 s. **They are one or two runs of each build, and only the two rows with two figures alternated.**

| Every task has 2 KiB of state | All at the origin | Half at the hosts | Then a host's leader |
|---|---|---|---|
| 08013522 | 44 (25), 41 (25) | 47 (37), 41 (34) | 22 (19), 22 (19) |
| Each state once, and the indexes | 30 (16) | 37 (30) | 16 (13) |
| fe60296e: also filled windows, deltas, totals and the network thread | 27 (11), 22 (10) | 28 (13), 27 (12) | 11 (6), 10 (5) |

Without state, 68467dd3 took 6.6% with all tasks at the origin and 7.3% with half elsewhere. A leader of three voters without any task took 3.2% in that run.
**The target of 3% is missed**: without state by the cost of Raft's heartbeats and of 1,100 running times a second, and with state by the bytes.

- **The second row's half at the hosts was a stuck window.** Waits for a core had shrunk it to 8 KiB, and a state left only while 8 KiB were free, so one was in flight at a time. The copies fell behind, and each
  guest's error was listed in each renewal. Periodic states now wait for a free frame and then fill the window, behind all other states.
- **Deltas gained no processor time.** By the profiles, they saved about as much in sends and snapshots as the comparison cost, 10 µs a state, most of it for allocating four arrays. Those are now reused, which we have not measured.
  They stay for the disks, where a commit waits behind the log's and the snapshots' bytes. We did not measure that either.
- **What remains with state** is mostly bytes: of the leader's samples, about a fifth each for the collector and for TLS in both directions, and 4% for snapshots. Recording the states is 14%.
- The city's cost for each task fell only from 233 to 252 µs a second to about 200, and from 300 to 210 with half elsewhere. Generating the simulated states is part of that.

### Bugs on the way

| Bug | Found by |
|---|---|
| The origin kept the error of a late copy until a status with a state arrived, and none does any more | An existing test |
| During an upgrade, an origin's new leader confirmed digests while its ledger still had format 5, so its hosts sent it neither statuses nor progress | Reading. No test had a stateful guest of such an origin; `PeriodicStateTest` now does |
