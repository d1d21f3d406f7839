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
| **A soft claim on every machine that could run the task, at the origin and the 8 nearest sites** | Chosen at first, and replaced below. Up to one task's size is idle on each of those machines, for lower priorities only, while a more important task is dark |

Claims are soft state: one message to each site every 0.5 s that replaces the last. A city in which all tasks have one priority is never affected.

## Exemptions, each from a conflict

- Making room evicts small tasks *for* the pending one. They must be allowed into the neighbors' fragments.
- A lower-priority task that is itself pending has two rules against it: priority decides, and an acknowledged task runs wherever there is room. If it
  always yielded, a large task that never fits would keep it dark beside free slots for good. It yields only for 5 s after the site last freed
  something, that is, while the claim is making progress.

## A side effect

`MakeRoomTest` had a case in which a task that was evicted for a pending one is shed straight back, and the eviction is repeated at growing intervals. With a
claim the task no longer comes back if its priority is lower. The test now uses a tighter limit instead of a higher priority, so that it still covers the backoff.

## One nominated machine

A claim on every machine had a counterexample too. One pending task of 4 slots that fitted nowhere, beside one immovable task on each machine, made
every site refuse all lower priorities for good, and the dry run said `fits`. With short tasks of a higher priority the sites kept "freeing" capacity,
so a placed task that had lost its host yielded for as long as they came. Eight cases of `ClaimLimitTest` failed in these ways, one of them at a site whose
hosting cap ruled the task out anyway.

Only the last option was built (5e3a7d9). The others were rejected by counterexample.

| Option | Counterexample |
|---|---|
| One machine at a time, in rotation, moving on without progress | Each hopeless machine costs a timeout. With 5 s and nine sites of 12 machines, a round takes 9 minutes |
| Each site claims by itself once it sees capacity freed | No new message, but nine sites withhold a machine each |
| A stalled claim only makes its machine the last choice | A full site gives each freed slot away, so slow turnover starves the task |
| **Sites quote the machine on which only the newest tasks must end, and the origin nominates one** | Chosen. A task that has run for long is likely to go on, so turnover is found in one round trip |

Any timeout is too short for some turnover, so it doubles with each replacement. The site keeps no state but the claim itself. Making room uses the same table.

### What failed

- *The newest blocker alone.* With three pending tasks, the second nominated the machine on which the first had just been placed, and the third missed its
  14 s. A blocker with at least the claim's priority now counts as 30 s older.
- *Keeping the best machine for ever.* It withheld 3 slots for good. The claim now ends after 60 s without progress (0595a85). That gives one freed slot away
  under slower turnover, and the next claim waits twice as long.

### Results and limits

On 8 machines with 24 free slots, 21 submissions are placed in the first minute and all 24 after it. Before, none were. With eight pending tasks it is 18, and then 24.

- A pending task has only one machine, so what is freed elsewhere goes to whoever asks first.
- A site with one machine can give it to a claim. As many pending tasks as such sites withhold all of them for a minute.
- A site of release 0.2.0 gives no quotes, so it gets the claim as before and applies it to every machine.
- The quotes cost code: the classes for claims grew by a quarter, which the removal of the [blame rules](task-health.md#penalties-that-expire) offsets.
