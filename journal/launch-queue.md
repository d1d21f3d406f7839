# Bursts of launches, loads and stops

## The problems

| Load | Release 0.5.0 |
|---|---|
| A shed of 600 one-task commands, 6 nodes on 7 cores | Every start had a thread at once. They starved the leases, so all tasks were killed and launched again: gaps of 17 to 67 s, and 30 of 30 unmoved tasks killed |
| 40 commands that load from one disk, 1.5 s each alone, with a startup timeout of 10 s | Each attempt timed out like the last. 1 was ready after 120 s |
| 150 stops at a server that takes 0.1 s for each | Each stop's timeout ran while it waited for the others. The server was killed: 50 final states lost, 10 other tasks restarted |

## Launches

`LaunchQueue` has one permit for each processor. A waiting start has no thread and no process, and waits by priority.

How long a process keeps its permit was the hard choice, because a task that is not ready may be loading, or may be waiting for a camera that is offline. The first three options were rejected by reasoning, and not built.

| Option | Result |
|---|---|
| Until it is ready | As many offline cameras as processors block the node for `startup_timeout_s`, by default 10 minutes |
| A window of half the timeout over the measured load time | It stays at 1 for a load that takes over half of its timeout and competes for nothing: 40 loads of 20 s take 800 s instead of 20 |
| Halve a window at each timeout | Two offline cameras reduce it to 1, and then occupy it |
| **Until it is ready, or idle for 100 ms, and at most 10 s** | Chosen. Idle means no processor time, and no process that is runnable or in a disk wait |

## Loads that compete for something unseen

A load from a network file system or a registry looks idle, so the permits do not bound it. Once a load times out, the others of its model get the timeout times their number, which is enough to load in turn.
So one failure is reported on time, and no later attempt is wasted. Always dividing the time would need no failure, but would report the first of 100 tasks that never get ready after 100 timeouts.

The cost: if n tasks of a model hang together on one node, all but the first fail up to n times later.

## Stops at a server

A task's wait now begins again with each answer to another task (`AnswerTimer`). That covers `prepare` and `start` too.
Counting only earlier requests would fail for a server whose threads take a lock in any order. Counting all would never kill a busy server that ignores one stop.
So those count that were made before the task's first timeout.

## The shed, and its next step

With the queue, the shed kills nothing. But all 600 commands stop at once, and then wait for their launch.

| 600 commands, 6 nodes on 8 cores, two launches at a time on each | Gap p50; p99, ms | All moved |
|---|---|---|
| The queue, one run | 3,125; 6,901 | About 8 s |
| A prototype that waits before the stop, three runs | 30; 92, and 23; 68, and 31; 118 | About 8, 6.3 and 7.0 s |

Other tests used the host's other cores. `cluster up` gives each JVM two processors, and so two permits. That probably sets the total of about 95 moves a second, since the cores were half idle.

The prototype is not merged. It changes an answer that `tools/promise-check` requires: a move of a one-task command can then be `preparing` without a slow stop. It has three parts:

1. `ProcessExecutor.prepare` returns a preparation for a command too. That waits in the launch queue, below the priority of every start, and builds the sandbox without releasing its command.
2. The start takes that sandbox if its `TaskConfig` and its watchdog are unchanged, and otherwise builds another, as for a command with `{fencing_token}`. A failed build is no failure of the preparation.
3. A worker reports its number of permits. `RestoreQueues.estimateReadiness` requires a preparation only if the machine has more tasks that are not ready than that, so a single move keeps its quick path.

The checker must then accept `preparing` where the record shows as many other tasks on the winner's machine that were not ready. A script that waits for `ready` must also wait for the stop, or it counts the tasks that still work at their source.

## Readiness at another site

A command that reports `ready` 0.3 s after its start is shown so after 4 to 9 ms at its origin, and after 640 to 758 ms from a site 4 ms away (ten tasks each, on a busy host). The aim is one round trip.

`StatusReporter.isUrgent` leaves a guest's first readiness to the next lease renewal, which saves a message for each task. The next step is to send it at once from a machine that runs processes,
where a launch costs far more than that message. It has not been tried.
