# A later `edgebid:ready ENDPOINT` was ignored

Found by a model that tested the clients from outside. A process reported one endpoint, later a second, and closed the first. Its status stayed `ready` with the closed one.

`TaskReports` took only the first report, and a test asserted that, although the documents say that a report replaces the endpoint. Every valid endpoint now counts.
The worker picks up a later one at its next step, so a task causes at most ten statuses a second.

`ProcessOutputTest.takesTheLatestValidEndpoint` shows it.
