# The completion of a forgotten task ends a restored task with its id

**Found by** a model that read the handling of late completions. **Open.**

**How it shows.** In the simulator, a task is backed up and cancelled. Another with the same id completes at a host that is cut off. The origin is restored, and restarts the first task. When the cut heals, that task ends as `completed`.

**Cause.** A completion names a task id and an epoch. The restored origin cannot tell a forgotten epoch of its task from one of a later task with that id.

**Options.**
- An upper bound at the task's epoch does not help: the restored task restarts under an epoch above every forgotten one.
- Ignoring every forgotten epoch would also ignore the completion of the same task after a forgotten move, and so run completed work again. That needs no reuse of an id, and is the likelier case.
- A fix needs the task's first epoch in the confirm, the reservation, the assignment, the late result and the status. That change of five formats was not attempted for lack of time.

**Test.** `RestoredUpdateTest.lateCompletionOfAForgottenTaskDoesNotEndTheRestoredTaskWithItsId`, which is expected to fail.
