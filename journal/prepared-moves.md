# Preparing a move before its source stops

## The problem

Release 0.3.0 stopped a task as soon as a winner held capacity, and loaded its model afterwards. The next execution started 25 ms later at p99, but
[the service gap](service-gap-baseline.md) was 3.1 s for cameras and 85 s for chats in the simulated `stadium`.

Two requirements limit a remedy. A request is answered within 2 s, and an overloaded site must have its capacity back within 10 s.

## The design

[The protocol](../docs/protocol.md#handover) has the steps. The decisions:

- **Answer when the winner has committed the capacity.** A load outlasts both the request and the hold. The answer is `delay: preparing`, as for [a slow stop](long-stops.md).
- **Commit the move at the origin first.** The winner lists the reservation in each lease renewal, and the origin releases whatever its records do not name. So no fault leaks capacity.
- **Give a preparation no epoch.** It publishes nothing, so the origin can drop it without a reply. The argument for a single owner is unchanged.
- **Catch up in rounds,** like the pre-copy of a virtual machine. The last round's work is restored after the stop, so the cutover waits for a round within 50 ms
  of the round trips. A state that changes as fast as it travels never gives one, so there are at most five.
- **Store the deadline, not the rounds.** A new leader starts them again.
- **Force the cutover at a deadline.** It is 9 s where the source needs its capacity, which leaves 1 s for the stop and the release, and 600 s where it does not.

A task occupies capacity at two sites while it is prepared. Clients can no longer expect an endpoint in the answer to a move.

## Alternatives

These were judged on paper. None was built or measured.

| Option | Why not |
|---|---|
| Only [cache the models](warm-capacity.md) | A chat would still prefill its transcript after the stop, and each cache miss would cost a whole load |
| Answer after the start | A load does not fit in 2 s |
| Load under the hold | A hold expires within 3 s |
| Start the new execution, then stop the old one | Two executions would publish at once |
| Restore one checkpoint, without rounds | All work done during a long load would be restored inside the gap |
| No deadline | One cold model would keep an overloaded site full for over a minute |

## Results

`tools/measure/simulate-shapes`: simulated, one run of each shape. The runs predate the last changes to the model cache, so they are not the release's figures.
Bold values miss their target.

| Shape | Placed share | p99 wait, ms | 5 round trips, ms | Avoidable refusals | Messages per request | p99 service gap, ms | Forced cutovers |
|---|---|---|---|---|---|---|---|
| `--shape small` | 100.0% | 62 | 154 | 0.0% | 4.0 | 16 | 0 |
| `--shape herding --sites 18 --offload-fraction 1` | 100.0% | 119 | 300 | 0.0% | 5.2 | **74958** | 5 |
| `--shape fragmented --sites 40` | 99.4% | 176 | 337 | 0.0% | 3.7 | **317** | 4 |
| `--sites 40 --topology ring --scarce memory` | 100.0% | 150 | 410 | 0.0% | 3.4 | **76256** | 18 |
| `--sites 40 --topology star --scarce uplink` | 103.1% | 202 | 442 | 0.0% | 2.7 | 39 | 0 |
| `--sites 40 --topology clustered --task-sizes large` | 100.0% | 115 | 293 | 0.0% | 5.0 | 29 | 0 |
| `--sites 40 --topology non_metric --offload-fraction 0` | 100.0% | 105 | 548 | 0.0% | 4.0 | 0 | 0 |
| `--sites 40 --arrival loose_first --demand 1` | 100.0% | 126 | 337 | 0.0% | 3.3 | 33 | 2 |
| `--sites 40 --arrival tight_first --demand 1.2 --task-sizes small` | 100.0% | 117 | 337 | 0.0% | 2.9 | 31 | 0 |
| `--sites 40 --demand 2` | 98.5% | 183 | 337 | 0.1% | 3.3 | **74933** | 6 |
| `--sites 40 --demand 0.3 --offload-fraction 1` | 100.0% | 108 | 337 | 0.0% | 5.0 | 28 | 0 |
| `--sites 40 --area-scale 0.1 --demand 1 --burst-ms 1000` | 100.0% | 57 | 130 | 0.0% | 3.5 | 15 | 2 |
| `--sites 40 --origins 1 --offload-fraction 0` | 100.0% | 119 | 337 | 0.0% | 4.0 | 0 | 0 |
| `--sites 60 --min-machines 3 --max-machines 6 --requests 300 --mixed-machines` | 99.7% | 126 | 350 | 0.0% | 4.3 | 32 | 0 |
| `--sites 120 --demand 1.5` | 99.8% | 149 | 344 | 0.0% | 3.3 | 37 | 12 |
| `--sites 160 --area-scale 2` | 100.0% | 153 | 462 | 0.0% | 3.3 | 39 | 3 |
| `--shape overload` | **96.4%** | **359** | 344 | 0.5% | 3.6 | **74657** | 12 |

In twelve shapes the p99 gap is at most 39 ms; two of them have no offloads. In four it is about 75 s, and in one 317 ms. Each of those five has forced cutovers.
A preparation cannot hide a load that is longer than its deadline, so such a task needs a warm winner or a higher `max_preparation_s`.

## Faults that random seeds and tests found

| Seed | Fault | Remedy |
|---|---|---|
| 2057 | The forwarding uplink was not reserved during a preparation. If it was gone at the cutover, the acknowledged move waited for uplink | The origin commits what the task cannot lend from its own uplink with the preparation, and the rest at the cutover. Only under format 4: an older leader would take the part for the whole |
| 536, 418 | After a machine's slots were lowered, a task was started on slots that another task's preparation had, and failed twice | The test before a start counts preparations, and the task goes elsewhere |
| 25137 | A preparation loaded its model beside a killed execution that still had its memory (P1) | It waits for that execution's end, as a start does |
| 34783 | A winner was committed and released within one batch. Its worker got the preparation together with the start that had taken its memory (P1) | A worker ignores a preparation that its command no longer lists |
| 19309, 27362, 28115 | A site above its watermark never shed a task that could leave. It chose a larger or more important one, which its guests then protected | Tasks that are protected in any case are no candidates |
| 37053 | A new leader that had not heard the winner's format sent it the messages for release 0.2.0. They gave the reservation an epoch, so it ignored each later revision, and a drain waited 600 s | A prepare with a revision is always sent as such |
| 48890 | After a change of the device list, a winner got other devices, and its preparation kept slots that another task was given | The preparation ends when its devices change |
| | An offload that replaced a drain's preparation was refused if that winner had the only room. The announcement waits for no commit, so it overtook the release | The move waits for the winner's reply to the release, which also brings a new load report |
| | A `PUT` that was then refused had already dropped the winner of an acknowledged update | That winner is dropped once the later update has one. So the later one needs room beside it |

Giving the drain's winner to the offload would have kept its progress. It was rejected on paper: a winner's round trip must be sampled after the request.

## Errors of the checks that seeds found

| Seed | Rule | What the check had missed |
|---|---|---|
| 15607 | `admission_before_expiry` | A leader with a stalled disk appended the commit of a hold after 1.0 s, and one follower stored it. The third voter's disk had stalled too, so it was applied after 3.05 s. No protocol can withdraw such an entry. The exception for an open request now covers an owed move |
| 80316 | `admission_before_expiry` | A paused leader resumed without a quorum, and appended a hold before it stepped down. The monitor now counts it as a leader then |
| 11011 | `source_release_late` | The task's way back was admitted in the entry that released its source |
| 94262 | `source_release_late` | The task was back at its source before the offload's delayed answer arrived |
| 69420 | `source_release_late` | The origin was paused from before the task's first reservation until after the deadline |
| 86045, 106090 | `refused_offload_moved` | The task had stopped for the offload, and the machine got a new device list. A task from before the list may be on any device, so none was certain to have room. The exception for lowered slots now covers this |
| 10855 | `refused_offload_moved` | The same, after the slots of the task's own device were lowered |
| 83885 | `watermark_exceeded` | A second return, admitted in the entry that released the first, was taken for a new id of the first |
| 85891 | `move_without_cause` | The host had already committed capacity to move the task to another machine |
| 62788 | `move_overdue` | The guests that protected the task were missing from the history |

## Fresh seeds

Seeds 1 to 100,000 ran on da02c3df, and two failed: 10855 and 34783 above. All pass on d923dcef.
Seeds 120,001 to 240,000, which no fix had used, ran on 27634f4b, and eleven failed. That range was not run again.

Seeds 240,001 to 241,500 ran on 5e26c71c, and 240732 failed. It and one of the eleven, 193102, were fixed later: see [late completions](#late-completions) and
[the penalty for a failed preparation](#the-penalty-for-a-failed-preparation).

Of the other ten, two were faults of the product:

| Seed | Rule | Cause | Remedy |
|---|---|---|---|
| 138743 | `move_dropped` | A second offload was acknowledged before the task had started at the winner of the first, and took that winner for its source. Both winners were lost, and the recovery at the real source ended the owed move | An offload is `task_busy` until the owed move has started. Before that report, the origin cannot know which site to avoid |
| 235672 | `task_lost` | A paused site answered its queued probes at once, 120 ms after the last had arrived. The margin for drift on that delay raised the estimate of a 14 ms link above a pending task's limit of 15 ms. Probes then came only every 2 s | Fast probing for a pending task compares its limit with the median without that margin. Placement still uses the margin |

Eight were errors of the checks:

| Seed | Rule | What the check had missed |
|---|---|---|
| 139396, 236634 | `run_after_completion` | The worker was unreachable from the completion until it lost power, so the completion was never recorded. The check had ignored a crash after the release of the lapsed lease |
| 210471 | `admission_before_expiry` | The forwarding uplink of a `make_room` move was appended 1 ms before the site's pause. Its ledger line lacks the move's cause, so the exception for an unrequested move missed it |
| 152039 | `refused_offload_moved` | The link had been at 96 ms, over the limit of 50 ms, since before the task's last restart. The `latency` move was due |
| 134675 | `not_started_without_fault` | The winner's machine had crashed since it loaded the model, so it did have something to prepare |
| 163172 | `not_started_without_fault` | A healed cut delivered the task's completion during the offload of its rerun, which ended the task before the start was reported |
| 173837 | `not_started_without_fault` | The winner failed, and the task started at a third site before its shed was answered. The check took that execution for the source |
| 187891 | `task_view` | The completion arrived after the worker's lease had lapsed, so the host could have restarted the task. The origin could not reach the host, and `cancelling` was the right answer |

Seeds 400,001 to 432,000 ran on cf40e3b7, and 420101 (`not_started_without_fault`) failed by an error of the check. A prepared winner failed while the source was stopping,
and the task resumed there 2 ms before its shed was answered. As in 173837, the check took that execution for the source.

### Late completions

In seed 240732 (`run_after_completion`), an isolated worker delivered its completion after its lease had lapsed and its reservation was released. The host relayed
it once, while the origin was restarting, and the task ran again. A directed test found a second case: a completion whose reservation was being released was not relayed at all.

| Option | Result |
|---|---|
| Only the worker repeats it | Lost if that worker crashes or shuts down first. Not built |
| Only the leader repeats it | Lost in a failover. Not built |
| A new ledger row | Survives both, but needs a new format and a limit of its own, and helps no site during an upgrade. Not built |
| **Both repeat it, and a reservation that still exists records it** | Chosen. No message, field or constant is new |

Origins of releases 0.2.0 and 0.3.0 already answer an obsolete status with a release, after their commit. The relayed attempt now quotes the execution id, so that release is the acknowledgement.
Until then the host does not bid for the task. The seed's trace is unchanged up to the completion's arrival, and the fifth copy is acknowledged 2.0 s later.

A completion is still lost if its reservation is gone, and both its worker and the leader crash before the origin is reachable. A timely completion is also lost
if a release of the abandoned placement crosses its status and that status is dropped. That case is from reading the code; no seed has shown it.

The checker's `mayLearnOfCompletion` had excused `started: false` for 5 s after any fault at the completing site. It now also requires that the path from
that worker to the origin was never open for 3 s. The rest is unavoidable: a completion can arrive during a move of the rerun.

### The penalty for a failed preparation

In seed 193102 (`oscillation`), a site stayed above its watermark until 70 s. The only machine with room had been silent during a preparation at 7 s.
Sheds and returns take no last resort, since [a task once kept going back to a broken machine](task-health.md#what-failed). That rule also covered
failed preparations, which do not stop a task, and whose retries back off anyway.

| Option | Result |
|---|---|
| No penalty for a silent machine | Any other passing failure would still block for a minute. Not built |
| A shorter penalty | One more constant, and a broken machine would compete with sound ones sooner. Not built |
| **A last resort for sheds and returns, at a site where no execution has failed** | Chosen. The seed's task moves at 11.6 s instead of 71.6 s |

The origin decides this, so hosts need no upgrade. A move that makes room keeps the old rule, since it may stop its task unprepared.
