# A restored host repeats the report of an old loss

Found by a model that tested the operator's tools from outside.

A host was restored from a backup with a late result. Its origin had reported that loss a minute earlier, and added four more `checkpoint_dropped` events, one a second.

The host ignored every release while it reconciled, including the one that acknowledges a late result. That one frees no capacity, and is now accepted. `RestoredLateResultTest.hostAcceptsTheAcknowledgementWhileItReconciles` shows it. There is no known cost.

The restored host still sends the result until its first acknowledgement, so the event still repeated. The host cannot drop it, since its origin may never have got it.
So the task's record now keeps the fencing tokens of the last four executions whose late state it has reported as lost, and a repetition changes nothing.
`originDoesNotReportTheLossAgain` failed before, and `originReportsTheLossOfALaterExecution` checks that no new loss is hidden.

The cost is up to 40 bytes in the record of a task that has had such losses. An older loss, or one of a state from release 0.4.0, which has no token, is still reported again.
