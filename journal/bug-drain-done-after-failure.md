# A drain was done while tasks that had failed were still loading

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** Two tasks failed once while they waited for their turn, and restarted on another machine. `edgebid drain` exited with 0 while they were
loading.

**Cause.** A drain follows each task whose execution ends on a draining machine, except after a failure.

**Fix.** It follows those too. One that has failed and not yet left does not count toward the number of tasks that may be down, since it could hold the others
back for as long as it keeps failing.

**Tests.** `DrainReadinessTest.drainWaitsForTasksThatLeaveAfterAFailure` fails without it.

**Cost.** A task that keeps failing after it has left now blocks the drain as `task_failing`, whichever way it left.
