# Seeded bugs

Passing seeds are evidence only if a wrong protocol fails them. `tools/test/seeded-bugs` measures that.

## Method

Each bug in `tools/test/seeded-bugs.txt` is one search and replace. The runner compiles the mutated file alone, puts it ahead
of the jars, and runs `simulate --random` until three seeds fail, or one hangs,
that pass without the mutation. Switches in production
code were rejected because they would ship the bugs, and patch files because any nearby edit breaks them.
`SeededBugsTest` fails when a mutation no longer applies.

## Results

At commit 9689f84, seeds 1..5000 detect 25 of 27 mutations. Seeds run in parallel, so a lower one may fail too, and any
change to the protocol or the faults gives a seed another meaning.

| Mutation | Failing seeds | First violations |
|---|---|---|
| send-before-commit | 1, 2, 4 | `execution_without_commitment` |
| missing-fsync | 8, 9, 14 | `exception` |
| restarted-voter-keeps-identity | 4, 42, 87 | `site_recovery` |
| recovery-ignores-missing-voters | 1076, 1560, 1654 | `ledger_divergence`, `invalid_ledger_change` |
| no-leadership-check | 96, 121, 463 | `execution_without_commitment` |
| worker-grant-without-leadership-check | 96, 463, 636 | `execution_without_commitment` |
| site-grant-without-leadership-check | **missed** |  |
| gone-without-leadership-check | **missed** |  |
| site-grant-bypasses-output-queue | 121, 489, 2057 | `execution_without_commitment`, `overlapping_executions` |
| gone-bypasses-output-queue | 39, 134, 635 | `overlapping_executions`, `execution_without_commitment` |
| admission-ignores-holds | 3, 4, 6 | `overcommit` |
| forwarding-ignores-uplink | 7, 13, 14 | `overcommit` |
| capacity-freed-before-worker-stops | 1, 2, 3 | `run_after_cancellation` |
| holds-never-expire | 3, 4, 8 | `hold_overdue` |
| placement-without-suspension | 1, 2, 3 | `overlapping_executions` |
| resume-without-new-epoch | 16, 37 | `aborted` (a hang) |
| duplicate-confirm-resumes-task | 191, 2356, 2688 | `fencing_token_order` |
| outcome-not-stored | 1, 2, 3 | `idempotency` |
| no-drift-allowance | 1037, 1305, 3725 | `execution_without_commitment` |
| witness-grants-after-revocation | 463, 581, 661 | `execution_without_commitment`, `overlapping_executions` |
| no-wait-for-origin-grants | 21, 115, 308 | `execution_without_commitment`, `overlapping_executions` |
| no-wait-for-witness-grants | 588, 593, 661 | `execution_without_commitment`, `overlapping_executions` |
| one-witness-renews-lease | 572, 617, 661 | `overlapping_executions`, `execution_without_commitment` |
| new-leader-ignores-earlier-grants | 10, 17, 40 | `execution_without_commitment` |
| worker-ignores-command-order | 364, 1400, 1800 | `fencing_token_order` |
| worker-ignores-worker-lease | 10, 14, 15 | `execution_without_commitment` |
| worker-ignores-site-lease | 21, 121, 188 | `execution_without_commitment` |

**Did the mutation cause the failure?** A mutation shifts every later random draw, so a passing control run does not
prove it: an early run counted seed 258 as a detection of a missing leadership check, and it was a false alarm of the
checker. The evidence is now statistical. The unmutated commit fails none of 100,000 seeds, so three failures within
5,000 are not chance, and each violation is one that the removed mechanism prevents. The failures were not traced one
by one. The `missing-fsync` exception is a node refusing its corrupt log.

## Release 0.4.0

Of 74 mutations, random seeds detect 69, each with three seeds below 4,200. Five are left to directed tests.
That run was on da02c3df, and took 31 minutes on 12 cores that it shared with other work.

**Recorded seeds.** A seed costs about 0.47 s of processor time, and the rarest bugs fail one seed in 1,400. So each mutation records three failing
seeds, which the runner tries first, for all mutations in parallel. That takes 6 minutes on the 12 cores. If fewer than three still fail, it searches as before,
so stale seeds cost time and never hide a miss. They go stale quickly: after a change to the probes and several to moves, 32 of the 69 needed a search.
The 31 minutes include those searches, and bound the cost at 378 core-minutes, or 12 minutes on 32 cores. So `.ci/run` calls the runner.

| Problem | Cause | Change |
|---|---|---|
| `cutover-deadline-is-ignored` was missed | Every model of a random run loads within 3 s | In every 13th seed, preparations stall until the faults end. 3 of 122 such seeds detect it |
| `worker-ignores-worker-lease` was detected for the wrong reason | It had come to disable the fallback lease, so it stopped tasks | It now ignores both leases, and fails `execution_without_commitment` |
| `resume-without-new-epoch` exhausted the heap | It looped without advancing time at the origin | It now applies to other hosts, and loses tasks |
| `prepare-names-an-unstored-blob` and `lost-prepare-never-repeated` failed no seed of 1,500 | Not traced. Random runs do not bound the service gap | Left to `CutoverTest` and `CutoverFaultTest`, which fail with the two applied |
| `late-prepare-replaces-a-final-checkpoint` failed no test, and no seed of a screening of 5,000 | It needs a prepare that is delayed past the next stop | A new test in `CutoverFaultTest` |
| A relay that grants the latest promise, and not the oldest that it needs, failed none of 250 seeds | It must first have had enough promises | Replaced by `too-few-members-grant` |

Seven mutations are new: four for the steps of a preparation, and three for fallback leases.
To screen rare bugs cheaply, we ran eight at once and then each alone on the seeds that had failed.

## Site policies

At commit f2a2847, all nine are detected. Policies take up part of each random run, so the 25 mutations detected above were run
again at f0fbf0f, and seeds 1..5000 still detect all of them.

| Mutation | Failing seeds | First violation |
|---|---|---|
| admission-ignores-districts | 4, 6, 9 | `district_not_allowed` |
| reserve-admits-one-priority-too-low | 1, 10, 12 | `reserve_used` |
| hosting-cap-ignores-holds | 20, 57, 81 | `hosting_cap_exceeded` |
| background-move-ignores-high-watermark | 4, 17, 23 | `watermark_exceeded` |
| return-ignores-low-watermark | 9, 17, 20 | `watermark_exceeded` |
| cooldown-lost-in-snapshot | 17, 40, 46 | `move_within_cooldown` |
| drain-lost-in-snapshot | 49, 52, 55 | `admission_while_draining` |
| lost-eviction-never-retried | 39, 63, 128 | `move_overdue` |
| leader-keeps-old-capacity | 52, 57, 90 | `overcommit` |

## What the misses lacked

The first run, on seeds 1..1000, detected 20 of 25.

| Missed | Situation that it needs | Fault added |
|---|---|---|
| duplicate-confirm-resumes-task | An old confirm that arrives while the task is suspended | `ENVELOPE_REPLAY` |
| one-witness-renews-lease | A host cut off together with exactly one of three witnesses | `SITE_PAIR_CUT` |
| The three single leadership checks | A deposed leader that still hears other sites and workers | `REPLICATION_CUT`, with and without a pause, which detected none of them |
| worker-grant-without-leadership-check | That leader must also resume with an acknowledgement queued, or Raft's timeout deposes it first, and its worker must not hear the successor | `PAUSE_WITH_NODE_SPLIT`, and a duplicate of the last replication frame |

The single checks for a site grant and for `gone` still survive. Outputs leave in order, and a leader that resumes has a
worker's renewal due, whose own check holds back everything after it. The two `bypasses-output-queue` mutations support
that explanation: the same messages, sent past the queue, are detected. They also skip the wait for a commit, so they
are stronger bugs. `LeadershipTest` covers each single check.

## Real bugs that only directed tests found

- **No bid was ever revised.** The leader's copy of the ledger never advanced its change count, so the bidder saw no
  reason to review a decline or a price. That breaks no promise, so no seed can fail on it.
- **A completed task ran again after a partition**, in 2 of 40 heal times: the origin's retry reached the host before
  the host's report reached the origin. The checker excuses a rerun that soon after a disconnection. The host now
  answers such an announcement with the task's status.

## A wrong guess

The first test of message growth allowed 5% between 30 sites with 6 origins and 120 sites with 24, and failed. Over five
seeds, with three trips and messages counted singly, a request takes 6.57 to 6.94 messages in the first city and 6.96
to 7.13 in the second. The difference follows the declines, 0.16 against 0.23 per request: an origin has more shedding
sites to learn about. The same 6 origins among 120 sites take 6.29 to 6.47. The test now allows no growth for the same
burst. With the reserve price a request takes 4.5 to 4.9 messages, and the scaled burst added 0.15 and 0.39 on two
commits, so the test allows it 0.6. A bound of 8% was tried and failed on the second.

## Release 0.5.0

The fixes made most recorded seeds stale: 45 of the 68 that random seeds now detect needed a search. Two mutations seemed to need a change:

| Mutation | Problem | Change |
|---|---|---|
| `forwarding-ignores-uplink` | Seeds 1..300 missed it | We first replaced it with an easier mutation, which stays as `forwarding-never-tests-uplink`. The search had been too short: the original fails 4 of seeds 1..2000, and is back |
| `recovery-ignores-missing-voters` | A search of some minutes on eight cores found no failing seed | We first left it to `DeadVoterTest`. It is only rare, failing 1 of seeds 1..2000, and is back |

## Release 0.6.0

The state store and six voters made most recorded seeds stale. A seed now costs about 1.2 processor-seconds, so renewing them took 20 minutes on 16 to 32 cores, during which the simulated code could not change.
Four mutations moved from seeds to a directed test, which was seen to fail with each. The first is only rare, so search further and move it back.

| Mutation | Random seeds |
|---|---|
| `worker-ignores-command-order` | 77 and 2266 of 1..2800 fail, where the script needs three |
| `recovery-ignores-missing-voters` | None of 1..400. A later check now blocks the same case, so the mutation was replaced by one of the required count |
| `blob-not-synced`, `periodic-blob-every-minute` | Only a city in an upgrade still uses blobs |

## Running the directed tests

A mutation with `covered-by` was only checked by its author, once: the runner printed "left to" and the test's name, so a test that later stopped
catching it would have gone unnoticed. The runner now starts that class with JUnit's console launcher and the mutated file first on the class path,
and once without it, since a wrong class path would also fail. All 19 were detected, in 5 minutes on four cores with the build.
Maven with a mutated source tree was rejected: it compiles a whole module for each mutation.
