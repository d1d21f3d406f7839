# Do the tests of the faults of 0.1.0 fail on 0.1.0?

Using 0.1.0 from outside found the faults below. Their fixes came with tests, but many of those tests had never run on the
old code, because they name new fields and do not compile there. A test that has never failed may not reach its fault. So
a model that wrote none of the fixes ran each against the jars of 0.1.0, read why it failed, and saw it pass on 0.2.0.

## Method

A script compiled each test against the old jars, removed the statements that did not compile, and made the assertions
soft, so that an assertion on a new field could not hide the one on the behavior. Only a failure for the fault's own reason
counts: not an unknown key, and not a new field that is merely unset, unless the silence is the fault. The adaptations are:

- **Messages**: the old code runs with the new generated protobuf classes, plus two fields that have since been removed.
- **Faults**: the old simulator's `ProcessModel` got fault injection, limits and a process flag. No other old class changed.
- **Keys**: configuration keys that 0.1.0 rejects are left out.

## Results

| Fault | Test | On 0.1.0 | Adaptation |
|---|---|---|---|
| An offload that was answered `placed` reverts | `OwedMoveTest` | After the heal the task runs at its source | Messages |
| `cancelled` while the task works | `UnreachableHostTest` | `cancelled` during 40 s of work; no stop through the witnesses | Messages |
| An unreachable host looks healthy | `UnreachableHostTest` | `ready` stays true, and no event | Messages |
| A stopped or hung process is ready | `ProcessHealthTest` | Still ready 20 s after SIGSTOP, a closed port, silence or a failing probe | Messages, keys; waits for the phase instead of the reason |
| Loading counts as running | `ProcessHealthTest` | `completed` without ever being ready | Messages, keys |
| A task stays where it fails | `HealthTest` | Six executions in a row on the bad machine, seven at the bad site; new tasks go to the bad machine and slot | Messages, faults |
| Counts and events miss a crash loop | `CrashLoopTest` | Six tasks are listed as pending and the count is 0; no `failed` event | Messages, faults |
| A drain ends before its tasks are ready | `DrainReadinessTest` | Done after at most two polls, with 0 of 8 ready | Messages, faults |
| A misspelled model; a full district | `MisspelledModelTest`, `RefusalReasonTest` | The dry run says placed, and the refusal `no_capacity`; `no_site_within_limit` | Messages, faults |
| A pinned task returns at once | `FirstPlacementTest` | Back at its origin within the cooldown | Messages |
| A shedding site accepts offloads | `RefusalReasonTest` | Placed there | Messages |
| Admission and the executor disagree | `ExecutorLimitTest` | Placed beyond the executor's limit; pending after the uplink was lowered | Messages, faults |
| Refused sheds block a site | `SustainedLoadTest` | From the 29th shed on, sheds and submissions get errors | Messages |
| Ended sessions block admission | `SustainedLoadTest` | `overloaded` after 15,540 sessions | Messages |
| Small tasks take a pending task's capacity | `FreedCapacityTest` | Priority 0 is placed on the freed slot | Messages |
| A checkpoint is dropped silently | `HostedProcessTest`, `ProcessHealthTest` | Nothing in the status or the history | Keys; messages |
| Another data directory, or another city's | `CityDirectoryTest`, `CityMaintenanceTest` | `city init` exits with 0 and the node starts, in both cases | Keys; no marker file |
| Two voters are removed in one step | `CityMaintenanceTest` | The second `city init` succeeds | Keys |
| An installed city simulates unasked | `InventoryTest` | A missing or empty executor is accepted | Keys |
| Fencing tokens fall after a restore | `SiteRestoreTest` | From 40001 to 10002 | Keys; ends after the first restore |
| `8.000`, unknown placeholders, a numeric id | `InventoryTest`, `JsonTest`, `ProcessLaunchTest` | Accepted; accepted, with no escape; no hint to quote it | Keys |
| `--output` and `--trace` overwrite | `OverwriteTest` | Exit code 0 | None |
| Tasks read secrets, and run as root | `ProcessIsolationTest`, `ProcessLaunchTest` | The task prints the secret files; user id 0 | Messages, keys; does not wait for files to be hidden |
| A password is stored at the sites | `HostedProcessTest`, `ProcessLaunchTest` | It is in the data directories; a reference is not replaced | Keys; the password itself is in `parameters`, the only way in 0.1.0 |
| A peer's message halts a node | `NewerPeerTest` | An unknown cause, decline reason or stop reason, or a long model name, halts it | No expected errors are declared |
| Nothing commits after an early snapshot | `SnapshotPositionTest` | No leader if the early snapshot is at one of the last five indexes before the periodic one | 17 large entries reach the old, fixed size threshold |
| A link cannot reconnect without DNS | `transport.NameResolutionTest` | No frame arrives again | A JVM resolver provider replaces the injected resolver |
| A silent DNS server blocks the client | `client.NameResolutionTest` | No answer, and no request at the healthy address | None |
| An OOM kill stops the node | `SystemdUnitTest`, `ProcessLaunchTest` | No `OOMPolicy`; tasks have the node's score | Messages |
| An IPv6 `host` | `ProcessLaunchTest` | `http://[[fd12::1]]:7876/` | Messages |
| A `PATH` without the system directories | `ProcessLaunchTest` | The command never runs | Messages |
| Generated clients fail | `GeneratedClientsTest` | Four of six Python tests raise `ValueError`; `tsc` requires `priority` | None |
| A task id that a proxy rewrites | `TaskIdRoutesTest` | `x/../victim` is accepted, and no route takes an id in the query | Two assertions removed |
| Alerts resolve during their fault | `monitoring/alerts-duration-test.yml` | Only `EdgebidNodeDown` still fires | None |
| Certificates expire unseen | `CityMaintenanceTest` | `/readyz` is 200; the status has no `expired`; `city rotate` refuses | Keys; a copy of the old authority, with a clock, issues them |
| uutils' `install -d` hides the parent | `SystemdUnitTest` | The parent has mode 700. With GNU `install` the test passes | uutils 0.0.17 is first on `PATH` |
| Half-closed and absolute-form requests; `Date` | `HttpConformanceTest` | No answer; 404; no header | None |
| The data directory's parent is not synced | `DataDirectorySyncTest` | Only the directory itself is synced | The old signatures |
| A changed unit is `current` | `CityMaintenanceTest` | `current`, with exit code 0 | Keys; one status after 6 s |
| A fresh machine cannot run the tests | `CounterExampleTest`, `InstallHintsTest` | Without Python it fails, and is now skipped; `apt install` is suggested without a candidate | The old test, on a `PATH` without Python |

## What no test shows

AppArmor's denial, the `video` group, a kernel without `CONFIG_PROC_CHILDREN`, NVIDIA's device files and systemd's reaction
to an OOM kill need hosts that were not available. `HostRequirementsTest`, `ChildProcessesTest` and `SystemdUnitTest` check
messages, the fallback and the unit's text; the remedies were not tried. The limit of 500 processes is tested as a
simulated limit of 2, and on the real executor only as a shortage of ports.

## What the check changed

Four tests were missing: `CrashLoopTest`, `MisspelledModelTest`, `DataDirectorySyncTest` and `HostedProcessTest`. The test of
an unknown model had used sites with no model at all, so nothing had exercised the lists that sites exchange.

Two first attempts failed for the wrong reason, which only their messages revealed. With the new protobuf classes as they
are, every simulated test failed on a removed setter. And the first fault injection never notified the old worker, so
`HealthTest` failed with one execution that never ended instead of with many.
