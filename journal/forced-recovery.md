# What `site recover` may lose

## Problem

In a site of ten machines whose three voters were switched off, `site recover --force` reported success and had dropped every task: forcing skipped each
check, also the one for a missing log. After an earlier loss of two voters, one of them had come back as a standby. The command then continued from that machine's old log, and
130 cancelled tasks ran again. The nodes knew better in both cases, since every standby stores the latest committed membership and its position.

A backup was a `tar` of a stopped node, and a restore was safe only if the operator created a file named `restored`.

## What needs a flag

| Option | Verdict |
|---|---|
| Warn in the answer | The tasks are gone by then |
| A flag for every recovery that cannot prove its log complete | That is every forced recovery. Operators would always pass the flag, also in the two bad cases |
| **A flag that names the loss, if no current voter's log remains** | `--force` keeps its documented cost: what only the missing voters stored as they failed |

A lone voter is the hard case, since its disk does not show how far behind it is. It counts as current if its process is still a member of the group, or if a standby lists it as a voter:
a leader with a standby replaces a silent voter after 5 s, and tells the standbys. A restarted voter with no such witness may have been down for a day, and needs `--accept-loss rollback`.
One case remains: in a site of three, a voter that runs but has long been cut off counts as current.

The operator's node surveys the site once, but any node may found the group. If the surveyed node then dies, a node with an older log would be next. So the order carries the surveyed position,
and an older log ignores it.

The tests found two more faults. A node that died just before the order still had a status in the table, and counted as present. And a standby that was the only survivor never
recovered, since an idle standby has no timer and only a message started one.

## Backup and restore

| Option | Verdict |
|---|---|
| A route of the API | It needs no login on a machine. But it would stream gigabytes of checkpoints through a node's event loop, and a restore has no running node to call |
| **A command on the machine, which reads the files** | The node keeps running. The log is only appended to or replaced whole, and checkpoints are immutable |

The command copies the checkpoints, then the log, then the checkpoints that are new since. It parses the copied log, and copies it again if two appends overlapped the read.
The archive contains the mark, so one that is unpacked by another tool is still a restore.

A restore used to need the machine with the backup's index, which a lost rack may not have. Nothing in the log depends on it, so any machine of the site will do.
A restored site does not wait for its machines' fallback leases, on the operator's word that all were stopped. The command now checks that none of them listens.
