# An allow-list for tasks

The [first design](task-isolation.md) showed a task everything, hid what looked private, and searched for secrets. Each guess failed
in both directions. `ProcessIsolationTest` and `SecretReferencesTest`, run against that design as root:

| Test | Result |
|---|---|
| A model names a script, a log and a model file in another user's home | The task also read the script's neighbour, `auth.log`, another model's weights and two `.ssh/key` files |
| The node's directory is replaced with `mv` | The running task read the new key |
| The task tries to rename the parent of a `secret_directory` | It succeeded |
| The task writes its own `secrets.json` | After a restart of the node, its writes vanished |
| `current` is pointed at `v2` | New tasks read `v1` |
| `LD_DEBUG_OUTPUT` in the model's environment | The wrappers wrote a loader log too |
| A secret of several lines | No line was redacted |
| A command prints an error and exits | The failure had only the status |

## Options

| Option | Result |
|---|---|
| Landlock | Not built. It cannot give a private `/tmp` or exclude a directory below an allowed one, and needs a newer kernel and a launcher |
| The helper JVM at each start | Not built. With the watchdog it took 585 to 702 ms |
| A resident helper that makes the mount calls | Not built. It needs no new package and should start tasks faster, but is one more process that can hang or die, with a protocol, and its own `pivot_root` and recursive read-only mounts |
| `mount -a` with a generated table | Not built. Mount points for files, links and the new root would be a shell script |
| **bubblewrap** | Chosen. It replaces `unshare` in the same process tree, so the watchdog and its tests are unchanged. Hosts need one more package |

bubblewrap cannot map owners, and `nobody` cannot write to root's `working_directory`. Leaving the task uid 0 without capabilities, or giving it
`CAP_DAC_OVERRIDE`, would open disk devices and root's files in `/usr`. So ID-mapped mounts stay. A thread of the node enters the watchdog's mount
namespace and attaches them, once per directory. That is why the code shrank only from 1,417 lines to 1,396.

## Start-up time

From the start command to the task's first program, as root and as another user. Three alternating runs each, on 8 of 32 cores that other work also used
(load average 35).

| ms | Before, root | Now, root | Before, other user | Now, other user |
|---|---|---|---|---|
| One task, median of 11 | 21, 20, 22 | 42, 38, 32 | 16, 20, 16 | 31, 30, 27 |
| 300 at once, median | 606, 647, 618 | 1,722, 1,618, 1,520 | 523, 556, 596 | 1,605, 1,463, 1,411 |
| 300 at once, last | 1,225, 1,206, 1,148 | 2,825, 2,453, 2,398 | 1,025, 1,070, 1,053 | 2,560, 2,434, 2,125 |
| The executor's own start | 1,467, 1,390, 1,604 | 1,233, 1,476, 1,157 | 1,533, 1,779, 1,402 | 1,207, 1,080, 1,010 |

bubblewrap reads the mount table again for each bind mount. Alone, 300 at once took 23 ms of processor time each with the first list, 11 ms without its 23
bind mounts of `/etc`, and `unshare` 3 ms. Planning took 4 ms. Dropping six rarely needed entries then took the last of 300 under root from 3,366, 3,304 and 3,072 ms to the figures above. Mounting all of `/etc` would be cheaper, but the node's
configuration is there. If these seconds come to matter, the resident helper is the next thing to measure.

## Rules

- **A file shares only itself.** Its directory may be `/var/log` or a home. The price is `PYTHONPATH` for a script that imports a neighbour.
- **No mount covers a secret directly.** Such a mount follows its directory through `mv`. The parent is rebuilt from its other entries instead. A writable path must
  stay the host's directory, so replacing its direct child cannot be made safe with mounts: the node notices within a second and restarts its tasks. Refusing
  that layout would have broken `cluster up --dir` in a working directory. An open descriptor finds the old directory, whose key may still be valid.
- **Nothing in a writable path is followed, read or mounted.** A task could otherwise plant a link or a `#!` line, or swap a directory between the check and the mount.
- **`/dev/stdout` leads through `/proc` to the node's own log**, so links there are not followed either.
- **Variables travel under other names**, and `env -S` renames them last. `--setenv` would apply them to the shell and `setpriv`, and show their values in `ps`.
- **`private_directory`** keeps `python3 task.py` working beside an executor file, without making that directory writable.
