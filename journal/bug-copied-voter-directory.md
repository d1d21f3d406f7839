# One copied voter directory ran the site's tasks twice

Found by a model that tested replication from outside.

## Symptom

Two of five voters returned, one with a `cp -a` copy or a corrupt stamp. 12 of 12 tasks, which ran under fallback leases, started a second time.

## Cause

A node rewrote its own log as a restore before it knew anything about the others. The rewrite dropped the committee, although its members kept renewing each other.
A stamp that could not be parsed counted as a copy.

## Fix

The rewrite is gone. A node only records that its log is a copy or is marked, until that log changes. The founder of the next group decides (`SiteDisks`): one untrusted disk is the
stale disk that a site tolerates, and a quorum of them, or a mark on the newest log, begins a new history. The leader then waits for what its workers report, and not for a fixed time.
A corrupt stamp stops the node.

## Test

`UntrustedDiskTest`, `ReconciliationTest.restoreWaitsForExecutionsUnderFallbackLeases` and `DataDirectoryTest.namesACorruptFile`.

## Cost

Two voters with copies that are older than the third's log now need `site recover`.
