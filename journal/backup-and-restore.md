# Backup and restore

## Problem

After an older copy of all three voters' disks was put back, a task's fencing token fell from 30001 to 10002, and consumers
dropped every result. Tokens are not the only counter: terms, the ids derived from them, and lease generations fall too, and
a host ignores a generation below one that it has seen.

## Where a higher counter can come from

| Option | Verdict |
|---|---|
| Add a large constant to the backup's counters | Rejected: a second restore of the same backup repeats them |
| Count restores in `secrets.json` | Exact and needs no clock, but a plain copy-back bypasses it, and that file is restored from backups too |
| Ask the other sites | They keep no epoch of a task that they no longer host, and a city may have one site |
| **The wall clock, in 10 ms ticks since 2020** | Outside every backup. Certificates already require a roughly correct clock. |

A step of a term or an epoch waits for a commit, and commits are at least 12 ms apart, so the clock stays ahead.

An id was `term << 36`, which leaves 27 bits for the term: 4 years at one tick a second, or 34 years at one per 8 s. At the
slower rate one recovery, which skips 64 terms, would be 8 minutes ahead of the clock, and a second restore in that time would
lower the lease generations. A restored site therefore has 24 sequence bits, and a leader reserves further terms' ids with the
record `put_minimum_term`. Sites that were never restored keep their ids.

## When it applies

| Option | Verdict |
|---|---|
| At every recovery without a quorum | Catches every rollback, but each power cut would restart the tasks that run elsewhere, and a host could not restart its tasks while their origin is down |
| Only on the operator's order | A plain copy-back stays silent |
| Compare the log's modification and change times | Misses `cp -r`, and a restore within seconds |
| **On the operator's order, or when a stamp file's change time differs from the recorded one** | No file-level tool can preserve it. A false alarm costs one restart of the tasks, and only if that node founds the next group. |

The rollback of a block device preserves the change time, so it needs the order. So does a backup taken while the node ran,
if the node then crashed and `rsync` skips the unchanged stamp.

The node rewrites its own log before it starts, at the same position. That needs no hook in replication, since a restarted
node reads its stored state only to found a group.

## What the rewrite changes

`RestoreTest` moves 12 tasks among three sites, interrupts sites, and restores one backup twice. It passed 200 seeds. Failures
among 20 seeds with one part removed:

| Part removed | Failures |
|---|---|
| Raising the term | 17 |
| Suspending the site's own reservations | 18 |
| Revoking the leases that it granted | 1 |
| Dropping the reservations of other origins | 1 |

On real processes, `SiteRestoreTest` saw 40001 fall to 10002 without the rewrite.

## `chown` is no restore

`chown -R`, the documented way to change a node's user, moves every change time. So do `chmod`, `touch` and a backup by hard links.
All six such cases of `CopyDetectorTest` were taken for a copy.

| Option | Verdict |
|---|---|
| Excuse a changed owner or mode | `touch`, and `chown` to the same owner, change neither |
| The inode number | The stamp is replaced by a rename, so two numbers can alternate, and some file systems have no stable ones |
| Renew the stamp every few seconds | Three syncs each time on an idle node |
| **The creation time, compared with the recorded change time** | Reads the stamps of 0.2.0 too. Without creation times the old rule applies |

The creation time alone misses one restore that the change time found: a backup of a running node, copied over its files after
a crash. `cp` overwrites a file in place, but creates a symbolic link anew, so the stamp now has one beside it.

## Leases that outlive a restore

The rewrite frees other origins' reservations, and knows nothing of tasks that started after the backup. A standby that was not
stopped runs both kinds for up to 3 s more. Keeping the reservations would cover only the first kind. The rewrite instead gives every node's
worker lease to an unknown process, and a leader that finds such a lease ignores all requests and envelopes until it is over.
Without that, `RestoreTest` got a report of free capacity while a standby that was cut off still had its lease.

## What remains

- Without `site remove`, a task that moved away after the backup runs twice until its host's next lease request.
- As a witness, the restored site has forgotten later revocations. A host that is still cut off from that origin could renew
  a revoked lease through it. Its results have lower tokens.
- A site whose disks are all empty cannot be told from a new one.
