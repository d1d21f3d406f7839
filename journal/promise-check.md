# An independent check of the promises

`edgebid check` was written together with the system, so both can share a misreading. `tools/promise-check` is a second
check, written from the public interface alone, that records what clients send and receive while real processes fail.

## What is promised

| Promise | Rules |
|---|---|
| P1: no site commits more than it declares, after restarts too | `P1.*`: `/v1/site`, the ledger, the running executions, and a commitment under each execution |
| P2: a placed task runs at exactly one site, with rising fencing tokens | `P2.*` |
| P3: `placed` is durable, and started unless there is a fault | `P3.*`: later reads, every node's final task list, equal replicas |
| P4: an answer within 2 s, within the latency limit; a refusal moves nothing; one machine's failure never gives `unknown` | `P4.*` |
| P5: holds expire within 3 s, and capacity returns | `P5.*`: `/v1/holds`, the ledger, the final `/v1/site` |
| A duplicate key gets the original answer on any node and after restarts; another body gets 422 | `api.idempotency`, `api.status` |
| A refusal leaves no task, and its reason tells "no capacity" from "out of time" | `api.refusal_left_task`, `api.reason.*` |
| An ended task stays ended; running time is carried across moves | `api.ended_state_changed`, `api.duration_not_carried` |
| Nodes rejoin with an intact, stale or empty disk; a site restarts; a dead voter is replaced; a corrupt log stops its node | `node.*`, `operator.*` |
| Given capacity, recovery within 4 s of losing a machine and 6 s of losing a host; losing an origin stops nothing elsewhere | `recovery.*` (the two times are notes, not violations) |
| A task leaves a link that stays over its limit | `operator.slow_link` |
| Bad input gets a clear error and changes nothing; names, shapes and exit codes are exact | `input.*`, `cli.*`, `format.*`, `report.*` |

## What ran

One shared host with 32 cores, at load averages of 37 to 128 during the sessions. The longest measured host stall was
148 ms, and no answer needed it as an excuse. The longest wait includes `unknown` answers from nodes without a quorum.

| `live` options | Commit | Processes | Faults | Calls | Longest wait | Violations |
|---|---|---|---|---|---|---|
| `--faults machine` | 05414c1 | 21 | 23 | 8,389 | 1,897 ms | none |
| `--faults site --seed 2` | 05414c1 | 21 | 14 | 8,228 | 1,942 ms | 77 of `api.reason.*` |
| `--processes-per-site 5 --seed 3 --rate 200 --concurrent-faults 4` | 4fcf5ea | 35 | 25 | 16,800 | 1,928 ms | 364 of `api.reason.*` |
| `--faults machine --seed 4 --sites 8 --rate 300 --concurrent-faults 6` | 4fcf5ea | 24 | 55 | 24,962 | 1,935 ms | 21 of `api.reason.*` |

Also run: `interface`, `operations`, and `record` on two `bench` runs of 42 processes (with and without faults) and three
`simulate` runs. The recomputed counts, waits, interruptions and holds per placement matched `report.json`. `damage`
detected 11 of 11 damages to a bench record and 15 of 15 to a session.

## Findings

P1 to P5 held everywhere, apart from the documented exceptions below.

1. A leader that has not yet measured its links refuses at once with `no_site_within_limit`, although sites are within it.
2. An origin refuses with `no_capacity` when candidates are silent, even when all are.
3. After a site recovers its quorum while another site is down, `/readyz` fails for up to 22 s, though it serves after 2 to 6 s.
4. History lines for `partition`, `heal` and `set_link` lack `machines` and `was_voter`.
5. A JSON number is accepted as a task id.
6. `/v1/events` and `/metrics` do not exist, and watermarks are accepted but have no effect.
7. `host_site_loss_ms` includes tasks whose origin was down too, which gave a maximum of 7.4 s beside a median of 4.1 s.
8. Ten of 240 requests were refused as `task_busy` after their origin's leader was paused.
9. One gap between steps was 201 ms, at a load average of about 200.

Documented exceptions that occurred: 25 tasks ran again after a completion that a fault kept from being committed; 4 tasks
worked for up to 1.35 s after a cancel was answered, on an isolated or paused worker; 3 holds outlived 3 s without a quorum.

## Second check, after the fixes

Commit 13518b0, on the same host at load averages of 50 to 75.

| Run | Faults | Calls | Longest wait | Violations |
|---|---|---|---|---|
| `live --faults site --seed 2` | 16 | 8,222 | 2,074 ms | 129 from two mistakes in the check (below); 1 under the rule added for finding 2 |
| The same on 71ef320, with finding 2 fixed, at a load average of 30 | 17 | 8,215 | 1,897 ms | none |
| `live --faults machine --seed 41` | 26 | 8,563 | 1,921 ms | none |
| `record` on a `bench` run with faults, 42 processes | 7 | 240 | 1,990 ms | none |
| `interface` | | | | none |

Two `unknown` answers from a node without a quorum took 2,023 and 2,074 ms, during a host stall of 183 ms.

| Finding | State |
|---|---|
| 1 | Fixed: an unmeasured candidate keeps the negotiation open, and has no `rtt_ms`. |
| 2 | Mostly fixed by the reason `site_unreachable`. One refusal still said `no_capacity` with a silent, unmeasured candidate. That is now fixed, and has a test and a rule. |
| 3 | Fixed: after 8 losses of a quorum, all nodes were ready at most 4.4 s after the site's first answer. |
| 4, 5 | Fixed. |
| 6 | The routes are still missing. The docs say that watermarks have no effect. |
| 7 | Fixed: `host_and_origin_loss_ms` reports those tasks. |
| 8 | Unchanged, 9 or 10 a run: all are offloads of tasks on the paused machines, which cannot be suspended. |

Five consecutive `bench` runs with faults had no violation. Host site loss took at most 4.2 s. Machine loss took at most 6.8,
3.8, 6.7, 3.8 and 3.6 s. The 4 of 448 tasks over 4 s had no free slot at their host and a paused origin, and started
within 0.11 s of its return.

## Not established

- Recovery times in a full city. With spare capacity, machine loss took at most 3.54 s (74 tasks). In the third session 19
  tasks took over 4 s, and none had free capacity at 3.7 s. The fourth had 137, up to 37 s, which were not examined one by one.
- The 6 s for a lost host. The sessions overlap faults: 58 samples exceeded it, by up to 3.2 s, and were not all explained.
  The second check had 25, up to 18.5 s. Each overlapped a lost quorum at its origin and at a third site, but the record does
  not name a lease's witnesses. Its repeat had 13, up to 14.9 s, which were not examined one by one.
- Retention of keys for the full 10 minutes, full or stalled disks, power loss, several hosts, and the message counts.

## Mistakes in the check itself

- It counted the tasks of a shed with an unknown outcome as refusals. The report's count as unknown is right.
- It rejected `no_capacity` for any silent candidate, including one beyond the latency limit (119 cases, of which 22 remain).
- It did not know the reason `site_unreachable` (128 cases).
- It took a move for one within a site when the answer, delayed by a lost quorum, named a later restart at the new host.
- `damage` delayed an answer into a fault of its node, where the deadline does not apply. It now backdates the request.
