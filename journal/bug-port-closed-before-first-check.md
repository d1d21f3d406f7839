# A task that closed its port before the first check stayed `ready`

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** Tasks of a model server closed their ports 0.1 s after `edgebid:ready`. 7 of 8 were `ready` 12 s later.

**Cause.** The [earlier fix](bug-closed-port-stays-ready.md) first looked for a server task's listener at the next check, and so took it for a task that never listens.
A one-task command was looked at when it became ready, but only at its assigned port, not at that of a reported endpoint.

**Fix.** The health thread looks for the listener as soon as a server's task is ready. Reading the kernel's socket table took 9 ms here, too long for the thread that reads the
server's reports. Both kinds of task now use the periodic check's own search, which includes a reported port.

**Tests.** `ModelServerTest.taskThatClosesItsPortBeforeThePeriodicCheckIsNotReady` and `ProcessHealthTest.reportedPortThatClosesBeforeThePeriodicCheckClearsReady` fail without the fix.
The first had nine tasks listen for 0.3 s each, which a busy host could miss. It now runs the periodic checks itself, and has no timing.

**Cost.** One more read of the socket table for each task that becomes ready. A port that closes before the node has read the table still counts as one that was never open:
the kernel keeps no record of it.
Requiring a listener would make every task without a port not ready. `ModelServerTest.taskWhosePortClosesBeforeTheNodeHasSeenItIsNotReady` is expected to fail.

**A gap, found by a model that tested the fix from outside.** In a burst of 150 tasks, half stayed `ready`: the table and the server's descriptors were read again for each task.
They are now read once for each batch. `PortHealthTest.descriptorsOfAServerAreReadOnceForABurstOfTasks` fails without that.
