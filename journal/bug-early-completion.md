# A process completed up to 0.11 s before its duration

**Found by** the project's second checker.

**Cause.** The worker added the whole time since its previous step once the process was ready, although the process had been loading for most of it.

**Fix.** A step counts only if the execution was working at both of its ends. The executor calls the worker when a process becomes ready, so little is left out.
The second checker no longer allows a process that step.

**The other direction** is not a defect of the count. A task works until its process has handled SIGTERM, which the worker sends at its first step after the duration,
and a forked child gets it once its parent has exited ([why](process-stop.md)). On a busy machine that took 0.209 s. Stopping earlier would trade it for the early completion.

**Test.** `WorkerTest.stepInWhichAProcessBecomesReadyIsNotRunningTime`.
