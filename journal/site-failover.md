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

**A cancel lost the answer** (seed 1000007563). A successor cancelled a task before its winner's listing counted, and then did not reopen the listed request, since the task had ended. The listing now has the whole answer, and the successor stores it at once.

**What is left** failed two seeds in 6,884: the origin has no two witnesses, the task completes at the winner, and the winner is paused or cut off for the whole next takeover. The seeds' check excuses only a winner that restarts or loses its lease, and I did not widen it.
An intent, sent to the witnesses with the announcement and awaited by the answer, would shrink the window from the authority lease to a round trip. It would not close it: a successor with the intent and no winner can only say `unknown`, which is still another answer.
It would also make an offload wait for the second witness wherever that is more than twice as far as the winner. Not built.

## Following a takeover

- **Wrong guess:** that clients need only try the witnesses. An origin that is up and does not act answered listings and diffs without its failover tasks, so a gateway would have dropped their routes, and `apply` would have
  updated them all at once as new tasks. Listings and heartbeats now say `incomplete`, and such a diff gets 503. Polling the witnesses instead would cost a dashboard of 120 sites 360 requests a second.
- A leader's crash could lose a failover task's events without a gap, since they reach the site's log after their row reaches the witnesses. Each takeover now appends a gap as an event. The earlier gap moved the
  horizon, which also discarded other tasks' unread events.
- `offloadTask` without a key never asked a witness. The alert `DuplicateExecutions` counted failover tasks as running and not as assigned, so it would have fired at every origin that has one.
- The gateway asked for `continue` whatever the site's default. The first run of `takeover_chats` showed that: 9 of 12 conversations stalled.

**A lost origin.** Moving its rows into another site's own table would be a transaction between two tables, with a restart of each task. Instead the directory names a new home for the table (`inherited_origins`).
Giving it away is then a handback, which stops nothing, and the tasks still outlive their new home. `site remove` cannot do that alone, since it does not change the directory.

Clients follow an inherited table too: `client.json` lists it, a call goes to the witnesses of every table of the site, and a listing is complete only with all of them.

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

Neither checker found a broken promise in that record. The second one disagrees with the report's `holds_per_placement`, since it counts the preload's 1,000 holds.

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

That missed "unchanged" by 20 ms at the median. These are single runs on a loaded host, and say little about each change by itself.
The protocol is no longer the cause: in the simulator, offloads to the same winner take 31.0 against 30.9 ms, and the rest of its difference is a second round of bids in the first burst, which I did not trace.
What stands in the way is processor time. At 300 offloads a second the origin's event loop is 70 to 85% busy under either policy, so any further work queues. The profile is flat: the envelopes between the table and
its own host take about a sixth of that loop, with their handling, and each witness's leader is 18% busy instead of 2%. The confirm also waits for one more local commit, to prove the leadership behind its lease.

### The wait, measured again

`measure-failover DIR waits` alternates three bursts at an origin of each policy in one city, so both meet the same host. 18 processes on 16 cores of the same busy machine, C1. p50 and p99 in ms, for each burst:

| | `failover` | `continue` | Excess at p50, mean |
|---|---|---|---|
| 469e7937, after the node's threads changed | 55, 93; 48, 77; 53, 140 | 41, 51; 43, 52; 43, 54 | 9.7 |
| With both changes below | 55, 84; 46, 62; 51, 121 | 46, 61; 45, 54; 40, 54 | 7.0 |
| The same again | 50, 82; 49, 62; 47, 92 | 43, 57; 41, 53; 40, 53 | 7.3 |

The old code ran once, and the two changes were not timed apart. Their gain is in the steps that they touch: from the winner's hold to the source's stop 9.5 ms became 9.0, and from there to the winner's commit 16.7 became 14.5 (`continue`: 7.5 and 11.4).

- **One batch instead of two.** A message between a table and its own host went through a queue that only the next batch read. A busy loop's wait is its number of batches, so both directions are now delivered within the batch.
- **No proof of the leadership for a confirm.** It was needed because a deposed leader can still have the authority lease: its grant could outlast the successor's wait, and it could hear a stop that the successor had ordered.
  A confirm now repeats the start of a grant that was proven in the last second, and a host stamps its envelopes with its fence, so that a lower ballot ignores them. Such a confirm is then only a delayed message. This is reasoned and simulated, not model-checked.
- **Not built: passing the host's stop to the table before its commit,** as a site does for its own tasks. A row with the next epoch could then reach the witnesses while the host's next leader restarts the task under the old one.
  Every row, answer and message about that task would need a second gate.
- **Not built: sending an answer's row only at each tick.** By my estimate it would save a third of the leader's frames, but only the winner would have the answer for 100 ms instead of one round trip.

**So "unchanged" is still missed, by 7 ms.** About 2 ms are wire time: the table chooses the farthest site more often, and I did not find out why. The rest is spread evenly over the steps at the origin, whose loop also encodes a row for each move and
exchanges it with three witnesses. In a profile at 300 offloads a second it had 14% more samples than under `continue`. That work is what keeps an answer across a takeover, so a saturated origin cannot have it for nothing.
The worst p99 is one stall of 70 to 90 ms in the third burst, in any step, at the same moment in all three runs. I suspect the serial collector of the laboratory's nodes, and did not check.

### With 1,000 tasks, from outside

The cases `large_table_*` of `tools/promise-check` end a cut, a pause or a kill of the origin after 2, 3.3, 6, 9.7 and 13 s, each begun in a burst, under 20 clients. The tasks are simulated, so the nodes' own record shows their executions.

| Case | Code | Calls | Executions | Result |
|---|---|---|---|---|
| `cut`, stopped by my time limit | Before the two fixes below | | | No verdict. Leases ended at other sites in two of its four cuts |
| `cut` | The same | 5,673 | 6,255 | Failed: one changed answer, and leases ended at other sites in one of five cuts |
| `kill` | The same | 8,532 | 10,937 | Passed |
| `cut` | 60242ced before its last rebase | 5,775 | 6,126 | Passed |
| `pause` | The same | 5,706 | 7,909 | Passed |
| `successor`: the first witness fails in each phase, then the origin in its handback | The same | 4,346 | 6,882 | Passed |

No run that had a verdict had an overlap, a falling token, or a lost submission, update or cancel. The rule that no lease ends at a site without a fault came after these runs. On their records it fails the first two and passes the others.

`measure-failover` on 8 cores, one run each:

| The origin is | Tasks at other sites that stopped | The API answers | The last of the others starts | The oldest state | Cancels undone |
|---|---|---|---|---|---|
| Cut off, on 0ec5e61a | 0 of 422 | 3.9 s | 10.0 s | 7.3 s | 0 of 22 |
| Killed, on 42e267df | 0 of 440 | 3.8 s | 9.9 s | 7.8 s | 0 of 27 |
| Cut off, on 42e267df | 0 of 440 | 3.9 s | 9.9 s | 7.2 s | 0 of 32 |
| Paused, on 60242ced before its last rebase | 0 of 447 | 3.9 s | 9.9 s | 7.5 s | 0 of 20 |

The cuts found two bugs that 6,000 seeds had passed, since seeds check no times and excuse an execution whose lease has ended:

- **Every task at another site stopped.** The first witness changed its leader just as it began to act, as its message counts show, probably because loading the table stalled it. Its next leader waited out that lease like a stranger's, and so did the other witnesses.
  Two waits of 3.3 s outlast the hosts' leases. A leader whose predecessor holds the promise now campaigns at once, as the origin's always did.
- **A retry got another token,** since the winner had restarted the task before it listed it. The host now keeps the token and the endpoint of the first execution, in the record that ends it.

After a cut, `bench` reports `state_outdated` for the tasks that were in a handover (23 and 7 in two runs). Their final states are behind the cut, and they restart from states that are 4 s old, as the manual says. I left the checker as it is.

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
| 5900 to 8739, on e1d3ff7f and on 7a2df237 before its rebases | 1 | 7563: a cancel lost an offload's answer (above) |
| | 2 | 6658 and 8106: the answer was lost with a winner that was paused or cut off (above). **Not fixed** |
| 8745 to 9548, on 06cff38a and just before it, which also draw a deposed leader | 0 | |
| 9549 to 12796, on 42e267df and fc6d9fdf | 0 | |

The ranges count from 1,000,000,000. From 5900 on, 6,884 seeds ran, of the 20,000 planned. [A seed costs](seed-cost.md) 1.3 to 2 core-seconds.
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

1. **Seeds.** Add to `FailoverRun` tasks of other policies, sheds, drains, full sites, an inherited table, the age of the restored state, and that no task stops at another site while only the origin and single leaders fail.
2. **Offload speed.** Find out why a table prefers farther winners than its site.
3. **Large cities.** A takeover asks every site for a listing, and reads the whole table with ten minutes of answers, whose retention then begins again. It loads them in one step, which can cost the leadership. Store the hosts that have a lease in the header, and fetch the answers after the tasks.
