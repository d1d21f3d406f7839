# A recall of a loading task waited for another move's preparation

**Found by** a model that read its own fix for [a refused request that dropped a winner](bug-refused-request-drops-winner.md). It was then reproduced in the simulator.

**How it showed.** A task was still loading after a forced cutover, and a drain prepared it at its origin. A recall took that preparation over, and was answered `started: false`. Without the drain, it would have started at once.

**Cause.** Taking over a winner did not ask whether the task has results that a stop would interrupt.

**What was tried.** The recall cut over at once if the origin had no report of readiness. A model that tested that fix from outside found that it stopped a task that had just become ready, which then had no results for 6 s.
That is worse than the late start, so it is undone. A fix needs [the host's decision](bug-ready-task-moves-before-its-report.md) for a cutover too.

**Test.** `WorkingSourceTest.recallThatTakesOverThePreparationOfALoadingTaskStartsAtOnce`, expected to fail.

**Since release 0.6.0** that test is no longer marked as expected to fail, and passes.
