# The dashboard miscounted retried and replaced moves

**Found by** a model that read the dashboard's code.

**How it showed.** The retry of a move whose source had resumed counted as a second request. A `PUT` that replaced a preparing one did not count.

**Cause.** Events did not say whether a request waited for a decision, so the dashboard guessed: a move with the same cause after an aborted preparation was a retry.

**Fix.** A `move` in an event has `automatic` if no request waited for it. The guess is deleted.

**Test.** `EventAggregatorTest`, and `MoveEventTest` for the origin's part.

**Cost.** Until a site's voters are all upgraded, its retries count as requests.

**Open.** A request that is refused after its `placed` event counts as placed and as refused (`EventAggregatorTest.countsARequestThatIsRefusedAfterItsPlacementOnce`, expected to fail).
The types of the events do not settle it: an acknowledged move that is aborted, and a second request that is refused at once, give the same three. Matching them by their times would be another guess.
A fix needs a field that marks the late refusal, and statistics that can take back an answer.
