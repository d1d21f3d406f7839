# An unchanged `PUT` named an execution that a move had stopped

**Found by** a model that checked its record of clients' requests against the promises. It was then reproduced in the simulator.

**How it showed.** An unchanged `PUT` was answered `started: true`, with the token of an execution that an offload had stopped 0.44 s earlier.

**Cause.** The task's record shows it as running until its host has reported the end of the stop.

**Fix.** From the moment that the origin asks for the stop, the answer is `task_busy`, as it already was until the next start.

**Test.** `TrueAnswerTest.unchangedPutIsNotStartedWhileAMoveStopsItsTask`.

**Cost.** An unchanged `PUT` is refused for as long as that stop lasts.
