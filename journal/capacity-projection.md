# Planners ask the admission check about a projection

## The problem

Eleven of the 226 bug files of release 0.5.0 came from a planner that counted capacity differently from admission: it forgot a server's weights, a full server or a device.
Each fix added arithmetic to that planner, and device memory, device types and measured load were about to need the same in two of them.
Making room also looked only at other sites, so a site with two free slots on each of three machines refused a task of four.

## The design

`CapacityProjection` is the ledger's capacity without some reservations and with planned ones, by the ledger's own accounting. `MachineSelector.planReservation` runs the admission check on it.
Making room and claims remove candidates until that check passes, and then restore each one that it can do without. Neither knows what a device or a server is.
Shedding and quotas read from the same projection what some tasks would free.

A task that must leave its machine goes to another one of the site, unless the site as a whole lacks room. Its capacity there is held in the same step as the plan, so such a move is not made in vain.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| A server's weights | A reference count in `DeviceUsage`: its first task reserves them, and its last frees them | A ledger row of their own. It would have the same lifetime, cost two more records, and need both kinds of accounting until every voter has format 6. The bugs were in the planners, which a row would not have changed |
| Which devices to free | Whichever the best candidates free first | One plan for each device, as before. It can find fewer moves, but it was the second copy of the admission rules |
| Who may be moved within a site | As to another site: a looser limit or a lower priority | Any task. A move to a machine without the model interrupts a task that is as urgent as the new one |

## What the tests found

`ClaimLimitTest` failed twice. Its tasks with a limit of 1 ms were no longer immovable, so they now have the highest priority.
The second failure was a bug: a task of priority 0 moved one of priority 6 onto the machine that another of priority 6 had claimed, and took the room that this left.
A move now respects the claims that bind either task. A first guess, that claimed machines had stopped ageing, was also true and did not fix it.
