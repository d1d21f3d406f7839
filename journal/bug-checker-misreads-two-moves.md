# The checker reported two correct moves as violations

**Found by** the simulator's random runs, with seeds 1077162 and 1071657. A seed gives the same run only on the same commit.

## A resumption taken for a submission

A task's winner was lost, and the task resumed under its first reservation, on another machine of its origin. The checker reported `move_without_cause`, with the cause `submission`.

It follows a reservation through a change of machine, but compared each one only with the one before. Here the capacity of an abandoned move within the site lay between them. It now looks among all earlier ones.

Test: `PolicyCheckTest.abandonedRelocationDoesNotHideThatATaskResumesOnAnotherMachine`.

## A late start after the loss of the first bidder

An origin awarded an offload to a site that was cut off in that moment. Another site had room only after 1 s, and the task took 0.2 s to stop. The answer at 1.4 s was `started: false` with `delay: fault`.
That is true, but the checker looked for faults only at the origin and the final winner, and reported `not_started_without_fault`.

It now also accepts the disconnection of a site that had bid at least 0.2 s before the winner, between the two bids. **This is a new exception.**
An origin could avoid the case only by refusing every award that might start late. With a stop of up to 0.7 s, that would refuse requests after about 0.5 s although a site has room.

Test: `DurabilityCheckTest.allowsUnstartedPlacementIfTheCutOfAnEarlierBidderDelayedTheAward`.

Both saved records pass the corrected checker.
