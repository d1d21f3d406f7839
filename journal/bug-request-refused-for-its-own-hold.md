# After a failover, a request was refused for its own hold

**Found by** a model that checked a record of requests under faults.

**How it showed.** A `PUT` began to stop its task, for the site's last free slot, and the leader crashed. The repeated request was refused as `no_capacity`, `held`. The task still stopped, and restarted cold.

**Cause.** A move that waits for a stop is only in its leader's memory for up to 1 s. The next leader negotiated again, beside the first hold, which no record named and which lasts 2.2 s. An offload met the same at its bidder.

**Fix.** A new leader removes its site's own holds that no task names. A bidder that would decline for holds first removes those that an earlier leader of the origin has for the same task.
It keeps that leader's holds for other tasks, since a committed decision may name them. Within one term it removes none, since a late bid still counts.

**Test.** The first two cases of `OrphanedHoldTest` fail without the fix.

**Cost.** None known. A bidder of release 0.4.0 still declines.

The repeated request could still be refused after a second fault. [That has its own fix](bug-refused-request-restarts-task.md).
