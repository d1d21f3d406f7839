# A task with a closed port stayed `ready`

Found by a model that tested the executors from outside, by connecting to each `ready` endpoint.

| Task | Cause | Test |
|---|---|---|
| Of a model server | Only the server's own port was checked | `ModelServerTest.taskThatClosesItsPortIsNotReady` |
| A command that still reports | Reports excused a closed port, which no document said | `ProcessHealthTest.closedPortClearsReadyUnlessTheProcessHasItsConnectionOrNeverHadIt` |
| A command that exits slowly | The checks ended at SIGTERM | `ProcessHealthTest.portThatClosesDuringASlowStopClearsReady` |

Every task now has a `PortHealth` from its readiness to its end, and only an open connection excuses a port that no longer listens.

A port that closed before the first check needed [a later fix](bug-port-closed-before-first-check.md).
