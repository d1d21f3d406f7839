# A completed version started again at the winner of a drain

**Found by** a model that checked a record of requests under faults. An update was owed, a drain had prepared the old version elsewhere, and the old version completed. It then ran again at the drain's winner.

**Cause.** A completion that an update follows takes the task back, which cut over to any prepared winner, or resumed a suspended source.

**Fix.** `Origin.handleCompletion` first releases the source, and a winner that has the completed spec. The update then negotiates its own winner.

**Test.** `UpdateCompletionTest.completedVersionDoesNotStartAtTheWinnerOfAnotherMove`.

## After a failed preparation

Another model found the same for a late completion. A pending task keeps its old version while its update has failed to prepare, and only a completion that came in time ended that.
A late one now gives the task its owed spec, or ends it if that has no running time left. `lateCompletionReplacesTheOldVersionOfAPendingTask...` shows it.

If the old version has already restarted, it runs until the update replaces it or it completes again.
