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

Sampling `simulate` with the flight recorder showed the same processor time for the whole process (68 to 78 s for 32,000 offloads), and a sixth more in the controllers.

`RowChanges` omits each large part of a row that equals the stored one, in `LeaderContext.write`, so every writer gains and none knows of it. A record for each kind of step would save
about 20 bytes of scalars more, but each would need its own replay. A diff of serialized rows would make followers parse more than before.

## Processor time on real nodes

Three sites of three processes got bursts of 1,000 offloads of cameras, 50 every 25 ms, each followed by the recalls. The nodes had the compact JVM options (C1) and their data on tmpfs.
A figure is the median over 9 bursts of the processes' time without their compilers, for each offload. The host was a quiet AMD EPYC with 32 cores, and the builds ran in turn.

| Three runs each, µs | All nine nodes | The origin's leader | Its event loop |
|---|---|---|---|
| Release 0.5.0 | 924, 1,039, 987 | 276, 315, 308 | 195, 226, 223 |
| The reconciler and the pipelined log (3f97b0d3) | 1,060, 1,007, 962 | 377, 351, 351 | 297, 287, 263 |
| Release 0.5.0, in a second, noisier series | 1,266, 1,022, 998 | 365, 293, 303 | 267, 220, 216 |
| With the changes below and others (2a16dfcf), in that series | 1,012, 1,073, 1,491 | 361, 377, 541 | 284, 294, 394 |

So the city paid the same, since followers gain from small rows, but the leader paid a sixth more. A profile of its loop was flat. The steps were the same three writes of the row, and each touched more objects.
These changes followed. The gains are from profiles on a busy host, where the loop took about 500 µs, so they are rough.
**The second series shows no gain from them, and the leader still pays a fifth more than in 0.5.0.** On the busy host the two were level (464 and 472 µs, one run each).
A guess for the difference is that an idle leader makes more and smaller commits with the pipelined log. The next step is to count commits for each offload, and to profile both builds on a quiet host.

| Change | Before, µs | After |
|---|---|---|
| The leader's committed ledger takes the whole rows that its controller wrote, instead of rebuilding them from the changes. The two ledgers share their rows again | 5 | 0 |
| An index is touched only if the row's key in it changes, and a step keeps the placements that it does not change | 17 in `TaskTable`, 7 in the encoder | Not resolved from the noise |
| The commands that await their effect are a list, which no step copies | 4.4 | 1.3 |
| A confirm no longer asks each peer and each node whether it has a state store | 1.5 with 2 peers and 3 nodes; it grew with both | Not measured |

What is left is cache misses and, under C1, the `equals` of records, which goes through method handles (12 µs). Caching the typed task would save 5 µs, and a faster deflate level 2.
In the first full-size run, the reconciler had 4% of an origin's loop, and the ledger 8%, most of it for periodic states.

### A second pass

In a profile of `metro`'s busiest origin with C1, the reconciler, its codecs, events and both ledgers were 27% of the event loop, and no single method had more than 2%. These changes followed.
Their shares are from that profile, and were too small to time by themselves.

| Change | Share before |
|---|---|
| Task ids are sorted at the next listing, and not at each submission | 0.9% in the controller's ledger, and about as much in the committed one |
| A grant's lease id and witnesses are built once for each renewal, and not for each confirm | 1.5% for the whole grant |
| A write touches only the indexes and totals that change | Over 1% |
| The peers are scanned for a missing state store only after a change; `Allocation.Id` has its own `equals` | Under 1% each |

`tools/measure/measure-offload-cpu` repeats the bursts of the table above. **Whether an offload now costs no more than in 0.5.0 is not measured**: only one run of 0.5.0 has ended, under a profiler on a saturated host.
Compare the whole process too, since the network thread has taken work from the event loop and added hand-overs.

## Random seeds

Five of 3,200 new seeds failed, on three builds. Two did by an error of the laboratory. In 710281 a recall took over a stalled preparation, and the checker saw a loaded model and so nothing to prepare. It now asks whether the
model was loaded when the winner was reserved. Seed 711493 ended 0.2 s into a cutover, so a run now waits after a stop as it does after a start. The other three came after the state store.
They were [two bugs of the store](state-store.md#wrong-guesses), and in 712981 a run that ended while a requested move waited for its large state.

Seeds 720000 to 729999 then ran on 100c00bc, at 1.4 processor-seconds each. Six failed:

| Seeds | Cause | Fix |
|---|---|---|
| 721252, 721768, and by their symptoms 728090 and 729417 | A machine died between a preparation and its confirm. The host kept the failure in its statuses, and the codec decoded each as a winner's failure. The origin missed the stop, and **the task never ran again** | The failure is a field of `Suspended`, and no observation of its own. `TaskReconcilerTest` had not found it, because its own table of stops had the same error. It now also requires that a stop ends the epoch |
| 724967 | A host reported a loading task that it was moving within its site as interrupted, so an offload prepared it and answered `started: false` | It gives that reason only for a task that has been ready |
| 720896 | A guest's first large state replaced its small one before the origin had a copy | See [the state store](state-store.md) |

All six pass on 64b015b4, although a seed may take another path there. The aim of 20,000 passing seeds on one commit is still open. It takes 8 processor-hours, and idle priority did not keep them from starving other tests on the same host.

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

The aim was two thirds of 3,900 lines, which is 2,600. The count is `wc -l` over the replaced classes and over their successors: `core/move`, `Origin`, `ReconcilerDriver`, `TaskCodec`, `HostCodec`, `OriginFacts`, `SiteFinder`,
`SiteSearch`, `TaskWriter`, `MoveScheduler`, `DrainTracker` and `Relocator`.

| | Files | Lines | Without imports, comments and blank lines |
|---|---|---|---|
| Release 0.5.0 | 20 | 4,167 | 3,010 |
| At the switch-over | | 4,354 | |
| eb81775c | 27 | 4,638 | 3,331 |
| 042bd6aa | 27 | 4,766 | 3,431 |

Since the switch-over, timed bids have added 102 lines, the state store with its pre-copy 37, digests in renewals 31, the window of evictions 29, site failover about 30, and making room within a site 6.
After eb81775c, periodic progress added 63 lines, first large states 28, time slices 26 and takeovers 11. Nothing was deleted: each deletion below waits for the end of format 5, or gives up a behavior. **The aim is missed.**
The old code used the row as its model, and so needed no types, codecs or facts, which are 1,204 lines. Even without all of them, over 3,400 would be left.

The rules cannot go either. One run of the protocol tests had 33 of the smallest rules switched off together, and 34 tests failed. By their names, they account for 25 of the rules.
The other eight have about 60 lines, and each has a reason that still holds, so they stay and need a test:

| Rule without an evident test | Is in |
|---|---|
| An update drops a winner that keeps failing; a recovery tries the old version after any refusal of the new one | `delaySearch`, `refuseSearch` |
| A slow stop commits its hold if that obstructs a burst; a blob's winner commits before its confirm | `advanceQuickStop`, `instructHosts` |
| The cutover begins before a duration that an update extends; no offload while the last one's site is unknown | `advancePreparation`, `isExcluded` |
| A cut-off origin names that cause; a new leader frees its own orphaned holds | `refuseUnadmitted`, `removeOrphanedHolds` |

These changes would shrink the code, each at a price:

| Change | Lines, estimated | Price |
|---|---|---|
| Store a `Task` as it is, and read statuses from it | 250 | A new row, so it must wait until no voter has format 5 |
| Delete the rules for large, oversized and fetched states | 100 | The same wait: they serve peers without a state store |
| Never recover a task as a version that has failed to prepare | 65 | A task whose old version fits nowhere stays down |
| Ask any site after a cut of the winner | 45 | More moves end at another site than their answer named |

Two things are still outside the design. A move within a site shares only `Precopy`, since a host must drain a guest whose origin is down, and so cannot use that origin's row.
And the codecs still compare three texts, which are all that a peer of 0.5.0 sends: a lost machine, a move within a site, and an unobserved task.

## An offload's processor time at 45336bc8

`measure-offload-cpu`, with 9 processes on 4 cores, in three alternated pairs. The leader still pays a fifth more than in 0.5.0.

| Microseconds for each offload | 0.5.0 | 45336bc8 |
|---|---|---|
| All nodes | 1,658; 1,408; 1,515 | 1,678; 1,672; 1,531 |
| The origin's leader | 488; 421; 449 | 549; 539; 506 |
| Its event loop | 327; 286; 316 | 395; 377; 366 |
