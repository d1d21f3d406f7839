# Two alerts could miss their violation

Known from the design of the [alerts](monitoring.md).

## Symptom

A task that ran twice raised no alert while another task of its origin ran nowhere. A restore or a forced recovery that lost changes raised none if new changes overtook the loss between two scrapes.

## Cause

Both rules compare totals.

## Fix

Each node names the tasks that it has run for two scrapes, and `EdgebidTaskRunsTwice` counts each task's executions. A sum of hashes would need no series for each task, but never agrees between nodes under churn.
A leader reports its history id, and `EdgebidLedgerReplaced` fires when that changes. An unmarked rollback of whole disks changed no id, even once the site had detected it, as a model that tested the operator's tools from outside found.
The ledger now keeps the minimum term that the detection sets, and the metric adds it (`SiteStatisticsTest.historyIdChangesWithADetectedRollbackAndNotWithALongTerm`).
That costs one field in a snapshot of format 5. The minimum term itself would have alerted at each long term. Only the index can show a rollback that no site reports.

A model that tested from outside also found a false `EdgebidDuplicateExecutions`: one short task at an idle origin gave the window a single sample. The rule now fills in 0.

## Tests

`ExecutionMetricsTest`, three cases in `monitoring/alerts-test.yml`, and `SecuredCityTest` with a real Prometheus.

## Cost

One series for each running task. `EdgebidLedgerReplaced` also fires for a recovery that lost nothing.
