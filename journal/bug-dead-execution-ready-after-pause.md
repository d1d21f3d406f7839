# A site that resumed from a pause reported a dead execution as ready

Seen by a model that checked a record of clients' requests.

## Symptom

After a pause of a whole site that outlasted its worker leases, a task's status showed `ready` with the token of an execution that had been killed seconds earlier.

## Cause

An origin already withdrew its tasks' readiness after its own pause. But a host kept each execution's last status without its age, and sent that with its first lease renewal, before any machine counts as silent.
A worker also kept the phase of an execution that it had killed, until it saw the exit.

## Fix

A status that is 2 s old is reported as unknown progress, so the origin keeps the task as not ready. Reports in the first 0.2 s after a pause do not refresh it, since they may have waited in a socket.
A killed execution is not ready.

## Tests

`PausedSiteTest`, and `WorkerTest.killedExecutionIsNotReportedReadyBeforeItsExit`.

## Cost

A task that survives a pause of 2 to 3 s is shown as ready up to 0.8 s later.
