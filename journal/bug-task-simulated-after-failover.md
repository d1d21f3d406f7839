# A task was simulated after a failover, and reported `completed`

Found by a model that tested the executors from outside. Only a site's leader had `process_executor`. Once it was killed, a submission was placed and completed without any process.

A task requires a process if any node of its origin has an executor, and only the leader's memory knew that. The ledger now lists those nodes, from format 5 on. A node leaves the
list when it reports without an executor, and no longer counts once the directory has removed it.

`ExecutorLimitTest.newLeaderSimulatesNoTaskWhileTheOnlyNodeWithProcessesIsDown` shows it. A node that has never reported remains unknown.
