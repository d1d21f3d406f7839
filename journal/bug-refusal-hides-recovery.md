# A second node's refusal could hide a recovery

**Found by** a model that tested the clients from outside, by reading. A unit test showed it; it was not run on processes.

**How it showed.** If the response to `site recover` was lost, the Java client asked the next node. That one refused, since the site now had a leader, and the caller got a 409, which promises that nothing has changed.

**Cause.** `CallExecution` knew which rejections a node decides by itself, and `recovery_refused` was not among them.

**Fix.** It is, so the call fails with 503: the outcome is unknown.

**Test.** `SiteClientTest.refusedRecoveryAfterALostResponseIsNoRejection`.

**Cost.** None.
