# The backup of a slow voter lacked the large states

**Found by** a model that tested the operator's tools from outside.

**How it showed.** With syncs of 700 ms on one voter, the documented backup of that voter and a restore started all eight of the site's tasks from nothing.

**Cause.** A large state is committed once two voters have it. The third stores the record that names it, and fetches the file later. A slow disk is always
behind, and the node exited without the missing files.

**Fix.** After it has closed its log, a stopping voter fetches every file that its ledger names, for up to 20 s. If some are still missing, it logs that
another voter should be backed up.

**Tests.** `SlowDiskCheckpointTest.backupOfAStoppedVoterWithASlowDiskHasEveryState` fails without it.

**Cost.** A voter that is behind stops later, by the time that its disk needs for the files.

## A snapshot of a running voter

A file system snapshot of a running slow voter still lacked the files, and its tasks restarted from nothing. That disk cannot write the states as fast as they change, so no snapshot of it can have the current ones.
It also deleted the older ones that it did have.

**Fix.** When a state of one of the site's own tasks is committed without a running voter, the task's record keeps the previous one, which every voter has (`FallbackStates`). The leader renews these one task at a time,
and removes them once the voter has caught up. A task whose current state is lost continues from there, with a `checkpoint_error`.

The name is in the ledger, so it is consistent with the snapshot's log. A list of files on each node was rejected, since the slow disk would be behind with that list too.
The origin's ordinary copy could not serve either: after a restore, the reservation's lost state replaces it before the loss is known.

**Tests.** `SlowDiskCheckpointTest.snapshotOfARunningVoter...`, and `earlierStatesAreDeleted...` for the cleanup.

**Cost.** One more file for each such task on each voter, while a disk is behind.

**Tasks at other sites** had no such state at first, since their host has theirs. A model that tested the operator's tools from outside removed the site before its restore, which makes the host drop them.
The origin's copies now get the same fallback (`snapshotOfARunningVoterWithASlowDiskHasTheStatesOfTasksAtAnotherSite`). They share the slow disk's turns with the local tasks, so each state is older.

**What cannot be fixed.** The state is as old as that disk needs to write one for each task. A task whose first state the disk has not written yet starts again, with the error
(`snapshotOfAVoterThatWasSlowBeforeTheFirstStatesHasEveryState`, expected to fail). Only waiting for the slowest voter before a first state is committed would avoid that in the ledger, and one slow disk would then delay it for all.
