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
