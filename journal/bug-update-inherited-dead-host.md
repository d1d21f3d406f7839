# A PUT without a host inherited an earlier PUT's dead host

**Found by** a model that tested the fixes of updates from outside.

**How it showed.** A PUT with `host` was acknowledged, and that site crashed. The same spec without `host` was answered `placed`, but the old version kept running, and `apply` called the task unchanged.

**Cause.** The second PUT counted as a repeat of the first, so the owed move kept its target.

**Fix.** While a fault delays a pinned update, a PUT without a target starts a move of its own, and the diff lists `host`. While the winner is still preparing, the PUT keeps that winner and clears the target, since the crash may come later.

It costs this: the target that an update took over from a failed recall is lifted too, as by any PUT of another spec.

**Test.** `OwedUpdateTest`.
