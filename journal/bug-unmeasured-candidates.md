# A restarted origin refused its first requests beside a healthy site

**Found by** a model that made `EventTest` reject a `refused` event, which the test had come to ignore.

**How it showed.** For 1.4 s after a whole site restarted, its submissions and recoveries were refused as `deadline_exceeded`. A site that had room and answered
every probe was listed as `no_reply` or `not_asked`.

**Cause.** A candidate is asked only after 16 probes, and an origin sent one per tick. That takes longer than the 1.2 s of a negotiation.

**Fix.** While a negotiation waits for an unmeasured site that is not silent, it probes that site at each of its reviews, 20 ms apart. The number of samples is unchanged.
Our first version waited for each reply, which is still too slow on a link of 70 ms.

**Cost.** Those 16 samples span about 0.3 s, not 1.5 s, so they see less of a link's slow variation. A winner still needs a fresh sample.

**Test.** `RefusalTest.restartedOriginMeasuresACandidateInTimeForItsFirstRequest` and `EventTest.submissionWhoseHoldExpiresAfterItsPlacementIsPlacedAgain`. Both fail without the fix.
