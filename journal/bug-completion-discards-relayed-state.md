# A completion made a witness discard its stored state

**Found by** a model that tested the fixes of states on real processes. An origin was down for 25 s. A version with 900 KB of state completed, and its host crashed 0.4 s later. The update lost 29 s, after waiting 16 s for a blob that no site had.

**Cause.** The fix that [relays a completion's blob](bug-update-lost-final-state.md) kept the completion at once. That replaced the status whose blob the witness had.

**Fix.** A witness merges statuses. It notes the completion at once, and replaces the state only once it has the new blob. No cost is known.

**Test.** `UpdateCompletionTest.witnessKeepsThePeriodicStateIfTheHostIsLostBeforeTheFinalOneArrives`.
