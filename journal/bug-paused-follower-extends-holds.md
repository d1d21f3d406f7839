# A follower that had been paused kept a hold past 3 s (open)

**Found by** a model that ran random simulations. Seed 1051779 of that build had a hold of 3.77 s at a site with a quorum. It was not reproduced on real processes.

**Cause.** An entry is sent with its age, and the follower counts from the time at which it reads it. The hold's entry waited in a paused follower's socket for 1.5 s. That follower then became the leader, and expired the hold as much later.

**What was tried.** A new leader expired every inherited hold within 0.7 s. That kept the bound, but no hold then outlasts a request through a failover, and `HoldTest.allCapacityIsAvailable3SecondsAfterBidderIsKilled` failed. It was not kept.

Dating such an entry from the start of the pause was rejected: the same time dates stored answers, and a key that expires early is executed twice. A second, earliest time for each entry would serve both. It was not built.

**Test.** `PausedFollowerHoldTest.holdExpiresWithin3SecondsUnderAFollowerThatWasPaused` is expected to fail. The same handover without the pause passes.
