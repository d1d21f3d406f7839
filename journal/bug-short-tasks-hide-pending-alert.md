# Short tasks hid the alert for a pending one

**Found by** a model that tested the clients and connectors from outside, with a real Prometheus.

**How it showed.** A camera lost its machine and fitted nowhere, and `EdgebidTasksNotRunning` fired. Once a chat of 30 s was submitted each minute, the alert resolved, although the camera stayed pending.

**Cause.** The rule compares the least task count of 2 minutes with the greatest execution count, because the two are scraped at different times. So a swing of N tasks hides N that run nowhere.

**Fix.** The alert also fires if the origin's pending count has been above 0 at every evaluation of 2 minutes. That count comes from one scrape, and needs no allowance.
A placed task that does not run can still hide in a swing. `EdgebidTasksFailing`, `EdgebidHostsUnreachable` and `EdgebidNodeDown` report its causes.

**Test.** "Short tasks come and go" in `monitoring/alerts-test.yml`, with a site whose tasks are pending only briefly.

**Cost.** None.
