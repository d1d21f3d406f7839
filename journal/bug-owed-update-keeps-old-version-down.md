# A task stayed pending although the version that it had run had room

Found by a model that checked a record of requests under faults. A task's host crashed while it prepared a larger version that fitted nowhere else. The task stayed pending beside two empty sites.

**Cause.** `Origin.abandonPlacement` overwrote the task's spec with the owed one, so no recovery tried the old version.

**Fix.** The record keeps both. Each round of the recovery tries the owed version, and the old one at once if that is refused. Only a version that has completed is still overwritten.
The first try has the cause `recovery`, not `update`, so it keeps its claims, may use a quarantined machine, and ignores the update's `host`, as before.
Trying the old version first was not built: in room for only one version, the update would stay owed.

**Tests.** `OwedUpdateTest.oldVersionRestartsIfTheOwedOneFitsNowhere` fails without it when the whole site is lost. `recoveryPrefersTheOwedVersion` covers the order.

**Cost.** Such a pending task negotiates twice in each round, and its status shows the old spec. Once the old version runs, the update needs room for both. Only the owed version claims freed room.
