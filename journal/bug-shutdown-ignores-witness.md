# A host that shut down did not wait for the witness of a silent origin

**Found by** a model that read the code. In the simulator, a host of 30 tasks with 1 MiB of state got SIGTERM while their origin was down. When that returned, tasks continued from their last periodic state.

**Cause.** The voters stayed only for reachable origins, and nothing told a host that a witness had a state.

**Fix.** A witness acknowledges the status of a stopped task once it has the blob. The voters stay until then, within the same 30 s, while a witness of release 0.5.0 replies.

**Test.** `SavedStateTest.siteThatStopsWhileAnOriginIsDownStaysUntilAWitnessHasTheLargeStates`.

**Cost.** Such a shutdown takes as long as the transfer.
