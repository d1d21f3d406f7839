# `site recover` was refused, and took effect

**Found by** a model that tested the operator's tools from outside.

**How it showed.** The only survivor's syncs took 1.2 s. The command got 409 and exited with 2, which mean that nothing has changed. The survivor then founded a new group from its stale log,
and an acknowledged task was lost when the other voters returned.

**Cause.** The timeout of 5 s had the same result as "the site has a quorum". So did a quorum that returned after the order had been sent.

**Fix.** Both now get 503, and exit code 4. The client then tries the next node, whose 409 no longer replaces the first node's explanation.

**Test.** `VoterRestartTest.forcedRecoveryThatTakesEffectAfterItsTimeoutIsNotReportedAsRefused`, `ApiRoutesTest.reportsRecoveryResult` and `SiteClientTest.refusedRecoveryDoesNotHideAnEarlierUnknownOutcome`.

**Cost.** A recovery that times out is repeated at each reachable node, so the command can take 30 s to fail instead of 5.
