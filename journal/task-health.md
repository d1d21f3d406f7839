# Moving failing tasks, and quarantine

## Problem

A task whose executions all failed on one machine or slot was retried there for ever, and best fit sent new tasks there too.
The opposite error is as bad: a task or a model that fails everywhere must not take machines out of service.

## Decisions

**Blame needs a contrast.** Counting failures per machine, as Envoy's outlier detection does, cannot tell a bad machine from a
bad task, and one task in a crash loop would eject machine after machine. So a failure only moves the task, and a location is
blamed once the same task has worked elsewhere. The price is delay: about 8 s from the first failure to the quarantine, of which
5 s are the proof. Tasks that arrive meanwhile fail there and move too.

**The history travels with the task.** The origin stores it and passes it on in announcements and confirms, so every kind of
move avoids the same machines through one admission test, and the backoff survives moves. The host where the task works sends
one unacknowledged accusation to each earlier site. If it is lost, the next task that fails there sends another.

**A move happens when the backoff ends**, in place of the restart. Moving first would need the next host to know how much of the
delay is left, on another clock.

**The re-test is a new task.** A probe execution would be a second execution of some task, and there is no model-independent one. A
plain timeout would send a whole burst, and returning tasks, to a machine that is still bad. A new task has no stream to lose.

**Avoided slots are a preference.** With a hard exclusion, two concurrent starts on one machine can take each other's only
allowed slot, and the loser's failure would count against the machine.

**Watermarks still count quarantined capacity.** Otherwise a wrong quarantine would shed healthy tasks.

## What failed

- *A brief outage of a model.* With 14 tasks on 8 machines and an outage of 1, 2, 3 and 5 s, the per-task rule gave 0, 2, 10 and 2
  `quarantined` events: when the outage ends, each task works wherever it has just moved to. A site now ignores accusations for a
  model that has failed on more than two of its machines, which gives 0 in all four. That alone would never quarantine three
  machines that break together, so an older execution of the model that is still ready overrides it. An outage that touches at most
  two machines of a site still looks like bad hardware; only sending the task back could tell, and a trial repairs it.
- *Measuring the time to failure between failures.* It included healthy executions in between, so a machine was quarantined
  with 9 s instead of 0.1 s, and trials of 20 s never sufficed (3 of the first 285 seeds with defects). It is now the failed execution's own time.
- *Avoiding machines only.* With every machine of its origin broken, a task failed on two, worked at another site, and was then
  returned to the third: 12 s without results. It now avoids a site at which it has failed and not worked since.
- *Letting a task blame again and again.* One camera with an outage of 2.5 s every minute quarantined 3 of 9 healthy machines. A task
  now blames once until it has run for an hour, and never a whole machine on which its model is still ready.
- *Forgetting nothing.* A task that fails everywhere during an outage may come to rest on a machine that really is bad, with
  every other one in its history. It now forgets one machine every fourth failure.

## Admission and the executor

Once the simulated executor refused to start without free slots, as the real one does, a restart on a machine whose slots had been
lowered failed for ever. Such a task now moves or becomes pending. So an offload that is refused after its task has stopped can
leave that task elsewhere (1 of 7,000 seeds), which the checker excuses only where the source's slots were lowered. The
alternative was to start it on a slot that the operator has withdrawn.

The same check showed that a start right after a node's pause failed while the killed process still had its slot (6 of 5,800 seeds).
Two such failures look like a bad machine, so a worker now lets the start wait for up to 2 s.

## Penalties that expire

The rules above guessed wrongly after camera outages, and their guesses lasted. 5e3a7d9 replaced them. Simulated, on five sites of 8-slot machines, one run each:

| Case | Before | After |
|---|---|---|
| 65 cameras offline for 60 s: recalls refused 10 s later | 59 | 4 to 7 in two runs; the 7 were at an origin that others' tasks had filled |
| The same with watermarks: tasks back at their origins | None after 200 s | All after 40 s |
| 15 outages of 1 to 9 s, each of up to 3 of 19 cameras: slots quarantined 5 minutes later | 10 of 45 idle | None, then or earlier |
| One bad machine, a submission a second for 10 minutes: tasks that fail within 1 s | 10 | 6 |
| The same with one bad slot | 12 | 14 |

Eight of the first ten cases of `CameraOutageTest` failed before: by refused recalls, recoveries or returns, or by a quarantine.

**Chosen last needs a second pass.** A site cannot know that a task fits nowhere else. A higher price does not help, since a burst asks one site. Hiding the room from
load reports would keep the origin from asking at all. So a site declines, and the origin asks it again with `last_resort`. This replaced a timer at each site.

**Only the first location is evidence.** During an outage every failing task lands on the same idle slots, which is why those were quarantined. A task arrives
there failing already. Nor does an execution count that had run for a minute.

**"At different times" needs no constant.** The second failed execution must have started after the first report arrived. In one outage all tasks fail before any works.
That replaced the per-model counts, the limit of one accusation an hour, and the test for witnesses.

**A timeout replaces the trials.** The earlier objection was that it sends a burst to a machine that is still bad. Now one failure renews the quarantine, without a proof, and
slots that were quarantined stay the executor's last choice.

### What failed

- *A last resort for every move.* A host over its watermark shed a recovered task back to the broken machine, and the next failure move ignored the watermark: 55 failures in
  20 minutes, in 1 of 2,500 seeds. Sheds now take no last resort, and a failed one doubles the penalty (b90d6c7).
- *Doubling for every failed shed.* Sheds during a long outage raised the penalty to many minutes, in 4 of 3,800 seeds. Only the move of a working task counts (d8d90f1).
- *No return during any penalty.* One crash at a remote host delayed a return by a minute, which the black-box check noticed. A return now skips only the machine, or an origin with two.

A shared outage still scatters tasks: 60 to 65 of the 65 were at other sites when it ended. Keeping them at home would slow the escape from a site whose machines are all broken.
Without watermarks they stay away until they are recalled.

### The cost of an admission

`CapacityPolicy.admit` on 12 machines with a high watermark, with C1 only, on a busy machine. Each figure is the best of 8 batches, in three alternating runs.

| Version | With room, ns | Full, ns |
|---|---|---|
| Release 0.2.0 | 2,637; 3,790; 3,248 | 851; 1,448; 975 |
| One predicate, and no watermark quota for a request | 2,347; 2,086; 1,695 | 570; 1,010; 997 |
| Also testing eligibility only for a better machine | 1,006; 1,145; 852 | 836; 1,025; 879 |

### The checker

- A pending task excused every overdue move at any site within its limit. It now excuses one machine at one site.
- Room above a low watermark excused a dropped move. The site must now be above its high one, or between the two with a recent change. No seed failed for that.
- Any lowering of a machine's slots excused a refused offload that moved. The machine must now have had more slots committed than declared. No protocol avoids that
  case without starting the task on a withdrawn slot.
