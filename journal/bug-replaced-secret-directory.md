# A replaced `secret_directory` in a shared path was readable for 1 s

Found by a model that reviewed the tasks' isolation.

## Symptom

After the directory was replaced or relinked within a shared path, running tasks of other models could read the new secrets until the node had restarted them.

## Cause

A mount that hides a directory follows it when it is renamed. The node rebuilt the directories on the way to a secret from their other entries, except the shared path itself, so that it could take new files.

## Fix

A shared path with a `secret_directory` is rebuilt too. Tasks never see a later entry of it, and need no restart.

Watching with inotify would only shorten the time. Landlock's rules belong to inodes, and an overlay cannot mask a name in its writable layer.

## Test

`ProcessIsolationTest.secretDirectoryInAWritablePathIsNeverVisibleWhenReplaced`.

## Cost

Such a shared path takes no new files at its top level. Move the secrets out of it, or have tasks write to a subdirectory.

## Open

Secrets that an operator puts into any other shared path are readable before a link makes them a `secret_directory`: no node can know which new directory will become one
(`secretDirectoryIsHiddenBeforeItsLinkLeadsIntoASharedPath`, expected to fail). The node's own directories keep the restart within 1 s, since a local cluster often lies in a working directory that must take new files.
