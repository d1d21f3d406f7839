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
