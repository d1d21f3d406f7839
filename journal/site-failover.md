# Site failover

**Problem.** When a site lost power, its own tasks stayed down for the whole outage, and those at other sites could not be managed.
The goal: a task can opt in, and then runs again within 12 s, with fencing and without a central control plane. [The manual](../docs/failover.md) has the protocol.

## How a second table reuses the origin

| Option | Edits to existing code | Verdict |
|---|---|---|
| Key tasks, attempts and leases by table instead of by site | `Ledger`, `LeaderContext`, all of `origin`, `host` and `lease`. The home site must also stop being a special case in each of them | Not built. It touches the hot path of every task |
| A second controller as a site without machines, with its ledger nested in the site's log | Nested snapshots, and a replicator that survives a change of the leader | Not built. Two ways to recover, and the rare one is the dangerous one |
| **The same, with its ledger only in memory** | Hooks of a few lines, and the routing in `SiteController` | Built: `core.failover` |

To a host the table is one more origin, `SITE/failover`, whose term is its ballot. So the home site needs a lease like any guest's host, and ids, leases, retransmission and the reconciler work unchanged.
The table's controller sees the acting site as a peer with a round trip of 0. The first directed tests passed at their first run.

Every change of the acting leader is a takeover, so there is one recovery path and it runs often. The price: a task in a handover waits 6.2 s if any site is silent, and preparations begin again.
If that matters in practice, the second option removes both.

## Where it departs from the model-checked design

Only the simulator has checked these.

| The design | Built | Why |
|---|---|---|
| A host lists its lease only if that is still valid | The table records which leases are over (`TableHeader`), before any effect of that leaves | A host's new leader does not know its lease. The origin's leader is also the home host's, so each leader change would have restarted every task at home |
| A confirm travels beside the submission's row, and a missing row is made from a listing | The confirm waits for the row | Every execution then has a row. It costs a submission one more round trip |
| Pending moves and the answers to offloads are asynchronous | Each is at two witnesses or at its winner before it leaves | The table has no local log, so one machine's crash would drop an acknowledged move, or repeat one |
| A restarted witness copies from both others | It counts only in a quorum of all three, until an acting origin has heard both others since and has sent it the table | No protocol between witnesses. A first start and a replacement are the same case |
| An epoch is `ballot * 2^20 + count` | The header has a limit on epochs, raised by 1,000 | Tokens stay short, and ballots cannot run out |
| A witness waits out every lease | Not that of an earlier leader of the same voters | Grants and replies confirm the leadership first. Otherwise each leader change would cost 3 s |
| Rank bits make ballots unique | A promise names its holder | The same effect |
| Handback after 30 s | After 10 s | The origin's API is down for these tasks meanwhile, and a takeover stops no running task |

## An answer that survives a takeover

The first version stored an offload's answer at the witnesses without waiting. A retry at the successor found nothing, and moved the task again. A refusal could turn into a placement likewise.

| Option | An offload's wait | What is left |
|---|---|---|
| The confirm and the answer each wait for the witnesses | Two more round trips | Nothing |
| The request goes to the witnesses beside the bids, and the winner beside the confirm | Twice the round trip to the second witness, if that is farther than the winner. Witnesses are in other districts, so it usually is | The token and endpoint, if the winner fails too |
| **The confirm carries the request, and the winner lists it** | The same | A retry is executed anew if the winner fails too, and the row that left with the answer reached no witness of the next quorum |

No protocol has both an unchanged wait and nothing left. After two round trips only the origin and the winner know the token, so the loss of both loses it.

Built, by kind of answer:

- **Started at another site.** The successor reopens the listed request, and the winner's status answers it with the same token. It gives 503 for a task that no host has listed yet, since a refusal could be false.
  The answer's row binds whatever follows, so a task has at most one answer that the witnesses lack.
- **Being prepared.** The row with the open request leaves at the award, beside the prepare, and `OpenMove` derives the answer from that row alone. The winner could carry this one too, but the successor
  adopts the task at its source, and could then serve no offload at all until every site has listed.
- **Everything else waits**, including a start at the acting site, whose host fails with it.

**The late update** of seed 1000001283 was the simulator's mistake. A real node dates a request by the kernel's time of arrival (`RequestAgeTest`), and refuses it after 2 s. The simulated one dated it when it resumed.
It now ages there too. `returning_origin` pauses real nodes under updates without `If-Match`.

**The state of 10.8 s** had its only copy outside the origin at the witness that died. A task at its origin now has copies at two witnesses, and `checkpoint_error` covers both.

## Following a takeover

- **Wrong guess:** that clients need only try the witnesses. An origin that is up and does not act answered listings and diffs without its failover tasks, so a gateway would have dropped their routes, and `apply` would have
  updated them all at once as new tasks. Listings and heartbeats now say `incomplete`, and such a diff gets 503. Polling the witnesses instead would cost a dashboard of 120 sites 360 requests a second.
- A leader's crash could lose a failover task's events without a gap, since they reach the site's log after their row reaches the witnesses. Each takeover now appends a gap as an event. The earlier gap moved the
  horizon, which also discarded other tasks' unread events.
- `offloadTask` without a key never asked a witness. The alert `DuplicateExecutions` counted failover tasks as running and not as assigned, so it would have fired at every origin that has one.
- The gateway asked for `continue` whatever the site's default. The first run of `takeover_chats` showed that: 9 of 12 conversations stalled.

**A lost origin.** Moving its rows into another site's own table would be a transaction between two tables, with a restart of each task. Instead the directory names a new home for the table (`inherited_origins`).
Giving it away is then a handback, which stops nothing, and the tasks still outlive their new home. `site remove` cannot do that alone, since it does not change the directory.

`city init` checks the witnesses and proposes some, but does not choose them. A choice that follows the inventory would replace two at once when sites are added, and that loses the table.

## Measured

`tools/measure/measure-failover`: five sites of three processes on 8 cores of a shared, busy 32-core virtual machine, with the laboratory's default JVM options (C1) and round trips of 8 to 14 ms.
The origin has 1,000 simulated tasks with states of 1 KiB, and gets two bursts of 300 offloads a second. All of its processes are killed in the middle of the second. One run each.

| | First version | 39786450, before its last rebase | Target |
|---|---|---|---|
| Tasks at other sites that stopped | 0 of 450 | 0 of 443 | None |
| The API answers again | 3.9 s | 3.9 s | 5 s |
| The last of about 510 tasks at home or in a handover starts | 9.9 s | 10.0 s | 12 s |
| The oldest state from which one starts | Not measured | 7.5 s | 10 s |
| Acknowledged cancels undone | 0 of 32 | 0 of 33 | None |

Neither checker found a broken promise in that record. The second one disagrees with the report's `holds_per_placement`, since it counts the preload's 1,000 holds. The modes `cut` and `pause` have not run.

| An offload's wait without a fault, p50 and p99 in ms | `continue` | `failover` |
|---|---|---|
| First version: real processes | 45, 57 | 51, 85 |
| First version: simulator | 31, 32 | 33, 49 |
| Announcements wait for no row, and a move's steps share a write: simulator | 28, 31 | 32, 35 |
| The same, prepared moves of 20,000 bytes | 31, 40 | 34, 45 |
| The same on real processes, on a shared disk | 62, 97 | 93, 205 |
| Answers skip the site's log, and urgent rows are pipelined: real processes, tmpfs | 46, 64 | 76, 153 (a third of the time waiting for a core), and 66, 92 under a profiler |
| The same, prepared moves | 58, 94 | 88, 211 |
| Checkpoints travel apart from their rows, with other changes of the leader | 48, 79 | 68, 88 |

**So "unchanged" is still missed on real processes**, by 20 ms at the median. These are single runs on a loaded host, and say little about each change by itself.
The protocol is no longer the cause: in the simulator, offloads to the same winner take 31.0 against 30.9 ms, and the rest of its difference is a second round of bids in the first burst, which I did not trace.
What stands in the way is processor time. At 300 offloads a second the origin's event loop is 70 to 85% busy under either policy, so any further work queues. The profile is flat: the envelopes between the table and
its own host take about a sixth of that loop, with their handling, and each witness's leader is 18% busy instead of 2%. The confirm also waits for one more local commit, to prove the leadership behind its lease.

On real processes, `tools/promise-check` passed `returning_origin` (1,471 calls, 9 faults), `failing_successor` (635 calls, 9 faults), `lost_origin`, `takeover_chats` (153 replies, longest pause 10.3 s) and `large_states`, once each.
The first four have 12 to 30 tasks. The first three ran before the checkpoints got rows of their own. `failing_witnesses`, which showed the old state, was not repeated.

## What the random runs found

Seeds from 1,000,000,000 draw whole-site power cuts with intact, stale and empty disks, pauses, two-way and one-way cuts, leader changes, frame faults, a replaced witness, clock drift, and states of up to 20,000 bytes.
They check safety and convergence. The times are checked only by `SiteFailoverTest`.

| Seeds | Failed | Cause |
|---|---|---|
| 60 | 9 | A table was activated by its first task, and an origin with empty disks answered 404 for live tasks. Now every site with witnesses campaigns, which also deleted a rule |
| 1,020 | 3 | A takeover answered an open update, stored that answer at once, and its pending move only 2 s later. A second takeover in between lost the update |
| | 1 | Not particular to failover: an origin took the stop of a confirmed task for a failed preparation, and never resumed it |
| 1,200 | 1 | A cancelled task's release waited for the witnesses and its suspend did not, so the table and the host in one process answered each other in a loop. Read from a stack trace |
| | 1 | An acting origin resigned to outbid a failed candidate's promise. That let the candidate campaign beside it again, for 429 ballots. It now keeps its lease while it raises its ballot |
| | 1 | 1000001283: the simulator did not age a request at a paused node (above) |
| 3000 to 3249, on 08013522 | 0 | |
| 4000 to 4399, before urgent rows were pipelined | 0 | |
| 4400 to 5899, on a23ccc11 before its rebases, which also repeats every answered move | 1 | 4552: the new check's own mistake. The winner completed the task, and lost its disks while the origin reached no two witnesses. That is the case that no protocol avoids |
| | 1 | 5655: **a livelock.** With an unverified witness a quorum needs all three. Two candidates split them two to one, both resigned, and both surveyed again at the same tick. The one with two promises now keeps them while it raises its ballot |

The ranges count from 1,000,000,000. That makes about 4,400 seeds of the 20,000 planned, and none on the final code: a seed took 2.4 to 3 s of a core on the shared host, with a flat profile.
"A promise names its holder" had seemed to replace the design's rank bits. It does for safety, and did not for liveness.
Seed 5655 passes with the fix alone on the build where it failed. Neither it nor the two earlier loops has a directed test. No seed has run a task twice or lowered a token. Nine seeded bugs each fail a directed test.

## Can `continue` be retired?

No. It would delete 1,078 lines (`Witness`, `WitnessSelector`, `StatusRelay`, `RelayTable`, `ReleaseRelay`, `ForgottenLeases`, `RollbackDetector`, `HeardPositions`) and their hooks. Against that, in the runs above:

| | `continue` | `failover` |
|---|---|---|
| A task at an origin that is cut off | Runs on | Stops, and starts elsewhere after up to 12 s. With no reachable room it stays down |
| An offload's median wait | 48 ms | 68 ms |
| Background messages a second, per site | 9 | 25 |
| Bytes sent between sites, per byte of state moved | 3.4 | 26, before checkpoints got their own rows |
| Sites needed | One | Four |

The first row decides it: a camera at a site with bad backhaul needs `continue`, and neither other policy survives both that cut and its origin's outage elsewhere.
Also, a takeover contacts every site of the city, and `TableHost` relies on the rollback detection, so the last two classes would stay.

## Next steps

1. **Run the remaining seeds** on the final code: `bin/edgebid simulate --random --seeds 1000005900..1000025899`, about 15 core-hours. Add to `FailoverRun` tasks of other policies, sheds, drains, full sites, an inherited table, and the age of the restored state.
2. **Run `measure-failover` with `cut` and `pause`**, and the pair of waits three times on a quiet host.
3. **Offload speed.** Pass messages between a table and its own host without envelopes, as a site does for its own tasks.
4. **Large cities.** A takeover asks every site for a listing, and reads the whole table with ten minutes of answers, whose retention then begins again. Store the hosts that have a lease in the header, and fetch the answers after the tasks.
5. Clients do not follow an inherited table to the witnesses when its new home fails. They must pass `origin` themselves.
