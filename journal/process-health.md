# Process health

A process that got SIGSTOP, closed its port or hung while loading stayed `running`, and often `ready`, for good. A hung
one even completed. But the documented protocol let a healthy process report nothing and never open its port, so no
default may kill on silence.

## Evidence that needs no cooperation

| Option | Result |
|---|---|
| Connect to the port | Disturbs the process: a server for one stream would take the probe for its client. Offered only as a setting |
| **Read `/proc/net/tcp`** | Chosen. One read serves all tasks, and ends at the first socket that does not listen. Connections are read only while a port is missing |
| Walk `/proc/PID/task/*/children` | Jetson kernels lack it, and it takes a read per thread. Not built |
| Read every process of the host | The cost depends on other programs, and repeats for each node on a host. Not built |
| **List the task's own `/proc`**, through `/proc/INIT/root` | Chosen: exactly its processes, orphans included |

With 500 ready processes, the monitor's thread used 41, 42 and 58 ms of processor time a second (three periods of 5 s,
32 cores, load average 34 from other work). The event loop reads only volatile fields.

A stopped process is not proof of a stopped task, since a task may pause a helper. So a later report keeps it ready, and it
fails only when every process is stopped or sleeps in `do_wait`, with no processor time for 10 s. A closed port never
fails a task: the process may have needed it only for its setup.

The first version cleared `ready` for any stopped process while the task was silent, and for any closed port. On a real
city that left three healthy tasks not ready for good: two that pause a child and never report, and one that closes its
listener and reports checkpoints. A stopped process now counts only if it is the command, if its ancestors wait for it and it alone
among its siblings has the task's input, or if periodic reports ended with it. The input alone was not enough: a shell's
background job can be stopped before it has redirected it. This misses a stopped process that never reported periodically
and has a parent such as `timeout`, which does not sleep in `do_wait`.

A port also counts only if one of the task's processes has the socket. Nodes on one host share their range, so another
node's task can use and close the port of a task that never listens.

## Loading time

Until `edgebid:ready` arrives, a slow load looks like a command that never prints it. Never counting that time would keep
the second kind from completing, and always counting it was the bug. The time is now provisional and is dropped at
`ready`. It is not counted at all if `startup_timeout_s`, or an earlier execution on the node, shows that the model reports.
One case remains: a model without the setting that hangs on a node where it has never been ready still completes.

Dropping time would have moved `elapsed_ms` backward, and checkpoints are ordered by it: newer states would have been
ignored until it caught up. The reported value therefore never falls, and gains 1 ms with each new state.

## Explicit readiness

Provisional time was a guess, and wrong in the default case: a task of 2 s with a 3 s load completed without working, on every node
where its model had never been ready. The reverse held too: `llama-server` never prints a report, so it served without being `ready`.
A model now has `readiness`, and a command that never reports fails after 600 s with an error that names the setting. The provisional time, the memory of
which models report, and the estimate of a process's reporting period are gone. A stopped helper is now found only by `heartbeat_timeout_s`.
The stopped command and the closed port remain: they only clear `ready`, and any later report overrules them.

Each new state still gains 1 ms, now always: a final checkpoint can follow a periodic one within the same millisecond of running time.

The section of the manual went from 421 words to 319. The code went only from 571 lines to 566, since a timeout for the whole probe and the clock below were added.

## The node's own trouble

| Trouble | How its test failed before | Now |
|---|---|---|
| The node pauses for 1.8 s, twice | Two restarts for `heartbeat_timeout_s`. The first version of the test passed: the reader usually wins the race with the check, unless the task has filled its pipe | Timeouts run on `ActiveClock`, which skips a gap of over 200 ms between the worker's steps. Restarting the timeouts after a pause was rejected: a collection every few seconds would hide a hang for good |
| `host` does not resolve | The task could not bind, and never became ready | Processes and probes get the last known address, or the wildcard. Always using the wildcard is simpler, but would open tasks on every interface, and close them on a network with only IPv6 |
| A response trickles | A probe with a timeout of 0.5 s was still open after 10 s | The request runs on a virtual thread, which an interrupt ends |
| Nobody reads standard error | Tasks blocked before their report | `LogBuffer` replaces `System.err`, so it also covers the JDK's warnings. Logback's `AsyncAppender` counts no drops, and bounds events, not bytes |

## What else was found

- Giving the simulated executor the real slot allocator failed several of the suite's random seeds (126, 208, 221 and 235
  among them): restarts found too few free slots, for good. Those runs can lower a machine's slots below their use, which
  is the likely cause, and a real process would have failed in the same way.
- The kernel names an OOM victim only in its log, which needs privileges, and a cgroup per task needs delegation. The node
  compares `oom_kill` in `/proc/vmstat` instead, so the message says only that a kill preceded the exit.
