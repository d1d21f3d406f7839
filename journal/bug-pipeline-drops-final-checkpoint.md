# A pipeline dropped a late final checkpoint

Found by a model that tested the executors from outside. With `sh -c "task | tee log"`, a state that the task printed 6 s into a stop of 10 s was lost,
with no `checkpoint_error`.

A pipeline's filter gets no SIGTERM while it is an orphan, but after half of `stop_timeout_ms` every descendant got one. `tee` died, and the task then died of
the broken pipe, before the timeout that would have set the error. `GracefulStop` now spares filters there too.

`ProcessStopTest.pipelinePassesOnACheckpointFromTheSecondHalfOfTheTimeout` shows it.

It costs time if a helper without a handler reads a pipe that its parent never closes: that stop now lasts until the timeout, and shows a `checkpoint_error`.
