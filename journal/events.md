# Events, history and refusals

## Problem

A camera gateway must learn where its task runs, and an operator why a task moved or was refused. Both must work on any
node and after a failover. A burst is bound by CPU and a node has about 100 MiB, so the record can afford no commit or
message of its own, and little memory.

## Where events live

Only the last option was built. The others failed on paper.

| Option | Verdict |
|---|---|
| A ring in the leader's memory | Every failover becomes a gap, just when a gateway needs to hear of a restart. |
| Derive events from task records as each replica applies them | Adds no bytes to the log, but bids, declines and times are in no record, and most nodes are not voters. |
| History inside the task record | The record is rewritten whole at each step, and a refused submission has none. |
| One table in the ledger, appended in the transaction of the change | Chosen. The stream, the history and the refusals are three queries on it. |

A stream is a loop of ordinary reads, which the leader holds for up to 1 s. Replies already wait for earlier commits
and follow a new leader, so streams needed no new message and no state that a failover could lose.

**Cursor.** A counter would repeat after a forced recovery loses the end of the log, and a client would skip events
unknowingly. An event takes its id from the generator of hold ids, which skips terms at a recovery. A cursor is that id and
the event's time, and anything but an exact match is a gap. The time catches another site's cursor.

**Retention.** A plain ring would let a few seconds of refusals erase the history of every camera. At 8 MiB the table
keeps the newest half, and before that a few events of each existing task. It depends on replicated state alone, so it needs
no record. A history scans the table: 5 to 13 ms at 30,000 events on a busy host. An index would cost every append instead.

**Retries.** A pending task is renegotiated twice a second, with no commit. Recording each refusal would have added those
commits and flooded the table, so only the first of each cause is recorded.

## Cost

`simulate` on `stadium` with 360 nodes, alternating builds, on a 32-core host shared with other jobs:

| | Without events | With |
|---|---|---|
| User CPU time, s | 79.2, 80.1, 66.5 | 82.0, 79.8, 78.5 |
| Placed; wait p99; messages per request | 2,998; 171.8 ms; 3.87 | The same |

The noise exceeds the difference. A profile of the same run has 24 of its 1,898 samples (1.3%) in event code.

## Listing

`tools/measure/time-listings`, one site of three processes with 15,000 running tasks, 250 submissions a second, three alternating runs:

| | Buffered, pages of 2,000 | Streamed and paced, pages of 500 |
|---|---|---|
| `GET /v1/tasks`, ms | 138, 98, 109 | 353, 348, 357 |
| Wait p50/p99 with no listing, ms | 21/30, 22/40, 21/36 | 22/40, 26/51, 22/41 |
| Beside one listing | 63/213, 71/280, 60/292 | 22/36, 27/160, 21/144 |
| Beside eight | 1,125/1,933, 695/1,705, 640/1,669 | 26/175, 24/43, 23/35 |
| Beside eight, 98,000 completed tasks, one run | The leader ran out of memory | 34/66 |

A listing used to take all of the event loop that it could get, and kept its whole body in memory. Now listings share a
pause of four times their formatting time, and each waits for its client. A listing alone takes three times as long, which
is the price. Smaller pages and the pause were not measured apart. Each paced run has one stall of about 150 ms. It is
probably a snapshot or a full collection; that was not confirmed.

## What filling a site revealed

- **A crash of every leader in turn.** A site delivered its messages to itself in the transaction of their cause. One worker
  report that started thousands of tasks thus wrote an entry of 325 KB, over the log's limit, and the next leader did the
  same. After eight such messages an entry may now end. A failover can lose the rest, which the protocol tolerates between
  sites. To check that it does within one, a build that ended an entry around every such message ran 3,000 random seeds without a failure.
- **The heap is a lower limit than the task table.** With 256 MiB and three processes, a site spent its time in garbage
  collection and stopped answering before it had 50,000 running tasks. It holds 98,000 completed ones.
