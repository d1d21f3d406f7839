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

Every change of the acting leader is a takeover, so there is one recovery path and it runs often. The price: a task in a handover waits 6.2 s if any site is silent, preparations begin again,
and a retried offload can move its task twice. If that matters in practice, the second option removes all three.

## Where it departs from the model-checked design

Only the simulator has checked these.

| The design | Built | Why |
|---|---|---|
| A host lists its lease only if that is still valid | The table records which leases are over (`TableHeader`), before any effect of that leaves | A host's new leader does not know its lease. The origin's leader is also the home host's, so each leader change would have restarted every task at home |
| A confirm travels beside the submission's row, and a missing row is made from a listing | The confirm waits for the row | Every execution then has a row. It costs a submission one more round trip |
| Pending moves are asynchronous | They are waited for | The table has no local log, so one machine's crash would drop an acknowledged move |
| A restarted witness copies from both others | It counts only in a quorum of all three, until an acting origin has heard both others since and has sent it the table | No protocol between witnesses. A first start and a replacement are the same case |
| An epoch is `ballot * 2^20 + count` | The header has a limit on epochs, raised by 1,000 | Tokens stay short, and ballots cannot run out |
| A witness waits out every lease | Not that of an earlier leader of the same voters | Grants and replies confirm the leadership first. Otherwise each leader change would cost 3 s |
| Rank bits make ballots unique | A promise names its holder | The same effect |
| Handback after 30 s | After 10 s | The origin's API is down for these tasks meanwhile, and a takeover stops no running task |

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
