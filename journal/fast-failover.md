# Replacing a failed leader quickly

## Problem

With five origin leaders killed or paused at the peak of `stadium`, the p99 wait was 517 to 720 ms. In a simulated trace, the requests of a killed leader were
answered 420 ms after the fault and later. About 300 ms of that was the leader timeout, and 20 ms the new leader's wait for its workers.
The timeout cannot simply be lowered: fast heartbeats double the idle cost, and a healthy leader on a saturated host is descheduled for 100 ms and more.

## Detection

| Option | Verdict |
|---|---|
| A closed connection | Chosen. It is free, but covers only a process that ends |
| Followers probe the leader once a client turns to them | Not built. The client's timeout and the probe's would add up, where these run side by side |
| A fixed short timeout under load | Not built. A burst is exactly when a healthy leader stalls |
| **The leader advertises a timeout that follows the lateness of its own timers, after it has measured 0.5 s of the load** | Chosen. One signal covers syncs, collections and a shortage of processors, so syncs need no measurement of their own |

The heartbeat is a one-way message outside MicroRaft, whose own heartbeat is acknowledged and is held back while an append is open. A node of 0.2.0 skips it, and
votes only after its own 300 ms. A follower makes MicroRaft vote by advancing the clock that it gives it.

## Split votes

Both followers see a connection close at the same moment, granted each other's pre-vote, and lost 100 to 200 ms in a split vote. Now the one with the newer log,
or the lower index, answers with its own request. That still split 3 of 20 seeds, when a pre-vote request arrived after its receiver had become a candidate,
and then 1 of 500: MicroRaft's periodic check starts a pre-vote at a follower that has just voted, and the candidate granted it. A candidate whose log is as new now ignores both.

## Takeover

- A new leader waited 20 ms for every worker, also the dead one. It now starts 2 ms after all but one have reported.
- A machine whose connection has closed is unavailable once the immediate redial fails, instead of after 0.5 to 1.2 s. The first version did not wait for the redial.
  A certificate rotation closes the connections of healthy nodes, which were then unavailable until their next heartbeat, and `InstalledCityIT` had a submission refused.
- An offload from a silent machine is prepared, and starts at its winner when the lease is over. That starts nothing sooner, but the task ends up where it was asked to go.
- Gateways already repeated their requests at the leader's notice, and other sites learned the leader from its first probes. The traces showed no wait there.
- **A failover in the warm-up gained nothing**, and was removed. From SIGKILL to the next placement at that site took 52 to 82 ms without it and 44 to 80 with it, in six kills each.
  The kernel closes the sockets 20 to 40 ms after the signal, the election and the controller take about 12 ms, and the first placement 20 ms.

## What each change gains

Simulated, with the [client's failure detector](client-failover.md) in every row. The small city is that of `surge` with its 800 requests spread over 6 s, where one origin's leader
is killed and the other two are paused; 59 offloads there name a task on a failed machine.

| | `stadium` with faults, p99 ms | Waits over 250 ms | Small city, p99 ms of three seeds | Refused |
|---|---|---|---|---|
| All changes | 167 | 3 | 144, 150, 166 | 0 |
| Without fast heartbeats | 247 | 28 | 432, 428, 425 | 0 |
| Without closed connections | 170 | 5 | 144, 150, 172 | 0 |
| Without the rule against split votes | 178 | 13 | 241, 158, 189 | 0 |
| Without the earlier start | 174 | 1 | 167, 184, 190 | 0 |
| Without preparing | Not run | | 144, 150, 166 | 59 |
| None | 435 | 79 | 472, 466, 549 | 59 to 60 |

With the earlier client, detection alone gave 369 ms instead of 451: its requests stayed at a paused node for 300 ms.
Closed connections gain little here because these leaders have load. They are what helps an idle site, a burst's first 0.5 s and a saturated host.

On 42 real processes and 12 cores of a shared machine, alternately, the small city had a p99 of 461, 483 and 533 ms on 7aebb24 and 254, 264 and 267 ms now. The advertised timeouts had a median of about 80 ms.
The slowest answers, about 400 ms, are prepared offloads that reached the new leader before it could know that their machine was gone. A first run, beside other load,
had 420 ms, with timeouts of 140 and 196 ms at the paused leaders.

## False elections

| Run without faults | Elections |
|---|---|
| `surge`, 42 processes on 4 cores, three runs | 0 |
| The small city on 4 shared cores; on 12 cores | 0; 0 |
| `tools/stress/soak`, 36 processes on a busy shared host, 30 minutes | 0, and one suspicion |
| The same with a random delay of 40 ms on average in each sync, two runs | 0; three quarters of the samples had no short timeout |
| Simulated syncs of 0 to 80 ms for 20 s, 1,000 seeds | 0 |
| A simulated leader that alone stalls for 40 to 150 ms four times a second, for 20 s, 1,000 seeds | **2** |

In the last row a long stall follows a few short ones. No timeout in tens of milliseconds can tell that from a pause, so an election has to be cheap instead.
An idle site sends what it did before, which `FastFailoverTest` checks.

## Fifteen leaders at once

`scenario generate --faults region --seed N`, then `simulate --processes-per-site 3 --ready-timeout-s 0`. The targets are a p99 of 500 ms and a share of 97%.
No run had a violation, and no further mechanism was added. These faults have not run on real processes.

| Seed | Release 0.1.0 | 4a7d8587 |
|---|---|---|
| Default | 95.5%, 483 ms | 98.5%, 264 ms |
| 2 | 95.0%, 388 ms | 99.1%, 140 ms |
| 3 | 95.6%, 324 ms | 99.5%, 118 ms |

With the default seed, `task_busy` fell from 105 to 3, and 104 answers were `preparing`. The city on which 0.1.0 had 1,235 ms and 91% was evidently harder than these.
