# What a launch costs

A start took 60 ms of processor time, and 76 to 124 ms inside a busy city. The limit is the command's own `exec`, 1 ms, plus its namespaces and mounts.

## Method

One node starts 200 commands of `sh -c 'echo edgebid:ready; read a; exec sleep 600'` at once, three times over, as root with C1 only. The figure is the busy time of its 4 cores for each start, in the third round.
The command's two programs are 2 ms of it. Other work used the host's other 28 cores, and equal runs differ by up to a third.

| | ms for each start | Of that, the node's JVM |
|---|---|---|
| bubblewrap and 15 programs, with the launch queue | 63, 68 | 21, 24 |
| The watchdog builds the sandbox | 29, 28 | 17, 12 |
| Also no read of the TCP table for a task without a socket, and each installation resolved once | 23 | 9 |

The first round, in which both JVMs still compile, costs 10 ms more.

## Where the time went

On this virtual machine each `exec` costs 1.0 to 1.3 ms, `setpriv` 2.7, and bubblewrap 3.8 with one mount and 10 with 26, since it parses the mount table for each.

| Option | Result |
|---|---|
| A template of the read-only mounts, and a second bubblewrap for each task | Not built: 20 ms without the node's share, by those figures, and a cache that must notice every replaced file |
| The node's own threads make the mount calls | Only for root. A process with threads cannot enter a user namespace |
| A further resident JVM | Not built: 50 MiB more for each node, and a second start after each kill by the timer |
| A launcher in C | Not built: a compiler and a binary for each architecture |
| **Threads of the watchdog's JVM make the calls** | Chosen. It starts in the user namespace, and lives exactly as long as the tasks' namespace |

For each sandbox a thread spawns `unshare`, since only a process inside a PID namespace can mount its `/proc`. It enters those namespaces, copies each mount with `open_tree`, pivots, attaches them, gives up its privileges and spawns the command.
Four programs remain beside `unshare`: `env` and `cat` as the first process, and `sh` and `env` before the command, to raise `oom_score_adj` before it can fork.

## What stands between this and 15 ms

`tools/measure/time-launches` counts the busy time of 7 cores while 600 commands start on three nodes, without the protocol's threads, which take 3 to 4.5 ms more. On an otherwise idle machine, in three runs each:

| ms for each start | First 600 | Next 600 |
|---|---|---|
| Mostly on one node, two at a time | 16.9 to 20.5 | 16.8 to 19.3 |
| Spread over three nodes, six at a time | 21.4 to 23.9 | 14.7 to 20.2 |

Three nodes compile the path instead of one, and they share one kernel's locks. On a saturated host the figure is 33 to 36 ms. `perf` divided a start and its stop there as follows:

| | ms |
|---|---|
| The command's own `sh` and `sleep` | 3.3 |
| Five programs around it | 8.7 |
| The watchdog's thread: `pivot_root`, which visits every thread of the host | 2.4 |
| Its other mount calls, and waiting for the kernel's one lock of all mounts | 7.7 |
| The node's threads for the task: 3.7 to resolve the paths of the plan, and the rest for four threads, pipes, `/proc` and the stop | 11.7 |

No small change removes much of it. The next step is a template mount namespace for each plan, which a sandbox copies: that would drop the plan, `pivot_root` and most mounts, about a third of the total.
It needs no watch on replaced files if a start uses only a template that was built after that start was requested, as all starts of one burst can. Mounts below a private directory would still be made for each sandbox. It was not built.

## What it changes for the sandbox and the timer

- The timer's chain is the same. The main thread sets it and is the parent of the node's namespace, so no launch can delay either. A failure of the server ends the watchdog, and so all tasks.
- The first process no longer runs a script at the task's niceness. It is `cat` at the node's, which the task cannot trace, and so carries out a kill sooner.
- A stop no longer needs to pause that process, since the command is not its child. The node, and not the kernel, now ends the descendants of a command that has exited. The lease still covers them.
- Without root, tasks share the watchdog's user namespace and have no capability in it. Each had one of its own. Their mount, PID and IPC namespaces separate them, as they do under root.
- Hosts no longer need bubblewrap.

## The kernel's table of sockets

When a task turned ready, the node read `/proc/net/tcp` to see its listener. The kernel then scans its hash table for the first connection, which took 3 ms on a host of 128 GiB, under the lock of all output parsers.
A task that has a socket still pays that. `sock_diag` would avoid it, but needs a kernel module.

## A deadline that waits for the exit

The node removes a task from the timer once the kernel has accepted the SIGKILL of its first process, and not once that process is gone. The timer could only send the same signal, and a process that takes over 250 ms to release its memory would have the timer kill all other tasks of the node.
