# Completed tasks ran again although a surviving node knew of the completion

**Found by** a model that reproduced the project's known limits. The crossing release came from reading the code.

| How it showed | Cause | Fix |
|---|---|---|
| After one link cut | A host sent statuses only to the origin | It also gives them to the witnesses ([the relay](bug-stale-origin-copy.md)) |
| After a crash during the exit | The worker reported a completion only once the process was gone | It reports it at once. The reservation and the placement store it, and the task ends when its execution is known to be over |
| After a lease ended during the exit | The kill overwrote the stop reason | Being killed is a flag of its own |
| After a restart of a worker that was cut off | Only its memory had the completion | [Its disk](bug-unsaved-final-states.md) has it |
| After a rolling restart of the host | A late completion was only in the memories of the leader and the worker | It is a ledger row until the origin acknowledges it |
| After a lost status | The origin released an attempt that it had given up, and the host deleted the completed reservation | The release says that the task is active, and the host then answers with the completion |

**What remains.** A task that completes on a machine which is cut off or dies at that moment runs again if another machine has room before it returns.
To its site, that machine looks the same as one that failed just before the completion, and then the task must restart within 4 s.
The same holds for a host that reaches neither the origin nor a witness. The late completion ends the second run when it arrives.

**Tests.** `CompletionFaultTest`, and `ProcessCompletionTest.completionIsReportedBeforeTheExit`. `LateCompletionTest.taskIsNotRepeatedOnAFreeMachine` is expected to fail.

**Cost.** One more commit for a task whose exit takes time, at its host and at its origin.
