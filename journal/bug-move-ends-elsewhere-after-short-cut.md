# A move ended at another site after a short cut, or stopped its task for a lost winner

A model that tested from outside reproduced the first symptom. The second was seen in a run on separate hosts, and traced in the simulator.

## Symptoms

1. An offload was answered `placed` at one site. That site was cut off for 2.5 s, and the task ended at another.
2. A ready task stopped at its cutover deadline, restarted in place, and moved later. Its winner had lost power.

## Cause

The origin drops a winner after 2 s of silence, and negotiated again with all sites at once. A forced cutover did not ask whether the winner was still there.

## Fix

For 4 s after such a loss, the move asks only the answered site (`LostWinners`). It waits 3 s of those for a reply. Keeping the winner instead was rejected: the site frees an absent origin's
preparations after 4 s without a grant, which a cut of 3 s can reach, and every path to a cutover would need a check.

The origin repeats its prepare 0.4 s before the deadline, and forces no cutover while the reply is overdue.

In the run on separate hosts, the winner was the origin itself, after a restart. That release [lost its deadlines in a restart](bug-restart-forces-cutover.md), which fits. Six timings of that fault stop no task now.

## What stays

A move ends elsewhere if its winner is lost for longer, fails to prepare, or if the origin fails over meanwhile. Waiting for that site without limit would drop the move.
A winner that is lost after its last reply still costs one restart in place: no protocol knows that it will be there after the stop.

## Test

`LostWinnerTest`.

## Cost

A move whose winner is down for good starts again 3 s later. Its deadline stays, so a model that loads for over 4 s has that much more of a gap.

**A regression, found by a model that tested the fix from outside.** The wait went on past the cutover deadline, so a source whose winner died after 7.5 s stopped after
12.4 s instead of 9. It now ends there. `LostWinnerTest.waitForALostWinnerEndsAtTheCutoverDeadline` fails without that.
