# The process executor

A simulated task stops with its JVM. A real process does not: it must be dead, with its descendants, before the grantor
of its lease starts it elsewhere, even if nothing on its machine that could kill it is running.

## Killing at the end of a lease

| Option | Result |
|---|---|
| The node kills the process | Fails when the node is paused. Not built |
| A supervisor process kills it | Fails when the supervisor is paused or killed too. Not built |
| `alarm` in the supervisor | Tried: a stopped process was still alive 2 s after its alarm. Only SIGKILL acts on a stopped process |
| A SIGKILL timer in the task | `execve` deletes POSIX timers, so every task would have to cooperate. Not built |
| A SIGKILL timer in the first process of a PID namespace | Tried: it survived. The kernel drops that process's unhandled signals unless they come from outside |
| `cgroup.kill` | Needs a running process to write it, and a delegated cgroup. Not built |
| A SIGKILL timer in the node | Every long pause would become a voter restart. Not built |
| **A SIGKILL timer in the parent of a PID namespace, with parent death signals** | Chosen: the kernel does every step |

```
node ─┬─ watchdog (timer) ── unshare ── cat             first process of the node's namespace
      └─ nsenter ── unshare ── timeout ── command       one nested namespace per execution
```

**One watchdog per node.** It is a JVM of 56 MiB, against 5 MiB for the three wrappers of a task. Sharing it also closes
a race: a parent death signal is lost if the parent dies before it is set, so the watchdog proves its chain once, by an
echo through `cat`, and tasks only join that namespace, which fails once it is dead. The price is shared fate: when a
paused node's earliest lease ends, all of its tasks die. A running node avoids that by killing the affected task first.
In a partition, a hosted task was killed while the host's own task on the same machine kept running.

**`timeout 0` as each task's first process.** The first draft made the command itself the first process. Its descendants
would then die only after it had released its memory and devices, and it would ignore an unhandled SIGTERM. `timeout`
does not reap orphans, so they stay zombies until the task ends. Bubblewrap would, but
unlike util-linux and coreutils it is not on every host.

Time from the event, with `examples/counter` on 6 nodes, as an unprivileged user, on one host with 32 cores and a load
average near 300 from other work:

| Event | Process dead, ms | Next result at the consumer, ms |
|---|---|---|
| Offload | | 108, 187, 204, 136, 176 |
| SIGTERM to the node | 40, 32, 22 | 134, 164, 135 |
| SIGKILL to the node | 20, 25, 86 | 2,984, 3,135, 3,544 |
| SIGSTOP to the node | 2,274, 2,527, 2,550 | 3,554, 3,549, 2,871 |
| SIGSTOP to the node, the watchdog and every wrapper | 2,407, 2,492, 2,353 | 2,781, 2,904, 3,291 |

The consumer rejected no result. SIGTERM differs from SIGKILL because the worker gives up its lease.

A shell has since replaced `timeout`, and the mounts and failure handling have changed: see [task isolation](task-isolation.md) and [process health](process-health.md).

## Other decisions

- **The node chooses the port.** An answer is due in 2 s and a model can take 25 s to load, so the endpoint cannot wait for the process.
- **Completion is a report, not exit status 0.** A process that exits cleanly on a stray SIGTERM would otherwise end its task for good.
- **A failed command restarts where it is.** Its parameters or checkpoint would probably fail anywhere, and renegotiating would spend the city's holds on it.
- **Request text travels on standard input.** An id can contain NUL, which arguments and variables cannot.
- **Checkpoints have at most 4 KiB.** An envelope has up to 512 messages and a frame 4 MiB. They go into the ledger, since the leader's memory is lost exactly when the task ran on the leader's machine.
- **A move between machines uses an ordinary hold.** A failover then needs no recovery code: the hold expires, and the drain tries again.
- **The node's secrets are hidden by directory.** The first version only documented that tasks could read them. A mount over one file would vanish when a rotation replaces the file, so the watchdog mounts an empty file system over each directory, and the task's nested user namespace locks those mounts.
- **An origin that runs processes marks its tasks.** Otherwise a machine left without an executor would win them and only simulate them.

## What slow stops found

One of 8,000 random seeds answered `started: false` with no fault. Its source stopped 1.18 s after the request, and the
host, in a new term, could not use the confirm's lease. It had a new lease within milliseconds but waited for a 200 ms
retry. A grant now starts the waiting tasks, and 7,000 seeds, that one included, pass.
