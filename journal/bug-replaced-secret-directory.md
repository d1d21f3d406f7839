# A replaced `secret_directory` in a shared path is readable for 1 s

Found by a model that reviewed the tasks' isolation.

## Symptom

After the directory was replaced or relinked within a shared path, running tasks of other models can read the new secrets until the node has restarted them.

## Cause

A mount that hides a directory follows it when it is renamed. The node rebuilds the directories on the way to a secret from their other entries, except the shared path itself, so that it can take new files.

## What was tried

I rebuilt a shared path with a `secret_directory` too. That closed the window, and was undone: a model that tested the change from outside found that a node no longer started beside 1,000 files,
since each entry needs a mount, and that a task kept reading a file that the operator had replaced. Such a path also took no new files.

Watching with inotify would only shorten the time. Landlock's rules belong to inodes, and an overlay cannot mask a name in its writable layer.
Secrets that are put into a shared path before a link leads there cannot be hidden at all: no node knows which new directory will become secret.

## Test

`ProcessIsolationTest.replacedSecretDirectoryInASharedPathIsNeverVisible`, expected to fail. Keeping secrets out of shared paths avoids the bug.
