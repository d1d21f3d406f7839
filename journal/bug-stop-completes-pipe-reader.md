# An offload completed an endless task that reads a pipe

**Found by** a model that tested [the fix for named pipes](bug-named-pipe-drops-final-checkpoint.md) from outside. That fix extended this bug from anonymous pipes to named ones.

**How it showed.** A task without a SIGTERM handler read frames from a producer, and reported `edgebid:completed` at the end of its input. A move ended it for good.

**Cause.** The stop took the task for a filter. Only the producer got SIGTERM, and the task could not tell that from the end of its stream.

**Fix.** The node cannot tell `producer | task` from `task | tee`. So if a stop finds a filter, it ignores any later `edgebid:completed`, and the task continues from its last checkpoint.

**Tests.** `ProcessStopTest.stopThatEndsTheInputOfATaskDoesNotCompleteIt` fails without the fix, for both kinds of pipe. `completionCountsBeforeAStopAndDuringOneWithoutAFilter` checks for false positives.

**Cost.** A pipeline's task that really completes during its stop runs again from its last checkpoint (`completionOfAPipelineCountsDuringItsStop`, expected to fail).
