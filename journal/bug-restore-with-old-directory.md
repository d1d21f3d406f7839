# A restored origin did not know the site that ran its task

Found by a model that tested the operator's tools from outside.

## Symptom

A site was rolled back with its configuration, or restored on a machine that had missed a copy. Another site had been added since, and a task had moved there. The origin restarted that task,
and it ran twice without end, since the witnesses kept renewing the new site's lease.

## Cause

`ForgottenLeases` took the possible hosts from the origin's own directory, which can be as old as its ledger.

## Fix

Its requests carry a digest of its site ids, and a site with other ids replies with its own. A site that only others list counts as one that does not reply: for one, the others revoke; for two, the origin waits, and its 503 asks for the current files.
A site that listed more is asked again, since it may be the outdated one.

Not built: waiting at any difference of digests, which would block a restore on every site that has missed a copy; and a revocation for all hosts at each witness, which leaves two unknown sites to renew each other.

## Test

`OutdatedDirectoryTest.restoredOrigin...`. `deletedSitesDoNotBlockARestore` checks for false positives.

## Cost

A reconciliation also waits while the sites that are unreachable, and those that only others list, are two or more.

## What remains

If no site that the origin knows has the newer directory, replies and runs release 0.5.0, nothing tells it. A node refuses the connections of an unknown site, and those need not come in time.
`restoredOriginThatKnowsNoOtherSiteStartsNothingBesideATaskThatHasMoved` is expected to fail. The restore procedure now copies the current files first.
