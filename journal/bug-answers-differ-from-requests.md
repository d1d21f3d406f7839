# Answers that did not match what happened

Found by models that tested the clients, the histories and the known limits from outside.

| Symptom | Cause | Fix |
|---|---|---|
| A shed stopped and restarted the 15 tasks that it refused | The forwarding uplink was tested before the stop, and committed only after it | A move that needs more than the task's own uplink is decided before its stop |
| A repeated shed moved tasks onto its site | Its stored plan became plain offloads | A shed's offload is refused once its task has left |
| A `PUT` ignored `host` and `machine` | Only its spec reached the update | They are the update's target, also while it is owed |
| The `placed` event of an update had the old limit and priority | It described the stored record | It describes the move's spec |
| A recall or an unchanged `PUT` got `started: true` for an execution that had died up to 52 s earlier | An outage of the origin, or a silent host, cleared only `ready` | Both give `task_busy` until a new status arrives |
| A read showed `pending`, and the submission was then refused | Its hold expired during an outage | The origin owes it, as when its host's lease ends |
| After a reload, an empty machine refused pinned submissions | A new leader waited 2 ms for its last worker | It retries what it would decline, for up to 150 ms of its term |
| A failover at 1.55 s beside a slow winner gave `unknown` | The answer waited until 1.6 s unless a fault was evident | It comes at 1.4 s unless the processor is saturated |
| An origin rejected a machine that another site had added | Its directory omits appended machines | The host decides |
| An old history lacked its refusals, and was not marked as truncated | A compaction discarded every refusal | It keeps those of existing tasks, from ledger format 5 on |

## Test

`TrueAnswerTest`, `AnswerDeadlineTest.answerBesideASlowWinnerLeavesTimeForAFailover` and `EventTableTest.compactedHistoryKeepsItsRefusals`.
A case of `EventTest` asserted the late refusal, and now asserts the second placement.

## Cost

One more message in such an offload. A `PUT` with `host` moves back a task that has left it. A start between 1.4 and 1.6 s is answered `started: false`.
An index that another site lacks is refused as `no_capacity`, not rejected with 400.
