# A guest lost the state of a planned stop without an error

Found by a model that tested saved and relayed states on real processes. A host's nodes stopped in turn, and the last one's guests restarted at their origin. The host returned with their final states, and no status got a `checkpoint_error`.

**Cause.** The returning host still had the reservation as confirmed, so it assumed that the task would continue there, and sent its origin no late result.

**Fix.** `SavedExecutionRecorder` also makes a late result of the saved state of a guest's latest execution. An origin that already has that state sees no loss. It costs one ledger row until the origin acknowledges it.
The state itself is still lost once the task has restarted, as docs/checkpoints.md says.

**Tests.** `SavedStateTest.finalStateOfAGuestThatReturnsWithItsWholeHostIsShownAsAnError`, and `pendingGuestContinuesWithoutAnErrorWhenItsWholeHostReturns` against a false error.
