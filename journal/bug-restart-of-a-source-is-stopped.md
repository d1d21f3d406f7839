# The restart of a move's dead source was stopped for an unprepared winner

**Found by** a model that tested the fixes of cutovers from outside.

**How it showed.** The source's machine died during a preparation. Its site restarted the task on another machine, where it was ready at once. The origin stopped it 80 ms later, and it had no results for 2 to 5.5 s more.

**Cause.** The status between the two executions says that the task produces no results, and that began the cutover at the origin's next tick. Only a source that had already started got 1.4 s to become ready.

**Fix.** A source without an execution gets the same 1.4 s. A task that its site cannot restart is returned, and still goes to the winner at once. So does one whose winner is prepared.

**Tests.** `LostSourceTest.restartThatIsSoonReadyRunsUntilTheWinnerIsPrepared` failed before. The other case checks that a slow restart does not delay the cutover further.

**Cost.** If the restart must load its model, or waits after a failure, the cutover to an unprepared winner comes up to 1.4 s later. The winner keeps loading meanwhile.
