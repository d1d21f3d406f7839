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
- The first run's logs have about 11,000 TLS handshake timeouts, although every connection was open before the preload.
  They also have 175 stack traces of a name resolution that finished after the node's event loop had stopped.

## Repeated on 89bc381

These runs have site policies, admission control and batching. The runner had not written the code. No run was repeated for a
better verdict, and all are listed. `clock_error_us` was 4.2 to 7.3 ms. The declarations were fixed before the first run:

| Fault | `scheduled_us` to `applied_us` |
|---|---|
| Power loss, partition, heal | From 0.1 s before its command to 0.1 s after it: at most 0.6 s |
| Restart after a power loss | From the launch of `cluster start` to its return: 5.5 to 7.5 s in the first run |
| Signal, or restart of one process | Around the system call, on its host |

### Power loss and partitions, with automatic shedding

`scenario generate --shape match_night --sites 14 --origins 4 --requests 2100 --bursts 3 --demand 0.6`, with seed 7101 for the
simulated executor and 7102 for the process executor, on 42 hosts of 2 cores. Faults began 5 s into each burst of 10 s. Restarts
began 7 s later, and partitions lasted 8 or 9 s. A simulation chose the busiest hosts, and each leader was confirmed 2 s before its fault.

| Burst | Power loss | Partition |
|---|---|---|
| 1 | The leaders of an origin and of the busiest host | The second busiest host |
| 2 | A whole origin | The leader of another origin |
| 3 | The whole busiest host | A whole origin |

Neither run had a violation; [performance](earlier-figures.md#power-loss-and-partitions) has the figures. Each task process
also appended its token and the time to a file, ten times a second. Those files, which the nodes do not write, show 5,122 executions.
None of the 2,616 that followed another overlapped it, the shortest gap was 40 ms, and all 491 preloaded tasks were working at the end.

| Observation | Cause |
|---|---|
| 50 tasks took over 10 s to recover from a lost host | Their origin was cut off 1 s later. They ran 1.3 s after the heal. The report counts them in `host_site_loss_ms`, since the origin kept its quorum. |
| 8 tasks took 14 s to recover from a lost machine | The host's other machines were full, so it returned them to their origin, which had no power. It had room again 1 s later, but only the origin can place a returned task. The process run had 2 such waits, which we did not examine. |
| One task ran again after it completed | It completed 3.1 s after its host was cut off: an inherent limit. |
| A cut-off origin refused 12 and 4 requests as `overloaded`, at 18 requests a second | Its open negotiations filled the admission limit, as the simulator confirmed. Such a request now runs locally or is refused as `site_unreachable`. |

### The whole city

The same layout as before. The city was ready in about 100 s, and the hosts used 119 MiB per process after the first run.

| Scenario | Placed share | Wait p50 | p99 | Maximum | Interruption p99 | Messages per request | Violations |
|---|---|---|---|---|---|---|---|
| `stadium` | 98.9% | 127 ms | 289 ms | 843 ms | 95 ms | 4.34 | 0 |
| `stadium` | 99.3% | 126 ms | 238 ms | 475 ms | 87 ms | 4.35 | 0 |
| `stadium-machine-faults` | 98.8% | 135 ms | 614 ms | 851 ms | 108 ms | 4.41 | 0 |
| `stadium-machine-faults` | 98.7% | 130 ms | 620 ms | 885 ms | 79 ms | 4.50 | 0 |

The wait is no better than on d9bf13e. Each fault hit a leader within 50 ms of its time. All but one of the 131 uncounted requests
had the 20 ms limit. Each run logged 19,000 to 24,500 TLS handshake timeouts.

Dials already had a concurrency limit and backoff. But a node bound its peer port before its warm-up and accepted only after it, so
dials to a slow starter waited 10 s in its accept queue. It now listens after the warm-up. Restarting 9 of 15 nodes on one core
logged 161 timeouts before and none after, and took 69 to 70 s either way. The whole city was not started again for this comparison.

### Throughput: five runs, all with violations

Three processes per site on those 120 hosts, with seed 7103. `sustained` at 7,500 a second placed 870 with 70,336 late or `unknown` answers, and
`single_origin` at 3,000 placed 2,068 with 8,184. The driver was saturated in both. An earlier
build on ten hosts of 8 cores had placed 7,499 and 1,222 a second with no late answer, in one run each. We did not run the two builds
on the same machines, so a regression is not excluded.

**`sustained` was limited by the driver.** The second run was instrumented:

| Evidence | Value |
|---|---|
| The driver's four client threads | Three at 95% of a core, one at 57% |
| Sites with index 1 modulo 4 | All 18,952 requests placed; p50 31 ms, p99 492 ms |
| The other three quarters | p50 2.3 to 2.6 s, and 44,338 `unknown` |
| `curl` from the driver's host to a node of one of those sites, with a handshake | 19 to 26 ms |
| Answers in the nodes' metrics, preload included | 51,615 for 88,839 requests |

The third run tested that with eight client threads (`-XX:ActiveProcessorCount=16`). Late answers fell from 49,049 to 6,519, with the
driver's host 82% busy. No larger host was available. A saturated client thread does not recover while the load lasts, and delivers
its own `unknown` after up to 5 s. A later commit, 2b41b50, moves more work to those threads, and has not run on separate hosts.

**`single_origin` is not explained.** The leader did not change, and none of the 4,303 `unknown` requests ran. They fell in the
first 4 s and in the ninth. With C2 in the nodes, the 2,234 fell in about the first 2 s, and the driver's one thread for that site averaged 83%
of a core. Two untested suspects: that thread, and fa43573, which raised the admission threshold from 400 open requests to 1,000 after
the earlier run. C2 placed 1,269 a second against 832, in one run each, and was still compiling during the preload.

### Soak

12 sites ran on one host of 8 cores, with 300 tasks per origin in each burst, so that the origins' bounded tables filled early. The
first `cluster up` failed with "Address already in use": that host's ephemeral ports start at 16384. 26dee05 addresses that.

[Wait and disk were flat, and memory was not](earlier-figures.md#repeated-bursts). Resident MiB:

| Minute | 1 | 5 | 10 | 15 | 20 | 25 | 30 | 50 s after the load |
|---|---|---|---|---|---|---|---|---|
| The largest node | 148 | 247 | 385 | 522 | 650 | 769 | 917 | 268 |

Only the origins' leaders grew like that. From minute 13 their followers stayed at about 210 MiB, and the other sites' nodes at about 135.

**It was garbage, not the tables that [node-memory.md](node-memory.md) suspected.** A heap histogram at minute 15 forced a full
collection, which took that leader from 521 to 191 MiB. It had 59 MiB live, with two copies of 10 minutes' tasks and of 8,192 tombstones.
`HeapTrimmer` waited for a heap size that was unchanged for 10 s, and evidently the heap grew in every interval. d0156a1 bounds that
wait; [node-memory.md](node-memory.md) has the result.

The histogram disturbed the run: that node lost its leadership. At minute 30, as a follower, it had 43 MiB live. Its successor stayed
between 224 and 280 MiB. We did not measure the pause, so whether the trimmer's own collection under load can cause an election is open.

## Repeated on abddd83

The runner had not written the code. Every run is listed, and the declarations are those of the previous section.
`clock_error_us` was 4.9 to 8.8 ms.

### Power loss and partitions: four runs

The same shape and faults as before. `assemble` found no violation and no task was lost. With the process executor, the tasks' own files
show 10,596 executions and no overlap. The black-box `promise_check.py record` failed three runs, each with one finding.

| Seed | Executor | Placed | Refused | `unknown` | Longest recovery: machine; host site | Black-box finding |
|---|---|---|---|---|---|---|
| 7301 | Simulated | 1,942 | 68 | 130 | 3.3 s; 3.7 s | `report.figure`: the tool counted 29 holds made during the shutdown, 7 s after the run |
| 7302 | Process | 1,981 | 41 | 118 | 3.5 s; 4.0 s | `P5.admission_before_expiry`: a confirm that was in flight at a power loss |
| 7304 | Simulated | 1,940 | 79 | 121 | 3.2 s; 10.3 s | The same rule: a local submission that was in flight |
| 7305 | Process | 1,911 | 78 | 151 | 3.8 s; 5.3 s | None |

A ledger line has the time at which it was first applied, so an entry appended just before a power loss looks like an admission 14 s
later. The replicas' own files tell the two apart. In both cases all three replicas applied the entry within 26 µs of replaying
one from before the fault, which leaves no time for a new commit.

ee3dbcd corrected the tool after the first two runs, but it inferred an entry in flight from timing. It still failed 7304, and on damaged
ledgers it excused a wrongly accepted confirm. da95469 reads the replicas' files instead, and all four records pass;
[its review](promise-check.md#the-rule-for-an-entry-in-flight) lists what it misses. `assemble` excuses every background admission after an outage.

Every refusal was at the origin that was cut off, and none was `overloaded`. The 10.3 s are again of tasks of that origin.

### The whole city, on half the hosts

2,892 processes ran on 60 hosts of 4 cores. `stadium` placed 99.4%, with waits of 124 ms at p50, 280 at p99 and at most 537, and
`assemble` found no violation. The city was ready in 184 s, and the hosts used 114 MiB per process.

- **`stadium-machine-faults` did not run.** On a host that lost 20% of its processor time to its hypervisor, none of 49 nodes was live
  after 120 s, so `cluster start` stopped them all. It counts only live nodes as progress, and they all start at once. We abandoned
  a second start for its cost. No request had been sent.
- **Listening only after the warm-up did not end the handshake timeouts.** The start logged 9,561. Half came within about 10 s of
  the start of the other node, and three hosts were the other end of 54%. With twice the processes per host, the count is not comparable with the earlier ones.
- The black-box check reports 224 old holds, and 91 admissions before their release. All date from 15 to 33 s after the run, while
  `cluster down` was stopping the voters. That shutdown is not a declared fault, and the tool reads the ledgers to their end.

### Throughput: two runs, both with violations

360 processes on 20 of those hosts, including the slow one, with seed 7303. Every violation is an `answer_deadline`.

| Shape | Offered per second | Placed per second | Wait p99 | Violations | The driver's client threads |
|---|---|---|---|---|---|
| `sustained` | 7,500 | 870 | 4,167 ms | 70,336 | All four at 86 to 100% of a core; its 8 cores were 60 to 72% busy |
| `single_origin` | 3,000 | 2,068 | 2,342 ms | 8,184 | The one for that site at 71 to 95% |

The driver was saturated again, so neither run shows the city's limit. `sustained` placed about a third of what it did on 89bc381 with
120 hosts, and the nodes started about 20,000 tasks for its 8,695 `placed` answers. We did not run both builds on the same hosts, or
sample the nodes' processors in that run, so a regression of the client past saturation is not excluded.

### Soak and listings

Each ran on an otherwise idle host of 8 cores. The [soak](earlier-figures.md#repeated-bursts) placed all 162,000 offloads and was
flat; its largest node never exceeded 241 MiB at the end of a minute. In the five [listing runs](earlier-figures.md#listing-and-status),
the three with 15,000 tasks at one site had a wait p99 of 486, 384 and 52 ms beside eight listings. An earlier build on 32 cores had at
most 175 ms. We did not trace that.

## Repeated on f5e7478

Two runs with the same shape, faults and declarations, by a checker who had not written the code. Neither `assemble` nor the black-box
check of da95469 found a violation. No task was lost, no hold was overdue and no error was logged. `clock_error_us` was 7.3 ms.

| Seed | Executor | Placed | Refused | `unknown` | Sheds and returns | Stopped by faults | Longest recovery: machine; host site |
|---|---|---|---|---|---|---|---|
| 7311 | Simulated | 1,950 | 71 | 119 | 2,003 | 221 | 3.2 s; 10.3 s |
| 7312 | Process | 1,960 | 65 | 115 | 1,775 | 277 | 3.5 s; 5.3 s |

The tasks' own files show 5,235 executions and no overlap. Every refusal was at the origin that was cut off, and every `unknown` at the
one without power. The longer interruptions are all [inherent limits](../docs/promises.md#inherent-limits):

- The 10.3 s are of 10 tasks whose host lost power and whose origin was then cut off.
- Tasks whose origin lost power for 7 s were stopped for up to 19.8 s. On abddd83, that was 17.0 to 20.1 s.
- In 7312 the partition caught 18 tasks in handover. They resumed at their origin after the heal, within 8.6 s of their suspension.

## Repeated on 4a7d8587, with nodes started in batches

All of a host's 48 nodes used to warm up at once, so we suspected that the first to listen got too little processor time for their handshakes. `cluster start` now starts
two per core and waits until they are live. Two cities of 2,892 processes ran side by side, each on 60 hosts of 4 cores, without an AOT cache or idle time.

**Neither start logged a handshake timeout**, against 9,561 on abddd83. They took 250 and 276 s until the preload, where that build was ready in 184. We did not run this build
without batches, so other changes may share the gain. The hosts used 141 MiB per process, against 114.

| Scenario | Placed share | Wait p50 | p99 | Maximum | `unknown` | Violations |
|---|---|---|---|---|---|---|
| `stadium` | 100.0% | 111 ms | 180 ms | 637 ms | 0 | 17, after the run |
| Five leaders and all nodes of an origin isolated, and a site partitioned, for 7 to 8 s | 99.0% | 115 ms | 665 ms | 1,981 ms | 23, at that origin | 0 |

The 17 are `execution_without_commitment`, 113 to 114 s after the run's end. Each host copied its live record and then stopped its nodes, without waiting for the other hosts.
SIGTERM moves tasks, so a late copy can have a start whose commitment an early copy lacks. That fits the record, in which those sites' ledgers have no line from the shutdown,
but the rest of the ledgers was not kept. `CityShutdownTest` reproduces it in the simulator: ledgers from before the shutdown give this violation, and whole ones none. Stop every host before copying any record.

The runs of `sustained` failed on a wrong path in our script and were not repeated, so the rate on separate hosts is still unknown.

## Repeated on da02c3df, with prepared moves and syncs beside the event loop

The runner had not written the code. Every run is listed. The hosts were AMD EPYC virtual machines, with TLS on the API, injected link delay and no AOT cache.
`clock_error_us` was 7.4 to 11.2 ms. After each run, every node got SIGKILL before any record was copied.
Where a sync time is given, a preloaded library timed each `fsync` and `fdatasync` of the nodes. To delay one, it first slept for a uniform 0 to twice the mean.

### Power loss and partitions: three runs

The earlier `match_night` command with `--offload-fraction 0.4 --model-variants 3` and `--idle-s 100`, on 42 hosts of 2 cores, with the simulated executor.
We spread the offloads over all three bursts, and ended the load 15 s after the last. Faults began 2 to 5 s into a burst. Partitions lasted 8 s, and restarts began within 8 s.
A restart is declared as before. A power loss, partition or heal is declared from 0.1 s before its command to 0.1 s after it: at most 2.2 s.

| Seed | Syncs | Burst 1: power loss; partition | Burst 2 | Burst 3 |
|---|---|---|---|---|
| 7401 | Not delayed | The leaders of an origin and a host; a host site | An origin; another's leader | A host site; an origin |
| 7402 | Delayed, to 21 ms | An origin's leader and a host site; a host's leader | An origin and another's leader; a host site | All 42 hosts |
| 7403 | The same | Two voters of an origin, and a host's leader; an origin | An origin and a host site; an origin's leader | All 42 hosts |

| Seed | Placed; `preparing` | Refused | `unknown` | Stopped by faults; lost | Longest recovery: machine; host site | Violations |
|---|---|---|---|---|---|---|
| 7401 | 1,869; 90 | 112 | 133 | 242; 0 | 6.2 s; 12.0 s | 0 |
| 7402 | 1,486; 61 | 11 | 617 | 1,806; 0 | 3.3 s; 4.0 s | 0 |
| 7403 | 1,311; 56 | 101 | 702 | 1,525; 0 | 3.1 s; 5.7 s | 0 |

No node logged a warning or an error. Every `unknown` was at a site without a quorum.

| Observation | Cause |
|---|---|
| One task took 6.2 s to recover from a lost machine | It was offloaded just after the loss, and its winner was cut off while it prepared. |
| Three tasks took 12 s to recover from a lost host site | Their origin was cut off 2 s later. |
| Tasks that waited for a site without power were stopped for up to 25.5 s, against 20 s before | `cluster start` took 7.9 to 17.5 s, against 5.5 to 7.5 on 89bc381. We suspect the longer warm-up, but did not compare builds on the same hosts. |
| In 7402, two ready tasks stopped for 0.15 s, started again in place, and moved 1.4 s later | Their winner, the origin, had lost power. Its commitments survived, and it released them as their sources were suspended, 23 s after the fault. Probably the overdue cutover was forced before the preparation was known to be lost. |

**`promise_check.py record` fails all three runs.** It found no lost task, overlap or overcommitment. Its findings are rules that its `bench` check has wrong. We did not change them.

| Finding | Count in each run | Cause |
|---|---|---|
| `P3.not_started_without_fault` | 71; 44; 43 | It does not know `delay: preparing`. |
| `report.figure` | 2; 3; 1 | Its `interruption_ms` has only stops before the answer. The report's has every move that started at its winner. |
| `P4.deadline` | 0; 1; 1 | After the whole site's restart, it takes two voters for a quorum. [Recovery needs all three](voter-restarts.md#identity), and the third was still starting. |

### Slow syncs: the target is missed

`--shape equidistant` with seeds 1 to 3, on 21 hosts of 2 cores. The three cities of a row shared the hosts, and their bursts were at least 38 s apart, after 120 to 170 s of idle time.
The run record was in memory. Every run placed all 400 with no violation. The target is a p99 of 400 ms with syncs that average 40 ms.

| Disk | Mean sync in the burst, ms | Wait p50, ms | p99, ms |
|---|---|---|---|
| 200 operations a second | 1.1; 1.3; 1.2 | 96; 96; 97 | 147; 152; 156 |
| 100 operations a second | 7.6; 8.4; 7.7 | 184; 197; 183 | 314; 314; 316 |
| 50 operations a second | 42; 43; 41 | 512; 563; 512 | **805; 906; 766** |
| Each sync delayed by 0 to 80 ms | 41; 41; 42 | 432; 436; 437 | **646; 659; 639** |

A cap delays a sync only once the node exceeds it, so the mean depends on the build. The 980 ms of release 0.1.0 come from another set-up, and we did not run it on these hosts.

With delayed syncs, the median offload of seed 1 took 102 ms until the hold, 19 until the stop, 184 until the winner's commit and 141 from the start to the answer.
That fits four commits in sequence (hold, epoch, confirm, answer) of about 90 ms each, in which an entry waits for the running sync and then for its own.
So 400 ms probably needs fewer commits in sequence, or syncs that overlap. Neither was tried.

### Throughput: 7,500 a second holds

`--shape sustained` with seed 1 and `--idle-s 120`: 10 s of load on 360 processes, on hosts of 8 cores. The driver had its own, and eight client threads (`-XX:ActiveProcessorCount=16`).
At 5,000 a second, tasks ran for 1.5 s. No answer was `unknown`, and no run had a violation.

| Hosts | Offered per second | Placed | Wait p50; p99; maximum, ms | Hosts' processors busy |
|---|---|---|---|---|
| 15 | 5,000 | All 50,000 | 65; 368; 1,052 | 15 to 89% |
| 15 | 7,500 | 74,998 of 75,000 | 91; 539; 1,274 | 18 to 95% |
| 15 | 7,500 | All 75,000 | 72; 320; 846 | 24 to 91% |
| 14 | 7,500 | All 75,000 | 50; 278; 910 | 58 to 83% |

The driver was not the limit: its host was under half busy, each client thread used about 30% of a core or less, and requests left within 2.3 ms at p99. We did not try a higher rate.

**A host count that is a multiple of three concentrates the leaders.** `cluster init` assigns nodes round robin, and a site's first node leads after a start. So five of the 15 hosts
had every site's first node and were 82 to 95% busy, while most others were under half.

`cluster init` now rotates each site's voters. The runs above were not repeated.

### Herding with warm caches

The 360 processes of `herding` on 15 hosts of 8 cores, with `--idle-s 120`, TLS on the API, and the driver on its own host. The build was cf40e3b7 with 9ecf39c8 and c4becc56. No run had a violation.

| Placed share | Wait p50; p99, ms | Service gap p99, ms: cameras; chats | Forced cutovers | Clock error, ms |
|---|---|---|---|---|
| 100.0% | 175; 467 | 89; 61 | 0 | 4.6 |
| 99.4% | 165; 832 | 418; 197 | 1 | 8.1 |
| 99.3% | 179; 518 | 156; 189 | 0 | 4.2 |

In the first run, 128 of the 182 waits over 260 ms were at the origin with 510 requests, and half of the 182 needed a second round. The second run's tail was elsewhere.
Neither that tail nor the 13 and 21 refusals as `no_capacity` were traced.
