# The last failing seeds

Release 0.3.0 failed 5 of 100,000 seeds, each for another reason. A change to the protocol gives every seed another schedule, so fixing those five
proves little: the rate of each kind must fall. We therefore ran about 180,000 seeds of that code, and traced one or two of each kind.

| Kind | Seeds | Cause | Change |
|---|---|---|---|
| `task_stuck` | 89880 | **Product.** A shed to a bad machine that the task had not tried reset its count of failed moves. Its penalty never doubled, and it was pulled back to bad hardware every few minutes | The count survives |
| `unknown` with a quorum | 42714 | **Product.** The leader's disk stalled for 1.1 s in the sync of an answer that both followers had. An earlier stall had raised the followers' timeout to 300 ms | See below |
| `move_dropped` | 65143, 158000 | Checker. A later shed that was answered `unknown` had replaced the move, and such a shed lists no tasks | It counts as a later request |
| `move_dropped` | 67218 | Checker. The origin had no forwarding uplink for 20 s. The move then began, and its stop outlasted the run | A move that is within its deadline is in progress |
| Lost state | 66834 | Checker. SIGTERMs had cost the site its quorum, so no second disk could take the last state | An observed quorum outage is a fault, whatever caused it |
| `refused_offload_moved` | 140474, 213297 | Checker. An automatic move had been prepared before its source restarted | Its commitment counts for as long as it lasts |
| `task_view` | 120052, 175664 | Checker. The API allows `cancelling` to end as `completed`, but the rule demanded that the needless rerun had started | A reservation of the rerun is enough |

## The release candidate

Commit 379eab59 failed 2 of seeds 1 to 100,000. We suspected the changes to late completions, penalties and snapshots, but both were errors of the checker.

| Kind | Seed | Cause | Change |
|---|---|---|---|
| `task_lost` | 95440 | A run with slow stops is checked once before it has settled, and that instant fell into the handover of a return. The source was suspended at 38.849 s, the check ran at 39.429 s, and the target started at 39.660 s. In between, a checkpoint of 1 MiB was sent at its rate limit of 10 Mbit/s | That check accepts the task only if the later record shows an automatic move whose target started within 3 s of the suspension |
| `move_without_cause` | 58505 | An offload's target machine was drained and undrained before the task started there. The host committed capacity on another machine and released it unused. The checker took the cause of that last commitment for the cause of the move | The commitment under which the task starts decides. The old rule could also hide a wrong cause |

The first change is a new exception. No protocol avoids it: a task with one owner runs nowhere while its last state is in transit, and a policy may
move it at any time. The checks after settling have no such exception. Omitting `task_lost` from the early check, like `capacity_leak`, would have been
simpler, but would have given every lost task until the end of settling to restart.

Neither change alters a run's schedule. Both seeds and seeds 1 to 2,000 pass; the 100,000 were not run again.

## Release 0.5.0

Seed 1038776 failed with `task_lost` at commit 9258fc0b. It has the cause of seed 95440 above: the check fell into the 0.8 s handover of a return, which then completed.
A run without slow stops is also checked before it has settled, and that check lacked the exception. It now has the same one. The check after settling still has none.

Seeds 1000001 to 1100000 ran once, spread over several commits of that release. The last 20,500 ran on 5361e41f, and none of them failed.
