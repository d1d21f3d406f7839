# A 4xx for a request that took effect

Found by a model that tested the clients from outside.

## Symptom

While only the leader still had a token, a slow cancel was duplicated to a follower. Its 401 became the result, with exit code 2, and the task was cancelled.

## Cause

The client took any 4xx as final, although a node makes some without asking the leader.

## Fix

Such a rejection is final only if every attempt that was sent has been rejected, and the unsent ones are then closed. Otherwise the call goes on, and ends at worst as unknown.
A 400 stays final, since nodes of one release agree on it, and the leader's must not wait for a dead node.

## Test

`SiteClientTest`: `ignoresANodesRejectionWhileAnotherMayExecuteTheRequest`, `answersUnknownIfARejectionFollowsALostResponse` and `failsOnceEveryAttemptIsRejected`.

## Cost

A wrong token beside a silent node gives unknown after 2 s.
