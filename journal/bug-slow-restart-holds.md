# Open: a slow restart of a whole site makes its holds overdue

**Found by** a model that ran `bench` on 360 processes, and killed a site at a burst's peak.

**How it showed.** Three `hold_overdue` violations. The site's nodes took 9 s to start, and released those holds 0.1 s after they had a quorum. Nothing was admitted before.

**Cause.** The checker gives a restarted node 5 s, since the record does not say when it is up. A node joins its site only after its warm-up, which has no time limit and
waits longer for the compiler on a busy host. With 12 nodes on 4 cores, three restarted nodes reached their warm-up after 5 s, and spent 35 to 38 s in it.

**Why it is open.** No protocol can release a hold while no process serves, so either side of the 5 s must change. We tried neither:

- Limit the warm-up of a node that has stored data. It would then meet its first burst uncompiled, and we had no cores on which to measure that.
- Record when a node is up, and count from there. That accepts any slow start, so it needs its own bound on the start to be as strict.

The checker is unchanged, so such a run still exits with 1.

**Test.** `HoldExpiryCheckTest.acceptsExpiryAsSoonAsSlowlyStartedNodesHaveAQuorum`, which is expected to fail.
