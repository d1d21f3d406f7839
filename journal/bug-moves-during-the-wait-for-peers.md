# A move stopped its task while the origin waited for its peers

Found by a random simulation (seed 1027856 at the time), which a model traced.

## Symptom

An origin had restarted as a whole, another site was down, and a new term began 4 s later. An offload then stopped its task for 2.3 s.
Earlier in such a wait, the winner's hold expires first, and the move fails although it was acknowledged.

## Causes and fixes

1. A leader skipped the 3 s wait for reports of a rollback only if an earlier one had become ready, which can take 9 s. The leader's notice now says when the wait itself has ended.
   It does not say so during a reconciliation, since the detection may not have committed.
2. The wait withheld each confirm, but no suspend. It now withholds the suspend of a move too. The move continues as after a slow stop: the winner commits its capacity, and the task runs at its source until the wait ends.

Refusing such moves was not built, since no refusal reason would be true.

## Tests

`PeerWaitTest` has one for each cause.

## Cost

One field in `LeaderNotice`. A move during the wait is answered before its start. A leader of release 0.4.0 does not send the field, so its successor waits unless the site was ready.
