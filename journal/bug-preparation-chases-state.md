# A winner was never prepared if the state changed faster than it travelled

**Found by** a model that read the code. Two attempts to show it failed: a simulated site ignores `checkpoint_rate_mbps`, and the record of a task at its origin has no periodic states.
It shows for a guest whose origin's chunks are throttled to 100 kB/s: the move waited for its deadline.

**Cause.** A repeated prepare must name a blob that still exists, so it took a new revision with each new state. The origin accepted only the newest revision, and the winner was always one behind.

**Fix.** `PreparationDriver` accepts any revision of the current round. The cutover carries the final state as before.

**Test.** `SlowStateTransferTest`.

**Cost.** Such a winner may have restored an older state than the newest, and so has more to restore at the cutover.
