# A new task inherited the back-off of a cancelled one with its id

**Found by** a model that checked a record of requests and statuses against the promises.

**How it showed.** Making room for a pending task failed in part, and the task was cancelled. A `PUT` of that id, for which room could now be made, was refused. Under another id it was placed.

**Cause.** A failed plan counted until the task's epoch changed, and the cancel of a pending task keeps the epoch.

**Fix.** It also ends with the task.

**Test.** `MakeRoomTest.newTaskDoesNotInheritTheBackoffOfACancelledOneWithItsId` failed before.

**Cost.** None known.
