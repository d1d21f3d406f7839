# Alerts on duplicates resolved when the duplicate's node became unreachable

**Found by** a model that tested the clients and connectors from outside, by reading the rules.

**How it showed.** In `promtool test rules`, `EdgebidTaskRunsTwice` and `EdgebidDuplicateExecutions` resolved at the first failed scrape of a node with one of the two executions.

**Cause.** Both count current series. Carrying an unreachable node's counts forward, as for the other alerts, would make each restart after a crash a duplicate.

**Fix.** A rule records the nodes that a pending or firing alert counts. A firing alert keeps its state while one of them cannot be scraped.

**Tests.** Two cases in `monitoring/alerts-duration-test.yml`. The first fails without the fix, and the second checks that no other outage holds or raises the alerts.

**Cost.** If that node has died, and so ended the duplicate, the alert lasts until the node returns or leaves Prometheus's configuration.

**A gap and a regression, found by a model that tested the fix with `promtool`.** After one failed scrape, the low count stayed in the rule's window and resolved
`EdgebidDuplicateExecutions` for 3 minutes. The alert now keeps its state for 150 s after the node returns. And the record revived any node of the last hour that went down, which
held a later alert. It now renews only its previous result. Each has a case that fails without its fix.
