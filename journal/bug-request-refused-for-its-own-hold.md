# After a failover, a request was refused for its own hold (partly open)

**Found by** a model that checked a record of requests under faults.

**How it showed.** A `PUT` began to stop its task, for the site's last free slot, and the leader crashed. The repeated request was refused as `no_capacity`, `held`. The task still stopped, and restarted cold.

**Cause.** A move that waits for a stop is only in its leader's memory for up to 1 s. The next leader negotiated again, beside the first hold, which no record named and which lasts 2.2 s. An offload met the same at its bidder.

**Fix.** A new leader removes its site's own holds that no task names. A bidder that would decline for holds first removes those that an earlier leader of the origin has for the same task.
It keeps that leader's holds for other tasks, since a committed decision may name them. Within one term it removes none, since a late bid still counts.

**Test.** The first two cases of `OrphanedHoldTest` fail without the fix.

**Cost.** None known. A bidder of release 0.4.0 still declines.

## Open: a refusal after the stop has begun

The repeated request can still be refused, if its winner is lost too or another task has taken the room. Its task then restarts at its source, from its final state (`refusedOffloadDoesNotRestartItsTask`, expected to fail).
Until that stop has ended, the new leader shows the task as ready.

Only a stop that waits until the request can no longer be refused avoids this. That path exists for [tasks that could not restart](bug-refused-offload-moves-task.md), and I tried it for every task. It is not kept:

- Each unprepared move takes one more round trip to its host and one to its winner. `ScaleTest` counted 6.5 messages per request, against its bound of 4.5.
- Each unprepared update, and each move in a ledger of an earlier format, waits 1 s and is answered `started: false` with no fault.
- 19 of about 1,400 protocol tests failed. In two, a move with no fault was answered `started: false`; most others assume the present order of messages.
