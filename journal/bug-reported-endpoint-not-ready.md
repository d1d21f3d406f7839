# A task that moved to a reported endpoint was never ready again

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** A task reported a new endpoint and closed its assigned port. Its status had the new endpoint, which accepted connections, and
`not_ready_reason` "the process closed port".

**Cause.** Only the assigned port was watched.

**Fix.** Once the task itself listens at the port of its reported endpoint, that port is watched instead. An endpoint at a proxy changes nothing.

**Tests.** `ProcessHealthTest.readinessFollowsThePortOfAReportedEndpoint` fails without it.

**Cost.** None.

**A regression, found by a model that tested the fix from outside.** Each check read the descriptors of every task whose endpoint was at a proxy. With 500 such tasks,
a closed port cleared `ready` after 16 s or more. They are now read once, and only after the watched port has closed. `PortHealthTest.descriptorsAreReadAtMostOnceForAnEndpointAtAProxy` counts the reads.
The next such model found that this missed a task which never listens at its assigned port. The descriptors are now read once nothing listens there, and the test has that case.
