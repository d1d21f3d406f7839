# Moves that cut over unprepared, or never ended

Found by models that tested moves, policies and histories from outside, or read the code.

| Symptom | Cause | Fix |
|---|---|---|
| A broken update replaced the working version when its host was lost | A recovery took the owed spec | The record notes a failed preparation. That version then starts only once it is prepared |
| An update that had been owed for 600 s stopped its task unprepared | It kept its first deadline | Each winner of an update gets a new one |
| A drain within the host site cut a concurrent move over 2 s into its 12 s | Any status but ready began the cutover | A stop for a relocation does not, and the start after it gets 1.4 s |
| An update that won during another move's start leaked that move's source | It overwrote `source` | It is refused as `task_busy` |
| An update of a working task could land on a quarantined machine | It did not count as running | It has no last resort there |
| An offload that no site could prepare blocked every update | An update was refused while a move was owed | After a failure, the update takes over the move and its destination |
| An acknowledged offload ended 36 s after its fault | Its delay doubled up to 30 s | The delay is at most 2 s |

A move whose winner is lost can still end at another site than its answer named. Waiting for that winner could take for ever.
The delay of up to 64 s after moves that restarted their task stays too, since each retry stops a working task.

## Test

`FailedUpdateTest`, `ConcurrentRelocationTest`, `HealthTest.quarantinedMachineTakesNoUpdateOfAWorkingTask`, and random failures and hosts in `UpdatePropertyTest`.
`CutoverFaultTest.onlyWinnerThatKeepsFailingNeverStopsTheTask` asserted the long delay. For an acknowledged move it now allows a try every 2 s, and 10 s instead of 70 s for the move.

## Cost

Ledger format 5. A site that cannot prepare an acknowledged move is asked every 2 s. A task whose update has failed stays pending if only the new version would fit.
