# A recall of a loading task waited for another move's preparation

**Found by** a model that read its own fix for [a refused request that dropped a winner](bug-refused-request-drops-winner.md). It was then reproduced in the simulator.

**How it showed.** A task was still loading after a forced cutover, and a drain prepared it at its origin. A recall took that preparation over, and was answered `started: false`. Without the drain, it would have started at once.

**Cause.** Taking over a winner did not ask whether the task has results that a stop would interrupt.

**Fix.** It applies the same test as a new offload or recall, and otherwise cuts over at once.
A first draft also cut over if the winner had loaded the model. That would stop a working task for a preparation that is still running, so it is left out.

**Test.** `WorkingSourceTest.recallThatTakesOverThePreparationOfALoadingTaskStartsAtOnce`.

**Cost.** None known.
