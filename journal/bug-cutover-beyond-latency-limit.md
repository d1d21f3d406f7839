# A task was cut over to a site beyond its latency limit

Found by a model that tested moves from outside.

## Symptom

A task with a limit of 50 ms was stopped, and started at a site that its origin had measured at 200 ms for 12 s.

## Cause

The round trip was tested at the award, up to 600 s before the cutover. In a large city, a winner's link was not even probed closely.

## Fix

The origin probes a winner like a host. It drops the winner at any tick, at the cutover and after the stop, if the link exceeds the limit by the
bound that would move a placed task. An acknowledged move stays owed.

## Test

`LongPreparationTest.winnerIsDroppedOnceItsLinkExceedsTheLatencyLimit`, also for a slower link within the limit.

## Cost

More probes during a preparation. The estimate needs about 4 s to accept a slower link. A cutover within those is followed by a latency move.
