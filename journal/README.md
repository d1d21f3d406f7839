# Journal

One file for each key decision: the problem, the options with their numbers, and what failed.

- [Baseline](baseline.md)
- [Negotiation policy](negotiation-policy.md)
- [Scarce capacity in a large city](scarce-capacity.md)
- [Selecting bidders within a radius](selection.md)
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
- [Installing as a new user](new-user.md)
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
- [Task isolation](task-isolation.md)
- [An allow-list for tasks](task-allow-list.md)
- [Keeping bin/test near ten minutes on two cores](test-time.md)
- [What `placed`, `cancelled` and `ready` mean](true-answers.md)
- [Do the tests of the faults of 0.1.0 fail on 0.1.0?](outside-faults.md)
- [Moves and outages at the examples' consumers](examples.md)
- [The published figures before release 0.4.0](earlier-figures.md)
- [The figures of release 0.4.0, run by run](release-0.4.0.md)
- [Waits and shares against release 0.1.0](against-release-0.1.0.md)
