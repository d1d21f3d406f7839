# A `PUT` that changed only `host` erased the failure of its version

**Found by** a model that checked its record of clients' requests against the promises.

**How it showed.** A `PUT` with `host` failed to prepare. The same spec was sent without `host`, as a periodic `apply` does. The task's host was then lost, and the failed version started unprepared and failed in a loop.

**Cause.** The answer to each request replaces the owed move, and built the new one without `preparation_failed`.

**Fix.** The mark stays if the spec is the same.

**Test.** `OwedUpdateTest.updateThatOnlyChangesItsHostRemembersThatItFailedToPrepare`.

**Cost.** A version that failed only at its first host also starts only once it is prepared.
