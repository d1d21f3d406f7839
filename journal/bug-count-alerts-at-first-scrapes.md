# A false duplicate alert at a site's first scrapes

**Found by** a model that tested the clients and connectors from outside, with a real Prometheus.

**How it showed.** With tasks of 1.5 s, `EdgebidDuplicateExecutions` fired in one of four runs of 150 s. That run's series were not kept. In three other runs the alert was pending in Prometheus's first 30 s.

**Cause.** Nodes are scraped at different moments: with 40 tasks, the sum of their executions ranged from 27 to 51. The rule takes the minimum of 2 minutes, but at first that
window has one sample, so five high samples fired it instead of twelve. This is the likely cause of that run's alert, not a proven one. `EdgebidTasksNotRunning` had the same gap.

**Fix.** Both compare counts only once the site has been scraped for 2 minutes.

**Test.** A case in `monitoring/alerts-duration-test.yml` fails without the fix.

**Cost.** A difference that exists at the first scrape fires after 3 minutes, like any later one, instead of 1.
