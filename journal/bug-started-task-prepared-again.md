# A task that had just started was prepared again, and took another task's slot

Found by a random simulation (seed 1041908 at commit 9258fc0b), which a model traced. It was not reproduced on real processes.

**How it showed.** After a failover, a task failed to start on a machine with room: `it needs 1 accelerator slots, and 0 are free`.

**Cause.** A new leader repeated a preparation, and started that task before the command left. A worker applies a command's starts first, so the task got slots twice: for its execution, and for a new preparation.

**Fix.** A worker ignores a preparation that the same command starts.

**Test.** `WorkerPreparationTest.preparationThatItsOwnCommandStartsIsIgnored`.

**Cost.** None is known.
