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
