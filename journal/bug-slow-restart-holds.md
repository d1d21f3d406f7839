# A slow restart of a whole site made its holds overdue

**Found by** a model that ran `bench` on 360 processes, and killed a site at a burst's peak.

**How it showed.** Three `hold_overdue` violations. The site's nodes took 9 s to start, and released those holds 0.1 s after they had a quorum. Nothing was admitted before.

**Cause.** Both checkers gave a restarted node 5 s, since the record did not say when it was up. A start takes as long as the host's load makes it.

**What failed.** We first tried to start faster. Three nodes with one hold were restarted on 2 cores, beside three idle nodes (one run each):

| Warm-up | Restart to the last node's start | From there to the release | Old checker |
|---|---|---|---|
| As released | 24.5 s | 0.3 s | `hold_overdue` |
| Without any of its rounds | 8.3 s | 0.6 s | `hold_overdue` |

So no limit on the warm-up meets 5 s on a busy host, and no protocol releases a hold while no process serves. The warm-up stays, since a node without it meets its first burst uncompiled.

**Fix.** A node writes `node_started` into its record just before it joins its site. Both checkers count it as down until then, if that is later than the 5 s. A hold still has 3 s from there.
A node that never starts gets no more time. Both runs above pass, and fail again with those lines deleted.

**Tests.** `HoldExpiryCheckTest.requiresExpirySoonAfterSlowlyRestartedNodesHaveStarted` and `slowStartAtAnotherSiteExcusesNoHold`.

**Cost.** `bench` no longer fails for a slow start as such, which no promise bounds. On a starved host the warm-up is two thirds of a restart.
