# The promises of 0.6.0, checked from outside

This release replaced the reconciler, the log's pipeline, the voters, the state store, process launches, rollouts and the repair commands, and added the gateway.
A model that wrote none of that code listed what the documents promise, ran `tools/promise-check` against real processes, and reviewed every test that lost lines.

## What the check lacked

| Promise | Added |
|---|---|
| A backup of a running voter restores on any machine, with states from at most 10 s before it | `live_backup`, `large_site_backup` |
| A recovery or restore loses nothing that a reachable log has, and refuses an old log | `backup_beside_newer_logs`, `lost_voters`, `former_voter` |
| A site of six voters returns from a power cut without two of them | `power_cut` |
| Two failed processes of five or more cost no answer and no state | They no longer excuse anything, in sessions and in `bench` records |
| A cut within `disconnect_timeout_s` stops nothing, and lowering it runs no task twice | `long_lease` |
| `apply` updates every task or reverts them all, also after it was killed | Three rollout cases, beside moves and failovers |
| A chat gets each token once through moves and crashes | `moving_chats`, `failing_chats` |
| One slow disk costs no answer and no state | `--faults disk`, `--sync-ms` |
| Binary states, and states of which only changes travel, arrive intact | Tasks with 4 KiB, 1 MiB and 3 MiB on the control socket. The last changes about 12% of its chunks between checkpoints |

## What ran

Each row ran once, on 4 or 8 cores of a shared host with 32, at load averages around 35. `X` is `live --executor process`.
A **restart** is a pair of consecutive processes of one task, checked for overlap, token order and the state's bytes and age.

| Commit | Command | Nodes | Calls or restarts | Faults | Violations |
|---|---|---|---|---|---|
| a662a4e8 | `X --sites 4 --rate 30 --faults all` | 12 | 3,072 calls | 11 | 1 `P4.unacknowledged_move`: the checker's mistake, below |
| 4c41d1a5 | The three rollout cases | 9 | | A failover every 3 s | **All three failed:** finding 1 |
| 4c41d1a5 | `live_backup`, `backup_beside_newer_logs` | 9 | 143 restarts | 4 restores | None |
| 4c41d1a5 | `lost_voters`, `former_voter`, with three voters | 14 | 44 restarts | 3 | None |
| daca3f75 | `X --sites 4 --rate 30 --faults disk --seed 5` | 12 | 2,857 calls | 29 | None; longest wait 1,142 ms |
| daca3f75 | `moving_chats`, `failing_chats` | 9 | 425 replies, 269 moves and restarts | 2 | None; longest pause 405 ms without faults, 4,007 ms with them |
| daca3f75 | The rollout cases | 9 | | | Finding 1 again. The last case was disturbed by a change of its checkout |
| a08543f8 | `X --sites 3 --processes-per-site 7 --rate 25 --faults all --sync-ms 5 --seed 7 --duration-s 70` | 20 | 3,356 calls | 20 | 1 `node.recovery`: finding 3. Longest wait 1,757 ms |
| a08543f8 | The rollout cases | 9 | 129 restarts | A failover every 3 s | None |
| a08543f8 | `power_cut`, `former_voter`, `lost_voters`, with six voters | 14 | 95 restarts | 4 | None |
| 2c287e9a | `large_site_backup`, `bad_rollout`, `live_backup`, with the state store | 14, 9 | 232 restarts | 4 restores, failovers | None. Beside a full CI run, so only its data counts |
| 2c287e9a | `power_cut`, `long_lease`, `backup_beside_newer_logs` | 14, 9 | 93 restarts | 2 power cuts, 2 cuts, 1 restore | **1 `P3.task_lost`:** finding 4. Also beside that CI run |

The fault counts leave out the short pauses in which stale disks are copied.
In the simulator, a scenario of 129 nodes with states, lost racks and slow machines had 2,000 requests. Before the store, states over 1 MiB were lost in planned moves. On 2c287e9a both checkers pass it.

## Findings

1. **An offload or recall broke a rollout.** It changed the task's etag, so `apply` got 412 for a task whose spec nobody had touched. A good version reached 13 of 24 tasks, and a bad one stayed on 13.
   Each feature passed its own tests. Fixed in 7fea3c4d: a move keeps the etag.
2. **`site remove` left the removed origin's states in a witness's store.** Its test ran only on the route of 0.5.0. Fixed in f327b181.
3. **A node with an empty disk took 25 s to start**, against 7 s for the five beside it. It warms up before it serves, and 20 nodes shared 8 cores. Its site served without it. Not repeated on a quiet host.
4. **Open: after a power cut, one of 20 tasks was still `pending` 60 s after its site's restart**, 50 s after it had a leader. It had 1 MiB of state, and had stopped for an offload about 30 ms before the cut, on one of the two machines that stayed down.
   Its winner had committed the capacity, and its status gave no reason but `delay: preparing`. By reading, the winner was in the 60 s wait for a silent holder at the origin (`Fetch.ORIGIN_HOLDER_TIMEOUT`), after which it starts from an older state.
   The case ended first, so neither that cause nor the restart was observed. Its timeout is unchanged, and `power_cut` fails whenever the cut meets a cutover in this way.
   Next: repeat it in the simulator, show the wait in `not_ready_reason`, and consider ending it once the origin has replaced that voter.

## Two mistakes of the checker

| Rule | What happened | Change |
|---|---|---|
| `P4.unacknowledged_move` | An offload was answered `delay: fault`, and the task started at the named site. It ignored SIGTERM for 10 s, so that came after the 8 s in which a fault explains a move | The first execution at the site that such an answer named is acknowledged. The 8 s are unchanged |
| `health.needless_quarantine` | Two tasks that fail once met on one slot, and then worked elsewhere. No site can tell that from a broken slot | A note, only with that evidence from the executions. A new damage covers it |

`recovery.shutdown` counts from SIGTERM, and its excuse "no room" applies above 80% of a site. Of 17 such notes in one upgrade, only 6 lacked room. The other 11 worked on for 3.4 s while their node tried to move them.

## Tests that lost lines

Comparing the names of all test methods at two commits found more than reading the diffs did.

| Test | Loss | Outcome |
|---|---|---|
| `MachineFailureTest` | Overwritten by another class of that name. Recovery within 4 s, the paused owner and retries by priority had no test | Restored as `TaskRecoveryTest` |
| `DelayedCancelTest` | Its expected failure passed only because the client now sends `If-Match` | The case without it is a known issue again |
| Tests marked `@BlobRoute` | `checkpoint_rate_mbps` and the removal of a site had no test with the store | Both have one; finding 2 |
| `ProcessStopTest` | A task whose parent reads its reports may lose its final state, with an error. A completion after SIGTERM behind a wrapper script is ignored. 0.5.0 handled both | Deliberate; the changelog has the upgrade steps |
| `CutoverDeadlines` | A watermark may wait for a model's load, and an offload until the `cutover_in_s` of its answer. Only a shed keeps 10 s | Deliberate |

## Site failover, task leases and the state store

A second model added `dark_origin`, `cut_origin`, `failing_witnesses`, `task_leases` and `large_states`. Each row ran once, on cd452053 unless it says otherwise, on a busy shared host.

| Command | Nodes, cores | Calls | Faults | Result |
|---|---|---|---|---|
| `dark_origin`, on 100c00bc | 12, 4 | 574 | 2 | Passed. Restarts within 10.4 s, the API back in 3.9 s, at most 4.7 s of work lost |
| `cut_origin` | 12, 4 | 640 | 2 | Passed. Restarts within 11.8 s. 11.7 s of work lost, counting that done during the cut |
| `failing_witnesses` | 12, 4 | 483 | 5 | **Failed:** findings 5 and 6. No answer was undone |
| `task_leases` | 9, 4 | 6 | 2 | Tasks with timeouts of 2 and 6 s stopped after 3.0 and 7.1 s, and those with 20 s ran on. The case wrongly rejected the restart of two tasks on the leader that it kills, and was corrected |
| `X --sites 4 --rate 30 --faults all` | 12, 8 | 3,026 | 10 | **Failed:** findings 5 and 7. P1 to P5 held in 531 processes; longest wait 1,632 ms, at most 3.9 s of work lost |
| `X --sites 4 --rate 30 --faults shutdown` | 12, 4 | 3,026 | 3 | **Failed on a starved host** (load average 77, steps up to 0.7 s apart): 21 calls without a definite answer, 3 unexplained `started: false`, 3 restarts over 25 s, and finding 7 in 126 reads. No overlap, overcommit or lost state. Not repeated |

5. **A node with an empty disk served only after its whole warm-up**, which took over 25 s in all five such restarts under `--faults all`, and 31 and 39 s by two logs. One with a stale disk took 4 s. This is finding 3 again.
   A site of three that was killed as a whole has no leader meanwhile. It [now serves first](server-jvm.md#a-restart).
6. **Open, seen once: a failover task restarted after 15.4 s, from a state 10.8 s old**, with no `checkpoint_error`. A witness's node had been killed 0.4 s before the origin. Two other large states were 9.2 and 9.4 s old, and small ones 4.3 s.
   By reading, that node had their only current copy outside the origin, which is a documented limit. Next: repeat it in the simulator, and store such states at two witnesses.
7. **`api.duration_not_carried`**, in 9 reads on 8 cores. In the example that was read, a task of 0.2 s ended 0.5 s after it was ready, while three nodes warmed up. That rule needs spare cores.
   It is no defect. On cores of their own, eight such tasks got their SIGTERM after 222 to 304 ms, which is the step of 0.1 s. A longer step counts as at most 0.2 s, since a node cannot know that its task worked during its own stall, and must never complete it early.

The review of tests found three gaps, all closed: a passing case of `FailureDetectorTest` had become an expected failure, no test ran the failover seeds, and a failover in `OutageTest` got no retry.
The exception that lets a one-task command answer `preparing` behind two other launches applied to 12 of 70 moves in one session, so single moves are still checked.

## Lease extensions, six voters and the network thread

A third model, which wrote none of the code, read the changes since 08013522 and ran sites of six voters on 8 cores of a shared host. Each row ran once, with `--processes-per-site 6`.
All but the first had `--jvm-option=-XX:ActiveProcessorCount=3`: the nodes of `cluster up` otherwise have no network thread. Some tasks now have a small state that changes in part, so that logs hold changed blocks.

| Commit | `live` with | Nodes | Calls | Faults, at a time | Result |
|---|---|---|---|---|---|
| fe60296e | `--executor process --faults all --rate 20 --seed 11` | 18 | 3,195 | 21, 3 | **Failed on saturated cores:** 19 calls without a definite answer, a site that was ready after 26 s, and `api.duration_not_carried`. Four more rules failed; the examples that were read followed from `unknown` answers and aborted preparations. A crash lost at most 4.7 s |
| c16e853e | `--workload flood --faults all --rate 40 --seed 12` | 18 | 51,779 | 19, 3 | **Failed on saturated cores:** 525 late answers, of up to 2.8 s, and 329 without a definite outcome |
| 8a46422e | `--executor process --faults all --rate 15 --seed 11` | 12 | 2,352 | 10, 1 | Passed. Longest wait 1,163 ms, restarts within 3.8 s, at most 3.3 s of work lost |
| 11ae6e6d | `--executor server --faults shutdown --rate 20 --seed 13` | 12 | 2,094 | 4, 1 | Passed. Longest wait 908 ms, no work lost |

No run had an overlap, an overcommit, or a lost task or state. In the first two, up to 12 restarted nodes warmed up at once, and a restart took up to 26 s instead of 6.
Saturation is inferred from that and, in the first, from the leaders' warnings. There, one site's leadership passed on twice within 1.5 s, between equally slow nodes.

**Reading found what the runs could not.** Three older rules assumed that a worker with a lease exchanges reports and commands, and an extension (6856e7ad) keeps a lease without either.
Each case repeated in the simulator, and passed when the extensions' frames were dropped. Random runs have no fault point at those frames.

| | Sequence | Effect | Fixed in | Test |
|---|---|---|---|---|
| 8 | After 3 s without a command a worker forgot their order, and then applied a late start | A task that had moved ran twice | 873365eb | `LeaseExtensionTest` |
| 9 | A forced recovery waited one lease for a worker whose reports were lost | The forgotten execution ran on beside the new one | 873365eb | `LeaseExtensionTest` |
| 10 | A worker whose reports were lost worked on, and then crashed | 11.5 s of work lost, without a `checkpoint_error` | 8a46422e | `ExtendedLeaseStateTest` |

**The two damages that were missed:**

- `policy.admission_priority`: the damage needed an announced submission at the first site. It now damages every site, and is detected.
- `events.execution_without_start`: **open, and the checker's fault.** Any fault at the origin or the host from 8 s before a start, or any partition, excuses a missing `started` event. That turned 3 and 6 damaged tasks of two sessions into notes, and left no violation. Next: excuse only a fault that hits the execution's machine, quorum or link.

**Changed tests** check their cases as strictly as before, except these:

| Where | Change |
|---|---|
| `SlowDiskCheckpointTest` | Three tests went with the fallback states of the blob route. One has no successor: that a slow voter's backup has the states of tasks at another site |
| `OverloadedLeaderTest` | A lease outlasts 5 s without commands, not 8, by the fix of finding 10 |
| `SecuredCityTest` | Exactly four alert selectors, those of site failover, may lack a series in its two sites. `SiteMetricsTest` has their names and labels |
| `RadiusTest` | The lower bound on the common radius went with its rule |
| `AnswerCheck`, `ContinuityCheck` | New exception: a failover task's answer and lease are not judged while its origin lacks two witnesses, or for 15 s afterwards. It also excuses a lease's end at another host, which the new `FailoverCheck` judges only for a single fault |
| `FailoverClients` | New rule that a retry gets the first answer, with the documented exception of a lost winner |
| `failover_cases.py` | New exception: the pause of a whole site adds to the 10 s of lost work, as a cut does |

This round did not cover the state store's changes after 11ae6e6d, a flood on cores that suffice, six voters with witnesses on such cores, a leader slow enough to extend leases on real processes, site failover, upgrades, narrow uplinks, or the production JVM profile.

## Starved nodes, racks and the final code

A fourth model, which wrote none of the code, repeated the check. The promises were the same after the manual's rewrite. It added `--faults starved` and `mixed`, `failing_racks` and `large_dark_origin`.
Each row ran once, on 8 cores of a shared host, with `--jvm-option=-XX:ActiveProcessorCount=3`. A `live` row has `--executor process --rate 20` and three nodes a site unless it says otherwise.
Faults leave out the pauses in which stale disks are copied. The calls of a failover case leave out retries.

### The final code, 2ce41485

| Command | Nodes | Calls | Faults | Result |
|---|---|---|---|---|
| `live --faults machine --seed 31` | 12 | 2,483 | 23 | Passed. Longest wait 1,629 ms, restarts within 3.7 s, at most 5.7 s of work lost |
| `live --faults site --seed 32` | 12 | 3,124 | 15 | **Failed** `api.duration_not_carried` for one task, and finding 13 for five executions. Longest wait 1,820 ms, at most 3.7 s lost |
| `live --faults shutdown --executor server --processes-per-site 6 --seed 34` | 12 | 1,822 | 3 | Passed. No work lost |
| `live --faults starved --seed 35` | 12 | 1,665 | 23 | Passed. Longest wait 1,898 ms, oldest hold 2.85 s |
| `live --faults unstable --workload fleet --seed 36` | 12 | 1,487 | 20 | Passed. Longest wait 1,428 ms |
| `live --faults disk --seed 37` | 9 | 1,218 | 18 | Passed. Longest wait 1,091 ms |
| `failing_witnesses --faults mixed --seed 33` | 12 | 1,012 | 21 | Passed. At most 4.3 s lost |
| `failing_chats --faults mixed --seed 38` | 9 | 227 replies | 11 | Passed. 128 moves and restarts; longest pause 9.2 s |

No run had an overlap, an overcommit, a lost task, an altered state or a changed answer. The task of 1 s worked for 1.23 s, just after several nodes had restarted on the same cores; saturation is inferred from steps up to 0.48 s apart.
Eight completed tasks ran again, within the documented limit: six on an isolated machine, and two whose whole site was killed within 20 ms of their last work.

### Earlier commits

| Commit | Command | Nodes | Calls | Faults | Result |
|---|---|---|---|---|---|
| 0ec5e61a | `large_states`, for the first time | 14 | | 3 | Passed |
| 0ec5e61a | `failing_witnesses` | 12 | 802 | 14 | Passed |
| 0ec5e61a | `failing_racks` | 15 | | 4 | Passed |
| 0ec5e61a | `live --faults starved --seed 21` | 12 | 2,957 | 40 | **Failed:** finding 11 |
| faf565f1 | `failing_chats --faults mixed`, `large_dark_origin` | 9, 15 | 208 replies, 538 | 8, 2 | Passed. Restarts within 10.4 s, the API back in 4.0 s |
| e71f38dc | `live --faults mixed --processes-per-site 4 --seed 22` | 12 | 2,819 | 20 | **Failed** `api.duration_not_carried` in 12 reads: see the forking task below |
| e71f38dc | `live --workload flood --executor simulated --rate 40 --faults machine --seed 23` | 9 | 48,871 | 6, and the floods' cuts | **Failed** by a mistake of the checker, which showed finding 12. No late or `unknown` answer |
| 4f86770a | `live --faults starved --seed 21` | 12 | 2,957 | 44 | **Failed** by a mistake of the checker. Finding 11 did not recur |
| 4f86770a | `good_rollout`, `power_cut` | 9, 14 | | | Passed |
| 42e267df | `failing_witnesses --faults mixed --seed 5` | 12 | 916 | 19 | Passed |
| 42e267df | `live --faults mixed --executor server --processes-per-site 6 --seed 24` | 12 | 2,660 | 10 | Passed |

11. **A leader that ran for 5 ms in every 100 offered its leadership only after 2.0 s.** One cancel got `unknown`, and one hold lived for 3.13 s. It now [hands over sooner](slow-machines.md).
12. **An offload named a deadline of 599 s instead of its own.** It had taken over the return of a task that had just become ready, and that path of the reconciler forgot the winner's bid. Fixed in e47d7ed9, with a test in `WorkingSourceTest`.
13. **Open, in the checker: `recovery.lease_expired_at_healthy_host` assumes three witnesses**, but a city of three or four sites has one. Each of the five leases ended while its origin and one other site had no quorum, or just afterwards.
    That this site was the witness is inferred from the districts, since the record does not name witnesses. The rule is unchanged.

Reading the changes since 0ec5e61a found no unsafe one: the event loop that changes threads, the ledger that is applied in the background, the handover of a starved leader, and a failover table's confirms without a new proof.
A restarted site of five or six voters now addresses one voter of each other site first, and all after 2 s. Its check for a rollback still waits 3 s, so that has less slack if the first voters are down.

### Changes of the checker

| Rule | Change |
|---|---|
| `events.execution_without_start` | Stricter. Only a fault between the execution and its origin excuses it, and only if the execution ended before the report could arrive. Both records that hid its damage now detect it |
| `P3.placed_without_reservation` | It required a commitment during the request. A request that takes over a preparation makes none, so an earlier one counts if it is on the named machine, unreleased and not yet started. Its damage is still detected. The flood's record now passes |
| `status.unreachable_not_shown` | It took the new starvation of a whole site for a cut. That record now passes |
| The forking task | Its child gets SIGTERM once the parent has exited, and the parent first slept and shut Python down. Such tasks worked a median of 36 to 47 ms past their completion, and others not at all. The parent now exits at once; the limit of 200 ms is unchanged |

### Changed tests

| Where | Verdict |
|---|---|
| `seeded-bugs.txt` in a46f5afe..0ec5e61a | As strict. Seeds are only tried first, three must still fail, and the rewritten mutation skips the same sync |
| `SlowDiskCheckpointTest` | The lost case is back, on the state store, and also bounds the states' age. No simulated test had collected a running node's states for a backup |
| `RadiusTest` | The bound went with its rule. `BidderScorerTest` has the case that it served: room beyond the radius is still asked |
| `SlowTransferTest` | A new case had raised the latency limit of all from 150 to 900 ms. The others have 150 again. A shed refuses 23 instead of 22, since it first measures the uplink |
| `SlowLeaderMonitorTest` | Each old case has a successor there, in `ProcessorMeterTest` or in `SlowLeaderTest`. The 30 s between handovers are now four times the cost, on purpose |
| `DurabilityCheck` | New exception, accepted: `started: false` while the source still runs and is cut off from its origin. No protocol avoids it |

## Not checked

- On the final code: racks, floods, rollouts by `apply`, backups, an origin that stays dark, and six voters under any fault but SIGTERM. Several kinds of each profile ran only once, and `shutdown` had three of its eight.
- `power_cut` ran three times after e0f2878b, which addresses finding 4. In the first run two restarted nodes crashed, since two threads of the laboratory's link emulator shared one map.
  The others, with that fixed, passed.
- That the failover cases detect a broken protocol: they have no damages or mutations yet.
- Real power loss. SIGKILL keeps the page cache, so only the simulator tests the overlapping syncs of the log and the store.
- States over 24 MiB, a full store, and narrow uplinks, on real processes.
- The gateway's TCP addresses and tunnels, images, cgroups and logs.
- The workloads `surge`, `policy` and `failing`, and the older `statuses` cases, on this release.
