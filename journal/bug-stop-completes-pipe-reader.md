# An offload completed an endless task that reads a pipe

**Found by** a model that tested [the fix for named pipes](bug-named-pipe-drops-final-checkpoint.md) from outside. That fix extended this bug from anonymous pipes to named ones.

**How it showed.** A task without a SIGTERM handler read frames from a producer, and reported `edgebid:completed` at the end of its input. A move ended it for good.

**Cause.** The stop took the task for a filter. Only the producer got SIGTERM, and the task could not tell that from the end of its stream.

**Fix.** The node cannot tell `producer | task` from `task | tee`. So if a stop finds a filter, it ignores any later `edgebid:completed`, and the task continues from its last checkpoint.

**Tests.** `ProcessStopTest.stopThatEndsTheInputOfATaskDoesNotCompleteIt` fails without the fix, for both kinds of pipe. `completionCountsBeforeAStopAndDuringOneWithoutAFilter` checks for false positives.

**Cost.** A pipeline's task that really completes during its stop runs again from its last checkpoint (`completionOfAPipelineCountsDuringItsStop`, expected to fail).

## A gap: a producer that gets SIGTERM first

**Found by** a model that tested the clients and connectors from outside. With `producer f & ./run.sh f`, an offload completed 15 of 16 endless tasks.

**Cause.** The task had a handler, so it was no filter. But it was one level deeper than its producer, and got the end of its input one poll before its SIGTERM.
A socket does the same, and so does a parent that feeds its child. In `producer | java Task`, the JVM has a handler too, and runs it on another thread, so no order of signals would help.

**Fix.** The rule no longer looks for a filter. A completion during a stop counts only if the processes form one chain, in which only the last has a pipe or socket
besides the node's. Deciding at each signal instead would miss a parent that closes its socket in its handler, and race with the thread that reads the reports.

**Tests.** `stopThatEndsAProducerFirstDoesNotCompleteItsConsumer` fails without the fix, for a sibling and for a parent. `completionCountsDuringAStopBehindWrapperScripts` checks for false positives.

**Cost.** The cost above now applies to any command whose processes could feed each other, such as a pool of workers.

## Why a true completion cannot be kept

Take `A | B`, where A has a handler and B has none. In one run, A is the task: it finishes as its SIGTERM arrives, and prints `edgebid:completed`, which B copies.
In another, A is a producer that exits at its SIGTERM, and B prints that line at the end of its input. The node sees the same processes, descriptors, signal masks,
exit statuses and output, in the same order. Any rule that completes the first task loses the second.

| Option | Why not |
|---|---|
| Send B SIGTERM first | In the first run, that loses the final state |
| Trust the line if each filter is `tee` or `cat` | `trap : TERM; producer \| tee f && echo edgebid:completed` is then lost, since a pipeline has the status of its last stage |
| Read what A writes | The node would take those bytes from B, or need `ptrace` |

Only the task could tell the two apart, with a new report. Running again costs the work since the last checkpoint, and a false completion costs the task.

## Two more shapes, found by a model that tested the fix from outside

A parent that fed its child through a pseudo-terminal counted as a wrapper. Its `ptmx` descriptor now counts as a pipe. `stopOfAParentThatWritesToATerminalDoesNotCompleteItsChild` fails without that.

**Still open.** If the command feeds a child and crashes, that child can report `edgebid:completed` at the end of its input before the kernel kills it (`crashOfAProducerDoesNotCompleteItsConsumer`, expected to fail).
The report reaches the node before the exit status does. Ignoring it after any nonzero status was not built: the node's own stop after a true completion also gives one.
If such a command exits with 0, its child [has 2 s](bug-exit-drops-last-reports.md) to report that, as it would in `producer | task`.
