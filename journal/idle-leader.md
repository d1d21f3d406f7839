# Work that follows changes

## Problem

An idle leader took 2.8% of a core with 300 tasks, and 7.7% with 3,000. At full size, one origin's event loop was 44% busy in a second with 52 requests.
Three periodic messages or records grew with the number of tasks.

| Source | Change |
|---|---|
| Each heartbeat of a worker listed all of its executions, twice a second | It lists the changes, with a digest of the rest |
| Each renewal of a site lease listed all of the host's tasks for that origin, once a second | The same |
| Each task's running time is stored every 7 s, at its host and at its origin | Unchanged. It is most of what remains |

The renewals explain the busy origin. Each status was parsed, validated, looked up and passed through the reconciler, for about 25 µs with C1. By the end of `stadium-x10`,
the busiest origin has over 6,000 tasks elsewhere, and a task that loads or prepares sends further statuses. We did not repeat that run to confirm it.

## The digest of a renewal

Repeated statuses also repaired things: a lost status or release, readiness that the origin had withdrawn, and a new leader's memory.

| Option | Verdict |
|---|---|
| Number the lists, and acknowledge each | It shows that a list arrived, but not that the origin's rows still agree. Each rule that changes a row would have to invalidate it |
| Packed ids in place of statuses | No resynchronization, but bytes for each task remain, and an unknown id still needs a second exchange |
| **The origin computes the digest from its own rows** | Chosen. Any disagreement shows, whatever its cause, and costs one whole list, a round trip later |

A host omits a status only after a grant that says that the origin agreed. A leader of 0.5.0 never says so, and neither does a new leader before its first whole list.
Both sides still visit each task once a second, but only to add a hash. A status with a failure, an error or an inline state is never omitted.

We first took a task as unchanged if its worker's status was the same object. That saved little, since a heartbeat also lists some unchanged executions in turn.

## Result

The whole process of an idle leader, in % of a core over 7 s, in the [runs of one origin](one-limiter.md#one-origin-at-once). Its worker also runs a third of the site's tasks.

| | 0.5.0 | Now | Target |
|---|---|---|---|
| 8,000 tasks at the origin | 9.0, 6.4, 7.9 | 7.0, 7.6, 6.6 | 3 |
| After it has shed them: 5,060 to 6,952 elsewhere then, 6,512 to 7,260 now | 9.9, 8.0, 8.9 | 6.4, 6.9, 5.9 | 3 |

**The target is missed, and the first row shows no gain beyond the noise.** These figures begin 3 s after a load and include the compiler's threads, so they may be too high. The two digests were not measured apart.
In a profile of the first row with C1, the event loop spent about a third on the running times, a fifth on its worker's tick over all executions, and an eighth on the workers' leases, whose renewal visits each task.
The next step is one running-time record for each machine, in place of one for each task.
