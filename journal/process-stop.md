# Stopping a task's processes

Only the command got SIGTERM. With `sh -c 'python task.py; exit $?'` the shell died, the namespace's first process exited with it, and
the kernel killed Python before its last checkpoint, with no `checkpoint_error`. A process that needed over 500 ms was killed too.

## Who gets the signal

`ProcessStopTest` has ten shapes. On 0.2.0, seven ended with the periodic checkpoint and not the final one: a 3 s stop, a wrapper, nested
wrappers, a restart loop, a pipeline, a daemon, and a shell that traps the signal without forwarding it.

| Option | Result |
|---|---|
| Every process at once, as systemd does | Not built. It breaks programs that work today: a forwarding wrapper's child gets two signals, which many servers take for "exit now", and a helper dies while its parent still needs it for the checkpoint |
| The command, then each orphan | Keeps those. Misses the child of a parent that traps the signal and waits |
| **The same, and all others after half of the timeout** | Chosen. With the default of 10 s, such a child still has 5 s, and so has a parent with its helper |

Two details. `tee` at the end of a pipeline is an orphan too, and must outlive the writer, so a process with no handler that reads one of
the task's own pipes is left to its input. And the command has its own session, since `trap 'kill 0' TERM` would otherwise reach the wrappers outside the namespace.

The first process must outlive the command during a stop, but not after a crash. A trap in its script would race with its fork and lose the exit status.
The node sends it SIGSTOP, and SIGCONT once only zombies remain. The lease's kernel timer is untouched, so a lease that ends during a long stop still kills the task.

## Large checkpoints

They stay on standard input and output. A file would need a shared path and a second protocol, and no environment string was ever involved.
One thread wrote the input and then read the reports, so with 1 MiB a command that ignores its input was never seen to become ready; the input now has its own thread.
Lines are read as bytes, because decoding replaced invalid UTF-8 silently.

## The inference of pipes is deleted

Six fixes had taught the stop to find a pipeline's filters in `/proc/PID/fd`, and each left a shape that lost its final state without an error: a filter with a handler, a wrapped reader,
a wrapper with a `trap`, and any pipeline under a root that lacks `CAP_SYS_PTRACE`. `task > log & tail -f log` has no pipe at all. [No rule can tell them apart](bug-stop-completes-pipe-reader.md).

So the order of signals is now only a best effort, and correctness rests on what the node knows: whether the command was one process, and what the task has said.

| Option for "the last checkpoint is the final one" | Result |
|---|---|
| A checkpoint arrived after the stop began | A periodic one can still be in a filter's buffer |
| The other processes are shells that wait for one child | Another guess from `/proc`, whose answer varies between two stops of one command |
| **The command was one process, or the task reported `edgebid:stopped`** | Chosen. Anything else is a `checkpoint_error` |

The cost is a false error for a wrapper script whose task does not yet report `edgebid:stopped`. Its state still arrives. A command that has never reported anything is exempt, since stock programs have no state and cannot acknowledge.

One rule of order remains, from the signal masks alone: an orphan without a handler or a child gets SIGTERM last. It keeps `task | tee`, and now also `producer | (task; exit)`.
A reader that is its writer's parent, as in `task > f & exec cat f`, used to keep the state and now loses it with an error. On the [control socket](../docs/control-socket.md) the stop is a message that precedes every signal, so each of these shapes keeps its state.

A completion after SIGTERM counts only from one process. Before a stop, one from a command that the last health check did not see as one process waits up to 1 s for the command's exit status, and is dropped if that is not 0.
Applying that to every command would fail a finished task whose driver crashes at exit, for ever.
