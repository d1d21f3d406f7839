# The backup of a slow voter lacked the large states

**Found by** a model that tested the operator's tools from outside.

**How it showed.** With syncs of 700 ms on one voter, the documented backup of that voter and a restore started all eight of the site's tasks from nothing.

**Cause.** A large state is committed once two voters have it. The third stores the record that names it, and fetches the file later. A slow disk is always
behind, and the node exited without the missing files.

**Fix.** After it has closed its log, a stopping voter fetches every file that its ledger names, for up to 20 s. If some are still missing, it logs that
another voter should be backed up.

**Tests.** `SlowDiskCheckpointTest.backupOfAStoppedVoterWithASlowDiskHasEveryState` fails without it.

**Cost.** A voter that is behind stops later, by the time that its disk needs for the files.

**Open.** A file system snapshot of a running slow voter can still lack them (`snapshotOfARunningVoterWithASlowDiskHasEveryState`, expected to fail). Its disk
cannot write the states as fast as they change, so only older states could be kept. That needs a list of each task's earlier files per node, and was not tried.
