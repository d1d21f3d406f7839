# Alerts that last as long as their fault

## Problem

Prometheus ends a target's series at its first failed scrape, and a site's gauges come only from its leader. In a test
with all 16 lasting faults on one site, which then stays dead for four hours, only `NodeDown` was still firing at the
end. `FaultToleranceLost` resolved exactly when the second voter died. `LedgerRolledBack` resolved after an hour even
on a live site.

## Options

| Option | Verdict |
|---|---|
| A longer `last_over_time` window | Moves the limit. It reads the whole window at each evaluation, and a removed site alerts for all of it. |
| `keep_firing_for` | Also a fixed time, and it delays every real recovery. |
| Only `up`, with a `site` label on each target | Needs a change to existing scrape configurations, and knows no values. It remains as a fallback through the job's name. |
| Each alert reads its own `ALERTS` series | Raises nothing from old data, but a certificate that nears expiry on a dead node never alerts, and every rule repeats the clause. |
| Recording rules that read their own last result (chosen) | No limit, two rules for all gauges, and the memory ends when the target leaves the configuration. |

`DuplicateExecutions` uses the fourth option. It compares the leader's count with live executions, so an old count would
raise a critical alert whenever only the leader's scrape fails while it admits tasks.
