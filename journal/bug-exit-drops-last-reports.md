# A script that logged through a filter lost its completion

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** With `exec > >(tee log); ...; echo edgebid:completed`, up to 7 of 100 tasks failed with `the command exited with status 0`, and ran again. With a slower filter, 19 of 20 did.

**Cause.** The namespace's first process exited with the command, and the kernel killed the filter before it had read its input.

**Fix.** After exit status 0, that process waits up to 2 s while another one has a pipe of the task as its standard input. The node cannot do this, since it learns of the exit too late.
A crash still kills all processes at once. The slots stay taken during the wait, and the lease's timer still applies.

**Tests.** `ProcessStopTest.filterFinishesItsInputAfterTheCommandHasExited` fails without the fix. `endlessPipelineDoesNotOutliveItsCommand` checks the limit.

**Cost.** A command that exits with 0 and leaves a pipeline running fails 2 s later. A filter that needs longer, or has not yet got its pipe when the command exits, is still killed.
