# A voter of release 0.4.0 ended a reconciliation, and a task ran twice

**Found by** a model that tested the operator's tools from outside, as a suspicion. Another model reproduced it with real processes of both releases.

**Symptom.** A site was restored in the middle of its upgrade, behind a cut. Its upgraded leader waited for the other sites, and paused for 2 s. A voter of release 0.4.0 took over,
and restarted a task that had moved since the backup. The task ran twice until the cut healed, under a lower token.

**Cause.** The reconciliation follows from the group's history id, which release 0.4.0 ignores. Such a node was a first voter of the new group, and could be added as a learner.

**Fix.** The founder of a new history takes as first voters only nodes with its own format. The others still accept its fence. A leader whose ledger may lack entries adds no learner below format 5.
Raising the ledger's format instead would have kept the older nodes out until their upgrade, and left a site with two of them without a quorum.

**Test.** `MixedReleaseRepairTest`, for a restore, a restart during it, and a forced recovery.

**Cost.** Such a site can have one voter while it reconciles, as after a forced recovery. It answers no request then.
If the newest log is on a node of release 0.4.0, that node founds the group by its own release's rules.

## The sole voter raised the format

A model that tested the fix restarted such a site during its reconciliation, the upgraded node first. That node had heard no older one, raised the format, and stayed the only voter until they were upgraded.
A group that lacks voters now keeps its format while it reconciles (`olderNodesThatReturnDuringTheReconciliationVoteAfterIt`). A whole group still raises it at once, since only format 5 records which positions the reconciliation covers.

**Open.** Older nodes that stay down until the end are still left out (`olderNodesThatReturnAfterTheReconciliationVote`, expected to fail), as after any forced recovery without them.
Waiting for every unheard node would keep a site with a dead machine at the old format, and so without the fixes that need the new one. A stored list of the older nodes would avoid both, but the old format has no row for it.

**Open, found by a model that tested this from outside.** Keeping the format also affects a fully upgraded site that is restored from a backup of 0.4.0 with a machine down. Format 4 does not record
the positions that the restore covers, so a site that had been restored before takes it for a rollback, and reconciles for 4 s more. No overlap was seen. We kept the change, since a site with one voter is worse.
No fix was tried, and no test shows it.
