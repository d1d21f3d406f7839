# A restored host repeats the report of an old loss (partly open)

Found by a model that tested the operator's tools from outside.

A host was restored from a backup with a late result. Its origin had reported that loss a minute earlier, and added four more `checkpoint_dropped` events, one a second.

The host ignored every release while it reconciled, including the one that acknowledges a late result. That one frees no capacity, and is now accepted. `RestoredLateResultTest.hostAcceptsTheAcknowledgementWhileItReconciles` shows it. There is no known cost.

The restored host still sends the result until its first acknowledgement, so the event repeats. The host cannot drop it, since its origin may never have got it. The origin would need a durable record of each loss that it has reported, which was not built.
`originDoesNotReportTheLossAgain` is expected to fail.
