# A repeated `PUT` of an update without a site named the old version's site

**Found by** a model that tested the fixes of owed updates from outside.

**How it showed.** An update was acknowledged, and its winner was lost. The same `PUT` under a new key was answered `placed`, `started: false`, with the site of the old version. That site had recorded no award, and the new version did not fit there.

**Cause.** The answer to an unchanged `PUT` took the task's placement whenever no winner had the new spec.

**Fix.** It is `placed` only if the winner or the placement has the declared spec, and is where the request asks. Otherwise it is refused as `task_busy`, as it already was for a pending task. The request has changed nothing, and the update stays owed.

Negotiating the repeat as a new request would often give it a site. It would also bypass the wait after a failed preparation, and forget that the version has failed, so I did not build that.

**Tests.** `OwedUpdateTest.repeatedUpdateNamesNoSiteThatCannotRunIt`. One case of `FailedUpdateTest.recallThatAnUpdateTookOverOutlastsALaterPut` had expected the wrong answer, and now expects the refusal.

**Cost.** A client that repeats a `PUT` under a new key can get `task_busy` until the update has a winner. `apply` sends no `PUT` for an unchanged task.
