# The dashboard and the report showed stale or wrong figures as current

Found by a model that tested them in a browser.

## Symptom

1. A task dialog kept saying "Found no task" under an advancing time, after the task was submitted.
2. The report counted time from the first event, not as `at_ms`, and rounded 1,200 s and 1,202 s to "20 min".
3. An offload whose preparation was aborted was counted as placed twice.
4. A limit of 12.5 ms and a round trip of 12.71 ms both read "13 ms".
5. With the server stopped, old data stood under a newly selected site and period.
6. The wait's charts left out unanswered requests without saying so.
7. `simulate --random --output` wrote no report.
8. A site dialog said "does not answer" for a rejected token, and two figures were undocumented.

## Cause

The dialog stopped asking but kept stamping the time. Two functions defined the start of a run. An owed move's events have the cause of its request. Labels came from the controls, not from the data. The rest were omissions.

## Fix

A dialog shows only fresh searches. One function gives the time origin. A placement or refusal with the cause of an aborted preparation is not counted.
Latencies and scenario times are exact. The labels are those of the last successful poll, and the controls are disabled without a connection.

## Test

`BrowserTest` (in Chromium), `EventAggregatorTest.countsNoRetryOfAnAbortedMoveAsARequest` and `ScenarioCommandsTest.writesRecordAndTraceOfOneRandomSeed`.

## Cost

A dialog of a missing task asks every site every 5 s. Events do not say whether a client waited, so an update that replaces a preparing one is not counted,
and a move that is retried after its source has stopped can still count twice.
