# A subscription missed events without a gap

Found by a model that tested the clients from outside.

## Symptom

With one node paused, 4 of 12 `edgebid events` commands missed events of their first 10 s. A listener that threw an `Error` lost that event, and the stream went on.

## Cause

A stream without a cursor starts when a node gets the request, and the TLS handshake with a paused node waited 10 s. Only a `RuntimeException` ended a subscription; anything else reconnected behind the event.

## Fix

A connection has 3 s. A stream that starts over 2 s late begins with a gap, `late_start`. Racing several nodes would shorten the delay, but not cover a site without a leader.
Anything that a listener throws fails the subscription.

## Test

`EventSubscriptionTest.beginsWithAGapIfTheFirstNodeIsSilent` and `failsWithAnErrorOfItsListener`.

## Cost

None.
