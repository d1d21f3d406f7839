# A relinked `secret_directory` stayed readable

Found by a model that tested the executors from outside.

## Symptom

The directory was a link into a shared path, and was rotated by replacing the link. A running task of another model read the new secrets for all 15 s observed.

## Cause

The node watched only the mount points that it had covered, and resolved the configured paths only at a start.

## Fix

Each poll resolves them. If a new directory lies in a path that some task has mounted and not covered, the node restarts its tasks.
That also covers the `secret_directory` of a model that is added while tasks run.

## Test

`ProcessIsolationTest.secretDirectoryStaysHiddenWhenItsLinkIsReplaced`, which also checks that a covered directory restarts nothing. See also [the replaced directory](bug-replaced-secret-directory.md).

## Cost

All tasks of the machine restart in that case. They can read the directory until the next poll, and before it is linked.
