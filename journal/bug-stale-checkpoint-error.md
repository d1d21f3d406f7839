# A task that restarted at its origin kept its previous host's checkpoint error

**Found by** a model that tested the core from outside.

**How it showed.** A task reported a state of over 1 MiB, its host crashed, and it continued at its origin with small states. Its status kept the error, and every move was refused as `checkpoint_too_large`.

**Cause.** The new reservation had no error, so its first good checkpoint changed nothing and caused no status. Another host repairs that with its next lease renewal, but the origin sends itself none.
A state that was a blob never cleared an error at all.

**Fix.** The first stored checkpoint of a reservation at its origin causes a status, and storing a blob updates the error as storing a small state does.

**Test.** `OriginCopyTest.errorOfALostHostEndsWithTheFirstCheckpointAtTheOrigin`. It costs one message within the leader for each placement.
