# Processes started 6 to 13 s late on several nodes at once

Seen twice by a model that recorded requests under faults. Not reproduced, and nothing was changed.

## What the two records show

- The build had no niceness for tasks yet, so [that change](bug-tasks-starve-their-node.md) is not the cause.
- For about 18 s each time, new sandboxes were late at all three sites, also on nodes without a fault. In the first run they then started together, within 2 s.
- Tasks of running model servers started throughout, and answers came meanwhile. The run's cores were mostly under 90% busy.

So the delay lay between a worker's start and the command's first instruction, in something that nodes with separate locks, watchdogs and namespaces share: the host's kernel.
The likely place is its lock for all mount namespaces, since each sandbox makes dozens of mounts and other tests shared the host. That is an inference: nothing sampled the kernel's stacks.
