# After `site recover`, a forgotten task took its model server with it

Found by a model that tested the fix for [stopped clocks](bug-stopped-clock.md) from outside. It was a regression of that fix.

## Symptom

`site recover` lost the placement of a task that takes 5 s to stop. About 2 s later its model server was killed, and a task that the ledger knew restarted.

## Cause

A worker kills an execution that its leader tells it to forget. A server's task cannot be killed alone, so the server had until the end of the current lease to stop it.

## Fix

While the site reconciles, the leader stops an unknown execution in order, and has it forgotten once it has ended. That is safe: the site starts nothing until then, and a forgotten guest's lease is not renewed.
Only a heartbeat repeats the stop. The worker answers each stop with a status, so answering every status would have been a loop.

## Test

`ForgottenExecutionTest`.

## Cost

The site waits for the forgotten task's stop, up to its `stop_timeout_ms`. A machine whose clocks had stopped, and that resumes while its site reconciles, also stops in order.
