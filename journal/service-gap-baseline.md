# Measuring the service gap, and its baseline

## The problem

Release 0.3.0 published an interruption of 32 ms: the time from a task's stop to its next start. A started task still has to load its model,
and a chat has to prefill its transcript. The record had no event for that, and a run ended 10 s after its last event, long before a chat had loaded.

## Baseline

The code of 59879384 with the recording of 48216fa5, the model store that the model events come from, and one change: a simulated chat is ready only after its prefill. Load
and prefill times are unchanged. `simulate --idle-s 120` on the cities of 0.3.0's figures (`docs/performance.md` at 59879384), one process per machine, seeds 1, 2 and 3. Times are in ms.

| | Samples | `stadium` | Samples | `herding` |
|---|---|---|---|---|
| Interruption p99 | | 25; 25; 25 | | 37; 37; 38 |
| Service gap p99, cameras | 1,234 | 3,134; 3,133; 3,129 | 1,280 | 3,138; 3,137; 3,141 |
| Service gap p99, chats | 475 | 85,522; 85,498; 85,476 | 504 | 84,911; 84,904; 84,900 |
| Forced cutovers | 1,709 | 1,602; 1,595; 1,598 | 1,784 | 1,712; 1,703; 1,702 |
| Source release p99 | 1,709 | 104; 104; 96 | 1,784 | 146; 147; 150 |
| Time to ready p95, submissions | 1,291 | 42,158; 42,121; 42,123 | 1,216 | 42,209; 42,213; 42,151 |
| Time to ready p95, camera offloads | 1,234 | 3,132; 3,134; 3,129 | 1,280 | 3,154; 3,148; 3,151 |
| Warm placements | 3,000 | 6.5%; 6.4%; 7.2% | 3,000 | 5.0%; 5.6%; 5.3% |
| Wait p99 | 3,000 | 96; 97; 95 | 3,000 | 139; 144; 146 |

Every run placed 100% with no violation. A placement was warm only where another task on the winner's machine used the same model.
The recording changes no decision: without `--idle-s`, seed 1 gives the same printed waits and interruptions as 59879384 itself, in both cities.

e02d7df moved tasks the same way. It was read, not run: its `MoveCoordinator.handOver` suspends the source as soon as a winner holds capacity, its core has no
preparation, its `SimulatedExecutor` loads a model at the start and drops it with its last task, and its `WorkProfile` is the same file.

## Decisions

**The idle time is part of the measurement.** A gap needs a source that was ready. Without `--idle-s`, `stadium` has 1,143 samples instead of 1,709, none of them a chat,
and `herding` has none at all. So the report gives each count.

**A run lasts until its tasks are ready.** The driver polls the origins' task listings once a second, from 10 s after the last event. That works alike for the simulator, one host and
many. Reading the execution files would work only on one host, and a fixed wait would have to be as long as the slowest model. The cost: a run of `stadium` with `--idle-s 120`
took 128 and 149 s to simulate on two cores of a busy machine, and wrote 194 MB of execution lines. `--ready-timeout-s 0` is for runs that need only the wait.
A longer run would have given a lost task more time, so `task_lost` is also checked at the old end.

**A forced cutover is inferred.** The record shows no preparation, so a gap counts as forced if its next execution is not ready within 200 ms of its start. The checker thus does not depend on what the protocol says about itself.

**The release rule allows 11 s.** That is the cutover deadline of 9 s, plus the 2 s that a whole request may take. The target of 10 s is a p99, and the rule is about every move.

**Memory is checked in file order, when a load begins or a task becomes ready.** One process has all of a machine's memory, so no clocks are compared. A start is not checked, since it may wait for an unload.
A model counts only while no ready task uses it, because a task's memory includes its model. That undercounts declared `weights_mib`, which the record does not show.

**The metrics come from the origin's records.** The origin's leader sees the stop's report, the release and the readiness on one clock. Each is late by one way. A worker's own figures would need two clocks.
