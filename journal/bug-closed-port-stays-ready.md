# A task with a closed port stayed `ready`

Found by a model that tested the executors from outside, by connecting to each `ready` endpoint.

| Task | Cause | Test |
|---|---|---|
| Of a model server | Only the server's own port was checked | `ModelServerTest.taskThatClosesItsPortIsNotReady` |
| A command that still reports | Reports excused a closed port, which no document said | `ProcessHealthTest.closedPortClearsReadyUnlessTheProcessHasItsConnectionOrNeverHadIt` |
| A command that exits slowly | The checks ended at SIGTERM | `ProcessHealthTest.portThatClosesDuringASlowStopClearsReady` |

Every task now has a `PortHealth` from its readiness to its end, and only an open connection excuses a port that no longer listens.

A server's task is first seen listening at the next check, within 1 s. Looking at once would delay the thread that must read `edgebid:stopped` within 75 ms.
One that closes its port before that check counts as a task that never listens, and stays `ready`.
