# A pipeline dropped a late final checkpoint

Found by a model that tested the executors from outside. With `sh -c "task | tee log"`, a state that the task printed 6 s into a stop of 10 s was lost,
with no `checkpoint_error`.

A pipeline's filter gets no SIGTERM while it is an orphan, but after half of `stop_timeout_ms` every descendant got one. `tee` died, and the task then died of
the broken pipe, before the timeout that would have set the error. `GracefulStop` now spares filters there too.

`ProcessStopTest.pipelinePassesOnACheckpointFromTheSecondHalfOfTheTimeout` shows it.

The first fix spared every process that reads a pipe and has no handler. A model that tested it found that a task which reads its assignment from a pipe, and takes
SIGTERM with `sigtimedwait`, then got none and lost its final state. A filter is now spared only while its input is another process's standard output or error, and
for a twentieth of the timeout after that. `taskThatHasReadAPipeToItsEndGetsSigterm` shows it. Such a task gets its signal 0.5 s later than before.

**Still open: a filter with a handler.** A model that tested the clients noticed it by reading. In `task | java Logger`, the JVM has a SIGTERM handler, so it gets the signal with the task
and exits before the final state, without an error. The node sees the same in `producer | java Task`, whose task reports its final state only in that handler. Sparing the reader
would give that task the end of its input instead, and lose its state, so it was not built. Such a filter must ignore SIGTERM. `ProcessStopTest.filterWithAHandlerPassesOnTheFinalCheckpoint` is expected to fail.
Behind a wrapper, as in `producer | (task; exit)`, the choice is the opposite one: the wrapper counts as a filter, so the task gets the end of its input first, and must report its state
then too (`wrappedTaskThatReadsAProducerReportsItsFinalCheckpoint`, expected to fail). Signalling it would lose the state in `task | (java Logger; exit)`.
A tester showed the same loss for `producer f & ./run.sh < f`, where the task is one level deeper than its producer, and so gets its SIGTERM one poll later.
