# `site recover` was refused, and took effect

**Found by** a model that tested the operator's tools from outside.

**How it showed.** The only survivor's syncs took 1.2 s. The command got 409 and exited with 2, which mean that nothing has changed. The survivor then founded a new group from its stale log,
and an acknowledged task was lost when the other voters returned.

**Cause.** The timeout of 5 s had the same result as "the site has a quorum". So did a quorum that returned after the order had been sent.

**Fix.** Both now get 503, and exit code 4. That answer ends the client's call. The first version tried the next node, as after any 503. Another model noticed that two survivors that are cut off from each other could then each found a group.

**Test.** `VoterRestartTest.forcedRecoveryThatTakesEffectAfterItsTimeoutIsNotReportedAsRefused`, `ApiRoutesTest.reportsRecoveryResult` and `SiteClientTest.recoveryThatMayStillTakeEffectIsNotRepeatedAtAnotherNode`.

**After a lost response.** A model that read the fix noticed that a closed connection, or another 5xx status, still led to the next node. The client now ends the call once it has sent the request
and has no rejection (`SiteClientTest.recoveryWhoseResponseIsLostIsNeitherRepeatedNorRejected`). A node that refuses the connection is still skipped.

**Cost.** A request on a connection that had already died gets exit code 4, and the operator repeats it.
