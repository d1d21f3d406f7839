# Design review

**Problem.** About 25,000 lines were added in parallel after `d7c2cb0`. To avoid conflicts, features went into new files
beside the existing ones. The review read the Java main code, the dashboard's scripts, the scripts in `tools/` and most tests
of `cli`, and searched the whole tree for repeated runs of six lines. It did not read `tools/promise-check` or most
other tests.

The searches found little. Of 210 pairs of similar runs, 195 matched by shape alone, and most of the others are lists of
record components. A search for declared names that occur only once in the main code found only overrides and one test hook.
The logic that was written twice had other names and another shape, so only reading found it. The changes below leave the
size almost as it was: each new package or class costs as many lines of imports as a removed copy saves.

## Changed

| Finding | Change |
|---|---|
| `core.handover` mixed the origin's and the host's side, which share no state | `core.origin` and `core.host`; a test enforces the order of `core`'s packages |
| `Origin` both decided and retransmitted | `HostInstructor` retransmits |
| The dry run built its own `Demand` and candidates, and so could drift from a submission | It calls the same methods |
| The leader's reads were in two classes, one named after the unrelated inventory | `SiteViews` |
| Routes were added from six classes, error replies were handled in four, and `Router` depended on the routes | `ApiRoutes` and `LeaderReplies` |
| The simulator had a copy of the client's retry loop, so random runs did not test the real one | Both run `RetryLoop` |
| `city init` was in `node`, although no node uses it, and its survey of machines was in `cli` | The module `install` |
| `cli` was one package of 45 classes | `output`, `site`, `operations` and `lab` |
| Commands printed in three ways, and only some escaped control characters in diagnostics | `OutputOptions` |
| `scenario export` exited with 4 (unknown outcome) if a site did not answer, although it only reads | It exits with 1 |
| `SiteRequest` repeated every kind of `WorkloadEvent.Request` | Removed |
| `config`, `transport` and `tls` formed a cycle | `PeerEntry` is in `config`; a test rejects cycles in every module |
| A node's files had two unrelated keys named `policy` | The overrides are under `negotiation` |
| The run's file names, its start time, the version check and the ways to run a command in tests existed twice or more | Defined once |
| The SHA-256 set-up existed three times, and a command's directory lock twice | `Sha256`, `LockFiles` |
| The HTML report listed policy violations twice | Fixed |
| `Manager` scheduled an empty timer to end a batch | `LeaderContext.requestBatchAt`, which still uses one. Announcing from the timer itself would leave out the requests of the same batch |
| `PeerTable`, `Watchdog` and `MoveSummary` each named two unrelated classes | Renamed |

**Behavior.** Before and after the restructuring of `core`, the retry loop and the replay, the traces of random seeds 1 to 8
were identical (72,950 lines), and so were the coverage counts of seeds 1 to 200. No benchmark was run.

## Left as it is

- **The checker's own capacity and policy arithmetic** (`SiteUsage`, `SiteLoad`). Sharing it would hide a bug in the ledger.
- **`EventQueue` and `MemoryDisk` in `node`.** The warm-up of a real node runs on them.
- **Planning in `lab`.** It is a scenario and a simulation. `NodeJvm` is there too, although `bin/edgebid` takes a
  production node's JVM options from it: benchmarks and installations must have the same options.
- **Hand-written code where a library exists:** `LineFormatter`, `ApiConnection` and `LogConfigurator`. Each states its reason.
- **`WorkerLeases`, `ExecutionSupervisor`, `MoveCoordinator`, `Origin` and `RaftMember` exceed 300 lines.** Each is one state
  machine, and a split would expose its private state to a second class.
- **The task's fields are listed in three records, a protobuf message and the command.** Each is a flat external format that may change separately.
- **Two HTTP servers:** Netty in the node, and the JDK's server in the dashboard, whose handlers block.
- **`cluster up` and `city init` write client files separately.** They share `NodeFiles`, but one has a token for the city and the
  other a token for each site.
- **`SystemdNotifier` in `transport`.** It needs the Netty event loop, which that package does not expose.
- **`LeaderContext` reaches every part of the controller, and `Runnable afterEach` marks transaction boundaries.** Narrower
  interfaces would be clearer, but they change every class on the hot path.
- **Each script in `tools/` has its own few lines of HTTP and JSON Lines code.** They need different concurrency, and each
  runs alone.

## A second review

It read `core.policy`, the Java main code of `api`, `install`, `dashboard` and `cli`, and the executor, metrics and events, with the
tests of `install`, `dashboard`, the executor and the events. It found no test that cannot fail, no dead code and no handwritten
code that a library in use should replace. A search of the whole tree for unused names and tests without an assertion gave only
false positives.

| Finding | Change |
|---|---|
| A task's failed eviction counted until it left the site, so a later overload ended above the low watermark: at 64 slots instead of 60 in the test | The failures are cleared when an overload starts |
| `MovePlanner` scanned every remote task ten times a second | `TaskTable` keeps a lower bound on each host's latency limits, so a healthy link costs no scan. A sorted index would cost every write on every replica |
| `ReturnPlanner` sorted every remote task each second | It sorts those that fit and may move, and does nothing without an allowance |
| `RoomMaker` summed the open evictions for each machine and waiting task | It sums them once, and again after it starts some |
| The scan of hosted reservations existed four times, and a task's resources net of forwarding twice | `ReservationTable.streamHosted`, `Resources.computeNetOfForwarding` |
| `site remove` had a sequential, untested copy of the loop of `status`, and its JSON lacked the documented `unavailable` | Both use `CityStatus` |
| An invalid value in the file of `--process-executor` was reported at the last line of its object | It is read like the other files that users write |
| `WatchdogMain` was both an entry point and the node's binding of the kernel clock | `KillTimer` has the native calls |
| Progress output, the spelling of constants and the first event cursor each existed three times | Defined once |
| `TaskSubmission` had a second constructor with eleven parameters | Removed |
| The dashboard's type check and formatter ran only by hand | `.ci/run` runs pinned versions: 4.6 s on two cores, with the download |

**Leader time.** One call with 20,000 remote tasks at 30 hosts, no degraded link and no room at the origin. C1 only, on a busy host;
the median of 300 calls in each of three alternating runs, in ms:

| | Before | After |
|---|---|---|
| `MovePlanner.tick`, ten times a second | 5.0, 4.1, 3.8 | 0.04, 0.04, 0.04 |
| `ReturnPlanner.tick`, once a second | 39, 28, 23 | 9.6, 9.3, 6.8 |

That is about 7% of the leader's thread before and 1% after. `ReturnPlanner` got no `ScanBudget`: one scan a second of a full table is
under the budget of 100,000 rows a second, so it would never apply.

**Behavior.** Simulated on 120 sites, one run each, no violation. The summary of `tight_limits` is unchanged. `match_night` places all
3,040 tasks with the same p99 of 2.9 ms, and a maximum of 83 ms against 39. It sheds 2,495 tasks against 2,554; shedding now breaks
ties by machine instead of by origin.

**Left as it is.**

- **`CityCommand` and `SimulateCommand`** hold three subcommands and two modes, which share their options and output.
- **Two rate-limited logs.** `RateLimitedLog` runs on the event loop's timers, and `TaskOutput` on a task's reader threads.
- **`SiteStatistics` scans the ledger at each scrape,** so that the metrics would show an error in the totals that admission uses.
- **`api.json` wraps a read failure with the same line five times.**

## The duration of the test suite

The limit is 15 minutes on 2 cores. `.ci/run` in a fresh clone, pinned to 2 cores of a busy 32-core host (load average
25 to 390), took 14 min 55 s and used 13 min 38 s of processor time. It was not measured on idle cores. `cli` took
9 min 45 s, mostly in tests that start real nodes:

| Class | Seconds |
|---|---|
| `RealCityTest` | 209 |
| `InstalledCityIT` | 80 |
| `BrowserTest` | 56 |
| `CounterExampleTest` | 46 |
| `SecuredCityTest` | 40 |

`-XX:TieredStopAtLevel=1` for the test JVMs was tried once on the other modules and not adopted, since the result was
inconclusive: it had used 150 s of processor time against 289 s, but its time limit ended it after 93 of 104 classes.

## Before release 0.4.0

A model that had not written the code followed one offload from `docs/architecture.md`, as far as the winner's `Host`.

| What stopped it | Fix |
|---|---|
| The walk-through said that `MoveCoordinator` suspends the task. `Suspensions` does | Corrected |
| The call chain ends at `RequestInbox`, and again at `AdmissionQueue`. Neither was mentioned | Both are steps, with the method that continues |
| `context.send` does not show who receives a message | The page points to `SiteController.dispatch` |
| Preparation appeared only as the result of a slow stop, and the `cache` package was missing | Added |
| `hasFormat(3)` and `hasFormat(4)` stood beside three named constants for the same two formats | `Formats` |

**Renamed:** `Testimony` to `WitnessState`, `findObstacle` to `findRefusalReason`, `relief` to `freedResources`, and `core`'s
`HealthMonitor` to `TaskHealthTracker`, since the executor has one too. [Constants](constants.md) have their own entry.

## A third review

| Finding | Change |
|---|---|
| `Node` routed frames, decided readiness, shut down and kept the leader's notices | `NodeLifecycle` and `LeaderTracker`. The conditions of readiness, which were written twice, are one list |
| `RoomMaker`, and four types called `Peer` | `CapacityReclaimer`, `PeerLink` and `ReceivedStatus`. The two remaining `Peer`s both mean another site |
| `EvictionChoice` compared round trips with limits itself, twice | Both use `Peer.isWithinLimit` |
| `FailedPreparation` repeated `FailedStart`, and nothing called `TaskTable.countPlacedAt` | Removed |
| Installing a snapshot blocked the event loop | [It runs beside the loop](stalls.md#installing-a-snapshot) |
| Two selection rules gained nothing | [Deleted](constants.md#each-rule-switched-off) |

**Left as it is.** The alternatives to the three polls were judged by reading, and not built.

- **`RequestHandler.cancel` polls every 5 ms,** in one line. An event needs a table of listeners in `TaskWriter`, their removal at the deadline, and still a timer.
- **`RequestTimer` reviews only requests that are already late.** Its conditions include a peer's silence, recent loss and saturation, which change with time and have no event.
- **`PreparationDriver` compares four deadlines at each tick.** Timers would need cancelling at each change of winner, and rebuilding after a failover.
- **The ten lines that four HTTP/2 classes share** are the signature of Netty's `onHeadersRead`. The other identical runs in main code that were read are lists of fields, builder calls and delegation.
- **`Departure`.** Renaming a protobuf message left its old generated class behind, and an existing checkout then failed to build until it was cleaned.
- **`bid_revision` wins in no measurement,** but it is a documented part of the negotiation, and removing the key would reject existing configurations.
