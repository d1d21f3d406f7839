# One reconciler for each task

## The problem

A model sorted the 226 bug files of release 0.5.0 by cause. The largest class, 48, came from how a move was written: as a procedure. Its state was in 25 fields of a row and about 20 maps
in a leader's memory, and it passed through a dozen classes, each with its own timers. So a common fix was one more field, or one more place that repeats a message.
Direct state transfer, small rows and site failover would each have had to change all of them.

## The design

`TaskReconciler.reconcileTask(task, progress, input, facts, now)` returns the next task and progress, effects, commands and the time of its next tick.

| Part | Is |
|---|---|
| `Task` | What is stored: a stable spec, a pending move, and up to three allocations (current, winner, previous) |
| `Goal` | The constraints on a new allocation. It is all that tells a submission, offload, recall, update, eviction and recovery apart |
| `Progress` | All that only the leader knows about the task, as one value. A new leader starts from `Progress.NONE` |
| `Facts` | What it reads about sites and the task's state |

Four mechanisms each replace a family of special cases:

1. **Commands follow from the state.** Each call derives the commands that the allocations need, and sends those that are new or overdue. That replaces five resend timers and the code for a host's new leader.
2. **Timers follow from the rules.** A rule asks `hasReached(time)`, and the earliest time that has not come is the next tick. No rule can forget its timer.
3. **Answers follow from the state.** Once a request has a winner, only the end of its task refuses it. That replaces the row's `early` and `stop_irreversible`.
4. **Retries are a list of options**, such as the new version and then the old one. That replaces three sets of task ids, and the trial negotiations of a failed update, which `preferred_spec` has made unnecessary.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where a host's report is merged | In the row, before the call, as in Nomad. The function sees a phase | In the function: endpoints, devices, texts and state versions would double its types, and it decides nothing by them |
| A spec's type | The generated `TaskSpec`, as an immutable value; likewise three enums | A record copy: every new field would need a line in the codec, or be lost silently |
| The typed task between calls | Decoded from the row for each input | Cached: other writers of the row would have to invalidate it |
| A quick stop | A stage of its own | Always committing the winner first: one more commit and round trip for each ordinary move, and three events in place of one |
| An automatic move's quick stop | Not stored | Stored like a request's: a leader of 0.5.0 would answer a request with an empty key, and it costs a row |
| Finding a site | Outside, in `SiteFinder` | Inside: admission, negotiation and making room concern many tasks at once |

## What the tests found

The first run of the 1,605 simulated protocol tests had three failures that the new code caused. Each showed something that the old code got from its timing:

| Failure | Cause | Fix |
|---|---|---|
| A cutover came 4.7 ms before its deadline | An exact timer on a fast clock. The old tick of 100 ms had hidden that | Deadlines end at a tick, so a burst's also share a wake-up |
| A drain never moved a task whose recall kept failing | The source asked for no move for 2 s after a notice, and a retry waited at most 2 s. It had worked only while the tick delayed the retry | The origin withdraws the notice of a dropped winner |
| An update during a cut was not prepared | A report from before the preparation ended it | Only a later report does |

Then 800 random seeds passed, but `TaskReconcilerTest` failed in its first second: after a completion during an update's cutover, the winner got a suspend in place of its confirm.
That test gives every input to every reachable state under each single fault, with no model of a host. It checks 3.2 million steps from 19,500 states in about 10 s.
States that differ only in times, epochs or counters count as one, so it is no proof. Trying only the faults that a step asks about cut it from 9 million steps.

Three known issues ended. Two were refusals after a stop, which rule 3 excludes. The third was a recall that took over the preparation of a task that was still loading: it now asks the same rule as any award.

## Cost, and small rows

The simulator ran 800 offloads at once from one origin, 40 times on one thread. These are the medians of the last 20, for each offload. The allocation is that of the whole simulated city.

| | Allocated | Origin's log | The same two with 1,000 bytes of parameters |
|---|---|---|---|
| The procedure | 138 KB | 1,234 B | 359 KB, 5,252 B |
| The reconciler, as first written | 148 KB | 1,243 B | |
| Without two idle calls for each move, and with `RowChanges` | 129 KB | 922 B | 183 KB, 922 B |

The idle calls were the tick of a finished move, and the first copy of a request. Processor time varied from 106 to 228 µs between runs of one build on a shared host, so it showed no difference.

A second measurement sampled `simulate` with the flight recorder, for 32,000 offloads in 40 bursts. It ran the commit before the switch-over and the reconciler with `RowChanges` in turn, on four cores of a busy host.

| Three runs each | Processor time of the whole process, s | Samples in the sites' controllers, % of all |
|---|---|---|
| The procedure | 77.7, 69.9, 67.9 | 23.7, 22.8, 22.6 |
| The reconciler | 69.2, 71.6, 70.9 | 27.5, 27.1, 25.2 |

The whole is unchanged, but that includes the simulator, the checker and the compiler. The controllers' share has grown by a sixth, so a leader's own cost is probably higher than before, and not lower.
The profile is flat: the function has 7% of the controllers' samples, and `RowChanges` 4%. Only real nodes on a quiet host can show whether the smaller log repays that.

`RowChanges` omits each large part of a row that equals the stored one, in `LeaderContext.write`, so every writer gains and none knows of it. A record for each kind of step would save
about 20 bytes of scalars more, but each would need its own replay. A diff of serialized rows would make followers parse more than before.

## Random seeds

Five of 3,200 new seeds failed, on three builds. Two did by an error of the laboratory. In 710281 a recall took over a stalled preparation, and the checker saw a loaded model and so nothing to prepare. It now asks whether the
model was loaded when the winner was reserved. Seed 711493 ended 0.2 s into a cutover, so a run now waits after a stop as it does after a start. The other three came after the state store.
They were [two bugs of the store](state-store.md#wrong-guesses), and in 712981 a run that ended while a requested move waited for its large state.
A seed costs 1.7 processor-seconds, and the aim of 20,000 is still open.

## Two rules fewer

| Before | Now | Gain |
|---|---|---|
| An offload adopted a preparation only at the origin. At another site it released the winner, waited for the acknowledgement, and negotiated | It adopts any suitable winner after one fresh round trip | A refused offload no longer restarts a drain's preparation. Two verdicts and one wait are gone |
| A lost winner refused its request during a preparation, and placed it with a fault in the other stages | Always the second | No second path for refusals. A new leader may therefore prepare a task of unknown readiness, which ended another known issue |

## The etag

The etag is the task's first epoch, which no other task with its id has, and a count of its updates. The count starts above the minimum epoch after a restore, so it never repeats.
It first counted offloads and recalls too, so that a late offload could not undo a recall. A black-box test showed the cost at once: an offload during a rollout gave `apply` a 412, and a bad
version stayed on 13 of 24 tasks. A request's age already stops most late offloads, so moves now keep the etag.

## A wrong guess: the size

The aim was two thirds of the replaced lines. With the four classes that were only rewritten, those were 4,146. Their successors have 4,449: 2,118 in the function and its types, and 2,331 at the boundary. That includes later features, such as timed bids.
The old code used the row as its model, and so needed no types, codecs or facts, which are 1,204 lines. The rules themselves shrank, but nearly each that is left has a test of a case that users see.
These would shrink it further, each at a price:

| Change | Lines, estimated | Price |
|---|---|---|
| Store a `Task` as it is, and read statuses from it | 250 | A new row, so it must wait until no voter has format 5 |
| Delete the rules for large, oversized and fetched states | 100 | The same wait: they serve peers without a state store |
| Never recover a task as a version that has failed to prepare | 65 | A task whose old version fits nowhere stays down |
| Ask any site after a cut of the winner | 45 | More moves end at another site than their answer named |

Two things are still outside the design. A move within a site shares only `Precopy`, since a host must drain a guest whose origin is down, and so cannot use that origin's row.
And the codecs still compare three texts, which are all that a peer of 0.5.0 sends: a lost machine, a move within a site, and an unobserved task.
