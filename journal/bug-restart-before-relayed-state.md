# A returning origin restarts tasks before their states have come from a witness

Found by a model that tested saved and relayed states on real processes. An origin was down for 25 s, and its host was then lost. The witness had a thin uplink, and 17 of 32 tasks with 900 KB of state lost up to 30 s without a `checkpoint_error`.

**Cause.** A recovery does not wait for a fetch from a witness, and its new epoch invalidates the state. Only a late result counted as a lost state, and a relayed status had its blob removed before the check.

**Fixed: the silence.** Any status of an earlier epoch whose state is over 10 s ahead of the stored one now sets the error. `OriginCopyTest.restartBeforeAThinWitnessHasDeliveredTheStateIsShownAsAnError` shows it.

**Open: the loss.** No fix was attempted, for lack of time. `MovePlanner` would have to delay a pending task's recovery, for a bounded time, while `StatusRelay` fetches a newer state of its epoch.
`OriginCopyTest.returningOriginWaitsForTheStatesOfAThinWitness` is expected to fail.
