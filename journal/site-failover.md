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

`tools/measure/measure-failover`: five sites of three processes on 8 cores of a shared 32-core virtual machine, with the laboratory's default JVM options and round trips of 8 to 14 ms.
The origin has 1,000 simulated tasks with states of 1 KiB, and gets two bursts of 300 offloads a second. All of its processes are killed in the middle of the second. One run each.

| | Measured | Target |
|---|---|---|
| Tasks at other sites that stopped | 0 of 450 | None |
| The API answers again | 3.9 s | 5 s |
| The 510 tasks at home or in a handover start | 9.9 s, the last one | 12 s |
| Acknowledged cancels undone | 0 of 32 | None |

| Offloads without a fault | `continue` | `failover` |
|---|---|---|
| Wait on real processes, p50 and p99 | 45 and 57 ms | 51 and 85 ms |
| Wait in the simulator | 31 and 32 ms | 33 and 49 ms |
| Background messages a second, per site, on real processes | 11 | 29 |

So a failover task's offload misses "unchanged". The simulator's p99 is one more round trip, which fits the answers that wait for their pending move to reach a witness. I did not profile the rest.
A site without witnesses pays a map lookup for each request and a suffix test for each envelope, and sends no new message. I did not time that against the commit before.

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
| | 1 | Still fails (1000001283): a `PUT` that was answered `unknown` waited 17 s at a paused node, looked new, and replaced a later version. The README lists that issue for cancels. `FailoverClients` should send `If-Match` |

The last three failed on commit 8d55fa3e, where the first two pass with their fixes alone. Seed 1000001553 no longer shows its bug on later commits, so neither fix has a test that is known to fail without it.
Only 30 seeds have run since those fixes. No seed has run a task twice or lowered a token. Six seeded bugs, one for each safety rule, fail a directed test.

## Can `continue` be retired?

Not yet. It would delete about 1,100 lines (`Witness`, `WitnessSelector`, `StatusRelay`, `RelayTable`, `ReleaseRelay`, `ForgottenLeases`, `RollbackDetector`, `HeardPositions`) and their hooks. Against that:

- A failover task stops at home in a cut. `continue` is the only policy that survives both that and its origin's outage elsewhere.
- Its offload is slower, and the background traffic is 2.6 times as high (above).
- It needs four sites, and takeovers contact every site of the city.
- `TableHost` relies on the rollback detection: a host does not list while it may have been rolled back.

Decide again after steps 1 to 3 below.

## Next steps

0. **Write directed tests** for the two loops above, and have `FailoverClients` send `If-Match`.
1. **Follow the acting origin** in `gateway` (its `SiteClient` and event subscription), `dashboard`, `apply`, `events` and the lab's `LoadDriver`. `EventSubscription` needs the parameter `origin` and a choice among sites, as `ActingOriginSelector` has for calls. The routes exist.
2. **Give a lost origin's tasks away for good** in `site remove`. Today the origin must stay in the directory. Simplest: let the directory keep its id, district and witnesses without machines, and name a home site for `TableIds.getSiteId` to resolve to. Hosts should also free a table's rows once its origin has left the directory, and a former witness its copy.
3. **Offload speed.** Each step of a move goes to three witnesses at once, and their commits compete with bids. Try sending placements once a tick, and a checkpoint only if it has changed. Measure with `tools/measure/measure-failover`.
4. **Run 20,000 seeds:** `bin/edgebid simulate --random --seeds 1000000000..1000019999`, at about 1.2 s of a core each. Add to `FailoverRun` tasks of other policies, sheds, drains, full sites, orderly shutdowns, and the age of the restored state.
5. **Teach the checkers the policy.** `lab.check` treats a failover task as `continue`, so it excuses downtime that it should not, and reports a stop after a cut. Add its rows to `tools/promise-check`.
6. **Show it.** `GET /v1/site`, the metrics and the alerts say nothing of who acts, of an unverified witness, or of these tasks' counts. `city init` could choose the witnesses.
7. **Large cities.** A takeover asks every site for a listing, and reads the whole table with ten minutes of answers, whose retention then begins again. Store the hosts that have a lease in the header, and fetch the answers after the tasks.
