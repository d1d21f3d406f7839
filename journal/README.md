# Journal

One file for each key decision: the problem, the options with their numbers, and what failed. Entries describe the code of their time, and the [manual](../README.md#documentation) that of today.

Benchmarks are named after their [shapes](../docs/scenarios.md#generating). `planetlab` is `stadium` on measured round trips, `stadium-x10` is `metro` without states, and a name that ends in `-faults` adds faults to its shape.

## Decisions

- [Baseline](baseline.md)
- [Negotiation policy](negotiation-policy.md)
- [Scarce capacity in a large city](scarce-capacity.md)
- [Selecting bidders within a radius](selection.md)
- [The wait when no processor is short](wait-path.md)
- [Warm spare capacity, and bids that price the load](warm-capacity.md)
- [Admission control and overload](admission-control.md)
- [One admission queue, and clients last](admission-queue.md)
- [Throttling in the client](client-throttle.md)
- [Handover](handover.md)
- [Preparing a move before its source stops](prepared-moves.md)
- [A declared fleet](declared-fleet.md)
- [Stops that take seconds](long-stops.md)
- [Moves that no client names](self-management.md)
- [Site leases and witnesses](site-leases.md)
- [Returning to an origin that is cut off](origin-leases.md)
- [Running without a quorum](fallback-leases.md)
- [The process executor](process-executor.md)
- [Raft library](raft-library.md)
- [Voter restarts](voter-restarts.md)
- [Replacing a failed leader quickly](fast-failover.md)
- [Events, history and refusals](events.md)
- [Transport](transport.md)
- [Processor time in a burst](burst-cpu.md)
- [A burst's first use of its code](first-use.md)
- [Commits and processor time at a leader](leader-cpu.md)
- [Less work per placement](placement-cpu.md)
- [Syncs and the cost of a burst](commit-path.md): syncs beside the event loop, fewer probes and a wider warm-up.
- [Throughput of one origin](single-origin.md)
- [A node's CPU time and memory](node-cpu.md)
- [Memory when idle and under repeated bursts](node-memory.md)
- [JVM flags and the launcher](jvm-flags.md)
- [The HTTP server in a cold JVM](http-server.md)
- [The client's HTTP library and failover](http-client.md)
- [One connection for a burst](multiplexing.md)
- [A burst from a new JVM](cold-client.md)
- [Telling a silent node from a slow answer](client-failover.md)
- [Judging a run from its record](checker.md)
- [Checking moves that nobody requested](policy-checks.md)
- [The simulator](simulator.md)
- [Seeded bugs](seeded-bugs.md)
- [An independent check of the promises](promise-check.md)
- [Answering within 2 s without a quorum](answer-deadline.md)
- [Running on separate hosts](separate-hosts.md)
- [Packet loss between sites](packet-loss.md)
- [Access to the API](api-access.md)
- [Metrics, alerts, logs and the API's description](monitoring.md)
- [Installation and live changes](installation.md)
- [Trying it as a new user](new-user.md)
- [A shorter manual](manual.md)
- [The dashboard and the HTML report](dashboard.md)
- [Final measurements](final-measurements.md)
- [Design review](design-review.md)
- [Numeric constants](constants.md)
- [Audit of limits, assumptions and defaults](audit.md)
- [Alerts that last as long as their fault](alert-duration.md)
- [Backup and restore](backup-and-restore.md)
- [Checkpoints of up to 1 MiB](large-checkpoints.md)
- [Stalls of a leader with many tasks](stalls.md)
- [Changes that emptied or stopped a site](city-identity.md)
- [Freed capacity goes by priority](claims.md)
- [Name resolution in the client](client-name-resolution.md)
- [When a drain is done](drain-readiness.md)
- [An API that generated and older clients can read](extensible-api.md)
- [Answering a half-closed request](half-close.md)
- [Peer addresses without a name server](peer-addresses.md)
- [Input from newer or faulty peers](peer-input.md)
- [Process health](process-health.md)
- [Stopping a task's processes](process-stop.md)
- [A node's own delay](own-delay.md)
- [Stored answers and ended tasks](retained-rows.md)
- [Peers of another release](rolling-upgrades.md)
- [Measuring the service gap, and its baseline](service-gap-baseline.md)
- [Snapshot positions and MicroRaft's ring buffer](snapshot-positions.md)
- [Failing tasks: penalties and quarantine](task-health.md)
- [Task ids in paths](task-ids-in-paths.md)
- [Devices and shared weights in admission](devices.md)
- [Short inventories, and adding a machine without a city-wide copy](inventory.md)
- [A site's control over its guests](guests.md)
- [The last failing seeds](rare-seeds.md)
- [What a random seed costs](seed-cost.md)
- [Task isolation](task-isolation.md)
- [An allow-list for tasks](task-allow-list.md)
- [Keeping bin/test near ten minutes on two cores](test-time.md)
- [What `placed`, `cancelled` and `ready` mean](true-answers.md)
- [Do the tests of the faults of 0.1.0 fail on 0.1.0?](outside-faults.md)
- [Moves and outages at the examples' consumers](examples.md)
- [The published figures before release 0.4.0](earlier-figures.md)
- [The figures of release 0.4.0, run by run](release-0.4.0.md)
- [Waits and shares against release 0.1.0](against-release-0.1.0.md)
- [What the fixes of release 0.5.0 cost](release-0.5.0.md)
- [The rate of automatic moves](automatic-move-rate.md)
- [Planners ask the admission check about a projection](capacity-projection.md)
- [Device memory, types, and tasks that crash servers](device-memory.md)
- [Bad backhaul](disconnect-timeout.md)
- [How the laboratory models state, disks and bandwidth](emulated-hardware.md)
- [What `site recover` may lose](forced-recovery.md)
- [Running a city at full size](full-size-runs.md)
- [The gateway and the adapters](gateway.md)
- [A token's path through the gateway](gateway-token-path.md)
- [Work that follows changes](idle-leader.md)
- [Images, artifacts and models through the API](images.md)
- [What a launch costs](launch-cost.md)
- [Bursts of launches, loads and stops](launch-queue.md)
- [Shedding on measured load](load-shedding.md)
- [Logs, and limits of memory](logs-and-limits.md)
- [Release 0.5.0 as the oldest peer](oldest-peer.md)
- [One limiter](one-limiter.md)
- [An overloaded leader keeps its tasks](overloaded-leader.md)
- [A pipelined log](pipelined-log.md)
- [The promises of 0.6.0, checked from outside](promise-check-0.6.md)
- [One reconciler for each task](reconciler.md)
- [Rolling out a new version](rollouts.md)
- [A server's JVM](server-jvm.md)
- [The default compiler](default-compiler.md)
- [An origin's event loop](origin-loop.md)
- [The threads on a request's path](thread-handoffs.md)
- [Thousands of moves at once from one origin](dense-bursts.md)
- [Six voters, five voters, and racks](six-voters.md)
- [What six voters cost for each commit](deferred-followers.md)
- [Readiness does not wait for a new voter's large states (no bug found)](readiness-and-new-voters.md)
- [Site failover](site-failover.md)
- [Not waiting for slow machines](slow-machines.md)
- [States on a congested uplink](state-congestion.md)
- [The state store](state-store.md)
- [Why a move still passes four syncs](three-syncs.md)
- [Bids in time, and deadlines that follow them](timed-bids.md)
- [Where the time goes](where-the-time-goes.md)

## Bugs

One file for each: who found it, how it showed, its cause, the fix and its test. [Some limits remain](open-limits.md).

- [An absent origin kept a bidder full and idle](bug-absent-origin-keeps-capacity.md)
- [Two alerts could miss their violation](bug-alerts-miss-violations.md)
- [An undecodable id addressed another task](bug-altered-task-ids.md)
- [An answer can name a site at which the task never starts](bug-answer-names-a-lost-winner.md)
- [Answers that did not match what happened](bug-answers-differ-from-requests.md)
- [`apply` retried with new keys, and a silent site delayed all others](bug-apply-retries.md)
- [An authority file that is a named pipe blocked the client](bug-authority-pipe-blocks-client.md)
- [The backup of a slow voter lacked the large states](bug-backup-lacks-large-states.md)
- [Bounds that overload and overlapping faults still break](bug-bounds-under-overload.md)
- [Buffered requests looked new after a pause](bug-buffered-requests-look-new.md)
- [One cancel also ended a later task with the same id](bug-cancel-ends-later-task.md)
- [A flood of cancels blocked an undrain and `site remove`](bug-cancels-block-undrain.md)
- [A changed site default restarted unchanged tasks](bug-changed-default-updates-tasks.md)
- [A `PUT` that changed only `host` erased the failure of its version](bug-changed-host-forgets-failed-update.md)
- [A changed `peer_port` stopped large checkpoints](bug-changed-peer-port-stops-checkpoints.md)
- [Changing `user` left every node unable to restart](bug-changed-user.md)
- [The chat gateway took half a message, and sent chunks to HTTP/1.0](bug-chat-gateway-framing.md)
- [The chat gateway ignored a client that had closed its sending direction](bug-chat-gateway-half-close.md)
- [A chat message with a camera's id failed that camera](bug-chat-message-fails-camera.md)
- [The chat example lost the tokens of split characters](bug-chat-multibyte-tokens.md)
- [The checker reported two correct moves as violations (partly open)](bug-checker-misreads-two-moves.md)
- [The Java client kept a new connection whose first request might still arrive](bug-client-keeps-unanswered-connection.md)
- [The client preferred a silent node to those that had refused a request](bug-client-selects-silent-node.md)
- [The Java client's request arrived after its call had failed](bug-client-sends-after-failure.md)
- [A busy task's own port was taken for a proxy's](bug-closed-descriptor-hides-port.md)
- [A task with a closed port stayed `ready`](bug-closed-port-stays-ready.md)
- [A completed version started again at the winner of a drain](bug-completed-version-starts-at-winner.md)
- [After a restore, a forgotten completion ended a new version](bug-completion-after-restore-ends-update.md)
- [A completion made a witness discard its stored state](bug-completion-discards-relayed-state.md)
- [The completion of an old version ended an acknowledged update](bug-completion-ends-updated-task.md)
- [One copied voter directory ran the site's tasks twice](bug-copied-voter-directory.md)
- [A false duplicate alert at a site's first scrapes](bug-count-alerts-at-first-scrapes.md)
- [A task was cut over to a site beyond its latency limit](bug-cutover-beyond-latency-limit.md)
- [The dashboard miscounted retried and replaced moves](bug-dashboard-miscounts-retries.md)
- [The dashboard and the report showed stale or wrong figures as current](bug-dashboard-stale-labels.md)
- [A site that resumed from a pause reported a dead execution as ready](bug-dead-execution-ready-after-pause.md)
- [One dead voter and one restart kept a site down](bug-dead-voter-and-restart.md)
- [A healthy host stayed revoked while its witness was down](bug-dead-witness-keeps-host-revoked.md)
- [A decline for weights kept a negotiation open](bug-decline-for-weights-repeats.md)
- [A request that the network delayed within a site was executed at any age](bug-delayed-requests.md)
- [A drain just after a move within a site moved the task unprepared](bug-drain-after-move-within-site-unprepared.md)
- [A drain was done while tasks that had been in their restart backoff were loading](bug-drain-done-after-backoff.md)
- [A drain was done while tasks that had failed were still loading](bug-drain-done-after-failure.md)
- [A drain was done while its task loaded, and its command gave up during a load](bug-drain-done-while-loading.md)
- [A drain with a long answer could be executed twice](bug-drain-repeated-after-failover.md)
- [A drain stalled, and listed nothing as blocked](bug-drain-stalls-silently.md)
- [The guest of a restored host stayed pending while its witness was down](bug-dropped-guest-stays-pending.md)
- [Alerts on duplicates resolved when the duplicate's node became unreachable](bug-duplicate-alerts-resolve-early.md)
- [A process completed up to 0.11 s before its duration](bug-early-completion.md)
- [Empty disks lost placements silently](bug-empty-disks.md)
- [`last_failure` returned escaped parameters](bug-escaped-parameters-in-failure.md)
- [A subscription missed events without a gap](bug-events-missed-without-gap.md)
- [`last_failure` revealed the parameters of a long-lived task](bug-evicted-parameters-in-failure.md)
- [The wait for an eviction used up `startup_timeout_s`](bug-eviction-uses-up-startup-timeout.md)
- [Making room and shedding undid each other](bug-evictions-in-vain.md)
- [A script that logged through a filter lost its completion](bug-exit-drops-last-reports.md)
- [A resumed node executed requests of any age](bug-expired-requests.md)
- [The districts of a failed update kept the working version from recovering](bug-failed-update-districts-exclude-old-version.md)
- [A voter with a failing disk kept its site from recovering](bug-failing-disk-blocks-recovery.md)
- [An update that failed to prepare blocked its task's drain](bug-failing-update-blocks-drain.md)
- [Fencing tokens fell after `site recover` or a rollback of whole disks](bug-falling-tokens.md)
- [An offload soon after a recall showed a false checkpoint error](bug-false-copy-delay.md)
- [A far host's large states fell behind at 2% of its rate](bug-far-host-states-fall-behind.md)
- [A restart with a fast wall clock made a later restore lower the tokens](bug-fast-clock-at-restart.md)
- [A new site does not start while one standby is missing](bug-first-start-needs-every-machine.md)
- [The completion of a forgotten task ended a restored task with its id](bug-forgotten-task-ends-restored-task.md)
- [After `site recover`, a forgotten task took its model server with it](bug-forgotten-task-kills-server.md)
- [A process that forked as it was cancelled worked on for 6 s](bug-forked-task-misses-sigterm.md)
- [Forwarding overloaded an origin, and its tasks never returned](bug-forwarding-blocks-returns.md)
- [Freed room started a broken version in place of the working one](bug-freed-room-starts-broken-update.md)
- [Five gaps on the way of a final state to its origin](bug-gaps-in-relayed-states.md)
- [The examples' gateway ignored a reported endpoint](bug-gateway-reported-endpoint.md)
- [A late retry got 0.4 s more](bug-gateway-shortens-age.md)
- [`status --guests` failed on long ids](bug-guest-cursor-length.md)
- [A guest lost the state of a planned stop without an error](bug-guest-loses-final-state-silently.md)
- [A leader without some of its links kept leading](bug-half-connected-leader.md)
- [Each accepted peer connection leaked its handshake's buffers](bug-handshake-buffer-leak.md)
- [The black-box check rejected the report of a run without placements](bug-holds-per-placement-without-placements.md)
- [Idle model servers blocked admissions through their ports](bug-idle-servers-hold-ports.md)
- [Routes ignored a query or body that they do not take](bug-ignored-query-and-body.md)
- [An interrupted `city` command looked complete](bug-interrupted-city-command.md)
- [A node without a free descriptor did not kill its tasks](bug-kill-without-descriptors.md)
- [A model server's end lost final states without an error](bug-killed-server-hides-lost-state.md)
- [A loss that the origin could know of showed no error](bug-known-loss-shown-late.md)
- [Past saturation, only the Java client's answers are in time](bug-late-answers-past-saturation.md)
- [A node that started late after a restart of its site lost its saved states](bug-late-node-after-site-restart.md)
- [Processes started 6 to 13 s late on several nodes at once](bug-late-process-starts.md)
- [A task at its origin kept the error of a late state](bug-late-state-error-never-clears.md)
- [A late state's error let an oversized task move](bug-late-state-replaces-size-error.md)
- [Late states were dropped, preferred or lost in silence](bug-late-states-misjudged.md)
- [A later `edgebid:ready ENDPOINT` was ignored](bug-later-endpoint-ignored.md)
- [A later `PUT` dropped an acknowledged recall or offload](bug-later-put-drops-recall.md)
- [The end of guests' lease killed their host's own tasks](bug-lease-end-during-launch-kills-all-tasks.md)
- [The end of many guests' lease made the watchdog kill all tasks](bug-lease-end-kills-own-tasks.md)
- [A task that its lease had stopped lost its final state](bug-lease-stop-loses-final-state.md)
- [The checkers accepted completions that never happened](bug-loose-completion-checks.md)
- [Tests and checker rules that had become weaker](bug-loosened-checks.md)
- [Completed tasks ran again although a surviving node knew of the completion](bug-lost-completions.md)
- [The loss of a winner's machine marked a healthy update as failed](bug-lost-machine-fails-update.md)
- [A failed version started unprepared if its source was lost during its negotiation](bug-lost-source-starts-failed-update.md)
- [A lowered site admitted tasks beyond its declared total](bug-lowered-site-admits-beyond-its-total.md)
- [A machine that was down during a restore rolled the site back](bug-machine-down-during-restore.md)
- [Many models stalled a node](bug-many-models-stall-a-node.md)
- [A unit, a `--site` and a number in a `PUT` were ignored](bug-misread-arguments.md)
- [Model servers used more than their machine's memory](bug-model-servers-exceed-memory.md)
- [A move ended at another site after a short cut, or stopped its task for a lost winner](bug-move-ends-elsewhere-after-short-cut.md)
- [A move stopped its task while the origin waited for its peers](bug-moves-during-the-wait-for-peers.md)
- [A named pipe dropped the final checkpoint](bug-named-pipe-drops-final-checkpoint.md)
- [A new leader restarted a pending task just before its state arrived](bug-new-leader-restarts-before-state.md)
- [A new task inherited the back-off of a cancelled one with its id](bug-new-task-inherits-backoff.md)
- [No room was made on a model server with `max_tasks`](bug-no-room-on-a-full-server.md)
- [A voter of release 0.4.0 ended a reconciliation, and a task ran twice](bug-older-voter-ends-reconciliation.md)
- [Steady submissions raised the alert for tasks that run nowhere](bug-open-requests-count-as-pending.md)
- [The black-box check of operations assumed that an offload starts at once](bug-operator-check-assumes-a-start.md)
- [A leader with an old directory took an added machine for stopped](bug-outdated-leader-retires-machine.md)
- [A task stayed pending although the version that it had run had room](bug-owed-update-keeps-old-version-down.md)
- [An acknowledged update never got its turn](bug-owed-update-never-started.md)
- [A follower that had been paused kept a hold past 3 s (open)](bug-paused-follower-extends-holds.md)
- [Unplaceable tasks starved recoveries and drains](bug-pending-tasks-starve-moves.md)
- [A `PUT` that named the task's own site lost a state over 1 MiB](bug-pinned-update-moves-oversized-state.md)
- [A pipeline dropped a late final checkpoint](bug-pipeline-drops-final-checkpoint.md)
- [Policies ignored the weights of model servers](bug-policies-ignore-weights.md)
- [A task that closed its port before the first check stayed `ready`](bug-port-closed-before-first-check.md)
- [A winner was never prepared if the state changed faster than it travelled](bug-preparation-chases-state.md)
- [A task's private directories could fill the memory](bug-private-directories-fill-memory.md)
- [A probe could pass against another task](bug-probe-of-foreign-port.md)
- [`apply --prune` cancelled tasks for an invalid file](bug-prune-before-validation.md)
- [A task was moved unprepared in the first second of its results](bug-ready-task-moves-before-its-report.md)
- [A recall of a loading task waited for another move's preparation](bug-recall-of-loading-task-waits-for-preparation.md)
- [A recovered site with a voter of release 0.4.0 dropped its guests at each failover](bug-reconciled-at-each-failover.md)
- [A dead guest stayed `ready` after a forced recovery of its host](bug-recovered-host-keeps-dead-guest-ready.md)
- [A forced recovery during an upgrade left the site without a leader](bug-recovery-during-upgrade.md)
- [A recovery placed a task in a district that its acknowledged update forbids](bug-recovery-ignores-owed-districts.md)
- [`site recover` destroyed a remote task's state of over 1 MiB](bug-recovery-loses-oversized-state.md)
- [A request was refused as `no_capacity` beside room, or as `site_unreachable` for a removed site](bug-refusal-beside-room.md)
- [A second node's refusal could hide a recovery](bug-refusal-hides-recovery.md)
- [A refused offload could move its task](bug-refused-offload-moves-task.md)
- [A refused offload restarts an automatic move's preparation](bug-refused-offload-restarts-automatic-move.md)
- [`site recover` was refused, and took effect](bug-refused-recovery-takes-effect.md)
- [A refused request dropped the winner of another move](bug-refused-request-drops-winner.md)
- [A refused request had stopped and restarted its task](bug-refused-request-restarts-task.md)
- [A 4xx for a request that took effect](bug-rejection-hides-success.md)
- [A relinked `secret_directory` stayed readable](bug-relinked-secret-directory.md)
- [The removal of a witness had to be repeated after its deletion](bug-removal-lasted-one-term.md)
- [A removed machine stayed listed as draining](bug-removed-machine-listed-as-draining.md)
- [A removed token's event stream stayed open](bug-removed-token-stream.md)
- [After `site remove`, origin and host disagreed on the witnesses](bug-removed-witness.md)
- [A repeated `PUT` of an update without a site named the old version's site](bug-repeated-update-names-old-site.md)
- [A replaced `secret_directory` in a shared path is readable for 1 s](bug-replaced-secret-directory.md)
- [A task that moved to a reported endpoint was never ready again](bug-reported-endpoint-not-ready.md)
- [After a failover, a request was refused for its own hold](bug-request-refused-for-its-own-hold.md)
- [A rerun went on after its late completion, while an update was owed](bug-rerun-outlives-late-completion.md)
- [The stop of a rerun cleared the error for a lost final state](bug-rerun-stop-clears-error.md)
- [A returning origin restarts tasks before their states have come from a witness](bug-restart-before-relayed-state.md)
- [Each restart of a whole site counted as a failed move](bug-restart-counts-as-failed-move.md)
- [A node that restarted during a change of `peer_port` reached nobody](bug-restart-during-port-change.md)
- [A restart of the origin forced every cutover](bug-restart-forces-cutover.md)
- [The restart of a move's dead source was stopped for an unprepared winner](bug-restart-of-a-source-is-stopped.md)
- [A restored origin waits for a host and a witness that have left the city (open)](bug-restore-forgets-removed-sites.md)
- [A restored origin did not know the site that ran its task](bug-restore-with-old-directory.md)
- [A restored host repeats the report of an old loss](bug-restored-host-repeats-loss.md)
- [A restored origin started a task that still ran elsewhere](bug-restored-origin.md)
- [A restored witness renewed a lease that it had revoked](bug-restored-witness.md)
- [An outdated leader took a reused machine index for removed](bug-reused-machine-index.md)
- [Clients, and nodes of other sites, accepted revoked certificates](bug-revoked-certificates-accepted.md)
- [A rolled-back host replaced its origin's newer state](bug-rolled-back-host-state.md)
- [Claims and room that was made ignored weights, and moves within a site ignored both](bug-room-ignores-weights-and-claims.md)
- [A running client did not see a revocation](bug-running-client-misses-revocation.md)
- [A crash of the leader's machine reset a task's running time](bug-running-time-reset.md)
- [A busy host's crash lost up to 40 s of state](bug-sampled-states.md)
- [A second start hid a rollback](bug-second-start-hides-rollback.md)
- [An upgrade after a downgrade was taken for a rollback](bug-second-upgrade-reconciles.md)
- [Every offload was refused after `Edgebid-Sent-Ms` wrapped](bug-sent-time-wrap.md)
- [A cut of just under 2 s stopped tasks on a long link](bug-short-cut-on-long-link.md)
- [Short tasks hid the alert for a pending one](bug-short-tasks-hide-pending-alert.md)
- [`city init` accepted removals that cost a site its quorum](bug-shrunk-site.md)
- [A host that shut down did not wait for the witness of a silent origin](bug-shutdown-ignores-witness.md)
- [SIGTERM in a site of two moved tasks to a machine that then killed them](bug-shutdown-in-a-site-of-two.md)
- [A site's shutdown moved its tasks to a site that then killed them](bug-shutdown-moves-task-without-witness.md)
- [A slow cancel looked like a duplicate](bug-slow-cancel-raises-duplicate-alert.md)
- [With one slow disk, a restarted site never elected a leader](bug-slow-disk-blocks-recovery.md)
- [One stalled or slow disk stopped checkpoints, moves and restarts](bug-slow-disk-stops-checkpoints.md)
- [A slow link forced an update's cutover](bug-slow-link-forces-update.md)
- [Open: a slow restart of a whole site makes its holds overdue](bug-slow-restart-holds.md)
- [A failover within a slow site stopped healthy guests](bug-slow-site-failover-stops-guests.md)
- [A restart kept an ended task's id in use](bug-snapshot-extends-retention.md)
- [A TLS client that half-closed could lose its answer](bug-split-close-notify.md)
- [A node logged stack traces while it shut down](bug-stack-trace-at-shutdown.md)
- [A task that restarted at its origin kept its previous host's checkpoint error](bug-stale-checkpoint-error.md)
- [The origin's checkpoint fell behind after a link cut, during its outage, and on a thin uplink](bug-stale-origin-copy.md)
- [A model server's `start` had the secret of its `prepare`](bug-stale-secret-at-start.md)
- [A follower's stalled sync blocked its whole node](bug-stalled-follower-blocks-its-node.md)
- [A task that had just started was prepared again, and took another task's slot](bug-started-task-prepared-again.md)
- [A large state went to a witness that could not deliver it](bug-state-at-wrong-witness.md)
- [States that are lost at a limit](bug-states-past-limits.md)
- [`city status --wait` listed a dead machine as ready](bug-status-wait-stale-machine.md)
- [An offload completed an endless task that reads a pipe](bug-stop-completes-pipe-reader.md)
- [A virtual machine whose clocks stopped ran on beside the new execution](bug-stopped-clock.md)
- [A voter synced on its event loop, and a stalled node did not exit](bug-syncs-on-the-event-loop.md)
- [A task was simulated after a failover, and reported `completed`](bug-task-simulated-after-failover.md)
- [A burst of tasks starved its node, which lost their leases](bug-tasks-starve-their-node.md)
- ["Until any third machine runs" was false](bug-third-machine.md)
- [The client never tried a fourth node](bug-three-silent-nodes.md)
- [A TLS client's close made its expired request look new](bug-tls-close-renews-request.md)
- [A repeated `tokens activate` failed after a site was added](bug-token-activation-not-repeatable.md)
- [An added site broke a rotation of tokens](bug-token-rotation-with-added-site.md)
- [A voter with a slow disk counted as fault tolerance](bug-tolerance-counts-slow-disk.md)
- [A server's unchanged answer at a lease's end was lost without an error](bug-unchanged-answer-not-final.md)
- [An unchanged `PUT` named an execution that a move had stopped](bug-unchanged-put-names-stopped-execution.md)
- [Nothing limited unauthenticated TLS handshakes](bug-unlimited-handshakes.md)
- [A site that started on rolled-back or empty disks ran tasks twice](bug-unmarked-rollback.md)
- [A restarted origin refused its first requests beside a healthy site](bug-unmeasured-candidates.md)
- [A corrupt file stopped a node without its name](bug-unnamed-corrupt-file.md)
- [Moves that cut over unprepared, or never ended](bug-unprepared-updates.md)
- [Unread event streams kept a node's 64 slots](bug-unread-streams.md)
- [Final states were lost when no leader could record them](bug-unsaved-final-states.md)
- [Exit code 0 with unwritable output](bug-unwritable-output.md)
- [A PUT without a host inherited an earlier PUT's dead host](bug-update-inherited-dead-host.md)
- [An update that followed a completion lost a large final state](bug-update-lost-final-state.md)
- [An update or a drain made its own site shed](bug-update-makes-its-site-shed.md)
- [The uplink's overcommit ratio ignored a reload](bug-uplink-ratio-ignores-reload.md)
- [Urgent requests were refused while less urgent ones were placed](bug-urgent-requests-refused.md)
- [Two checks rejected input that 0.4.0 had accepted](bug-valid-input-rejected.md)
- [The checkers excused more than release 0.4.0's](bug-wide-completion-exceptions.md)
- [A final state was lost with the one witness that had it](bug-witness-holds-only-final-state.md)
- [The upgrade of a witness stops the tasks of an origin that is down](bug-witness-upgrade-ends-leases.md)
- [A working task was stopped before its winner was prepared](bug-working-task-moves-unprepared.md)
