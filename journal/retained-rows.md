# Stored answers and ended tasks

## The problem

Both are kept for 615 s, and both had limits that ordinary use reached.

- In a full city, a shed of 3,000 every 2 s filled the 48 MiB of stored answers in 72 s. Every request that changes anything, cancel and drain
  included, then got 503 for nine minutes.
- 15,253 short sessions with 1 KiB of parameters filled the task table's 16 MiB, and an empty site refused every submission.

Ten minutes of those loads are 920,000 refusals, and at 300 sessions a second 185,000 tasks and 370,000 answers.

## Options

| Option | Verdict |
|---|---|
| Raise the limits | Measured: the refusals take 594 MiB and a snapshot of 456 MiB, and a full collection 0.9 s. The sessions take 345 MiB and 0.9 s too |
| Do not store refusals | Tried [before](admission-control.md): a delayed duplicate is then placed after its original was refused |
| Keep requests without a client's key only briefly | Not built. The Java client always sends a key, and a forwarded copy can be delayed without bound |
| Intern candidate lists | Not built. A list depends on the task's size and limit, and on round trips that keep changing. It does nothing for sessions |
| Store a shed's results as one row | Not built. Each result must commit with its task's record, and single offloads would still fill the table |
| **Pack older rows into immutable blocks, with a limit per class of request** | Chosen |

Both tables are queues: rows never change, and leave oldest first. `RowQueue` keeps the newest 4,096 as objects, and packs the others into blocks of up to
256 rows. Packing is local to a replica and needs no record. A snapshot and a new leader's copy refer to the blocks instead of reading rows. Answers are
deflated, which finds the repetition in candidate lists without knowing their format. Tasks are not, since a listing in id order reads from every block.

| Deflate level | 1 | 3 | 6, chosen |
|---|---|---|---|
| Snapshot of 924,000 refusals with short ids, MiB | 47 | 34 | 31 |
| Applying one, µs | 4.9 | 4.7 | 6.2 |

A snapshot also records each block's age. Before, a restarted node began the retention again, so it needed room for twice as many rows.

## Past a limit

| Class | Limit | Sustained rate with UUIDs as ids and keys | Past it |
|---|---|---|---|
| Sheds | 96 MiB | 1,900 refusals a second, with 16 candidates each | New sheds get 503 |
| Submissions | 64 MiB | 1,400 placements a second | New submissions get 503 |
| Offloads and recalls | 32 MiB | An estimated 700 a second | New ones get 503 |
| Cancels, drains and site removals | 32 MiB | 700 cancels a second | The oldest answers are removed early |
| Ended tasks | 48 MiB | 900 a second | The oldest are removed early |

Rates are extrapolated from the sizes below. Removing a placement's answer early could run a task twice, so those classes reject instead. Cancels and drains must
always work, so their retention gives way.

## Cost

One ledger, filled directly with UUIDs as ids and keys, with the node's compiler and collector. Ranges are of three alternating runs on a 32-core host at a
load average of 20. Times are in ms. Encoding is the first snapshot, then one with no changed row. Writing includes the sync.

| Build | Rows | Leader's heap; snapshot, MiB | Encoding | Writing | Leader's copy | Restore | Full collection |
|---|---|---|---|---|---|---|---|
| e02d7df | 60,000 refusals, near its limit | 78; 33 | 55-109; 11-12 | 36-52 | 11-17 | 80-111 | 71-87 |
| Now | 924,000 refusals | 81; 68 | 28-31; 26-30 | 54-65 | 1-2 | 76-85 | 33-43 |
| e02d7df | 50,000 sessions without parameters, its limit | 73; 16 | 179-218; 53-70 | 17-25 | 44-76 | 203-282 | 282-328 |
| Now | 185,000 sessions | 50; 39 | 22-24; 16-24 | 42-55 | 5-6 | 38-49 | 18-28 |
| e02d7df | 3,200 live tasks of 5 KiB, its limit | 64; 31 | 25-27; 1-2 | 28-38 | 2-3 | 38-65 | 27-32 |
| Now | 12,700 such tasks, the limit | 249; 126 | 102-118; 7-8 | 113-220 | 26-39 | 297-361 | 55-75 |
| Now | 1,200,000 refusals, 500,000 sessions and those live tasks; one run | 489; 321 | 163; 71 | 461 | 46 | 586 | 132 |

- A leader packs its own term's rows in both of its ledgers, which adds up to the size of the blocks to that heap.
- In the last row, writing a snapshot outlasts the leader timeout of 300 ms and would cause an election. That is also why live tasks get 64 MiB and not enough
  for 20,000 of 5 KiB, whose snapshot of 199 MiB took 733 ms to write. Checkpoints that grow after admission can still reach that size.
- An answer in a burst is applied in 1 µs instead of 0.5, of about 400 µs for a placement. A packed refusal takes 9 to 10 µs, and looking up a new key 1 to 2.4 µs.
- The first listing after a restore sorts each block: 76 to 106 ms for 185,000 tasks. A later page of 500 takes 5 to 6 ms.

Both loads then ran together for 680 s on 21 real processes, at two origins, once. All 1,020,000 refusals and 204,000 sessions were answered, as were a
submission and a cancel during each shed. The longest wait was 0.8 s at the shedding origin and 0.3 s at the other, and the largest sampled resident size 688 MiB. After
590 s, a duplicate of the first shed got the same answer in 0.14 s. The simulated executor's checkpoints have 9 bytes, so 4 KiB ones were tested only on the ledger.

## Other limits of the same kind

| Limit | Finding |
|---|---|
| A log entry, 256 KiB | **The plan of a shed of about 7,000 UUIDs exceeded it and halted each leader in turn**, as did a drain's list of blocked tasks with long ids. Such an answer is now stored in parts |
| Open requests per node | Two sheds of 10,000 blocked cancels. Each class now has its own count |
| Histories | Short sessions displaced those of long-lived tasks. Live tasks now come first, from the oldest on |
| Events | They block nothing, but at 1,500 refusals a second the stream retains only about 3 s. Events without a task id are in no history, and so leave with the stream's |
| Completed reservations | No more than ran at the host when their origin became unreachable. They now lose their parameters |
| Tombstones | The oldest is evicted, which is safe |
