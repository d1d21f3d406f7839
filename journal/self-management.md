# Moves that no client names

## Problem

Shedding, making room and draining all start at the site that hosts a task, but only the task's origin may move it. Each
could have become a protocol of its own, with a separate path for a site's own tasks.

## Decisions

**One message.** A host sends an `Eviction` to the origin, which may be itself. The origin runs the usual negotiation or
refuses. The message carries no authority and is not stored, so losing or repeating it cannot break a promise. The only new
ledger row is the drain state.

**One list of quotas.** The reserve, the hosting cap and the high watermark each leave some room. A site tests a task against
that list to admit it, and sends the list in its load report, where a manager runs the same test to predict the answer.
Otherwise a manager would see free capacity at a site that declines, and keep asking until its deadline.

**Making room is recomputed, not tracked.** After each batch of inputs, the waiting tasks are taken by urgency; each is placed,
refused, or claims a machine given what is already leaving. A refused eviction, a completion and a lost machine need no code
of their own.

**Returns stop at the low watermark.** Letting tasks return whenever the origin is under it would undo the last move of
every episode, since shedding ends just under it.

**One eviction attempt per overload.** Between the watermarks, a task whose eviction was refused is not tried again. At first that
refusal counted for as long as the task stayed, so later shedding stopped above the low watermark.

**An offload marks a site as shedding only above half load.** At first every offload did. In an almost empty city, sites that offloaded
together then declined each other's tasks: [301 of about 1,130 offloads](new-user.md#left-as-it-is) were refused. With the threshold,
simulated `stadium` and `herding` gave the same figures as without it.

## What each part gains

Simulated, 120 sites of three processes, one run each, no violation.

`--shape tight_limits`, 3,000 submissions, of which the central reference places 2,191:

| | Placed | Wait p99, ms | Messages per request | Moves to make room |
|---|---|---|---|---|
| No making room | 2,127 | 149 | 7.0 | 0 |
| Making room, the freed capacity open to all | 2,981 | 251 | 8.0 | 746 |
| Making room, the freed capacity claimed | 2,981 | 247 | 8.1 | 752 |

We expected claims to matter, and here they gain nothing: the waiting task is placed at the end of the batch that frees the
capacity. They stay for a task that needs several evictions, whose room is freed over several batches.

`--shape match_night`, 3,040 submissions, all placed in each variant; the reference places 2,855:

| | Wait p50, ms | p99 | Shed | Returned | Moves to make room | Away at the end |
|---|---|---|---|---|---|---|
| Reserve only | 43 | 184 | 0 | 0 | 112 | 82 |
| Watermarks only | 1.7 | 23 | 2,579 | 1,198 | 0 | 0 |
| Both | 1.7 | 23 | 2,545 | 1,165 | 0 | 0 |

Watermarks take the negotiation out of the submission's wait, at the price of interrupting running tasks. The reserve adds
nothing while shedding keeps up.

## Rejected

- **Revoking a background hold for a later request.** An independent test showed a site without watermarks refusing its own
  tight submission because background holds had just taken its last slots. Revocation would make bids conditional, and help
  only for the round trip until the confirm. The high watermark is the protection.
- **Hosted tasks in `POST /v1/shed`.** Their answers would depend on other origins, whose faults would then give `unknown` at
  a healthy site. Automatic shedding includes them.
- **Draining a machine by announcing its tasks to their own site.** The task would count twice against the uplink and the
  watermark, so a nearly full site could not use its other machines. The host moves it between machines itself.

## Making room and shedding undid each other

Seed 81546, one of 100,000, never settled. By its ledgers, an origin kept making room for a pending task: three tasks went to a neighbor, past its
watermark, which was not enough. The origin gave up its claim, the neighbor shed the three back, and the next retry began, every 4 s.

| Option, judged by reasoning | Objection |
|---|---|
| Keep such moves under the bidder's watermark | A task would stay stopped while there is room for it |
| Keep the claim between retries | Capacity stays idle for a task that may never fit |
| Hold room for every eviction before moving any | The tasks have different origins, so it needs a protocol among them |
| **Back off after an attempt that moved tasks in vain** | Moves become ever rarer, but never stop while the task is pending. A new leader starts afresh |

A plan with fewer evictions than before is exempt, so an attempt that made lasting progress continues at once. The back-off never delays a
placement into room that is already free.
