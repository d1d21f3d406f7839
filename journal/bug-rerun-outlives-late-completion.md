# A rerun went on after its late completion, while an update was owed

**Found by** a model that read the handling of late completions.

**How it showed.** In the simulator, a task completed at a host that was cut off, and restarted elsewhere. An update was acknowledged, and the cut healed. The old version ran on until the update
was prepared, or, if that failed, until it had completed a second time.

**Cause.** A late completion ended a task only if no update was owed, and applied an owed update only to a pending task. For a placed one, the origin acknowledged the completion and forgot it.

**Fix.** The origin records it (`version_completed`), and takes the task back as from a revoked host. The update then starts at its winner, prepared or not, or at any site with room, from the rerun's last state.
If the completion has already reached the new `duration_s`, the task ends.

**Tests.** `UpdateCompletionTest.lateCompletionStopsTheRerun...`, also across a failover, and `lateCompletionEndsARerun...`.

**Cost.** The task has no results while the new version loads, as after a completion that arrives in time. An origin whose ledger format is below 5 still lets the rerun go on.
