# A later `PUT` dropped an acknowledged recall or offload

**Found by** a model that read the code while it tested the clients. It was reproduced in the simulator.

**How it showed.** A recall was acknowledged and failed to prepare. A `PUT` took it over. After a second `PUT`, even the same one, the task stayed at another site for good.
A `PUT` of the running version did the same to an offload.

**Cause.** The update kept the recall as an ordinary target, which a `PUT` without `host` lifts. A `PUT` of the running version was answered in place, which ends every owed move.

**Fix.** The target says that it is a recall's, and only a `PUT` with its own `host` or `machine` replaces it. A `PUT` is answered in place only if the task is where its owed move ends.

**Test.** `FailedUpdateTest`: `recallThatAnUpdateTookOverOutlastsALaterPut` and `offloadThatAnUpdateTookOverOutlastsAPutOfTheRunningVersion`.

**Cost.** A `PUT` of the running version then needs room at the move's destination. One that names the current `host` does not.
