# A late state's error let an oversized task move

Found by a model that read the code, and shown in the simulator. A task restarted at its origin, and its state outgrew 1 MiB. Its former node then returned with a final state, and an offload moved the task without its state.

**Cause.** A task has one checkpoint error. `ResultRecorder.recordResults` replaced the size error, which is what refuses a move, and a site sends itself no renewal that would restore it.

**Fix.** A placed task keeps its size error.

**Test.** `LateStateTest.lateStateDoesNotReplaceTheSizeError`.

**Cost.** Such a task's status does not show that it restarted from an older checkpoint.
