# A task's private directories could fill the memory

Found by a model that reviewed the tasks' isolation.

## Symptom

`/tmp`, `/var/tmp`, `/dev/shm` and `HOME` could each take half of the memory. The kernel charges such files to no process, so its OOM killer picks other tasks.

## Cause

Each was a tmpfs of the default size.

## Fix

`PrivateStorage` mounts one tmpfs before bubblewrap starts, with the declared memory as its size and a limit on files. The private directories are parts of it.

bubblewrap's `--size` needs version 0.7, which Ubuntu 22.04 and Jetson lack, and limits neither the sum nor the files. Polling the usage would let a task write gigabytes between two polls.

## Test

`ProcessIsolationTest.privateDirectoriesTogetherHoldAtMostTheDeclaredMemory`, also for an unprivileged node.

## Cost

Four more programs run at each start. A task that writes more than its `memory_mib` (a server: `weights_mib`; at least 64 MiB) gets "No space left on device", and needs a higher value or a shared path.

**A regression, found by a model that tested the fix from outside.** A server with `weights_mib: 0` got 64 MiB, whatever its tasks declared. Its tasks' memory
now counts. `ModelServerTest.privateDirectoriesOfAServerWithoutWeightsHoldItsTasksMemory` fails without that.
