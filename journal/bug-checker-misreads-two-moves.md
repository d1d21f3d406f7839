# The checker reported two correct moves as violations (partly open)

**Found by** the simulator's random runs, with seeds 1077162 and 1071657. A seed gives the same run only on the same commit.

## A resumption taken for a submission

A task's winner was lost, and the task resumed under its first reservation, on another machine of its origin. The checker reported `move_without_cause`, with the cause `submission`.

It follows a reservation through a change of machine, but compared each one only with the one before. Here the capacity of an abandoned move within the site lay between them. It now looks among all earlier ones.

Test: `PolicyCheckTest.abandonedRelocationDoesNotHideThatATaskResumesOnAnotherMachine`. The saved record now passes.

## A late start after the loss of the first bidder (open)

An origin awarded an offload to a site that was cut off in that moment. Another site had room only after 1 s, and the task took 0.2 s to stop. The answer at 1.4 s was `started: false` with `delay: fault`.
That is true, but the checker looked for faults only at the origin and the final winner, and reported `not_started_without_fault`.

I first made the checker accept the disconnection of an earlier bidder. A model that reviewed the change found that exception wider than the case, and not needed:
an origin could avoid the case by refusing every award that might start late. So the exception is removed.
That refusal is not built either. With a stop of up to 0.7 s, it would refuse requests after about 0.5 s although a site has room, to avoid an answer that is true.

Test: `DurabilityCheckTest.allowsUnstartedPlacementIfTheCutOfAnEarlierBidderDelayedTheAward`, expected to fail.

## A late start while the source is cut off

Seed 163172 failed after unrelated changes of timing. Its origin was cut off one way, changed its leader, and won the offload of a remote task itself. The new leader did not yet know that the source was silent.
No suspend reached the source, so the answer was `started: false` with `delay: fault`. The checker looked for faults only between the origin and the winner, which were one site.

No protocol avoids this case, since the cut can also begin just after the award, and a start beside a running source would run the task twice. The checker now accepts it if, at the answer, the source still ran and was cut off from the origin.
A first version accepted a cut at any time of the request, which an existing test of the checker rejected.

Test: `DurabilityCheckTest.allowsUnstartedMoveOnlyWhileItsRunningSourceIsCutOff`.
