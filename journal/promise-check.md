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
| Given capacity, recovery within 4 s of losing a machine and 6 s of losing a host; losing an origin stops nothing elsewhere | `recovery.*` (a note if faults overlap, there is no room, or the session has drains) |
| A task leaves a link that stays over its limit | `operator.slow_link` |
| No move that begins after a link has slowed exceeds its limit | `P4.latency_on_slow_link` |
| An id is unique at its origin only, and 409 means that the task exists; a dry run or a 4xx changes nothing | `api.id_placed_twice`, `api.conflict_without_task`, `api.unexpected_effect` |
| A failed write stops its node and loses nothing; a lowered capacity stops no task; logs hold no token or unexpected exception | `operator.*`, `node.logged_*` |
| A retry is never executed again, under overload too | `api.executed_twice`, `api.idempotency` |
| Districts, pins, reserves, hosting caps, watermarks, cooldowns, recalls and drains hold; no policy drops a task; a quiet city has shed, returned and settled | `policy.*` |
| Four clients per site get the same events or a signalled gap; events agree with answers, executions, statuses, histories and refusal lists | `events.*` |
| By their own reports, task processes never overlap or share a slot, end before their capacity is freed, and get the right token, endpoint and checkpoint | `P1.slot_shared`, `P1.process_*`, `P2.process_*`, `process.*` |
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

## Not established by the first two checks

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

## Third check: policies, events, processes and overload

The rules were written from the docs, before reading the product's code. The host is the same, and "load" is its highest load average
during the session. Options follow `live`; `W`, `X` and `F` abbreviate `--workload`, `--executor process` and `--faults`.
Results are those of the corrected rules; the corrections are listed below.

| Options | Commit | Load | Faults | Calls | Violations |
|---|---|---|---|---|---|
| `--seed 101`, with the earlier checker | 10abe44 | 43 | 19 | 8,617 | 5, all from mistakes in the check |
| `W policy --seed 102` | 10abe44 | 27 | 19 | 9,528 | none |
| `W policy X --seed 103 --sites 5 --rate 50` | 10abe44 | 27 | 20 | 5,286 | 19 tasks not returned: finding 1 |
| `W flood F machine --seed 104 --sites 6`, with floods of 1 s | 10abe44 | 166 | 17 | 26,474 | none, but it caused no overload |
| `W policy F none --seed 105 --rate 140` | 10abe44 | 166 | 0 | 12,925 | none |
| `W flood --seed 106 --sites 5`, from one client process | 75e2a8f | 100 | 15 | 48,049 | 6,812 late and 391 indefinite answers; the client itself ran seconds late |
| The same from three client processes | 75e2a8f | 380 | 21 | 69,956 | 10 late, 35 indefinite |
| `W policy X F shutdown --seed 107 --sites 5 --rate 70` | 75e2a8f | 100 | 13 | 7,125 | none |
| `W policy X F none --seed 108 --sites 5 --rate 70` | 75e2a8f | 361 | 0 | 6,711 | 2 tasks ran too long |
| `W policy F shutdown --seed 109 --sites 5 --processes-per-site 5` | 75e2a8f | 400 | 10 | 9,737 | A site was not ready in 25 s; a JVM took 16 s to start |
| `W flood F machine --seed 110 --sites 5` | 75e2a8f | 53 | 21 | 65,385 | none |
| `X F machine --seed 111 --sites 5 --rate 80 --concurrent-faults 4` | 75e2a8f | 53 | 26 | 7,123 | 2 tasks ran too long |
| `W policy F machine --seed 112 --sites 6 --rate 200 --concurrent-faults 5` | 75e2a8f | 382 | 31 | 18,495 | 5 refusals: finding 2 |
| `W policy X F site --seed 113 --sites 6 --rate 80` | 75e2a8f | 400 | 12 | 8,220 | 8 tasks ran too long |
| Seed 111 again | 4dfff35 | 341 | 26 | 7,110 | none |
| `W policy --seed 114 --sites 6 --rate 160 --concurrent-faults 4` | 4dfff35 | 331 | 21 | 14,984 | none |
| `W policy X --seed 115 --sites 4 --processes-per-site 5 --rate 90` | 4dfff35 | 263 | 18 | 8,497 | none |
| `F site --seed 116 --rate 30 --concurrent-faults 1 --duration-s 100` | 4dfff35 | 331 | 11 | 5,739 | none; 17 host losses took at most 4.19 s |
| `X F machine --seed 117 --sites 5 --rate 25 --concurrent-faults 1 --duration-s 100` | 4dfff35 | 170 | 12 | 4,822 | none; 33 machine losses took at most 3.54 s |

The last pass ran on 6a32cfa, two sessions and at most 40 nodes at a time, with no benchmark beside it.

| Options | Load | Faults | Calls | Longest wait | Violations |
|---|---|---|---|---|---|
| Seed 102 again | 15 | 21 | 9,540 | 1,922 ms | none |
| Seed 103 again | 15 | 20 | 5,014 | 1,895 ms | none |
| Seed 106 again | 15 | 24 | 74,511 | 2,074 ms | 212 late `unknown` answers: finding 5 |
| Seed 108 again | 15 | 0 | 6,709 | 607 ms | 1 task ran too long: finding 4 |
| Seed 109 again | 21 | 19 | 9,606 | 1,905 ms | none |
| Seed 112 again | 20 | 36 | 18,492 | 2,224 ms | none; 7 late `unknown` answers within a measured stall |
| Seed 113 again | 20 | 16 | 8,191 | 1,925 ms | none |
| `W policy X F shutdown --seed 201 --sites 5 --rate 70` | 21 | 18 | 7,008 | 1,897 ms | none |
| `W flood F machine --seed 202 --sites 5` | 21 | 29 | 60,773 | 1,903 ms | none |
| `W policy X F machine --seed 203 --sites 5 --processes-per-site 5 --rate 80` | 21 | 23 | 7,693 | 1,886 ms | none |
| `--seed 204` | 30 | 19 | 8,517 | 1,898 ms | none |
| `W policy --seed 205 --sites 6 --rate 160 --concurrent-faults 4` | 30 | 23 | 15,237 | 1,995 ms | none |

`interface` and `operations` passed on 4dfff35. `damage` detected 62 of 62 damages to the last session of seed 103.

### Findings

No session broke P1, P2, P3 or P5, a key's answer, or the event stream.

1. Every write of a task's record restarted its move cooldown. A process stores a checkpoint each second, so after one move it was
   never shed, returned or moved to make room again. Simulated tasks did not show it. Fixed.
2. A `no_capacity` refusal listed a site as `no_reply` that had not been asked because it had reported itself full. Fixed.
3. Each process start read all of `/proc` at least twice (26 ms each with 1,100 processes, against 0.4 ms now), and a stop waited
   for that. Fixed. It was the first guess for the tasks that ran too long, and did not explain them all.
4. The kernel discards a SIGTERM that reaches a namespace's first process before it has a handler. A task that is stopped during its launch then
   runs 500 ms more, until the SIGKILL. Killing it at once if its command has not started cures that: with this change on 6a32cfa, seed 108 and
   `X --seed 206 --sites 6 --rate 80` had no violation. Fixed.
5. A node without a quorum answers `unknown` at 1.9 s, which leaves 100 ms. In a flood, its answers to all client processes paused
   several times for up to about 170 ms. All 259 late answers of the last pass
   were `unknown`, from a node that was isolated or whose site had no quorum. The cause was garbage collection. Fixed in f6426a8.
6. The docs omitted five cases, and now state them: `unknown` results in a shed's 200, no `endpoint` once a task has completed, returns
   that count uplink net of forwarding, no `started` event after an overtaking cancel, and a wait of 20 s for silent peers after SIGTERM to a whole site.

### Mistakes in the check

- It required `rtt_ms` of the origin and of sites in an excluded district, and a definite result for every task of a shed.
- It took a restart or drain within a site for an admission, and ignored the forwarding that a return frees.
- It took an offload for one to the same site after a placement that never started, and after a restart by SIGTERM.
- It did not accept `edgebid:completed`, compared a slot's processes unsorted, and expected expired refusals in a history.
- Floods of 1 s never caused `overloaded`. They now last 3 s, and most include a partition.
- The flood shared an interpreter with the other clients, where a timeout of 4 s fired after 6.5 s.
- `interface` waited for the end of the event stream.

### Not established

- Recovery times under overlapping faults. Five sessions of the last pass had 338 recoveries over the 4 or 6 s. Of these, 332 had a fault at
  the origin, a second fault, or no room at a healthy site. Six had room by the ledger. The two of those that were traced took 4.3 s: both were
  pending within 3.6 s, and then found the room held, or its site just back from a partition.
- The order in which shedding and making room choose tasks, the rate of returns, retention of keys for the full 10 minutes, and full or stalled disks.

## Fourth check: peaks, conflicts and unstable faults

The earlier sessions had steady load, clients that never competed, and no reloads or slowed links. `W surge` and `F unstable` add them.
Each session ran alone on 4 cores, with 3 to 5 sites and 18 to 100 requests a second. All are listed.

| Options | Commit | Faults | Calls | Violations |
|---|---|---|---|---|
| `W policy X F shutdown --seed 210` | 1f9b736 | 4 | 4,588 | Finding 2; slow stops; four restarts took over 25 s on saturated cores |
| `W policy F site --seed 211` | 1f9b736 | 11 | 10,029 | none |
| `X F site --seed 212` | b2c1ce2 | 10 | 1,950 | none |
| `W surge F unstable --seed 213` | 1f9b736 | 15 | 7,288 | none |
| `W surge X F machine --seed 214` | 1f9b736 | 9 | 2,922 | 10 slow stops |
| `W surge F shutdown --seed 215` | b2c1ce2 | 6 | 6,181 | none |
| `W surge F machine --seed 216` | b2c1ce2 | 5 | 9,934 | Finding 3; none on aff1418 |
| `W policy F unstable --seed 217` | b2c1ce2 | 23 | 9,457 | none, nor on c3797c1; findings 4 to 6 |
| `W surge X F shutdown --seed 218` | 7cc5092 | 6 | 2,607 | 9 slow stops |
| `W surge F site --seed 219` | 7cc5092 | 9 | 6,817 | Finding 3; none on aff1418 |
| `W surge X F unstable --seed 220` | 7cc5092 | 11 | 1,891 | none |
| `W flood F machine --seed 221` | 7cc5092 | 14 | 55,526 | none |
| `--seed 222 --concurrent-faults 1` | cc7f242 | 13 | 4,777 | none; machine loss took at most 3.52 s, host loss 3.92 s |
| `W flood F site --seed 225` | cc7f242 | 14 | 73,082 | none |
| `W policy X --seed 226` | c3797c1 | 8 | 2,562 | 2 slow stops |
| `W flood --seed 227` | c3797c1 | 9 | 72,530 | 8 from a mistake in the check |

`interface`, `operations`, two `bench` runs with faults, and the earlier power loss run with processes on 42 hosts passed.

| Finding | State |
|---|---|
| 1. The hold for a drain within a site names that site as the task's origin | Documented |
| 2. A node exited, blaming user namespaces, if its watchdog took over 3 s to start | Fixed |
| 3. A submission got 409 while another of that id was undecided, and kept it after that one was refused | Fixed: `task_busy` |
| 4. An origin with silent peers refused as `overloaded` at 40 requests a second | 156 refusals, and 61 with a higher limit |
| 5. An origin revoked the lease of a host whose bids it was receiving, under outages of at most 0.6 s. Only lease requests count as contact, and a host whose lease confirms renew does not retry them. No rule detects it | Fixed: a status of a running task counts as contact |
| 6. A refusal said `site_unreachable` with no silent candidate, just after a partition and a slow link | From reading: a host counts as unreachable while its lease is revoked, here by finding 5. Documented |

A **slow stop** is an `api.duration_not_carried` in which a process took over 200 ms to end. In seeds 214, 218 and 226 that was at most 411 ms,
within `stop_timeout_ms`; in the last two, 12 to 34 processes were launching. The rule is unchanged, since it found the lost SIGTERM.

### Mistakes in the check

- It took holds for new admissions that were in flight when their whole site was paused, and so committed 8 s later. The run record documents that case.
- Restarted nodes shared the checker's session, and so its share of the processors.
- For `bench` it counted background holds, expected the preload in file order, and tolerated no clock error.

### Not established

Retention of keys for the full 10 minutes, stalled disks, and rotating certificates or changing machines under load.

## Fifth check: abddd83

The product code is that of abddd83. Two sessions ran at a time, on 16 cores each, with no benchmark beside them. Each ran once,
and none had a violation.

| Options | Faults | Calls | Longest wait |
|---|---|---|---|
| `--seed 301 W flood --sites 5` | 24 | 65,382 | 2,213 ms |
| `--seed 302 W surge --sites 5` | 14 | 9,760 | 1,887 ms |
| `--seed 303 W surge --sites 5 F unstable` | 19 | 9,891 | 1,883 ms |
| `--seed 304 W policy --sites 6 --rate 160 --concurrent-faults 4` | 23 | 15,142 | 1,895 ms |
| `--seed 305 W policy --sites 4 --processes-per-site 5 F shutdown` | 15 | 9,422 | 1,821 ms |
| `--seed 306 --sites 5 --rate 30 --concurrent-faults 1 --duration-s 80` | 11 | 4,596 | 1,657 ms |
| `--seed 311 X W policy --sites 5 --rate 50` | 19 | 5,365 | 1,623 ms |
| `--seed 312 X W surge --sites 5 --rate 20 F machine` | 13 | 1,904 | 1,680 ms |
| `--seed 313 X W policy --sites 5 --rate 50 F shutdown` | 18 | 5,173 | 1,648 ms |
| `--seed 314 X W policy --sites 5 --rate 50 F unstable` | 23 | 5,156 | 1,894 ms |
| `--seed 106 W flood --sites 5`, again | 23 | 72,875 | 1,978 ms |
| `--seed 210 W policy X --sites 4 --rate 40 F shutdown`, again | 12 | 4,448 | 1,626 ms |
| `--seed 217 W policy --sites 4 --rate 100 F unstable`, again | 24 | 9,470 | 1,593 ms |

`interface`, `operations`, and `bench` then `record` with machine faults (seed 307) and site faults (315) passed too.
`damage` detected every damage to sessions 303 and 311.

The revocation of a live host's lease did not recur: the three `F unstable` sessions had no pending task, recovery or expired lease.
That is weak evidence, since a seed does not fix the timing, and seeds 210 and 217 had 4 cores before. `SiteLeaseTest` covers the case.

| Note | Count | Circumstances |
|---|---|---|
| A late answer | 2 | Seed 301, during a host stall of 449 ms, at a site that was losing its quorum |
| A rerun after completion | 879 | A fault at the host or origin; 820 are from the two floods |
| Work after a cancel was answered | 4 | For up to 4.0 s, during a fault |
| A hold older than 3 s | 20 | No quorum. 5 records that were in flight committed before such a hold's release |
| An execution with no `started` event | 16 | During a fault |
| A step over 200 ms after the previous one | 12 | At most 304 ms |
| A recovery over its limit | 1,741 | Overlapping faults. Three were traced, including the longest (24 s): policies, latency limits and faults left no eligible site |

In both `bench` runs, machine loss took over 7 s, and no live machine had a free slot meanwhile. In seed 315, host site loss took up to
8.7 s with three of six sites lost at once. From reading `WitnessSelector`, those include two of each lease's three witnesses.
With one fault at a time (seed 306), machine loss took at most 3.53 s and host site loss 4.14 s.

### Changes to existing tests since 1f9b736

| Test | Less strict? |
|---|---|
| `ConcurrencyLimiterTest` | Yes. Its cases ran only with a saturated origin. With an idle one, the case of 30 placements a second waits 2,744 ms against a limit of 1,500; the other two capacities now run both ways. It also counts deferred requests as admitted: of a burst of 600, 463 are admitted at once |
| `OverloadTest` | Its setup checked only the first queued request, not all. Restored. The setup now loses bids, because a partition gives `site_unreachable` |
| `HeapTrimmerTest` | It expects the collection one interval later, as the change intended |
| `RefusalTest` | No. The shedding site has 8 tasks instead of 4, since only a site over half full sheds. The assertions are the same |
| `NodeSelectorTest` and the others | No: new cases, signatures and names only |

## Sixth check: f5e7478

One session at a time ran on each of two virtual machines of 8 cores. Each ran once, and none had a violation.
[Two runs with power loss](separate-hosts.md#repeated-on-f5e7478), seeds 7311 and 7312, passed too.

| Options | Faults | Calls | Longest wait | `make_room` moves |
|---|---|---|---|---|
| `--seed 321 W policy --sites 5 --rate 100` | 20 | 9,538 | 1,891 ms | 124 |
| `--seed 322 W surge --sites 5` | 13 | 9,883 | 1,877 ms | 64 |
| `--seed 323 W policy --sites 5 F unstable` | 25 | 9,837 | 1,896 ms | 125 |
| `--seed 324 W policy X --sites 4 --rate 20` | 16 | 2,387 | 1,627 ms | 0 |
| `--seed 325 W flood --sites 4` | 20 | 76,938 | 1,867 ms | 35 |
| `--seed 326 --sites 5 --rate 30 --concurrent-faults 1` | 8 | 2,880 | 1,307 ms | 0 |

The notes are of the same kinds as before, and we did not trace them: 458 reruns after completion (444 in the flood), 51 recoveries of up to
16.2 s under overlapping faults, 49 old holds without a quorum, 1 entry in flight, 11 executions with no `started` event, 3 late steps and
1 task that worked after its cancel. Seed 326 had no machine-loss sample and one recovery at another site, in 3.49 s, so it says little about the 4 s and 6 s.

### The rule for an entry in flight

Since da95469, `record` excuses an admission ahead of an overdue hold only if every replica applied it within 1 ms of an entry from before
the outage. A session still infers that from the requests. A checker who had not written the rule damaged copies of the records of
7302 and 7304, and ran the ledger checks on them.

| Damage | `P5.admission_before_expiry` |
|---|---|
| None | Note |
| The confirm or submission is applied 1.1 ms, 5 ms, 50 ms or 1.5 s later, or 5 ms later on one replica only | Violation |
| A new hold or submission, 5 ms later | Violation |
| 5 ms later, with no replica files | Violation |
| 0.5 ms later | Note. On these hosts the next commit took 56 ms or more; we did not measure it on one machine |
| 5 ms later, and the entry is in none of the replica files | **Note**, without evidence |
| After the end of the run | Note, by design, though its text says "in flight" |
| A late confirm of the site's only overdue hold | **Not reported.** `check_ledgers` removes a line's own hold before it looks for overdue ones, as it did before da95469 |
| None, but one replica is edited to look as if it had not restarted | **A false violation**: that replica applied the older entry before the outage |

Neither omission hides anything in the six records from separate hosts. They have two confirms of an overdue hold, both in 7302,
and all three replicas applied both while replaying. Both omissions were then fixed, and the 13 sessions of the fifth check and the records of
7302, 7304, 7311 and 7312 pass again. The false violation remains.

## Seventh check: true answers, statuses and health

The rules came from the docs, except that `events.change_without_event` was written after reading how the origin derives its events.

| Promise | Session rules | Cases of `statuses` |
|---|---|---|
| An acknowledged move is never dropped; `started: false` has `delay` and no token | `P3.move_dropped`, `format.delayed_answer` | `delayed_moves` |
| `cancelled` and `completed` mean stopped; `cancelling` needs a fault, and ends | `P2.run_after_cancel`, `P2.running_after_end`, `P2.process_after_cancel`, `api.cancel_state` | `unreachable_host`, `late_completion` |
| `ready` means working now; an unreachable host shows with its time | `status.ready_without_work`, `status.unreachable_not_shown`, `status.needless_unreachable` | `unreachable_host`, `unhealthy_processes` |
| Counts agree with listings, and each change has an event | `status.counts`, `events.change_without_event` | `crash_loops` |
| A failing task moves and is not sent back; only what is broken is quarantined | `health.*` | `broken_*`, `crash_loops`, `shared_outage`, `intermittent_task` |
| A drain is done when its tasks are ready | `policy.drained_but_not_ready` | `drain`, `site_drain` |
| Freed capacity goes by priority | | `priority`, `remote_priority` |
| Stored refusals and ended tasks block nothing | | `stored_refusals`, `ended_tasks` |
| A refusal names its cause; a remote submission has a cooldown; one definition of shedding | | `refusal_reasons`, `cooldown`, `shedding` |

Nine cases also ran on release 0.1.0, and each failed there. `damage` detected all 54, 77 and 65 damages to sessions 405, 406 and 411.

### Exceptions

Removed: work after a cancel whose answer named the host, for executions and for processes; and reads that followed a `pending` one.
The new rules allow for three things that no protocol avoids:

- After a fault, `ready` may be 4 s old, and an unreachable host shows after 3 s. A failure takes time to detect.
- A quarantine may include the healthy slots of a task that also had a broken one.
- A drain may be done before the origin has a `ready` event, if the task stayed at the draining site and a fault delays that site's report.

A task that fails everywhere is expected to be pending beside free slots, to keep its capacity and to report no work.

### What ran

The shared host had load averages of 13 to 54. Each session ran once.

| Options | Commit | Faults | Calls | Violations |
|---|---|---|---|---|
| `--seed 401 W policy X --sites 4 --rate 30` | c0fd6f9 | 18 | 3,408 | Finding 4; 3 early drains, before drains waited for readiness |
| `--seed 402 W failing X F machine --sites 4 --rate 30` | 9092816 | 21 | 2,827 | Finding 3 |
| `--seed 403 W policy --sites 5` | 9092816 | 19 | 9,426 | none |
| `--seed 404 W surge X F site --sites 4 --rate 20` | 4f8ce20 | 13 | 1,959 | Finding 3 |
| `--seed 405 W surge F unstable --sites 5` | 4f8ce20 | 17 | 9,940 | none |
| `--seed 406 W policy X F shutdown --sites 4 --rate 30` | 4f8ce20 | 15 | 3,251 | none |
| `--seed 407 W failing X --sites 4 --rate 30` | 35d036e | 17 | 2,695 | Finding 4 |
| `--seed 408 W flood --sites 4` | 35d036e | 18 | 75,291 | Finding 7 |
| `--seed 409 F site --sites 5 --concurrent-faults 4` | 35d036e | 24 | 8,859 | Finding 4 |
| `--seed 410 W policy X F unstable --sites 4 --rate 40` | cd1a724 | 25 | 4,108 | none |
| `--seed 411 W failing X F shutdown --sites 3 --processes-per-site 5 --rate 30` | cd1a724 | 17 | 2,950 | none |
| `--seed 412 F site --sites 4 --concurrent-faults 4` | b3d0e4c | 19 | 8,769 | Finding 10 |
| `--seed 413 W flood F site --sites 4` | b3d0e4c | 19 | 77,718 | Findings 10 and 11 |
| `--seed 414 W failing X --sites 4 --rate 30` | b3d0e4c | 13 | 2,851 | One task of 0.2 s took 0.49 s, with a late step; not traced |

`interface`, `operations` and `intermittent_task` passed on b3d0e4c. Each of the other 18 cases passed on the last commit that it ran on, from
9092816 to cd1a724. The three last sessions ran beside those cases, with host stalls of up to 603 ms.

### Findings

| Finding | State |
|---|---|
| 1. A task that had left a broken origin was returned to an untried machine there, and was down for 12 s | Fixed |
| 2. `edgebid drain` gave up after 30 s while a task still counted as loading | Fixed |
| 3. A node logged a stack trace from its health monitor at SIGTERM | Fixed |
| 4. After a pause of a whole site, or a lost quorum, the leader answered `ready: true` for an execution that had ended up to 6.6 s earlier | Fixed; not in the three later sessions |
| 5. A task was `completed` while its rerun worked for another 499 ms | Fixed: it is `cancelling` meanwhile |
| 6. One task that failed for 2.5 s in every 66 s had 3 of 9 machines and 2 more slots quarantined, beside healthy tasks of its model | Fixed |
| 7. A submission that was refused after its hold expired got a `pending` event, although it left no task | Fixed; not in the later flood |
| 8. An outage of 3 s of all tasks quarantined slots, and new tasks were refused | Already fixed when found |
| 9. After SIGTERM to a host's leader, a stopped execution had a `ready` event, and `not_ready` 1 ms later | Seen once. It now has a protocol test, and no rule here detects it |
| 10. A `completed` task whose host is silent shows `host_unreachable_since`, with no event and not in the site's count | Open |
| 11. Two submissions of a flood got `unknown` at 1.88 s from an origin with a quorum, during a partition and host stalls of up to 141 ms | Open; not traced |

### Mistakes in the check

- It took a failing task's capacity for a leak, and expected reports from a task that exits at once.
- It expected a task with two slots to tell which was broken.
- `stored_refusals` submitted its last task after a drain had filled the other machines to their limit of 1,024 tasks.
- It counted loading as running time, which failed 25 tasks of session 414.
- The first `health.quarantine` had no evaluations, which its damage showed.

### Changes to `lab/check` and to existing tests since e02d7df

| Change | Less strict? |
|---|---|
| `run_after_cancellation`, `move_within_cooldown` | No, stricter |
| `move_dropped` | New. It first excused every site with a watermark, and now only those above the low one |
| `admission_before_expiry` excuses a hold whose task had another hold just before the outage | Yes, with need: the entry was already in the log. It accepts that other hold at any site |
| `refused_offload_moved` and `offload_to_same_site` excuse a delayed move | Yes, with need |
| The same two excuse a machine whose slots were lowered | Yes. It is now limited to a recovery, and has no test of its own |
| A background move is not due while a task with a higher priority is pending | Yes, more than needed: that task may be anywhere in the city, while its claim reaches 9 sites |
| `MakeRoomTest` uses a tighter limit instead of a higher priority | No. The assertions are the same, and a claim now prevents the old case |
| `OpenApiTest` no longer requires the schema to reject a placement without a site | Yes, with need: generators cannot handle the `oneOf` |
| `BrowserTest`'s task id lost `</script>`, `/`, `?` and `#` | Slightly. New ids cannot contain them, but stored ones can. The city's name still has `</script>` |
| `PeerRejectionTest`, `FrameCodecFuzzTest`, `LedgerLimitTest`, `HandoverTest`, `EventTest`, `ProcessHealthTest` and the others | No: they expect the new behavior as exactly as the old |
| Several tests on real processes are tagged `slow` | They still run, but only in `.ci/run` |

## Eighth check: b9a21f7

Seventeen sessions ran once each, each on its own virtual machine of 8 cores. Twelve passed, and so did `interface` and `operations`.
A checker who had written neither the product nor the tool traced the other five.

| Seed | Workload and faults | Faults | Calls | Violations |
|---|---|---|---|---|
| 700 | `requests`, `all` | 18 | 8,697 | 6 of `status.counts`: the check was wrong |
| 701 | `policy X`, `site` | 18 | 3,495 | none |
| 702 | `flood`, `machine` | 24 | 62,448 | none |
| 703 | `surge`, `unstable` | 19 | 9,137 | none |
| 704 | `failing X`, `all` | 17 | 2,909 | 1 of `policy.not_settled`: the check was wrong |
| 705 | `requests X`, `site` | 18 | 2,971 | none |
| 706 | `policy`, `machine` | 21 | 9,387 | none |
| 707 | `flood`, `unstable` | 32 | 65,621 | none |
| 708 | `surge`, `all` | 15 | 9,750 | none |
| 709 | `failing X`, `site` | 16 | 3,012 | 4 of `status.counts`: **a product defect** |
| 710 | `requests`, `machine` | 22 | 8,885 | none |
| 711 | `policy`, `unstable` | 25 | 9,222 | none |
| 712 | `flood`, `all` | 25 | 69,331 | none |
| 713 | `surge`, `site` | 13 | 9,778 | 1 of `P5.admission_before_expiry`: the check was wrong |
| 714 | `failing X`, `machine` | 17 | 2,880 | 1 of `policy.not_settled`: the check was wrong |
| 715 | `requests`, `unstable` | 26 | 8,661 | none |
| 719 | `failing X`, `unstable` | 26 | 2,918 | none |

The notes are of the known kinds and were not traced. The most frequent are 849 reruns after completion, 597 slow recoveries under
overlapping faults, and 55 old holds without a quorum.

### The defect

In seed 709 a one-way partition let a host's reports through while the origin was out of contact with it. The origin took the start and the
failure of an execution from them, as lasting facts, but not the phase. So the task had a `failed` event and was counted as `running` for 2.6 s,
until contact returned. It was not `ready`, and its host showed as unreachable. The rule is unchanged. With only this case allowed, the record passes.

### Mistakes in the check

| Rule | What happened | The rule now |
|---|---|---|
| `status.counts`, and `events.change_without_event` with it | `resumed` was taken to end `host_unreachable`. In seed 700 the task resumed at the same silent host | `resumed` ends it only at another site |
| `policy.not_settled` | Tasks that fail everywhere moved 16.0 s after their seventh failure, as documented | Such a task may move once after each failure, when its backoff is over. Every other move is still a violation |
| `P5.admission_before_expiry` | Both followers were paused, and 63 ms later an offload began. The leader appended its hold when the overdue one was under 1 s old, and committed it 3.4 s later. Its id is of the old term | A request also counts as in flight for the leader timeout of 300 ms, if the node that committed it first was outside the fault |

The last widens an exception. No leader can know at once that its followers have stopped.

The records of 700, 704, 713 and 714 now pass; those of the twelve that passed were not kept. `damage` detected all 54 damages to 713 and all 66 to 714.
These edits of a record were violations too: an end during the load (713), a failure count one higher or another cause for the last move (704),
and an outage that includes the leader or begins 300 ms earlier (713).

### Changes to `lab/check` and `ConvergenceCheck` in 45fa76a and b9a21f7

From reading the code; we ran none of it.

| Change | Wider than needed? |
|---|---|
| An ended task may have no status | Yes. It compares the simulation's clock with the retention, not the task's age, so after 10 minutes a task may vanish as soon as it ends |
| A task whose completion may be lost counts as pending | Yes. An outage of any machine of its site within 5 s suffices, even if the origin has since called it completed or cancelled |
| An execution that starts during its cancel has 0.9 s | Slightly. It needs an answer other than `cancelled` that names the host, but uses the longest stop timeout, not the configured one |
| A pending task outranks another only at sites that it may use | Stricter than before. It still ignores the limit of 8 sites, and whether the pending task fits a machine there |

## The pass on 2eb567b

Twenty sessions with seeds 800 to 819, each on its own 8-core virtual machine. Seventeen passed, and two `flood` sessions were stopped before their verdict.
`--workload surge --faults all --sites 4 --seed 808` reported `api.duration_not_carried`, and did so in three of three repetitions on one host.

The tasks ran up to 0.5 s too long because a node's event loop stalled once, 15 to 18 s after its start, and a gap between steps is not running time. The stalls
were 287 to 736 ms in all five runs that were examined, and 299 to 356 ms in one of three runs of release 0.1.0. They are not garbage collections: no safepoint
exceeded 187 ms. The cause is open; a blocking sync is the next suspect. The rule is unchanged.

## Ninth check: release 0.3.0

The checker had written none of the product. The rules came from the docs.

| Promise | Session rules | Cases of `statuses` |
|---|---|---|
| `preparing` means that the winner has committed the capacity, and needs a slow stop, a large state or a fault | `P3.placed_without_reservation`, `P3.not_started_without_fault`, `format.delayed_answer` | |
| Only a fault or a failed preparation changes a prepared move's site | `P3.prepared_move_late`, `P3.move_dropped` | `delayed_moves` |
| A task may take `stop_timeout_ms` to stop, and no longer | `P2.run_after_cancelling`, `recovery.shutdown` | |
| A planned stop loses no byte of up to 1 MiB, and a crash at most 10 s | `process.checkpoint_lost`, `process.checkpoint_altered`, `process.crash_loss` | |
| A state over the limit shows, and prevents planned moves | `api.reason.checkpoint_too_large` | `oversized_checkpoint` |
| Readiness is explicit, and running time starts there | `status.ready_without_work`, `api.duration_not_carried` | `readiness` |
| Penalties and quarantines end, and refuse no submission, recall or drain | `health.submission_refused`, `policy.not_returned` | `broken_*`, `camera_outage` |
| The admission queue refuses only under load, and the least urgent first | `api.reason.overloaded`, `policy.admission_priority` | |
| A killed leader is replaced without waiting for its timeout | `recovery.failover` | |
| Releases 0.2.0 and 0.3.0 share a city and a site | All, under `--upgrade-from` | |

`damage` has a damage for each new session rule, and detected all of them on the record of seed 2007.

### Exceptions

| Rule | Change |
|---|---|
| Work after `cancelling` | Was unbounded. It ends within the task's stop and 0.5 s, or 3 s after a fault that kept the stop from its worker |
| `status.ready_without_work` | 2.5 s after a fault, not 4 s |
| `P3.move_dropped` | Room counts at every site that is not over its high watermark. Before, only room under the low one did |
| `process.checkpoint_lost` | Was excused by almost any fault of the last 8 s at three sites. Now only by one at the source's machine or quorum, or between source and origin, before the restart. A process that was not killed may not lose even one step |
| The pause in which a stale disk is copied | Is recorded as a fault, and skipped if no fault needs such a disk |
| `preparing` and `cancelling` without a fault | **Added** for a task that is slow to stop, and `preparing` for a large state. Neither fits in 2 s |
| `policy.not_returned` | **Added**: not during the documented penalty of a failed task. That explains its reports for `exit_once` |
| A large state during an upgrade | **Added**: a host or an origin of 0.2.0 cannot hold it, and a winner of 0.2.0 is dropped if the state turns out large |
| `events.change_without_event`, `status.counts` | **Added, and avoidable**: after the `placed` event of a prepared move, the task may turn `pending` and cease to be unreachable without an event. An event at the cut-over would remove it |
| `P4.unacknowledged_move` | Accepts `make_room` at a site without watermarks. The check was wrong, and faults had hidden that |
| `policy.admission_while_draining` | A move between two machines counts from its reservation, as any hold does. Its last commit has a new id, and the check was wrong |
| `api.duration_not_carried` | Measures a process by its own reports, so its exit no longer counts. The limit is unchanged |

### What ran

Each session ran once, on its own virtual machine of 8 cores. `X` is `--executor process`, and `U` is `--upgrade-from` with 7aebb24.

| Commit | Sessions | Result |
|---|---|---|
| 405ca8b | Seeds 1001 to 1012, three with `U` | Findings 1 to 3, and mistakes in the check |
| 7c36919 | 1021 to 1026; 1031 and 1032 with `U` and other faults; 21 cases, `interface`, `operations` | Findings 3 to 5 |
| 1439b70 | 1041 to 1047, three with one fault at a time | Finding 1 |
| a49715e | 2001 to 2019: 11 with `X`, 5 with `U`, 511 faults, 266,018 calls; all 22 cases, `interface`, `operations` | 15 sessions and all the rest passed. Finding 3 in 2001, 2007 and 2008; finding 6 in 2003; the drain rule's mistake in 2007 |

No session broke P1 to P5, apart from its notes, or lost state outside the exceptions above. In the 17 sessions of a49715e whose figures were kept, a crash lost at most 7.0 s, `ready` was at most 1.1 s old, and a
read during a failover took at most 79 ms (16 reads). Two answers took up to 2,039 ms, within a measured host stall. The most frequent notes were 1,591 reruns after completion and
511 slow recoveries under overlapping faults or without room. They were not traced.

**Power loss.** Nine hosts ran three sites, and a tenth kept moving 36 tasks with 1 MiB of state. Hosts lost power, with their unsynced writes, singly and a site at a time.
The driver was a script outside the repository, with `task.py` and `consumer.py`.

| Commit | Power cuts | Planned stops | Of those, lost work | Most work lost | Altered states, overlaps, tasks not ready at the end |
|---|---|---|---|---|---|
| 7c36919 | 18 | 1,584 | 1 | 4.4 s | 0 |
| a49715e | 12 | 1,189 | 9 | 4.2 s | 0 |

Each of those ten stops came within about a second of a power cut at its own machine or site.

**Random seeds.** 11 of 43,000 failed on 7c36919, 11 of 45,000 on 1439b70, 7 of 33,000 on 58f8629, and 12 of seeds 1 to 100,000 on a49715e.

| Seeds on a49715e | Cause |
|---|---|
| 65143 | A shed whose answer was `unknown` replaced an acknowledged move, which the checker cannot see. We first took it for a dropped move |
| 42714 | Finding 10 |
| 66834 | A node got SIGTERM after graceful shutdowns had cost its site the quorum, so its task's last 4 s had nowhere to go. `CheckpointCheck` does not count that as a fault |
| 89880 | A good task still fails on bad hardware after 20 minutes. Not traced |
| 38670, 39432, 69898, 85938, 86898 | `CheckpointCheck` takes an execution that was killed at the end of its lease for a planned stop. Graceful shutdowns, which it no longer counts as faults, preceded that. They pass since 70377966 |
| 6533, 93383 | `preparing` for a task that had completed at a source that was cut off. The checker looks only for a source that still has the capacity. They pass since 70377966 |
| 67218 | An owed move began 20 s after its task resumed, and its stop ended 0.8 s after the check. Why it waited was not confirmed |

`tools/test/seeded-bugs` detected 48 mutations on a49715e. The two single leadership checks that it is [known to miss](seeded-bugs.md) ran only on 1439b70, and were missed.

### Findings

| Finding | State on a49715e |
|---|---|
| 1. A prepared move has its `placed` event while the task still runs at its source, and none at the cut-over | Documented |
| 2. A node logged an error at SIGTERM, for a task sent to its closed event loop | Fixed |
| 3. A few tasks work 0.2 to 0.3 s longer than `duration_s`. In one traced case the node's loop had stalled for 352 ms; others started during a burst of process starts. With 1 MiB states, `System.gc()` blocked the loop for 80 to 285 ms, on small heaps | Open. The rule's limit is unchanged |
| 4. At SIGTERM, a task that fitted on no other machine of its site waited for the node's slowest stop, up to 10 s | Fixed |
| 5. With an origin of 0.2.0, a large state is lost when its task is recovered at another site | Documented |
| 6. A node logs a warning with a stack trace if it accepts an API connection while it shuts down | Open |
| 7. A cancelled task was not reported as stopped until its blob was written, 5.4 s with a stalled disk (seed 225970) | Fixed |
| 8. A task that rested after six machines then retried the same bad ones for ever (9 seeds) | Reverted. It had been the answer to this review's remark on `HealthTest` |
| 9. After three resumptions, an owed move waits 16 s or more although the faults are over (seed 331114) | Listed as a known weakness. Random runs now last 70 s longer in that case |
| 10. `unknown` with a quorum, when the leader's disk stalls twice in the second half of a request | Open |

### Changes to `lab/check`, the random checks and existing tests since 7aebb24

From reading the changes.

| Change | Weaker than needed? |
|---|---|
| `MoveBackoff` extends a run by 70 s, for every rule | Yes. A shorter backoff would avoid it (finding 9) |
| A cancelled task may work for the run's longest stop | Yes. Its own stop may be 20 s shorter |
| `SettlingCheck` waits ten more stops; the health and outage phases cap stops at 0.8 s | Slightly. Only a drain needs the first, and failing tasks never meet slow stops |
| `HealthTest` no longer bounds the sites that a task which fails everywhere visits | Yes, though the one attempt at a bound caused finding 8 |
| `ScaleTest` has absolute bounds | In part. They are lower, but allow 12% growth from 30 to 120 sites, where none was allowed |
| Runs with slow stops were checked only after settling; `CheckpointCheck` excused lost state by a shutdown, or by a fault anywhere | Yes, and both were then tightened |
| `lacksSlotsToRestart`, `mayBeShedding`, the claims in `DueMoves`, a commitment behind `preparing` | No, stricter |
| `preparing` for a slow stop, a large state, or a fault at or on the way to the source; a completed task that a cancel saw as `cancelling` | No, needed |
| `EventTest`, `RegressionTest`, `HandoverFailoverTest`, `LaterFormatTest`, `OverloadTest`, and the tests deleted with their rules | No |

## Tenth check: release 0.4.0

The checker had written none of the product before this check. Prepared moves had no docs yet, so their rules came from the design and the code.
`--workload fleet` adds `PUT` (`P3.update_lost`, `P4.unacknowledged_update`, `process.outdated_model`), and `--executor server` adds model servers.

### What ran

One shared host of 32 cores, at load averages of up to about 50, with 12 to 25 processes a session. Each session ran once, and the results are
those of the corrected rules. `X` is `--executor process`, and `S` is `--executor server`.

| Commit | Sessions | Result |
|---|---|---|
| 433d21a8 | 3001 to 3008: four with `X`, and upgrades from 0.2.0 and 0.3.0; all 24 cases, `operations` | Passed. Finding 2 in 3005 |
| Up to 7be6bfd6 | Seed 1, `interface`; `fleet` 3011, 3015 (`X`) and 3017 (`S`); `policy S` with `shutdown`, 3018 | Passed. Two earlier sessions with `S` are void, since `server.py` did not start |
| 7be6bfd6 | `fleet` during an upgrade from 0.3.0 (3013) and from 0.2.0 (3014, `X`) | Finding 3 in 3013, finding 1 in 3014 |
| 4b606bb8, with finding 1 fixed | `requests` 4001, `fleet S` 4002, `policy` 4003, `policy X` with `shutdown` 4004, `surge` 4005; `interface`, `operations` | Passed, except for finding 4 in 4004 |
| The same | `fleet` during an upgrade from 0.3.0 with machine faults and five processes a site (4013), and 3014 again | Passed |

The three new rules detected their damages on the record of 4002. The other damages and `flood` did not run.

### Findings

| Finding | State |
|---|---|
| 1. An upgraded leader logged a hold with the cause `update` while its site had an older voter, which withdrew for 30 s. With two such voters, the site would lose its quorum | Fixed: the hold has no cause until the ledger has format 4 |
| 2. A task lost 11.2 s of work: its origin was down, and its host site was killed just as the origin returned | Now listed as a limit. Only waiting for the host would avoid it |
| 3. A `PUT` that is then refused drops the winner of an acknowledged update. That update completes, but possibly at another site than its answer named | Fixed: the earlier winner is dropped only once the later update has one |
| 4. A restarted site was not ready after 26 s. It placed tasks after 14 s, but reported `measuring_peers` while another site had no quorum | Fixed. SIGTERM to every node removes the ledger's workers, so the next leader took it for a first start and waited 20 s for the silent site. Only term 1 does now |

### Exceptions

| Rule | Change |
|---|---|
| `events.change_without_event`, `status.counts` | The exception for a cutover without an event is **removed**, once the origin is upgraded |
| `preparing` without a fault | **Added** for a ready task that is not a one-task command. It has 9 s more to start |
| `process.crash_loss`, `P4.unacknowledged_move` | **Added** as notes: findings 2 and 3 |
| During an upgrade | **Added**: older nodes omit `shortages`, an event's `delay` and the cause `update`. A `PUT` may get 400, 405 or 503 |
| `policy.cooldown` | An aborted preparation is no move |
| `api.duration_not_carried` | Counts a simulated task from `ready` |
| `P2.run_after_cancelling` | Counts from when a fault was applied. The check was wrong: one isolation took 0.6 s to apply |

### Changes to `lab/check`, the random checks and existing tests since 59879384

From reading the changes, up to 4b606bb8 for the checks and 433d21a8 for the tests.

| Change | Weaker than needed? |
|---|---|
| `return_overdue` is dropped in every run that can replay envelopes | Yes. Now only for a replay from that host to that origin within those 6 s |
| A shed with an unknown outcome excuses `move_dropped` and `source_release_late` | Yes. Now only a shed at the origin, which still had the task's capacity. No request after the release was due excuses it |
| `preparing` is allowed for any ready source | Yes. Now not for a simulated camera whose winner has its model. Machines with devices and real processes stay excused: the record shows neither a model's device nor whether a server restores |
| Any earlier kill at a host explains the cause `drain` | Yes. The history now marks a SIGTERM, and only that does |
| `BiddingTest` lost its case of a revised price | Only if prices are still revised |
| `SimultaneousOffloadTest`, `HostStatusTest`, `LongStopTest` and `ReconfigurationTest` turn off preparation or evacuation | As strict, but those cases no longer cover the default |
| `awaitMove` replaces `assertPlaced` | Slightly. It allowed 30 s, and now 10 s from the answer |
| A preparing winner in `capacity_leak` and `move_dropped`; guests in `DueMoves`; quorum outages in `CheckpointCheck` | No, needed |
| `PreparationFaults.explains` | Yes. A failure at any time excused every late release of its task. Now only one between the offload and its deadline does |
| An automatic move that was prepared before its source restarted explains a move after a refused offload | Yes. The forwarding uplink and the previous host's capacity counted too. Now only a winner that has not run the task does |
| `cancelling`, then `completed` | Yes. The completed execution's own commitment passed for a rerun. Now it takes another one |
| `ScaleTest` allows 5 messages a request, and 0.5 more at 120 sites | Yes. It measured 4.60 at 30 sites and 4.35 at 120, so the bounds are 4.75 and, as before, 4.5. The first rose from 4.5 for a reason that was not traced |
| `offloadReplacesADrainAndHasItsOwnDeadline` was deleted | Yes. It failed on a real fault, and is back with the fix |
| `HealthTest` accepts either healthy machine | No. Nothing promises which, and the two failures before it are still exact |
| The cutover tests allow 9 s on a clock that is 1% fast, and time readiness from the request | No. The simulator draws such clocks, and the window is still 1 s wide |
| `taskWhoseSourceDies…` loads for 1 s before the crash | No. A load of 3 s cannot be over before a lease that has at most 3 s left |
| `MoveTraceTest` lost and regained an announcement to the winner that failed | No. The trace is as exact, and depends on the age of a load report |
| A winner may be preparing at the end of a run | No. It is bounded by the cutover deadline, and a random run then settles and allows none |
| The later phases' submissions are in the history | No, stricter: `memory_exceeded` now knows their size |
| A commitment after a hold does not continue the source's, in `source_release_late` | No. The check was wrong: it took a return for a source that was never released |
| `admission_before_expiry` excuses the commit of an owed move's hold from the 2 s before a quorum outage | No, needed: the entry was appended in time, and Raft must apply it. It is **a new exception** |
| A move stays owed if its task started and stopped at a host that was cut off (seed 21853) | No, needed: the origin cannot know of that start. It is **a new exception** to `refused_offload_moved` |
| `lacksSlotsToRestart` also excuses a restart after a machine's devices changed | Slightly: a task that could span two new devices counts as not fitting. It is **a wider exception**, which is needed since a task from before the list may be on any device |
| A paused leader that resumes extends `leader_end_us`; a fault at the origin excuses a late release before the task had capacity | No. Both existing exceptions missed a case of their own cause |
| `findSource` compares fencing tokens; `findCause` ignores a relocation's target; `DueMoves` reads guests from the ledger; a hold is never a replacement | No. The checks were wrong, and the last is stricter |
| `lacksSlotsToRestart` excuses a restart on a device that was lowered | No. It is **a wider exception**, with the same cause as for a machine |
| A crash after an unbroken outage excuses a rerun; forwarding uplink counts as part of its unrequested move; a `latency` move over a slow link; a crash unloads a model; a source is the execution before the request | No. Each is limited to its cause. The crash corrects the narrower rule for `preparing` above |
| `mayLearnOfCompletion` excuses `started: false` for a rerun | Slightly. It is **a new exception**, for which any fault at the completing site suffices, whether or not the completion was still undelivered |
| `cancelling`, then `completed`, if the origin was cut off from a host that may have rerun the task | No, needed. It is **a wider exception** than the narrower rule above |
| `RandomRunTest.rareRunPasses` is the only test of several of those changes | Yes. Any change to the protocol gives its seeds another meaning, and it still passes |

The narrower rules failed no further seed of 1..3000.

## Eleventh check: the final code of 0.4.0

The checker had written none of the product, apart from the fix of the tenth check's finding 4 and stricter input. The promises were P1 to P5 and the further ones of
`docs/promises.md`, by the existing rules. One shared host of 32 cores ran two cities of 9 to 15 nodes at a time, beside tests and benchmarks, at load averages of up to 119.
Each session ran once. `X` is `--executor process`, `S` is `--executor server`, and faults are `all` unless named.

| Commit | Sessions | Result |
|---|---|---|
| 8e853865, b3f2140e | 5001 to 5007, three of them upgrades; 4004 again; `interface`, `operations`, 7 cases | Passed, except 5002: two nodes took 25 s to start at a load average of 400 |
| da02c3df | `requests` 6003, `X` 6015, `S` 6006; `policy` 6004, `X` 6005, `S` 6019; `fleet` 6010, `X` 6013, `S` 6007; `surge` 6008, `X` 6009, `S` 6017 | Finding 2 in 6005, and a mistake of the check in 6019 |
| The same | `X` with `site` faults and five nodes a site, 6011; `fleet S` with `shutdown`, 6014; `quorum_loss`, `return_to_origin`, `interface`, `operations` | Passed |
| The same | Upgrades with `X` and no other faults: 6001 from 0.2.0; 6002 and 6022 from 0.3.0 | Finding 1, which ended each by its second node |
| The same | The same with three sites: `fleet` from 0.2.0 (6031), `policy` from 0.3.0 (6032) | Passed. None of 794 checked restarts lost state |
| 5bea928d | `fleet S` 6041; `policy S` with `unstable`, 6043 | Passed |
| 5bea928d, one compiler thread | `fleet X` from 0.3.0 with `machine` faults, 6053 | No verdict: finding 3. Four restarts took over 25 s, three of them of 0.3.0 |

The 21 sessions with a verdict from da02c3df on had 427 faults and 109,426 calls. None overcommitted, ran a task twice at once, or lost a task or its state.
We stopped 6012 and 6021 to change the tool. `flood`, `failing`, most cases and all but one damage did not run.

| Finding | State |
|---|---|
| 1. An upgraded node took 29 to 55 s to start (`node.recovery`), and refused connections meanwhile (`P4.definite_answer`). A start took 13 s of processor time, and 6.9 s in 0.3.0. An installed node now sees all processors, and so ran many compiler threads | One thread takes 9.0 to 9.3 s against 12.8 to 13.5 (three alternating pairs), and is now the default. Most of the rest is the longer protocol warm-up |
| 2. A read showed a submission in progress as `pending`. Its site was then killed, its hold expired, and its repeat was `refused` (`P4.unacknowledged_update`) | Open, and the rule is unchanged. No answer had said `placed`. The docs state this for events only. Either state it for reads, or hide a submission until its confirm |
| 3. A node took about 22 s to exit after SIGTERM, and the tool waits 20 s | Open, in the tool: `EXIT_TIMEOUT_S` predates the evacuation, for which `shutdown_timeout_s` allows 150 s. Why this one took so long was not traced |

| Mistake in the check | Now |
|---|---|
| A site whose upgrade never ran counted as upgraded (`status.counts` in 5002) | It counts as old |
| `P3.completed_early` ended a killed execution at its node's last step. The task of 6019 had worked 3.03 s of 3 | Its process's last report counts too. The rule still detects its damage |
| A late recovery ended an upgrade | It is still a violation, and the session continues |

## Twelfth check: before the last fixes of 0.4.0

The checker had written none of the product, and changed none.

### Changes that had no review

| Change | Verdict |
|---|---|
| `preparing` in `bench_checks.py` | Too wide: any ready execution excused it, even a submission's own. It now takes an offload, a ready source at another site, a commit at the winner before the answer, and not a simulated camera whose winner has its model. Two new damages are detected |
| A quorum in `bench_checks.py` | Wrong both ways. Any two faults of voters near a request excused it, even in turn or of one voter, and two restarted voters passed for a quorum. It now follows each voter. Two simulated scenarios had 13 and 12 false `P4.deadline` violations, and have none |
| A late recovery no longer ends a session | As strict: it stays a violation |
| A site whose upgrade never ran counts as old | Too wide. An upgrade that never got its turn among the faults ended silently, and kept the old release's exceptions. That is now `node.upgrade_incomplete` |
| A killed execution ends at its last report | Right. But the rule counted loading as running time, so a model server's task could complete 2 s early. It now counts from readiness, which gave finding 1 |
| `MoveTraceTest.failedWinner` | As strict. The trace is exact, and the source still stops only after the second winner is prepared |
| `ReleasedDataTest` computes the commitments | Too wide: the stored total had also shown that tasks stay at their sites. Now only a guest may move, and only by a recovery |
| `lacksSlotsToRestart` after changed devices | Too wide, as the tenth check said. A task that can span unused devices is no longer excused. Its test failed before the change; seeds 1..1500 pass |

**The exit that took 22 s** (seed 6053) broke no promise: `shutdown_timeout_s` allows 150 s, and an evacuation and a stop can each wait 10 s for a task that ignores SIGTERM.
Its record was not kept, so that cause is a guess. The tool now waits 150 s, or 20 s as before if the whole site stops, and prints `shutdown_ms`.

### What ran

Eight cores of a shared host, one city at a time. Each session ran once on d6fe3b71, and passed.

| Seed | Session | Faults | Calls |
|---|---|---|---|
| 6053 | `fleet X` from 0.3.0, `machine`. The slowest exit took 11.7 s | 69 | 15,932 |
| 7001 | `fleet S` | 25 | 2,951 |
| 7002 | `flood` | 30 | 62,004 |
| 7003 | `failing X` | 25 | 2,922 |
| 7004 | `policy`, `shutdown` | 26 | 9,400 |

`.ci/check-faults black-box` passed three times of three, in 308, 298 and 296 s, so `.ci/run` calls it. Three runs cannot exclude a rare failure.

| Finding | State |
|---|---|
| 1. A process completes up to 0.11 s early, since its node counts the whole step in which it became ready | Documented. The rule allows a process one step of 0.2 s, and never more than before |
| 2. The 986 reruns after completion in 6053, 7001 and 7002 followed a lost quorum (982), an isolated machine (3) or a partition (1). The docs named neither of the first two | Documented |

Four more sessions on the way to 379eab59 passed: `policy X` from 0.2.0 (7005), `surge S` with `unstable` (7006), `fleet X` with `shutdown` (7007) and `flood` with `machine` (7008).
So did seven cases. We stopped `stored_refusals` when the final code arrived.

## Thirteenth check: 379eab59

The same checker, cores and rules. The promises were P1 to P5, the recovery times, and the further ones of `docs/promises.md`. Every session checks P1 to P5, answers, statuses,
retries and events. Each ran once.

| Seed | Session | Further promises | Faults | Calls | Result |
|---|---|---|---|---|---|
| 8001 | `flood` | Overload, priority | 38 | 70,654 | Passed |
| 8002 | `fleet X` from 0.2.0, no other faults | Upgrades, state | 9 | 6,854 | Passed |
| 8003 | `fleet S` | Preparation, updates | 32 | 3,003 | Passed |
| 8004 | `policy` from 0.3.0, `machine` | Upgrades, policies | 33 | 21,005 | Passed |
| 8005 | `requests X`, `site`, five nodes a site | Lost quorums, processes | 26 | 2,874 | **Failed** `api.duration_not_carried` |
| 8006 | `surge`, `unstable` | Slow links, reloads | 17 | 9,876 | Passed |
| 8007 | `policy S`, `shutdown` | Drains, evacuation | 22 | 3,267 | Passed |

`.ci/check-faults black-box` passed a fourth time, in 294 s, and so did `quorum_loss`, `return_to_origin` and `late_completion`. The longest wait was 1,885 ms.
`tools/stress/overload` had no late or unknown answer, at 4,000 a second with a killed leader and at 9,000, where it refused no urgent request.
`failing` and the other 21 cases did not run, so the promises on health and on stored refusals were not checked on this commit.

**Seed 8005.** Two tasks worked 2.209 s of 2, and the limit is 2.2. Both work in a forked child, which gets SIGTERM only after its parent's exit. Their nodes' steps were up to
142 and 261 ms apart: other nodes had just restarted, and our analysis of earlier records shared the cores. It is the ninth check's finding 3, and is open. The rule is unchanged.

**The notes.** Each of the 156 slow recoveries in 8001 and 8003 to 8005 had, at its deadline, no other site under 80% within half its latency limit, or another fault: a partition, or one at its origin or at such a site.
The 789 reruns after completion followed a failed site, a lost quorum or an isolated machine.

`damage` detected 75 of 76 damages to 8003, but not that of `policy.admission_priority`. Its first site announced no submission that could overtake. On 8006 that damage is detected.

### Changes to `lab/check` and existing tests from d6fe3b71 to 1712ee88

From reading the changes.

| Change | Weaker than needed? |
|---|---|
| `mayLearnOfCompletion` ends after 3 s of connection | No, stricter |
| `preparing` is allowed if a ready source was suspended and resumed before the answer | No. The check took the resumed execution for the source |
| `task_lost` excuses an automatic handover of at most 3 s, in the check before a run settles | No, needed: a task runs nowhere while its state travels. It is **a new exception**, and the later record must show the start |
| `findCause` ignores an abandoned relocation | No. The check was wrong |
| `stopsAskingOnceHalfOfTheTimeForADecisionHasPassed` was deleted with its rule | Slightly. `SaturatedOriginTest` no longer has a bid that misses the decision deadline |
| `ConstantsTest`, `SiteLogFaultTest`, `LedgerReplicaTest`, `RequestInboxTest` | No: stricter, or the same assertions |

**A wrong rule in the second checker.** It let a cancel overtake a move's start only if `cancelling` directly followed `placed`. A prepared move has `cutover` and `handed_over` in between,
so one run in which a cancel came 2 ms after such a start failed. The rule now skips those two events.
