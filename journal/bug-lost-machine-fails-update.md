# The loss of a winner's machine marked a healthy update as failed

Found by a model that read the code, and shown in the simulator. A node shut down while it prepared an update. After a later fault the old version restarted, and without room for both the update stayed owed.

**Cause.** A host reports a lost machine as a failure of the preparation, and the origin held each failure against the version.

**Fix.** That failure has a fixed text, for which the origin does not mark the version. The machine still gets its penalty.

**Test.** `OwedUpdateTest.shutdownOfTheWinnersMachineIsNoFailureOfTheVersion`.

**Cost.** A version that crashes its machine as it loads is not marked either. A host of release 0.4.0 sends another text, which still counts as a failure.
