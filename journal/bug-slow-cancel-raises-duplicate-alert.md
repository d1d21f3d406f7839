# A slow cancel looked like a duplicate

**Found by** a model that tested the clients and connectors from outside, with a real Prometheus.

**How it showed.** A cancelled task took 295 s to stop, within its `stop_timeout_ms`. After about 250 s the critical `EdgebidDuplicateExecutions` fired.

**Cause.** `edgebid_site_assigned_tasks` left a task out from its cancel on, while its worker still counted the execution.

**Fix.** An ended task counts until its host has acknowledged the release.

**Test.** `SiteStatisticsTest.countsACancelledTaskAsAssignedUntilItsHostHasReleasedIt`.

**Cost.** A cancelled task at an unreachable host can hide one duplicate from this alert. `EdgebidTaskRunsTwice` does not depend on the count.
