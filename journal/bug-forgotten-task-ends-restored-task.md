# The completion of a forgotten task ended a restored task with its id

**Found by** a model that read the handling of late completions.

**How it showed.** In the simulator, a task is backed up and cancelled. A `PUT` creates another with the same id, which completes at a host that is cut off. The origin is restored, and restarts the first task.
When the cut healed, that task ended as `completed`. If the second task had only stopped, its last state was reported as a lost checkpoint of the first.

**Cause.** A status named a task id and an epoch. The restored origin could not tell a forgotten epoch of its task from one of a later task with that id.

**Fix.** The confirm carries the task's first epoch, which no other task with that id has. The reservation, the assignment and the late result keep it, and each status returns it.
An origin takes no completion or state from a status with another first epoch.

| Option | Why not |
|---|---|
| An upper bound at the task's epoch | The restored task restarts under an epoch above every forgotten one |
| Ignore every forgotten epoch | It also ignores the completion of the same task after a forgotten move, and so runs completed work again |

**Tests.** `RestoredUpdateTest`: the three cases with `OfAForgottenTask` fail without the fix, and `lateCompletionAfterAForgottenMoveEndsTheRestoredTask` covers the false positive.
The first of them had been marked as expected to fail, but failed in its set-up, since `POST` refuses an ended task's id. It now uses `PUT`.

**Cost.** 3 to 8 bytes in each confirm, reservation, assignment and status. A placement that was confirmed by or at release 0.4.0 has no first epoch, and its results count as before.
