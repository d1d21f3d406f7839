# Returning to an origin that is cut off

## Problem

A camera's frames come from its origin. When the origin lost its WAN, the witnesses kept renewing the host's lease, so the
task kept running where no frame arrived. The origin could not revoke that lease without the witnesses, so it could not
use its own free slots. The camera was down for the whole cut.

## Options

| Option | Verdict |
|---|---|
| Generations without witnesses for every task | An origin's outage stops all that it placed anywhere. That is right for a camera, and wrong for a chat whose user talks to the host |
| Revoke the generation without the witnesses | Unsafe for the tasks that they keep running |
| Keep one lease id, and let only the origin's grants count for these tasks | Unsafe after the cut: the next grant restarts the old placement at the host, unless a release happens to arrive first |
| A second id in the same grant: an **origin lease** | **Chosen**. No new message, timer or worker logic: to a worker it is one more site lease |

## Why it is safe

A placement names the origin lease that it runs under, and the confirm tells the host. Only the origin's own grants renew it.
The origin clears the id once its last such grant is over, and never grants that id again. Then it makes the placements
pending. A leader that fails in between leaves placements whose id is not the generation's, and its successor finds them at its start.

The id is in the placement, not derived from the task's settings, so a change of those cannot relabel an execution that already runs.
No record is needed to *stop* granting, since that is always safe. The origin stops after 3.7 s of silence, which matters only if it
still hears the host: its answers to those requests would keep the lease from ever ending.

## Details that the tests forced

A grant from the witnesses used to slow the host's requests to one a second. An origin lease would then lapse in a cut of 2 s,
so the host repeats its request every 250 ms for as long as an origin lease is overdue and not yet over.

A host accepts such a task only once its ledger has format 4. An older leader would ignore the id, and run the task under the witnesses' grants.
