# States that are lost at a limit

**Found by** the project's own list of limits.

**Fixed: the silence.** A task that reports its state only at its stop got no `checkpoint_error` if it was killed first, at `stop_timeout_ms` or at the end of its lease. The error required an earlier state, to spare stateless tasks.
A node cannot tell the two apart, so that condition is gone. It costs an error for a stateless task that ignores SIGTERM. `ProcessStopTest.killDuringAStopShowsAnErrorEvenWithoutAnEarlierCheckpoint` shows it.

**Open.** Each of these shows a `checkpoint_error`, and has a test that is expected to fail.

| Case | Why no fix exists | Test |
|---|---|---|
| A state over 1 MiB | Memory and frames are bounded, so a higher limit only moves the case. A move is refused once the size is known, but a crash, SIGTERM or a first report at the stop cannot be | `StateLimitTest.stateOverTheLimitSurvives` |
| A kill at `stop_timeout_ms` | The state has not left the process. Without the kill, a hung process keeps its slot and blocks its task for good | `ProcessStopTest.processThatOutlastsItsStopTimeoutKeepsItsFinalState` |
| A state over 4 KiB beside release 0.2.0 | Its workers drop the state, and its voters store no blob and refuse a larger row. No later release can change them, and any of those voters may lead next | `StateLimitTest.largeStateInALedgerOfRelease02Survives` |
