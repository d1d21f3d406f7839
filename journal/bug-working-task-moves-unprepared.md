# A working task was stopped before its winner was prepared

Found by a model that checked its record of clients' requests against the promises.

## Symptom

Each of these left a task without results for a whole model load. Where the move was an update that would have failed to prepare, the broken version replaced the working one for good.

- The source's node was paused for 0.6 s during a preparation. The cutover began, although the task never stopped.
- A `PUT` arrived just after its origin had restarted, before the host's next report. It was not prepared at all.
- A machine was drained while an update prepared on it. The task started there, and was moved on, cold, during the 200 ms in which its server caught up.

## Cause

Origins and hosts took "not reported ready" for "produces no results". A silent machine, an origin's own outage and a start from a preparation all withdraw or delay that report without being an outage.

## Fix

`ExecutionTable.mayServe` is the host's one test of whether a stop could interrupt results, and a machine's silence is no part of it. It holds for an execution that was last reported ready,
is inherited, or is starting from a preparation. Moves within a site use it, and a status carries it as `may_serve`. The origin prepares such a task, and one whose readiness it has withdrawn itself.
The end of a silent machine's lease ends the execution, and so begins the cutover.

The second case still failed on real processes when the winner was the origin itself. It had not heard the host's format yet, and took that host for a release without preparations.
An unheard host is now assumed to have them. If it is older than 0.4.0, a winner that must catch up waits for the cutover deadline, while the task runs.

A model that tested the fix found that a new leader of the origin had lost `may_serve`, and again skipped the preparation. A leader now remembers which tasks are known to produce no results, and prepares all others.
The random runs (seed 450) then found an offload of a loading task that was answered `started: false` with no fault. So a requested offload or recall still moves a task at once that is merely starting. Updates and automatic moves prepare it.

Dropping a winner on a draining machine was the other option for the third case. It would break an award, and the next winner of an offload would have only the rest of its 9 s.

## Tests

`WorkingSourceTest`.

## Cost

If the source's machine is really dead, the cutover begins after its lease has ended and not before. That adds a tick and a round trip, in which the host may restart the task on another machine.
A task that is still loading after a forced cutover is prepared for an update or an automatic move. An origin of release 0.4.0 behaves as before, and a host of that release does not report `may_serve`.
