# A task that moved to a reported endpoint was never ready again

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** A task reported a new endpoint and closed its assigned port. Its status had the new endpoint, which accepted connections, and
`not_ready_reason` "the process closed port".

**Cause.** Only the assigned port was watched.

**Fix.** Once the task itself listens at the port of its reported endpoint, that port is watched instead. An endpoint at a proxy changes nothing.

**Tests.** `ProcessHealthTest.readinessFollowsThePortOfAReportedEndpoint` fails without it.

**Cost.** None.
