# A task at its origin kept the error of a late state

Found by a model that tested saved and relayed states on real processes. A guest restarted at its origin and took a checkpoint, and its first machine then returned with a final state. The `checkpoint_error` outlasted all later checkpoints.

**Cause.** Only the task record got the error. A site sends itself no renewals, and reports a local task's error only when that of its reservation changes.

**Fix.** `ResultRecorder` writes the error to the local reservation too, so the next checkpoint is such a change. It costs one ledger write.

**Test.** `SavedStateTest.errorOfALateStateEndsWithTheNextCheckpointAtTheOrigin`.
