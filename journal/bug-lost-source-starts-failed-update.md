# A failed version started unprepared if its source was lost during its negotiation

Found by a model that read the code, and shown in the simulator: the broken version replaced the working one, in room that fitted either.

**Cause.** `Suspensions.handOver` required a preparation only while the task had a placement. A negotiation that began while the task ran has not tested whether the old version fits.

**Fix.** Such a winner is released, and the task recovers like any pending one.

**Test.** `OwedUpdateTest.failedVersionDoesNotStartIfItsSourceIsLostDuringItsNegotiation`.

**Cost.** That recovery takes one more negotiation.
