# Devices and shared weights in admission

## Problem

A machine was a count of slots, and the worker gave each task the lowest free indexes. `CUDA_VISIBLE_DEVICES={slots}` was therefore right only with one
slot per GPU. With eight streams to a GPU, a task of two slots could get the last slot of one GPU and the first of the next. A model server adds two
limits that depend on the device: its weights, paid once, and `max_tasks`.

## Who chooses the device

| Option | Verdict |
|---|---|
| The worker, at the start | It can only fail a task that the leader has acknowledged: 1 + 1 free slots pass the machine's count |
| Each device is a machine | Needs no new logic, but splits memory, forbids tasks on several devices, and multiplies the indexes that drains and faults name |
| **The leader, with the hold; the reservation stores the ids** | A failover, a snapshot and a restart need nothing more, since usage is derived from the rows |

The machine is still selected by its totals. Devices and servers are one more eligibility test, which returns at once for a one-task command on a machine
without a list. The devices are then chosen by the same function, so the two cannot disagree.

The reservation stores ids, not positions, so that removing GPU 0 from a list does not move the tasks of GPU 1. It also stores the weights, since
followers must compute the same totals and do not hear the workers' reports.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| 6 slots on two devices of 4 | Both, for the task alone | Exact sums only: a subset-sum search, and a site could take 8 slots but not 6, which no single number in a load report can say |
| Load report | Free slots as before, plus the most that one task can get | Only the latter: eight GPUs with 2 free slots each would look like room for 2 streams, not 16. One entry per device: it exceeds the list's limit, and repeats the memory |
| A running task whose device is not in the list | Its slots count against every device until it stops | Restarting it: an edit of the inventory would interrupt every task of a fleet. Ignoring it: overcommits a GPU that was only renamed. Closing the machine: the same with one slot per device, and worse with more |
| Quarantine | By device, under its first slot index | By slot: a dead GPU with 8 slots needs 16 failures, and the tightest fit keeps choosing it |
| Making room and claims | One option per device that is large enough, and one for whole devices | By machine: it evicts the two least important tasks, which free one slot on each of two devices |

A task keeps its devices for its first execution whenever they still fit, even if one was quarantined meanwhile, because it may be prepared there.

## Checking

Every fifth random seed lists devices, and the checker replays them from the ledger lines with code of its own. Its first version failed one seed wrongly: a task
that gives up uplink for forwarding gets a new reservation on its old devices, which a changed list no longer had. It now lets a task keep what it
had within one log entry, as it does for a lowered capacity.

## Left as it is

- Load reports do not know weights. A site whose memory fits the task but not its server is asked, and declines.
- The run record has no weights, so the checker's memory totals are lower than the ledger's.
- `scenario export` writes no devices.
