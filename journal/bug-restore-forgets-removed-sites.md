# A restored origin waits for a host and a witness that have left the city (open)

**Found by** a model that tested the operator's tools from outside.

**How it showed.** Both sites were removed and deleted after the backup. The restored origin was ready, and 60 s later its tasks were still `pending` at the deleted host.
A second `site remove` of the host started them, but no document named that step.

**Cause.** A witness that the directory lacks counts as gone only with the operator's removal, which the restore has lost.

**What was tried.** A restored origin counted such a witness without the removal. The tasks restarted. But with files that were older than both sites, a task then ran twice,
since the witness went on renewing its host's lease (`OutdatedDirectoryTest.restoredOriginWaitsForAHostAndWitnessThatOnlyItsLedgerNames`).
The origin has the same disks and files in both runs, and hears neither site, so it must act alike. Another site's matching directory would not settle it: that can be as old.

**What changed.** Only the restore procedure, which now repeats the removals.

**Test.** `OutdatedDirectoryTest.restoreRestartsTheTasksOfADeletedHostAndWitness` is expected to fail. `removingADeletedHostAgainRestartsItsTasksAfterARestore` covers the new step.

A model that followed that step found it wrong at first: a removal needs 7 s of silence, the site is ready after 4 s, and the step called every refusal harmless.
