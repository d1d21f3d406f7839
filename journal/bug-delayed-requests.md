# A request that the network delayed within a site was executed at any age

Found by the model that fixed [expired requests](bug-expired-requests.md), by reading.

## Symptom

A follower forwards a `DELETE`, and its link to the leader stalls. The client gets 503, repeats the cancel elsewhere, and creates the task again.
When the link resumes, the old frame cancels the new task. `site recover` had no age either: not in the API's socket, not at an operator's node that was paused
between two polls, and not in the order that it sends to the other nodes. A node that read that order minutes later could found a group from its own log.

## Cause

A frame stated its request's age when it left. The leader added only the time in its own socket, since two nodes' clocks cannot be compared.

## Fix

Each leader notice has the leader's clock. From those, a gateway keeps a lower bound on that clock (`LeaderClock`), and dates each request with it. The leader counts a delay of over 130 ms
toward the age, and drops a request that is dated for an earlier process. A shorter delay cannot take a request past 2 s, and counting it would add the bound's error to every request.

An order to recover echoes the recipient's own clock, from which its 0.6 s count. The operator's node gives up 5 s after it began, and the API answers 503 to a request that has waited for 2 s.

Rejected: wall clocks, on which no promise depends; and a handshake for each request, which costs a round trip.

## Tests

`ExpiredRequestTest` (two cases with withheld frames), `LeaderClockTest`, `VoterRestartTest.delayedOrderForcesNoRecovery` and `nodeThatIsPausedInARecoveryGivesUp`,
and `Http2ApiConnectionTest.doesNotStartARecoveryPastItsTimeout`.

## Cost

About 20 bytes in each notice and forwarded request. The bound is early by one trip plus 2.5% of the time since the last notice. So where a site's round trips exceed about 80 ms, a forwarded request
can lose that much of its 2 s. One that a node forwards just as a cut of a minute ends can be refused as too old. Requests to or from a node of 0.4.0 are not dated.

**What was left, found by a model that tested the fix from outside.** In 5 of 28 pauses of a loaded follower, one cancel was still executed 4 s late. The age passed from
the API's thread to the gateway and into the frame as a number, and each step read the clock again, so a pause between two readings was not counted. The node now asks
for the age after it has read its own clock, and dates the frame with that same reading. `ServiceBridgeTest` fails if the age is passed as a number. No test covers the frame's date.
