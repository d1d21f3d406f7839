# Seeded bugs

Passing seeds are evidence only if a wrong protocol fails them. `tools/seeded-bugs` measures that.

## Method

Each bug in `tools/seeded-bugs.txt` is one search and replace. The runner compiles the mutated file alone, puts it ahead
of the jars, and runs `simulate --random` until a seed fails that passes without the mutation. Switches in production
code were rejected because they would ship the bugs, and patch files because any nearby edit breaks them.
`SeededBugsTest` fails when a mutation no longer applies.

## Results

Each cell has the first seed to fail and its first violation. Seeds run in parallel, so a lower one may fail too, and
any change to the protocol or the faults gives a seed another meaning.

| Mutation | First run, seeds 1..1000 | With the added faults, seeds 1..2000 |
|---|---|---|
| send-before-commit | 2: `execution_without_commitment` | 2: `execution_without_commitment` |
| missing-fsync | 11: `exception` | 2: `exception` |
| restarted-voter-keeps-identity | 27: `run_after_completion` | 208: `site_recovery` |
| recovery-ignores-missing-voters | 335: `ledger_divergence` | 1873: `execution_without_commitment` |
| no-leadership-check | 335: `run_after_completion` | 1518: `refused_offload_moved` |
| worker-grant-without-leadership-check | 258: `admission_before_expiry` (false alarm) | **missed** |
| site-grant-without-leadership-check | **missed** | **missed** |
| gone-without-leadership-check | **missed** | **missed** |
| admission-ignores-holds | 6: `overcommit` | 4: `overcommit` |
| forwarding-ignores-uplink | 7: `overcommit` | 7: `overcommit` |
| capacity-freed-before-worker-stops | 2: `execution_without_commitment` | 4: `run_after_cancellation` |
| holds-never-expire | 2: `hold_overdue` | 2: `hold_overdue` |
| placement-without-suspension | 2: `overlapping_executions` | 2: `overlapping_executions` |
| resume-without-new-epoch | 3: `capacity_leak` | **hangs the simulator** |
| duplicate-confirm-resumes-task | **missed** | 19: `fencing_token_order` |
| outcome-not-stored | 2: `idempotency` | 2: `idempotency` |
| no-drift-allowance | 376: `overlapping_executions` | 982: `overlapping_executions` |
| witness-grants-after-revocation | 216: `execution_without_commitment` | 15: `overlapping_executions` |
| no-wait-for-origin-grants | 53: `overlapping_executions` | 27: `overlapping_executions` |
| no-wait-for-witness-grants | 392: `execution_without_commitment` | 15: `overlapping_executions` |
| one-witness-renews-lease | **missed** | 27: `overlapping_executions` |
| new-leader-ignores-earlier-grants | 3: `execution_without_commitment` | 17: `execution_without_commitment` |
| worker-ignores-command-order | 493: `fencing_token_order` | 18: `fencing_token_order` |
| worker-ignores-worker-lease | 14: `execution_without_commitment` | 14: `execution_without_commitment` |
| worker-ignores-site-lease | 40: `execution_without_commitment` | 15: `overlapping_executions` |

The first run detected 20 of 25. It reported 21, but the record of seed 258 shows a hold that was appended during a
quorum outage and applied after it, which has nothing to do with worker leases. A mutation shifts every later random
draw, so a passing control run does not prove that the mutation caused the violation. The two `run_after_completion`
results of that run were not traced. The `missing-fsync` exception is a node refusing its corrupt log.

## What the misses lacked

| Missed | Situation that it needs | Fault added | Directed test that fails under the mutation |
|---|---|---|---|
| The three single leadership checks | A deposed leader that still hears other sites and workers, but not its voters | `REPLICATION_CUT`, `PAUSE_WITH_REPLICATION_CUT` | `LeadershipTest` |
| duplicate-confirm-resumes-task | An old confirm that arrives while the task is suspended | `ENVELOPE_REPLAY` | `HandoverTest` |
| one-witness-renews-lease | A host cut off together with exactly one of three witnesses | `SITE_PAIR_CUT` | `SiteLeaseTest` |

With these faults the second run reported 21 of 25. What remains:

- The three single leadership checks are still missed. A likely cause, not measured: another check in the same or an
  earlier output delays the message anyway.
- resume-without-new-epoch loops forever on local messages in `SiteController.endTransaction`. Virtual time stops, so
  no seed reports it; the runner has a timeout for that.
- The violations of seeds 208, 1518 and 1873 were not traced to their mutations.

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
burst, and one message for the scaled one.
