# A named pipe dropped the final checkpoint

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** With `mkfifo f; tee log < f & task > f`, every planned move lost the final state, with no `checkpoint_error`.

**Cause.** A stop [spared a filter](bug-pipeline-drops-final-checkpoint.md) only if its input was an anonymous pipe, so `tee` got SIGTERM together with the task.

**Fix.** A process without a handler is also a filter if it reads a named pipe that is another process's standard output or error when the stop begins.
The descriptor need not be standard input, as in `cat f`. If a filter is its writer's parent, as in `task > f & exec cat f`, the writer gets SIGTERM at once.

**Tests.** `ProcessStopTest.namedPipePassesOnTheFinalCheckpoint` and `namedPipeThatItsReaderCanAlsoWritePassesOnTheFinalCheckpoint` fail without the fix. `processWhoseInputIsNoPipeFromAnotherProcessGetsSigtermAtOnce` checks for false positives.

**Cost.** Each stop first reads two links of each of the task's processes. A reader that never gets the end of its input, as in `cat <> f`, gets SIGTERM only after half of `stop_timeout_ms`, so that stop is slower.

**A gap, found by a model that tested the fix from outside.** In `cat f & task | tee f`, the pipe is not its writer's standard output. A named pipe now also counts
if a filter, or a process with a SIGTERM handler, has it open for writing only. Other writers have no final state, and counting them would make filters of two processes
that talk through a pair of pipes, so that neither gets SIGTERM. A reader that holds a write end itself is no filter.
`namedPipeThatItsWriterOpensPassesOnTheFinalCheckpoint` fails without this, and `readerOfANamedPipeThatNoStopWouldCloseGetsSigtermAtOnce` checks for false positives.
A stop now first reads the link of each descriptor of the task's processes.

**A regression of that, found by a model that read it.** In `ffmpeg ... f & task < f`, the wrapper script holds the read end too, and became a filter. Its task then got the end of
its input and no SIGTERM. A pipe that its writer has opened no longer counts if a process with a handler reads it. `taskGetsSigtermIfItsWrapperHoldsThePipeThatItsProducerHasOpened` fails without that.
A reader without a handler, whose writer ran in a restart loop below it, also took 5.5 s to move instead of 0.5 s. A filter's child now gets SIGTERM at once if any of its descendants is the writer
(the case `grandparent`).

**Open, found by a model that tested that repair from outside.** If the wrapper has a `trap`, as in `trap ... TERM; task --output f & tee log < f`, it counts as a reader with a handler,
so `tee` gets SIGTERM with the task, and the final state is lost without an error. Undoing the repair would lose the state of `ffmpeg ... f & task < f` instead. No further fix was tried.
`namedPipeThatAWrapperWithAHandlerHoldsPassesOnTheFinalCheckpoint` is expected to fail.
