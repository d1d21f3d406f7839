# A pipeline dropped a late final checkpoint

Found by a model that tested the executors from outside. With `sh -c "task | tee log"`, a state that the task printed 6 s into a stop of 10 s was lost,
with no `checkpoint_error`.

A pipeline's filter gets no SIGTERM while it is an orphan, but after half of `stop_timeout_ms` every descendant got one. `tee` died, and the task then died of
the broken pipe, before the timeout that would have set the error. `GracefulStop` now spares filters there too.

`ProcessStopTest.pipelinePassesOnACheckpointFromTheSecondHalfOfTheTimeout` shows it.

The first fix spared every process that reads a pipe and has no handler. A model that tested it found that a task which reads its assignment from a pipe, and takes
SIGTERM with `sigtimedwait`, then got none and lost its final state. A filter is now spared only while its input is another process's standard output or error, and
for a twentieth of the timeout after that. `taskThatHasReadAPipeToItsEndGetsSigterm` shows it. Such a task gets its signal 0.5 s later than before.
