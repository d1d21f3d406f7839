# A new leader restarted a pending task just before its state arrived

**Found by** a model that read its own [earlier fix](bug-restart-before-relayed-state.md).

**How it showed.** In the simulator, a pending task continued from an older state, although a reachable host or witness had its final one, if:

1. the origin failed over while it was fetching that state;
2. the state had arrived at the host or witness during an outage of the whole origin.

**Cause.** Only the leader's memory listed the open fetches. A new leader placed the task within 20 ms, and a sender repeats its status once a second. Also, only the planner asked for the list:
a task that was already placed got its confirm whatever was being fetched.

**Fix.**

- The task's record notes the wait (`state_awaited`). A new leader keeps it for 3 s, in which the sender repeats the status.
- A host or witness repeats its last states as soon as it hears a new leader of the origin. An origin that has started again confirms nothing until its peers have replied, so it then knows of them.
- A confirm waits for a fetch too.

Delaying every pending task for 3 s after each failover was rejected: its claims would lapse, and tasks of a lower priority would take its room.

**Tests.** `LateStateTest.newLeaderKeepsWaiting...` and `returningOriginRestarts...`; `newLeaderRestartsATaskWhose...` for the bound.

**Cost.** One ledger write for each such wait, and up to 3 s more for a task whose sender is lost together with the origin's leader.
