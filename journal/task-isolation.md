# Task isolation

[An allow-list](task-allow-list.md) has since replaced the hiding and searching that this entry describes.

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

## What a trial with released workloads changed

A city of three nodes ran 27 workloads written from the released manual, once as root and once as another user. The first
design broke 3 and 7 of them by its file rules, and let a task of the second read 50 of 131 generated secret files.

| First rule | What it broke | Now |
|---|---|---|
| Under root, share nothing that everyone can read | Every log or pid file in a directory of mode 0755 | Shared, with the owner mapped to `nobody`, whoever that is |
| Share a file's directory only if it exists | `logs/{fencing_token}/task.log` | The nearest directory that exists |
| Share only the file itself in a home or in `/tmp` | New files, imports of a sibling, and removing a pid file (`EBUSY`) | The directory, without a home's dot files |
| The program's own directory is read-only | A script that writes beside itself | Writable, unless it is a `bin` directory |
| Only the command names interpreters | A wrapper that activates a virtual environment | Also its scripts and the node's `PATH`. A script's other paths do not count, or a task would grant itself whatever it names |
| A city's directory is hidden as a whole | `city init --dir .` beside the script | Only its generated secrets, if a model names the directory |
| Search four levels, once | A deeper city, or one created later | Deeper while the tree is small, and again while the node runs |

The repeated search looks through `/proc/PID/root` at what the tasks see. So it needs no record of what is hidden, and
finds a secret whose mount was lost when the file was replaced. inotify would need a watch per directory. The secret is
readable until the next search; only a user of their own for tasks closes that gap, and only outside the shared paths.

With pyenv or conda on `PATH`, the search at start-up took 165 to 269 ms, and the watchdog with its mounts 585 to 702 ms
(three runs for each user, 32 cores, load average 26 from other work). `cluster up` for three nodes took 6.8, 8.0 and 7.4 s
as root against the release's 5.7, 6.9 and 6.3 s, and 6.6, 6.5 and 6.8 s against 6.6, 7.0 and 5.9 s as another user.
