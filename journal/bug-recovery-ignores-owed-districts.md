# A recovery placed a task in a district that its acknowledged update forbids

**Found by** a model that tested the fix for [an old version that stayed down](bug-owed-update-keeps-old-version-down.md) from outside. That fix had caused it.

**How it showed.** A `PUT` restricted a task to its host's district, and the host was lost during the preparation. The old version restarted in another district.

**Cause.** When the owed version found no room, the old one was negotiated with its own districts alone. So was any drain or return of a task that is owed an update.

**Fix.** The demand of such a task has only the districts that both versions allow. The owed list alone would place the old version where its own spec forbids it.
The latency limit is not narrowed: it is a need of each version, and the old one is still placed within its own.

**A regression, found by a model that tested the fix from outside.** With disjoint lists and an update that had failed, the old version had no site at all. It stayed over its latency limit, and the loss of its host started the failed version.
In that case it now keeps its own districts, in one of which it has been running since the `PUT` anyway.

**Tests.** `OwedUpdateTest.oldVersionRestartsOnlyInADistrictThatBothAllow` and `failedUpdateToAnotherDistrictLeavesTheOldVersionItsOwn`.

**Cost.** If no site in a common district has room, the task is pending until one has, or until the new version fits. Its old version cannot be drained to another site meanwhile.

Two gaps had their own fixes: [districts in common that have no site](bug-failed-update-districts-exclude-old-version.md), and [the answer to a repeated `PUT`](bug-repeated-update-names-old-site.md).
