# The dashboard miscounted retried and replaced moves

**Found by** a model that read the dashboard's code.

**How it showed.** The retry of a move whose source had resumed counted as a second request. A `PUT` that replaced a preparing one did not count.

**Cause.** Events did not say whether a request waited for a decision, so the dashboard guessed: a move with the same cause after an aborted preparation was a retry.

**Fix.** A `move` in an event has `automatic` if no request waited for it. The guess is deleted.

**Test.** `EventAggregatorTest`, and `MoveEventTest` for the origin's part.

**Cost.** Until a site's voters are all upgraded, its retries count as requests. A request that is refused after its `placed` event still counts twice.
