# Unplaceable tasks starved recoveries and drains

**Found by** a model that tested moves from outside.

**How it showed.** Behind 2,700 pending tasks that fitted nowhere, 10 that did fit never ran again. 40 pending tasks kept a drain from moving its only task, and it listed nothing as blocked.

**Cause.** Each tick started at most 512 moves in a fixed order, and the first ones were due again before the last had a turn. Background moves waited while 32 moves were open, and the retries never ended.

**Fix.** A move that the limit has held back goes first, the longest queued first. Ordering by due time instead would let a slow negotiation of low priority overtake an urgent task. The retry of a refused move no longer counts toward the limit of other moves.

**Test.** `BlockedMoveTest.unplaceableTasksDoNotStarveARecovery` and `retriesOfPendingTasksDoNotHoldUpADrain`.
