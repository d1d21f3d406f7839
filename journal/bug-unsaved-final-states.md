# Final states were lost when no leader could record them

**Found by** a model that reproduced the project's known limits, and one that tested the operator's tools from outside.

**How it showed,** always without a `checkpoint_error`:

1. SIGTERM to three nodes in turn lost the states that the last node's tasks printed.
2. A task on a fallback lease lost everything since the quorum, on SIGTERM as on SIGKILL.
3. SIGTERM to a whole site at once lost its guests' last large states.

**Cause.** In 1 and 2 the state was only in the worker's memory. The node also exited after 2 s without a leader, even while its tasks were still stopping on a fallback lease.
In 3 the voters exited 0.3 s after the last worker, while the origin was still fetching.

**Fix.**

- `SavedExecutions` writes each result that no leader has acknowledged to `raft/executions`: a stop after 1 s, a completion after 0.2 s, and without a lease the running tasks' states every 3 s.
  A node exits only once that is written, or after 20 s on a stalled disk. An ordinary move writes nothing.
- The next process reports these results. The leader records them before it ends the previous lease or grants a new one, and waits up to 10 s for their blobs.
  They end no execution, since the process may have outlived its node.
- A state whose reservation is gone becomes a ledger row, and goes to the origin. A task that is still pending continues from it.
- Voters that shut down stay up to 30 s for a reachable origin to take its stopped tasks.

The file has whole states, and no blob references. Blobs are deleted only with a leader's consent, so periodic ones would fill the disk during an outage.

**What cannot be saved.** A leader cannot tell a node that stopped without a quorum from one that crashed. If the site recovers without that node, and has room, the task restarts
from its stored checkpoint. Waiting would instead stop every task of a crashed machine until it returns. When the node returns with a newer state, the task gets a `checkpoint_error`.
So does a task whose lease ends during its stop.

No protocol avoids this. Take two runs that are equal until a node is cut off: in one it is destroyed, and in the other it gets SIGTERM and saves its final states. The other nodes receive the same messages in both,
and must restart the task in the first, so they restart it in the second. For the same reason, the error cannot show before the node is heard again, unless every crash showed one.
Going back to the late state would discard what the task has done since. `stopOfAnIsolatedNodeLosesNoStateBesideAFreeMachine` is expected to fail.

**Tests.** `SavedStateTest`, `ExecutionFileTest`.

**Cost.** A returning node with saved results gets its lease one commit later. Without a leader, a node rewrites all of its tasks' states every 3 s, and keeps one more copy of each in memory.
A site's shutdown takes as long as its last large states need.
