# Nothing limited unauthenticated TLS handshakes

Found by a model that read the API's and the transport's limits.

## Symptom

Anyone could have 1,024 handshakes computed in one pass of the protocol's event loop, or of the API's, while heartbeats and requests waited.

## Cause

Only the number of open handshakes was limited. The peer port accepted one connection per pass, but a client could open them all first and then send its hellos together.

## Fix

`HandshakePacer` holds the input of each accepted connection until its handshake is over. It runs one step at a time, pauses for as long as that step took, and gives source addresses turns.

A rate limit by address was rejected: behind NAT or on loopback, a client without a token could then lock out those with one.
My first version lost half-closed requests, since Netty closes such a channel when it is asked to read again.

## Test

`HandshakeFloodTest`.

## Cost

A burst of new connections gets half of a thread. A flood delays new connections from its own address.

**A regression, found by a model that tested the fix from outside.** A pause of the process within a handshake counted as its work, so new connections waited
as long again. The wait is now at most 50 ms. `HandshakeFloodTest.pauseWithinAStepDoesNotDelayTheNextOne` fails without that.
