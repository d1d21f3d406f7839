# Open: a slow restart of a whole site makes its holds overdue

**Found by** a model that ran `bench` on 360 processes, and killed a site at a burst's peak.

**How it showed.** Three `hold_overdue` violations. The site's nodes took 9 s to start, and released those holds 0.1 s after they had a quorum. Nothing was admitted before.

**Cause.** The checker gives a restarted node 5 s, since the record does not say when it is up. A node joins its site only after its warm-up, which has no time limit and
waits longer for the compiler on a busy host. With 12 nodes on 4 cores, three restarted nodes reached their warm-up after 5 s, and spent 35 to 38 s in it.

**Why it is open.** No protocol can release a hold while no process serves, so either side of the 5 s must change. We tried both.

*A faster start.* Three nodes with one hold were restarted on 2 cores, beside three idle nodes (one run each):

| Warm-up | Restart to the last node's start | From there to the release | Checker |
|---|---|---|---|
| As released | 24.5 s | 0.3 s | `hold_overdue` |
| Without any of its rounds | 8.3 s | 0.6 s | `hold_overdue` |

So a limit on the warm-up alone does not meet 5 s on such a host, and the node would meet its first burst uncompiled. We did not measure that cost.

*A wider rule, which we undid.* A node wrote a `node_started` line into its record, and both checkers counted it as down until then. Both runs passed.
A model that read the change found that it weakened `hold_overdue` and `answer_deadline`:

- It had no upper bound, so it accepted any slow start.
- It excused the 16 s of warm-up, which the product chooses to spend. A checker may excuse only what no protocol can avoid.
- The line was not tied to its restart. If a restarted process died before writing it, the line of a later process extended the first outage.

The checkers have their 5 s again, so such a run still exits with 1.

**Test.** `HoldExpiryCheckTest.acceptsExpiryAsSoonAsSlowlyStartedNodesHaveAQuorum`, which is expected to fail.
