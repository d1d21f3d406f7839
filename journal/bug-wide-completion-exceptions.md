# The checkers excused more than release 0.4.0's

**Found by** models that compared the checkers with those of that release.

**Cause.** The record gained a `completed` line before a slow exit, and every exception that had counted from the exit now counted from that line. Other exceptions had followed a change of the product.

**Fix.** Each narrowed rule has a test that fails with the wider one. The second checker's has none.

| Exception | Now | Test |
|---|---|---|
| A rerun after a completion | Faults must have hit both the first report and that of the exit. The first has 1 s, where a crash 3 s into a slow exit was excused | `SingleOwnerCheckTest` |
| `started: false` for a rerun | From the exit again | `DurabilityCheckTest` |
| A completed task may be pending, and claim a machine | Only if a fault hit its first report | `DueMovesTest` |
| `cancelling`, and then `completed` | Only until the path to the origin has been open for 3 s. A fault at the completion had excused any later cancel. Beside a rerun, from the exit again | `RandomRunExceptionsTest` |
| A shed waits for its model if a machine is missing | The other machines must have been over the high watermark, not only the low one | `PreparedMoveCheckTest` |
| The second checker: a cancel overtakes a `started` event | Not after `cutover`, since a prepared winner starts only after `handed_over` | |

These cannot be narrower:

| Exception | Why |
|---|---|
| An execution whose exit a fault cut short counts as completed | Its origin may know that, and rightly ends the task. Release 0.4.0 did not check such a task's reruns at all |
| `cancelling`, and then `completed`, during a fault | An origin that cannot hear the worker cannot know which came first |
| A cancel overtakes the start after `handed_over` | The origin has ended the task before the report of the start arrives, and no event follows an end |
| A return passes the high watermark in uplink | It needs both amounts until its cutover, and shedding can fill the uplink to the watermark. `PolicyCheckTest` tests both sides |
| No move is due to a site whose lowered total is committed | It would break P1 |
| No move is due whose forwarding passes the high watermark | It would break the promise on watermarks |

**Tests that had never failed.** We undid each of these fixes, and saw its test fail: the kill without a thread hop, the niceness of a task and of its session, one parser at a time, many models on a worker,
the timeout of a stalled log, each rule of `LeaderClock`, U+FFFD, `12.345`, the age in `ServiceBridge`, `task_executions` and three alerts.
The exit beside a stalled write had no test, and now has one in `NodeServerTest`. `RelayedStatusTest` covers two [faults of the relay](bug-state-at-wrong-witness.md), and `RandomRunExceptionsTest` the exceptions for a backoff and for lost state.
