# Steady submissions raised the alert for tasks that run nowhere

**Found by** a model that tried to break the fix of [that alert](bug-short-tasks-hide-pending-alert.md), with a real Prometheus.

**How it showed.** A full site got 20 submissions a second, and a neighbor started each within 0.31 s. `EdgebidTasksNotRunning` fired after 90 s. During a site's first submission, `edgebid_site_tasks{state="placed"}` was -1.

**Cause.** The gauge counted a submission from its decision on, so some task was always pending. It also subtracted a count of the leader's uncommitted ledger from one of the committed ledger.

**Fix.** Both counts come from the committed ledger, and leave out a task whose request is open, which lasts at most 2 s.

**Test.** `SiteStatisticsTest.countsATaskAsPendingOnlyOnceItsRequestIsAnswered`, and `SiteMetricsTest`.

**Cost.** The gauge can be below the `pending_task_count` of `/v1/site`.
