# A task that its lease had stopped lost its final state

**Found by** a model that tested the fixes of final states on real processes.

**How it showed.** Ten `return` tasks of a model server reported a state only at `stop`. The link between their origin and their host was cut, and a witness reached both. The server answered each `stop` at the
lease's end, and the host stored the state. Four to six tasks restarted from nothing, with no `checkpoint_error` if they had run for under 10 s.

**Cause.** Such a reservation stays confirmed, without an execution, and nothing took it for a stop. Its status had no state, so the state left only at the task's periodic turn, up to 1 s later. The origin restarts
after 0.6 s. A large state went to one witness, unannounced, and the host had not asked which witness hears the origin, since it had no large state before. The worker marked no state of a killed execution as final.

**Fix.**
- The status of a reservation that has a state and lacks the lease for another execution contains that state. The witnesses get it with the phase `SUSPENDED`, so they announce, commit and acknowledge it as any last state.
  A relayed phase other than a completion changes no placement.
- A host always asks the witnesses of a silent origin whether they hear it.
- A state that changes after the lease has ended the execution is final, so its loss is always shown. A killed process has no such state, and keeps the tolerance of 10 s.

**What failed.** The first test passed without the fix: a simulated origin restarts after 1.1 s, which is longer than a turn. It now has 300 ms of latency from the host to the witnesses.
Counting every confirmed reservation without an execution as a stop was rejected: a task in its restart backoff would keep a voter from shutting down.

**After a failover of the host.** A model that tested the fix from outside killed the host's leader 2.4 to 3.2 s into the cut, and most tasks restarted from nothing. The relay required 1 s of silence, which a new leader counts from its own start.
The state of a task that awaits its lease is now relayed without that test. `failoverOfTheHostJustBeforeTheLeasesEnd...` fails without it. A task that ends just after an ordinary failover now costs each witness one needless copy.

**Tests.** `WitnessRouteTest.tasksThatTheirLeaseStops...`, `originWaitsForTheLargeStateOfATaskThatItsLeaseHasStopped` and `lostAnswerToTheStopAtALeasesEnd...`.

**Cost.** One message a second to each witness of a silent origin, and a copy of such a large state at each witness. A state that the host cannot store and announce before the origin restarts is still lost, with an error.
