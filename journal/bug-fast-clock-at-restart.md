# A restart with a fast wall clock made a later restore lower the tokens

Found by a model that tested the operator's tools from outside. A site started with its clock one hour ahead, and was then restored with a right one. Its tokens fell.

A restart raised the epochs to the wall clock, as a restore does. The operator checks the clock for a restore, but nobody does for a restart.

A restart now raises them to the midpoint between the clock and the site's last reconciliation, or the year 2020. That still rises with time, so an unmarked rollback repeats no token. A restore is above it
unless the clock was ahead by more than the time since that reconciliation. A fixed margin of a day was built first, and covered fewer wrong clocks. Asking other sites for the highest epoch would not help a city of one site.

`ReconciliationTest.restoreRaisesTheTokensOfARestartWithAFastWallClock` shows it.

The cost: tokens fall if disks are rolled back to before a restore, without the mark, and no other site reports that. No rule can keep both, since that start must be above an earlier restore, and below a later one with a slower clock.
`RollbackTest.tokensRiseThroughARollbackAcrossARestoreThatNoSiteReports` is expected to fail for that. With a site that reports the rollback, the tokens rise.
