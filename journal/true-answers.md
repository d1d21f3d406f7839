# What `placed`, `cancelled` and `ready` mean

## The problem

Used from outside, release 0.1.0 kept its safety promises and still said things that were not true:

- An origin was cut off for 30 s during 60 offloads. Four were answered `placed`, ran nowhere, and then resumed at their source for good.
- A cancel at an origin that was cut off answered `cancelled`, and the task worked for 40 s more, because the witnesses renewed its lease.
- The same origin showed `running, ready` for the whole cut.
- Tasks in a crash loop were listed as `pending` while `pending_task_count` was 0.

The checker had passed all of these. It excused the first two by design, and reads no statuses. The last two had one cause: a status was
assembled from the ledger and the leader's memory of the last report, while counts and events came from the ledger alone.

## An acknowledged move

After the decision the source is suspended and a confirm is in flight. An origin that is then cut off cannot know whether the confirm arrived.

| Option | Verdict |
|---|---|
| Answer `unknown` | Breaks the 2 s promise for an origin that has a quorum |
| Refuse, and resume at the source | Two executions if the confirm did arrive |
| Let an awarded hold live until the origin returns | Breaks the 3 s limit on holds, and one partition would freeze capacity all over the city |
| Keep the source suspended after the heal, and negotiate from there | One start fewer, but the task is dark for as long as no site has room |
| **Resume at the source, and record that the move is owed** | Chosen |

The record is written only with an answer that says `started: false`, so a burst without faults writes nothing more. It is cleared by a
*start* at a destination, not by a confirm. My first sketch cleared it at the confirm, which misses a sibling: the winner confirms, its machine turns out to be
dead, the task is returned, and recovery puts it on the origin that it was asked to leave. A recall has the same hole in the other direction.
`OwedMoveTest` has both. The checker has a new rule, `move_dropped`.

The retries reuse the loop for pending tasks. They keep their cause, `offload` or `recall`, so "was this requested?" could no longer be read from the cause:
without a separate flag, every retry would have recorded a `refused` event.

## A cancel

The ledger already kept a cancelled task's placement until the host acknowledged the release, so `cancelling` is only a view of that and needed no
migration. The checker's exception for a `cancelled` answer that names a host is gone.

Stopping through the witnesses had two designs. Witnesses could store cancelled attempts and attach them to their grants, which needs durable, bounded
state at a third site. Or they relay the release and its acknowledgement without storing anything, and the origin's resend loop supplies the reliability. I chose
the relay. The first version failed its test: it relayed only to a *silent* host, and a release did not count as a message that expects a
reply, so the host became silent only at the next probe, up to 2 s later. Now a cancel over a cut link is answered `cancelled` within its 1.2 s.

## A status

| Option | Cost | Verdict |
|---|---|---|
| Keep readiness in the leader's memory, and emit events from there | No write | A failover repeats or loses events, shows every task as not ready for a second, and forgets since when a host is unreachable |
| **Store it in the task's row, and derive status, counts and events from the row** | One row and one event when a task becomes ready | Chosen. They cannot disagree, since there is one source |

Readiness can now go back, so the order of statuses matters. A sequence number in each status would have cost 8 bytes for every task in every renewal. Envelopes
already carry their sender's clock, so the origin ignores readiness from an envelope that was overtaken; the next renewal repairs it within 1 s.

A link that loses only the origin's messages made the first design flap: each renewal from the host cleared the mark, and the next tick set it again.
Readiness is now taken only while messages pass in both directions.

## What the independent check then found

- **Stored readiness outlives an outage.** With two voters down for 8.7 s, a remote task completed, and the next leader said `ready: true` for 0.6 s, 6.6 s after the
  process had ended. Clearing readiness at every failover would be simple, but would cost two writes and two events for every task in the moment that a site is
  busiest. A leader now clears it only if its node has heard no leader for 2 s, the same time that it allows a host. That alone failed its test: renewals that had waited in a paused node's
  buffers set the mark again. The echo in an envelope bounds its age, so old ones no longer count.
- **`completed` beside a rerun.** When the completion from a host that had been cut off arrived, the status turned `completed` while the second execution worked
  for another 499 ms. It is now `cancelling` until that one has stopped.
- **`pending` for a task that does not exist.** A submission whose hold expired before its answer was refused and removed, but its last event was `pending` (71 tasks in one run).
- **A failure in a one-way partition.** The origin took the host's starts but no readiness, so a failed task counted as `running`. A failure is now a lasting fact too.

## What it cost

360 processes on a 32-core AMD EPYC machine, alternating with release 0.1.0. Waits are in ms, one figure for each run. No run had a violation.

| Scenario | Build | p99 | Release 0.1.0 | Longest wait | Release 0.1.0 |
|---|---|---|---|---|---|
| `stadium` | 4e03490, the origin's changes alone | 175, 172, 174 | 171, 169, 179 | 264, 457, 409 | 256, 253, 249 |
| `stadium` | b9a21f7 | 179, 171, 170 | 174, 169, 171 | 577, 336, 569 | 227, 241, 210 |
| `herding` | a8824ad | 703, 784, 635 | 620, 690, 536 | 752, 852, 663 | 667, 722, 586 |

Not alternated: `herding` 790 (78052aa) and 698 (b9a21f7); five leader faults 515 and 517; site faults 707 and 644, with 99.2% and 99.1% placed.

`stadium`'s p99 is unchanged, and its median is about 2 ms higher. Two losses are open:

- **`herding` is 13% slower at p99**, and its runs took 8% more processor time. It is bound by the processor. In a profile of the simulator, which took 29 s against 22 s,
  validating frames was 7% of the samples and describing models in probe replies 4%. I did not measure each change by itself on real processes.
- **The longest wait of `stadium` doubled.** In simulated `herding`, 4 or 5 of 3,000 requests took over 280 ms, against 0 or 1. The one that I traced had a bid from a site
  whose round trip was within 1% of the limit, and it waited for a passing sample until the reply timeout instead of starting another round. That wait is not new, and I do not
  know why it has become more frequent.

## What 100,000 seeds found

The first full run failed 8 seeds. Three were tasks among many bad machines that forgot them faster than they found a good one; a task now remembers 16 instead of 6.
One was a placement 1 ms over its limit, 1.3 s after its link had changed; a sample far above the window now needs a margin of the whole jitter. Four were errors of
the checks: ended tasks that had expired (two), an execution that started during its cancel, and a claim by a task whose completion was lost. 2eb567b passes all.
