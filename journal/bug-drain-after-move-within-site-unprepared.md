# A drain just after a move within a site moved the task unprepared

**Found by** a model that read the fix for [a drain of a winner](bug-working-task-moves-unprepared.md). It was then reproduced in the simulator.

**How it showed.** A drain moved a task to another machine of its site, prepared. That machine was drained before the task had reported its readiness there. The task started cold on a third machine.

**Cause.** A host knew that an execution starts from a preparation only by the revision in its reservation, which a move within the site does not write.

**Fix.** The leader remembers each execution that it stops for a prepared move within its site, and treats the next one as prepared.
Writing the revision would have been shorter, but a suspended reservation with a revision reports no checkpoint.

**Test.** `WorkingSourceTest.drainJustAfterAMoveWithinTheSiteIsPrepared`.

**Cost.** None known. A failover of the site during that catch-up loses the mark.
