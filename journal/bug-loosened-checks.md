# Tests and checker rules that had become weaker

**Found by** models that reviewed the changes to tests and checkers.

**How it showed.** Limits had been raised and exceptions widened to follow the product, so each could hide a fault. One did: [bug-unmeasured-candidates.md](bug-unmeasured-candidates.md).

## Tests

| Test | Now |
|---|---|
| `AdmissionQueueTest`, 550 ms | 450 ms again. It failed at 30 requests a second (489 ms): a saturated origin kept 12 requests open, 400 ms of work against a target of 300. It now keeps 10. That binds only below 33 requests a second, and was not timed on real processes |
| `ScaleTest`, 4.75 messages | 4.5 again. It measures 4.40 |
| `EventTest` | Allows no `refused` |
| `ApplyCommandTest` | Succeeds with `--url` alone again |
| Four handover tests without preparation or evacuation | Each also runs with the default |
| `CutoverFaultTest`, under 10 prepares in 60 s | Holds again for a drain. For an acknowledged offload it contradicts an end within 10 s of the repair: nine tries leave a gap of over 6 s, and loading a model may take 9 s. That case now allows one try in any 2 s, and repairs at three phases |
| `DrainReadinessTest`, done after 65 s | That asserted a drain which is done while its tasks load. It now holds for tasks that become ready. For those that never do, each wave's end is tested from both sides, within 1.2% |
| `SiteClientTest`, 3 attempts | That asserted a client which never tries a fourth node. At 40 silent nodes, it now allows one attempt in 300 ms and 7 in all |
| `SaturatedOriginTest`, a bid after the deadline | Is back. The reason is `deadline_exceeded`, since the rule that said `overloaded` is gone, and no hold or execution may remain |
| `HealthTest`, at most 3 sites | A task that fails on six machines may work on the seventh, and the one attempt at that bound left good tasks on bad machines. The test now requires an untried machine each time, and two machines per site, which bounds ten executions to five sites in any city |

## Checker rules

| Exception | Now |
|---|---|
| 70 s more for every rule after a move's backoff, or 60 s after a failed preparation | The record is also checked before that time, and only `move_dropped` of a task that is backing off is excused. The wait for due background moves still begins afterwards |
| A cancel gets the run's longest stop | The task's own longest, which a simulated run records |
| `preparing` on any machine with devices | Not if a ready task of the same model runs on the same devices. Chats and real servers restore a state, so they always prepare |
| `admission_before_expiry` for every unrequested move | Only if the task was placed before the outage, the entry is among the site's first after it, and a commit's hold is as old. The record has no time of appending, so the rest stays |
| Lost state after a fault of any node of the host or the origin | Only of the task's own node, a quorum or a link |
| A shed may wait for its model if a machine is missing | Only at the move's source, and if the other machines are over the low watermark. [Narrowed again](bug-wide-completion-exceptions.md) |
| A return that lowers the uplink passes the high watermark | In uplink only. That is needed: shedding can fill the uplink to the watermark, and a return needs both amounts until its cutover |
| No move is due if its forwarding passes the high watermark, or its target's lowered total | Unchanged, since making either move would break another promise. `DueMovesTest` tests both sides of each limit |
| The second checker excused any missing `started` event before a cancel | Only at the move's winner, and if the cancel came within 1 s of the start. A new damage shows it |
| The second checker saw no model weights | `P1.ledger` counts them, and `P1.weights` compares them with the session's `--weights-mib`. Two new damages show it |
| A lowered resource excused a task that uses none of it | Removed |
