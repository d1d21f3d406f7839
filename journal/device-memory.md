# Device memory, types, and tasks that crash servers

## Memory and types

Twenty tasks of 2 GiB all went to one device of 24 GiB, since admission counted only slots.

A cost in slots for each type makes a task's size depend on where it runs, and about 40 call sites read that size from the spec.

| Option | Result |
|---|---|
| Rewrite the spec at the host | The origin compares specs to detect an update, and a restart on another type needs the original |
| Make device memory a fourth member of `Resources` | A site's sum of it means nothing, yet watermarks and quotas would use it |
| **The spec has the least cost, and the reservation a `DeviceClaim`** | Chosen. Every filter before admission stays correct, as a lower bound |

An origin learns of other sites' devices from one `DeviceRoom` for each type in their load reports. Its own directory would be simpler, but lacks the machines that a site has added.
A report cannot show what a model needs, so a decline for devices is final within one negotiation.

The leader commits only servers with tasks. The worker unloads an idle one whose device memory a new task needs, as it does for the machine's memory.

A ledger line of the run record has the claim, and `edgebid check` replays it for each device. A scenario's tasks cannot declare device memory, since the checker's excuses and the central
scheduler would have to model it. So the claims come from a model of `--process-executor`, or from `DeviceNeedsTest`, which has concurrent requests and failovers.

## A task that crashes servers

One such task restarted all 24 healthy tasks of three servers, up to 8 times in 90 s: all tasks of a crashed server counted a failure, moved together, and preferred a server with tasks.

Halving the suspects at each crash needs no guess, but costs a healthy task 3 restarts among 8 and 5 among 32. So the worker first blames the newest tasks, and halving remains for a task that turns bad later.
A wrong guess costs the others one more restart.

Keeping every failing task apart was rejected: each offline camera would load another copy of the weights.

With the rule, the same load restarted 8 of the 24 healthy tasks, once each, in one run.
