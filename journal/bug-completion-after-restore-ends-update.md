# After a restore, a forgotten completion ended a new version

**Found by** a model that read the fixes of updates. The simulator then showed it: a pending task is updated after its origin's restore, and a host returns with a completion from after the backup. The new version ended as completed.

**Cause.** `spec_epoch` was the record's epoch plus 1. The restore had rewound that epoch, so the forgotten execution seemed to have run the new version.

**Fix.** `TaskWriter` also counts the minimum epoch, as the next placement does. No cost is known.

**Test.** `RestoredUpdateTest`.
