# Handover

## Problem

A task must move between two sites that share no log, run at exactly one of them, and its request must be answered in
2 s even if a leader on either side dies. A lost reply must never leave the origin unable to refuse.

## Options

| Option | Round trips | Verdict |
|---|---|---|
| The award starts the task | 2 | Rejected. After a lost acknowledgement the origin can neither refuse nor place elsewhere |
| The award starts the task under a short provisional lease | 2 | Rejected before any code. An exhaustive search of a model (1,775,931 states) found it safe, but one failover races both the lease and the deadline, and a refused task may have run remotely |
| Two-phase commit with the origin's ledger as the decision | 3, or 2 with a reserve price | **Chosen.** An awarded task does not run until confirmed, so silence is always safe to treat as a no. A model of it (1,037,735 states) had no violation |

## What changed from the first design, and why

**State is exchanged instead of acknowledged messages.** The first design resends every message until it is
acknowledged, which needs a durable outbox on both sides and a recovery rule for each message. Instead:

- The origin derives what to send from its task record: unconfirmed means confirm, ended means release. It repeats that
  until the record changes. A new leader needs no recovery code beyond running the same function on every record.
- The host has one reply, a status. Every status is a fact that stays true: "suspended at epoch 3" means that epoch 3
  never runs again. Delay, duplication and reordering therefore need no handling of their own.
- Each lease renewal lists the statuses of all tasks hosted for that origin. That repairs any lost status or release
  within a second, so losers and sources are released with one unacknowledged message.

**The origin is a host like any other.** Local admission, local suspension and local recovery would have been a second
implementation of the same states. The origin sends itself the ordinary messages, delivered inside the same log entry,
so this costs no commit. Moves from a non-origin host and moves back home needed no code at all.

**Executions are one-shot.** Resuming a suspended execution in place needs the worker and leader to agree on an order
of suspends and resumes across failovers. With a new execution id for each start, a worker only ever moves an id from
absent to running to stopped. The cost is that a refused offload can raise the fencing token without a move.

**Suspension is not logged before the worker is told.** That saves one commit on the critical path. A new leader that
finds a stopped execution restarts it, which is also what it does after a lease lapse.

**Safety does not rest on tombstones.** Tombstones must be bounded, so one can always be evicted before a very late
duplicate arrives. Confirms and statuses quote the hold id, which is never reused, so a revived hold can only expire.
Tombstones remain, to save that wasted hold.

**A provisional answer.** Committing `started: false` at 1.9 s leaves no time for a failover, so a second fault would
give `unknown`. We committed it at 1.3 s and handed it to the gateway, to be used only if nothing better arrived. The
simulator then showed two answers under one key, and the mechanism was removed (`simulator.md`).

## A wrong guess

We first held back only lease grants and reads for a leadership check, reasoning that a message with no record behind
it states only committed facts. That is false for statements of *absence*. A deposed host leader that receives a
confirm (which goes to all voters while the leader is silent) answers "no such hold" while its successor starts the
task, and the origin would resume it at the source. Likewise a deposed origin would release attempts that it never
saw. Both now wait for a quorum.
