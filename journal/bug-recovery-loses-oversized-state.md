# `site recover` destroyed a remote task's state of over 1 MiB

Found by a model that tested the operator's tools from outside. The task was healthy at its host, and restarted from nothing.

A reconciliation stops every known task at another site, since the lost entries may have ended its lease. Such a state cannot be stored, so the stop destroys it.

`RetainedLeases` now keeps the lease of a host that has such a task, if the host proves that nothing was forgotten there: one lease after the start, its request has the ledger's generation and witnesses,
a ready task, and only running tasks in the ledger's epochs. A lease that had ended would have left no task ready. Until then only the witnesses renew it, and unknown tasks are released as usual.
A host that is silent, or has no such list within 10 s, is treated as before: one owner comes first.

The rule would be safe for every host, and would spare their tasks a restart. It is limited to the case that loses data, because the other path is simpler and far better tested.

`ReconciliationTest.forcedRecoveryLetsATaskWithAnOversizedStateRunOn` shows it, and the two tests after it check the proof. Such a reconciliation takes up to 1 s longer, or 10 s if the proof fails.
