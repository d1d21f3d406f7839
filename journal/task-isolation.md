# Task isolation

A task could read whatever the node's user could, except the node's own directories: a city's `secrets.json`, or another
cluster's tokens. Under a root node it was root. Existing commands, their interpreters and their model files had to keep
working without new settings. Only the chosen options were built.

| Option | Result |
|---|---|
| A longer list of known paths | Misses every copy and every other kind of secret |
| Another uid for every task | The best mechanism, but an unprivileged node needs `newuidmap` and a subordinate range, which system users lack |
| Landlock, or a new root with an allow-list | Breaks each command that reads `/data/models` or a mounted share |
| Scan for files of mode 0600 | Unbounded, and under the unit's umask it would hide the tasks' own files |
| **Root: run tasks as `nobody`** | Chosen. The kernel's permission checks protect every secret, wherever it is |
| **Others: hide the directories that the user owns or can write to** | Chosen. The user's secrets can be only there, while models that root installed stay visible |

Both break a checkout in `/root` or a virtual environment in a home directory, so the paths that a model names are
mounted back. A working directory from `mktemp -d` has mode 0700, and `nobody` could not enter even a bind mount of it.
An ID-mapped mount solves that without changing the files. `mount` supports it only from util-linux 2.39, so a short-lived
JVM makes the system calls. Within those paths the task has the user's rights again, so a search for generated
directories is the second layer there.

The search stops at four levels, which reaches `/var/lib/edgebid/NODE` without reading every data set on the host.

**A shell as the first process.** uutils' `timeout` does not forward SIGTERM with a duration of 0
(https://github.com/uutils/coreutils/issues/10234), so no process would have got its chance to checkpoint. The node now
signals the command itself. `sh` also reaps orphans, raises `oom_score_adj`, and makes the pipes writable for `nobody`, which
otherwise cannot open `/dev/stdout`.

**Placeholders.** Treating every `{{` and `}}` as an escape would have changed `{"a":{"b":1}}` silently. Only `{name}` and
`{{name}}` have a meaning. The check is outside the configuration's constructor, because a city stores its last inventory,
and could otherwise not be opened to correct it.

**Secret references are resolved by the node that starts the process.** The value then enters no message and no log. A
directory per model, read at each start, lets an operator add a camera without a restart.
