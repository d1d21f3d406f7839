# Logs, and limits of memory

## Logs

| Where the output lives | Result |
|---|---|
| In statuses, and so in the origin's ledger | Every line would be replicated and synced, whether or not anyone reads it |
| In files of the node | Survives a restart, but a full disk then stops the log of its site, and secrets need redaction before each write |
| **In the node's memory, read by a call from the node that has the request** | Chosen. No leader carries it. A node's restart loses it, and only its own log then has the lines |

A server's `stopped` on the socket overtook its last line on standard output, and the task's log lacked that line. An entry now stays open for 1 s, or until the server gets another task.

The task's history names the nodes. A node answers only for tasks of the caller's own site, which its certificate proves.

A failure's text carries the last line through histories, quarantines and events. Filtering each conversion would miss the next route, so `Responder` filters every response for a token below `operator`.
Dropping the line from failures would be simpler, but `apply` and the dashboard would no longer say why a version failed.

## Limits

The node moves the command into its cgroup while that still waits for its first line, so no descendant is outside. `posix_spawn` could do so only from glibc 2.39.
It takes over only a cgroup in which it is alone, so a node that was started from a shell changes nothing.

A server's `memory.max` and its tmpfs follow the most that its tasks have needed together. Lowering them when a task leaves would kill a server whose allocator keeps freed memory.
So a server can keep more than the ledger commits, until it is unloaded.

The tmpfs was sized from the first task, so a camera of 512 MiB crashed the server of one of 16 MiB. A thread of the watchdog now remounts it before each `prepare` and `start` that needs more.

The development host has the controllers only in version 1. `tools/test/cgroup-vm` runs `ProcessLimitsTest` on Debian's kernel 6.1 under QEMU, as a service of systemd 252 with `Delegate=yes`, where it passes.

It then installs the archive, and runs a node as the user `edgebid` under the unit of `city init`, without its `edgebid tune` and with one round of warm-up. Two earlier attempts had failed: the whole warm-up did not end in 150 s,
and the emulated JVM once crashed with `-cpu max`. The guest now has a processor without AVX. With KVM it did not boot on the development host, which is itself virtual. The run takes 11 minutes.

| After | A task that leaks memory | Processor time of 3 slots against 1, on one processor |
|---|---|---|
| The first start | Fails alone, with that reason | 2.96 |
| SIGKILL, and the restart by systemd | The same | 2.94 |
| `systemctl restart` | The same | 3.00 |

We had expected the second to fail, since the unit's cgroup has its controllers enabled for its children by then. It did not, and the unit needed no change.
