# Stops that take seconds

## Problem

In release 0.2.0 a process had 500 ms to write its last checkpoint, and at most 800. One that needed 1 to 3 s was killed, and its task
continued from older state. The limit came from the handover: the answer waited for the stop, and the winner's hold expired after 2.2 s.

We first raised only the simulated stop to 10 s, and ran the new tests on the old protocol:

| Move | What happened |
|---|---|
| Offload, shed | Refused as `deadline_exceeded` at 1.3 s. The task stopped all the same, and restarted where it was |
| Drain of another origin's task | Listed as blocked while the task was stopping |
| Return | The task restarted at its host, not at its origin |
| Watermark | After 30 s the neighbor still had holds for tasks that had not arrived |
| SIGTERM to the node | It exited after 2 s, before the task had stopped |
| Latency move, making room | Passed, presumably since a retry was open at the moment of the stop |
| Drain within a site | The other machine stayed reserved, but only since a new hold followed each expiry within the same tick |

## Options

| Option | Verdict |
|---|---|
| Longer holds, or renewing them | Rejected. A hold must end within 3 s without its origin |
| Stop first, negotiate afterwards | Rejected. A task would stop although no site has room |
| Always prepare | Rejected. Every move would take a third round trip and two more commits |
| Confirm at once, and let the winner wait for the checkpoint | Rejected. The epoch would advance while the source runs, so a lost winner could not be dropped without waiting for its lease |
| Prepare only when the stop is slow | **Chosen** |

These are arguments, not measurements. For the chosen one, simulated `stadium` and `herding` gave the same waits to the microsecond before and after
(p99 163.119 and 217.485 ms), the same messages per request (4.226 and 2.733), and no answer with `started: false`.

## Decisions

**A prepared reservation is a suspended one.** Both keep their capacity and start only under a higher epoch. So the ledger has no new
reservation state, and lease renewals, restores, `site remove` and the release of obsolete attempts needed no change. That last rule is why nothing leaks:
the origin's record commits before the prepare leaves, and the origin releases every attempt that its records do not name.

**A winner of 0.2.0 can be prepared too.** Our first plan was to refuse such moves, which would have blocked drains during an upgrade. But 0.2.0 starts
nothing that names no lease, so a confirm without one, followed by a suspend, ends in the same state. With a real 0.2.0 node as the winner, a task with a 3 s stop
was answered `preparing` and arrived with its state. A recall from that node killed the process after 500 ms, as that release always did. The new `Prepare` message stays for new sites, since it is one
atomic step: the two messages can be split by a failover, which needs a rule of its own.

**The winner is dropped after 2 s of silence.** It has no epoch, so that needs no lease to end. An acknowledged move is negotiated again while the task is still
stopping, and the task then stops only once.

**When to prepare.** We considered preparing only on evidence from the worker that its stop is slow. A checkpoint in transit gives no such evidence, so time decides:
the request is 1 s old, and the stop 0.3 s. The second bound keeps a busy origin's late moves on the quick path. If the stop ends before the winner's reply, the move goes on at once and is answered
as started.

**The forwarding uplink is not reserved by a prepare.** A task lends its own uplink to its forwarding only once it has stopped. If the rest is gone by then, the task resumes and its move stays owed.

## What failed

**Holds kept a burst out.** With real processes, 75 of 300 offloads to a site with room for all were refused, since one origin may hold only half of a site's free capacity,
and each hold now lasted 1 s. A move is now prepared after 0.2 s if its winner is declining tasks because of holds. Its request still waits until 1 s, so a stop of 0.5 s is answered as started.
The simulated test then placed all 300, with stops of 0.5 s and of 3 s.

**SIGTERM to a whole site** still lost checkpoints: the voters without tasks exited at once, and the others' leases ended. The leader now says while any worker is
handing over, and a voter exits 0.3 s after it last heard that. Nodes that get their signals further apart than that can still lose their quorum.

**A slow task delayed its neighbors.** At SIGTERM, a task that fitted on no other machine was returned to its origin only once the lease was released, after the slowest stop. It is now returned at once.

**The random simulation** found no safety violation with stops of up to 20 s. Its failures were these:

| Failure | Cause |
|---|---|
| A start found its slot taken, in 5 of 400 seeds | The model: a kill took as long as a stop |
| The same, in 1 of 3,000 | A pause of the worker used up the 2 s for which a start waits for a killed process. It now counts steps |
| A leak at the end of the run | The check: a move had begun in the idle period. A commitment now restarts that period |
| A cancel was answered `cancelling`, and the task ended as `completed` | The check: the task had completed earlier, and its needless rerun was still stopping |

Only 1 to 4 of 2,000 seeds crashed a node around a prepare, so the steps of a handover are now drawn more often as fault points.

## Real processes

`SlowStopTest` runs 4 nodes on default settings, and Python tasks that write 1 MiB after a 3 s stop. One task is offloaded, drained from its site and from its machine,
and its node and then the whole city get SIGTERM. Each execution verifies every byte that it gets. The runs with 300 tasks shared 32 cores with other work, at a load average of 50 to 90:

| 300 tasks | Runs | Result |
|---|---|---|
| Offloaded at once: the last answer | 3 | 1,050, 1,063 and 1,087 ms, all `preparing` |
| The same: all ready at the winner, with their state | 3 | 15.3, 16.4 and 16.5 s |
| Drained back, 30 at a time | 2 | 40 s in one. In the other, 17 tasks took one epoch more than needed, and lost nothing |
| SIGTERM to the node that ran them all | 1 | Ready on other machines after 14.8 s, with their state |

We did not catch the cause of those 17. One rule would have that effect: a move was refused if its source's reply was overdue, although the source was stopping the task. A test showed
that, and now only a requested move is refused for it.

## Slack in the deadlines

A placed task was answered as not started at 1.8 s, and the gateway gave up at 1.87 s. A leader with late timers that stalled for 141 ms from 1.78 s on answered `unknown`.
The deadlines are now derived from the 2 s by named budgets, and the last answer is due at 1.6 s. The price is that a start between 1.6 and 1.8 s is answered
`started: false`. A request now has one timer, at 1 s, where it had two.

## Backing off

With every confirm lost for 120 s, a healthy task was stopped for its owed move and resumed 31 times. The task's record now counts resumptions in a row, so the
delay survives a failover. The first retry is immediate, since one lost winner is the usual case, and later ones wait 4, 16 and 64 s. The test allows 5 restarts.
The count covers drains and latency moves too. After such a fault has ended, the move can wait up to 64 s. In 1 of 4,000 seeds that outlasted the run, which was reported as a dropped move.
No backoff can both spare the task and retry within a fixed time, so such a run now lasts 70 s longer. The checker's rule is unchanged.
