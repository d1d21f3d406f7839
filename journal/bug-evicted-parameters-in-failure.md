# `last_failure` revealed the parameters of a long-lived task

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** A camera ran in a model server while 1,000 short tasks passed through it. Its failure then had its URL, password included.

**Cause.** A server redacted only its latest 1,000 parameters, whether or not an older task still ran. The same limit exposed an ended task's parameters
if they were in the server's last line, which can be of any age.

**Fix.** A task's parameters are kept until it ends, and then become the newest of the 1,000. A last line is omitted once 500 further parameters have been recorded.
Redacting each line as it is read would compare it with up to 1,500 texts, on the thread that must read `edgebid:stopped` within 75 ms.

**Tests.** `ModelServerFailureTest.failureRevealsNoParametersOfATaskThatHasOutlivedManyOthers` and `failureRevealsNoParametersInALineOfATaskThatEndedLongAgo` fail without the fix.

**Cost.** A server that dies silently may have no last line in `last_failure`. The node's log still has it.
A server that prints a task's parameters 1,000 tasks after that task's end still reveals them.
Keeping all would need unbounded memory, and the node cannot know what a server remembers. A `{secret:NAME}` is never evicted.
`failureRevealsNoParametersThatAServerPrintsLongAfterTheirTask` is expected to fail.

Two further options were considered, and not built. Omitting a server's text once any parameters have been evicted closes the leak, but takes the cause out of every failure
of a busy server, which `failureRevealsNoParametersOfATaskThatHasOutlivedManyOthers` requires. Keeping a hash of each evicted text needs a search of every substring of
the line, also unescaped, and only moves the limit.
