# Freed capacity goes by priority

## The problem

A pending task of 4 slots and priority 9 waited for 45 s while 86 tasks of 1 slot and priority 0 were admitted. Pending tasks retry every 0.5 s,
and each freed slot went to whoever asked first, so four were never free together.

## Options

These were compared by reasoning on counterexamples; only the chosen one was built.

| Option | Counterexample |
|---|---|
| Retry at once whenever capacity is freed | One slot is still not four |
| Keep room on the machine that is closest to fitting | Three free slots beside a task that never ends, while another machine's four short tasks are replaced for ever |
| Choose the machine by the tasks' remaining `duration_s`, as batch schedulers backfill | Sessions declare an hour and are cancelled after a minute |
| Claim at the origin only | The origin is full of cameras that never end, and the neighbor's slots turn over |
| A durable hold that grows | A hold must expire within 3 s, and costs commits for as long as the task waits |
| **A soft claim on every machine that could run the task, at the origin and the 8 nearest sites** | Chosen. Up to one task's size is idle on each of those machines, for lower priorities only, while a more important task is dark |

Claims are soft state: one message to each site every 0.5 s that replaces the last. A city in which all tasks have one priority is never affected.

## Exemptions, each from a conflict

- Making room evicts small tasks *for* the pending one. They must be allowed into the neighbors' fragments.
- A lower-priority task that is itself pending has two rules against it: priority decides, and an acknowledged task runs wherever there is room. If it
  always yielded, a large task that never fits would keep it dark beside free slots for good. It yields only for 5 s after the site last freed
  something, that is, while the claim is making progress.

## A side effect

`MakeRoomTest` had a case in which a task that was evicted for a pending one is shed straight back, and the eviction is repeated at growing intervals. With a
claim the task no longer comes back if its priority is lower. The test now uses a tighter limit instead of a higher priority, so that it still covers the backoff.
