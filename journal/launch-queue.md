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

## A shed of commands

With the queue, the shed killed nothing. But all 600 commands stopped at once, and then waited for their launch.

A request has its answer within 2 s, and a winner launches only so many commands in that time. Each further one is refused, or stopped and waiting, or still working at its source.
So a short gap needs the answer `preparing`, which commands never had.

| Option | Result |
|---|---|
| Stop at once, and wait in the queue | Gap p99 6.9 s |
| Prepare every command, as a server's task | Not built. It needs no count, but each single move would answer `started: false` and take another round trip and commit, and the outside checker would lose a rule |
| **Prepare a command only if its machine has more tasks that are not ready than it launches at once** | Chosen. A single move keeps its quick path |

The preparation is the sandbox, without its command. It waits in the launch queue below every start, so the commands' own loads pace the stops too.
The start takes that sandbox if its configuration and its watchdog are unchanged, and otherwise builds another, as for a command with `{fencing_token}`.

`tools/promise-check` accepts `preparing` for a command only where the record shows such a queue at its winner. Its damage `prepare_single_commands` shows that it still rejects any other.
A script that waits for `ready` must also wait for the stop, or it counts the tasks that still work at their source.

On a busy host the shed then still took 8 s, with the cores half idle. The first guess was that two permits are too few for launches that wait for the kernel. The cause was the best fit, which gave 470 of the 600 to one machine.
A machine's launch queue now counts in its wait, as a queue of restores does, at an assumed 100 ms for a launch. No bid or deadline counts it.

`tools/measure/time-launches`: 600 commands, six nodes with C1 and two permits each, on 7 cores of an otherwise idle AMD EPYC virtual machine. Old and new alternated, three runs of two sheds each.

| | Gap p50, ms | Gap p99, ms | All moved, s | Cores busy |
|---|---|---|---|---|
| The queue alone | 1,321 to 1,654 | 2,846 to 4,059 | 3.3 to 4.9 | 45 to 60% |
| With the preparation and the spreading | 29 to 41 | 75 to 136 | 2.7 to 4.1 | 83 to 88% |

No other task stopped. Each change by itself was timed only on 8 cores of a saturated host, in one run of three sheds. The preparation gave a p99 of 62 to 197 ms, in 7.7 to 9.3 s. With the spreading it was 130 to 205 ms, in 4.9 to 8.8 s.
So on such a host the shed misses 5 s. A first shed under a profiler, on 4 cores, had a p99 of 1,077 ms.

A cutover's deadline does not know the queue. So in a shed that its winners cannot launch within 9 s, the rest still stop and wait.

## Readiness at another site

A command that reports `ready` 0.3 s after its start was shown so after 640 to 758 ms at another site, since a guest's first readiness waited for the next lease renewal. That saves a message for each move.
A command's is now sent at once: its launch costs a hundred times that message, and the launch queue bounds their rate. Servers' and simulated tasks keep the rule, so their bursts have no further message.

In the same runs, 10 ms from the origin, the median fell from 661 to 762 ms to 8 or 9 ms, and the slowest of 30 took 12 ms. At the origin itself it is 3 ms.
