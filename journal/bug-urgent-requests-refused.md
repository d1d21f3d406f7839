# Urgent requests were refused while less urgent ones were placed

Seen in [an overload test](admission-queue.md) at 12,000 requests a second.

## Symptom

A third of the requests of priority 9 were refused as `overloaded`, although the queue serves priority first.

## Cause

We logged each such refusal in one run of `tools/stress/overload` at 10,000 a second, with the nodes on 3 cores. All 5,480 came from the admission queue, and all but one while their own priority counted as overloaded.
Most had waited for only 100 ms. One urgent request that arrives 1 s old, from a socket's backlog, is refused. That shortens the timeout of its whole priority to 100 ms, and each refusal at that timeout renews it.
At 5,000 a second none was refused.

## Fix

The short timeout applies to a priority only while no lower one has been admitted for 1 s.

## What stays

A request that reaches the queue after 1 s is refused whatever its priority: sockets are read in order. So are urgent requests that exceed the origin's rate by themselves.

## Test

`AdmissionQueueTest.urgentRequestThatArrivesOverdueDoesNotShortenTheWaitOfOthers`. The run on real processes was not repeated.

## Cost

In such an overload an urgent request can wait in the queue for up to 1 s.
