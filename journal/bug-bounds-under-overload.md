# Bounds that overload and overlapping faults still break

Found by models that measured the system and checked its promises. These stay open. The tests are in `MissedBoundsTest`, and are expected to fail.
The simulator has no processor model, so repeated short pauses stand in for a lack of processor time.

| Bug | Why it remains | Test |
|---|---|---|
| Starved nodes lose leases, and healthy tasks restart | Other nodes cannot tell a node that does not run for 3 s from a dead one, whose tasks must restart within 4 s. The part that a node's own tasks cause was [traced and reduced](bug-tasks-starve-their-node.md) | `starvedNodeKeepsItsTasks` |
| Past saturation, clients without the Java client's throttle get late answers | A definite refusal must be read and stored under its key, so some rate exceeds any node. [A refusal costs a fifth of a placement](client-throttle.md). A client cannot refuse a caller's own key, which may have been placed. No new attempt was made to raise that rate | None: it needs a real overload |
| `unknown` at a site whose voters are all up | An answer needs two disks, and an earlier copy of the request may have been placed. Slow failovers were [shortened](bug-slow-site-failover-stops-guests.md) | `answerIsDefiniteDuringTwoDiskStalls` |
| A restart misses its 4 s if a failover overlaps it | Renewals are not in the log, so a new leader must assume that its predecessor granted one just before it failed | `taskRestartsWithinFourSecondsDespiteAFailover` |

An exception in the worker, the gateway or the committed ledger still halts its node. No trigger is known, and continuing with unknown state could give a task two owners ([peer input](peer-input.md)).
