# Checking moves that nobody requested

## The problem

The checker explained every change of site by a request or a fault, and skipped its offload rules at any site with a watermark.
Making room needs no watermark, so two of the first 250 seeds failed with `refused_offload_moved` as soon as it existed. The
cooldown could not be checked at all without telling an automatic move from a requested one.

## Where the cause comes from

| Option | Result |
|---|---|
| Infer it: a move that no request, drain, fault or link change explains is automatic | Not built. Random runs have a fault near most moves, so the cooldown would go unchecked exactly where it breaks. It also cannot attribute a losing bid's hold |
| Record it on each ledger line | Chosen. One key, and the blanket exemption goes away |

The nodes now supply a fact that the checker relies on, so `move_without_cause` compares it with the city and the history. A
`watermark` move that was labelled `offload`, `latency` or `recovery` would still escape the cooldown rule.

Messages cannot be attributed in the same way, since one envelope carries both kinds. The report keeps `messages_per_request` as
defined and prints a second figure beside it.

## What the checker got wrong first

Each was found in the record or the trace of a failing seed, except the first, which a test of the rule found.

| Wrong assumption | Counterexample |
|---|---|
| A release and then a new id for the same task is a change of machine | On an idle site the two lines were 10 s apart, and a return went unchecked. They must be in one log entry |
| A new id on a draining machine is an admission | A leaving task gives its uplink to forwarding under a new id, and a hold taken before the drain is confirmed under one (4 seeds) |
| A move has the cause of its latest commitment | A task that resumes at its source keeps the old commitment, with cause `submission` |
| Each return must fit under the low watermark alone | Returns that start together each free their forwarding uplink (4 of 2,250 seeds) |
| A recall that is `placed` starts an execution | Not if the task is at home already |
| The execution before an outage's end shows whether the task ran | It can have started during the outage, even by the admission in question (3 seeds). The traces show those entries appended while the hold was under 2 s old |

The simulator's quorum monitor also missed a term that began and ended between two of its 50 ms polls, and so dated the end
of a leader's decisions too early (1 of 40,000 seeds). It now also looks at each replication frame.

## What it found in the product

| Found by | Defect |
|---|---|
| `move_within_cooldown`, 2 of 7,250 seeds | A task ran at its new host, the origin never heard of it, and resumed it at the source. The resume started no cooldown, so the task was shed again 130 ms later |
| `move_overdue`, 1 of 40,000 | A draining origin lacked the uplink to forward one task, but found that out only after winning the neighbor's last room. All retries ran in step, so a task that fitted was declined for ever |
| `not_started_without_fault`, 1 of 5,000 | A directory reload starts a new term, and the new term answered an inherited request as not started. This is now a stated limit, and the checker excuses it only for a reload during that request |
| A directed test | A background hold makes its site refuse a later submission. Kept: bids stay binding, and a high watermark prevents it |

In each of the last two runs of 40,000 seeds, one failed with `answer_deadline` (seed 29538 at commit 0701dec).
Duplicates of a stopped leader's heartbeats kept arriving for up to 0.8 s, and each renewed the followers' belief in it. The check
is unchanged. Followers now drop an append request that they have already seen. That redraws the seeds; the failure did not
recur in two runs of 100,000. The first found a recall of a restarting task answered with a stale token. After that fix, the second passed.

`move_overdue` is a liveness check. A site that never sheds breaks no rule of the record, so a random run continues until no task
has started for longer than the cooldown, and then looks for a move that is due and possible.

## The scenarios

Only submissions may occur in `match_night`, yet a run ends 10 s after its last event and the cooldown is 30 s. One short
submission a second keeps it going for 40 s. A tight limit is 90% of the round trip from its origin to the nearest site outside
the district, so it means the same at 12 sites as at 120.

Seed 1, one run each, three processes per site, on one 32-core machine that was fully loaded by other work:

| Shape | Sites | On | Placed | Central reference | Moves | Away at the end | Wait p99 |
|---|---|---|---|---|---|---|---|
| `match_night` | 18 | Real processes | 490 of 490 | 455 | 376 by watermark, 136 returns | 0 | 32 ms |
| `match_night` | 120 | Simulator | 3,040 of 3,040 | 2,855 | 2,545 by watermark, 1,165 returns | 0 | 23 ms |
| `tight_limits` | 18 | Real processes | 450 of 450 | 341 | 97 to make room | 434 | 166 ms |
| `tight_limits` | 120 | Simulator | 2,981 of 3,000 | 2,191 | 752 to make room | 2,912 | 247 ms |

A second real run of each placed the same numbers, with a p99 of 134 and 244 ms. No run had a violation. Shedding keeps up so well that `match_night` hardly negotiates a submission. Eight simulated variants at
18 sites refused nothing either: another seed, bursts of 1 s and 200 ms, 900 and 1,500 requests, scarce uplink, scarce memory,
and site faults.

`stadium` with a high watermark of 0.85 reports a share of 81% although it refuses one request of 450. Its full origins shed
before the burst, so an offload often finds its task away already and brings it home, which the share does not count. That is why
the benchmark shapes set no watermark.

## Restoring an exported city

| Option for a task that runs away from its origin | Result |
|---|---|
| Preload it as its host's own task | Not built. It loses the hosting cap, the forwarding uplink and the return, which all decide refusals |
| Write the ledgers directly | Not built. It needs leases and generations made up outside the protocol, and would not work in `bench` |
| Submit it at its origin, pinned to its host and machine | Chosen |

Policies act while the preload is still being submitted. In the one export measured, 18 of 1,590 tasks therefore started on
another machine of the right site. [The prediction](../docs/simulation.md#planning) was within 1% of the live city's refusals, and
the exported round trips were 0.07 to 0.19 ms above the emulated ones.
