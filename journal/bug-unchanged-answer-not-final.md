# A server's unchanged answer at a lease's end was lost without an error

**Found by** a model that checked a record of clients' requests under faults, as a lead from two of its runs.

**How it showed.** A model server answered the stop at a lease's end, the task restarted without that state, and it had no `checkpoint_error`. About 3 s of work were repeated.

**Cause.** The worker inferred an answer from a change of the state. An answer that equalled the last printed state was not marked final, so its loss counted as that of a crash.

**Fix.** The state is also final if the server has acknowledged the stop.

**Test.** `ModelServerFailureTest.unchangedStateAtTheEndOfALeaseIsFinalIfTheServerAnswersTheStop` fails without the fix. Its second case checks that a killed server's state is not final.

**Cost.** None.
