# Running on separate hosts

One host cannot lose unsynced writes, drop real packets or hold one process per machine. These runs used virtual machines, with
the procedure in [benchmarking](../docs/benchmarking.md#several-hosts) and default settings.

Their network is tunnelled. It adds about 2 ms to every round trip, also inside a site, and uses the hosts' processors, whose
speeds may differ by a factor of two. Their clocks agree only to tens of milliseconds; after the driver's correction,
`clock_error_us` was 5.4 to 7.9 ms, so a shorter overlap of two executions would go unnoticed.

## Power loss and partitions

14 sites ran on 42 hosts of one core, one node each. Four origins received 110 requests/s for 80 s, after a preload of 1,106
tasks. A power loss killed the process, dropped its unsynced writes and closed no connection. Each restart began about 7 s later.

| Time | Fault |
|---|---|
| 4 s | Power loss of one voter of an origin |
| 19 s | Power loss of a whole origin site |
| 40 s | Power loss of a whole host site |
| 57 to 65 s | A host site is partitioned |
| 69 to 76 s | An origin site and one voter of another are partitioned |

No acknowledged placement was lost: faults stopped 277 executions, and every task ran at the end. Of 8,800 requests, 8,044 were
placed, 351 refused and 405 unknown, the last all at the origin that had no quorum. Tasks ran again within 3.3 s of losing their
machine and 4.1 s of losing their host site. Two tasks ran again after a completion that a fault kept from their origin, which is
an inherent limit. The placed share, 54%, says little here: offloads from one origin to another do not count.

This was the third attempt. The first two ended without a history:

| Failure | Cause | Fix |
|---|---|---|
| "Connection reset" from a restarted node | The client reused a connection from before the power loss, in a call that tries each node once. We first blamed the final clock measurement; it was the workload's last `heal`. | When a reused connection fails, the client closes that node's idle connections and tries again. |
| `cluster start` failed after the power loss | The previous start had rewritten `cluster.json` without a sync, and the file came back empty. | Secret files are synced, then renamed. |
| No history | A fault that could not be applied aborted the replay. | `bench` writes the history before it fails. |

**The verdict depends on how restarts are declared.** We first gave the time at which `cluster start` was launched, and got 39
violations at the restarted origin: 37 `answer_deadline` and 2 `hold_overdue`. The checker allows a restarted voter 5 s. On one
core, shared with the launcher and without an AOT cache, a node listened only after 6.2 to 9.0 s. All 37 requests were sent before a
second voter listened, and both holds were released 1 s after it did. With `applied_us` set to the time at which each node logged
that it listened, the same record and checker give no violation. The slow start is real: that site was down for about 16 s.

## The whole city

2,892 processes, one per machine, ran on 120 hosts of 4 cores and 16 GiB, with a driver of 8 cores. No host had two nodes of one
site. The build was d9bf13e with the fixes above, without an AOT cache. The city kept 103,479 peer connections and was ready in
under two minutes. After a run, the hosts used 306 GiB in all, or 108 MiB per process.

| Scenario | Placed share | Wait p50 | p99 | Maximum | Interruption p99 | Messages per request | Violations |
|---|---|---|---|---|---|---|---|
| `stadium` | 98.3% | 126 ms | 236 ms | 426 ms | 106 ms | 4.94 | 0 |
| `stadium` | 99.3% | 124 ms | 242 ms | 424 ms | 102 ms | 4.75 | 0 |
| `stadium-machine-faults` | 98.5% | 132 ms | 572 ms | 773 ms | 100 ms | 5.07 | 0 |
| The same, with mistimed faults | 98.2% | 126 ms | 269 ms | 510 ms | 100 ms | 4.89 | 19 |

No answer was unknown. In the first three runs, all but one or two of the uncounted requests had the tightest limit, 20 ms. The
tunnel's 2 ms probably puts some sites beyond it that the central reference still uses; we did not test that.

For the faults, a script on each host asked its node whether it led, and signalled it by pid at the scenario's time. The timed
events were delayed by 20 s, to pass the start time to the scripts. Three leaders were killed and restarted with an intact, an
empty and a stale disk, and two were paused. Their 33 tasks ran again within 3.6 s.

In the fourth run we started the scripts too late. The burst saw no fault, so its p99 is the worst of three fault-free bursts. The
leaders were killed and at once restarted less than 1 s before the run ended, and `task_lost` reported their 19 tasks. The nodes'
records show each of them running again within 3.5 s. We did not repeat the run.

Other findings:

- The report counted 429 tasks as stopped without a fault. They had restarted and stopped while the hosts shut down one after
  another, 20 s after the run. Downtimes now leave out executions that start after the run, and the count is 0.
- A declared fault could name only whole hosts. It now takes `nodes`.
- Not fixed: the first run's logs have about 11,000 TLS handshake timeouts, although every connection was open before the preload.
  They also have 175 stack traces of a name resolution that finished after the node's event loop had stopped.
