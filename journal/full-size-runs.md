# Running a city at full size

## Question for several hosts

A city of 2,900 processes on 40 hosts of 8 cores took five minutes to start, and five steps on each host to run. One host cannot show
whether one command per host works over a real network with TLS, whether the samples of hosts with different clocks give one table, or
how long the whole city takes to start.

## Where the start went

A node took 13 s of processor time until it listened, with 42 starting on 4 cores: 7.1 s on its main thread and 6.1 s in the compiler.
That is mostly the warm-up, whose 48 rounds of in-memory negotiation also ran on the 2,533 machines that never lead. One start of each variant, two at a time on 4 cores:

| Rounds | Processor time, s | With the JVM's default compile thresholds |
|---|---|---|
| 48 | 9.0 | |
| 4 | 5.9 | 4.7 |
| 1 | 5.1 | **4.0** |
| 0 | 3.9 | 3.6 |

Without any compiler, one round took 6.5 s. Machines that are not initial voters now run one round, which loads and links the code of a move, with the default thresholds.
Only the laboratory does so: an installed machine starts alone, and may replace a voter. We did not measure what the colder workers add to a gap.
A host also starts its voters first, since each batch of 16 used to wait for its two.

## One command

`cluster supervise` owns a host's nodes for one run, and serves the driver five fixed operations: save disks, a process fault, the link faults, stop, and the record.
The nodes' own API could not do that, since faults kill the nodes. It also lets a scenario's kills and restarts run across hosts, which needed scripts before.
All nodes get SIGKILL before any record is copied: SIGTERM would move 150,000 tasks, and [an early copy](separate-hosts.md) has shown false violations.

## Results

On 4 hosts and a driver, `metro-small-faults` ran from one command each, over TLS, before state was enforced. Its faults were applied 80 to 371 ms after they were due.
**It failed, with 2,063 violations**, of which 967 were lost tasks and 1,072 leaked capacity. We ran it with `--ready-timeout-s 0`, so it ended 10 s after
18 nodes were restarted, and 6 of them were still warming up. One host lost 59% of its time to its hypervisor. A voter's start is too slow for that scenario.

`stadium-x10` ran with 2,893 processes on 40 hosts of 8 cores. Release 0.5.0 took about 5 minutes there, in other runs on other hosts.

| Seconds since the commands, one run each | No AOT cache | With a copied AOT cache |
|---|---|---|
| The median host's first 16 nodes were live | 28 | 32 |
| All nodes of the median host; of the last | 108; 129 | 95; 140 |
| Every node ready | **162** | Over 176, when we ended the run |
| 152,288 tasks preloaded, without the 100 s of idle time | 192 | |

After the replay, fetching the records took 2 s, and assembling, checking and reporting 28 s.

- **The cache gained little**, although we expected it to halve the start. A cache is also not found after a copy that changes the time of `lib/`, which we reset for that run.
- A batch of 16 workers took about 20 s, or 10 core-seconds a node against 4 alone. We suspect the dials of started nodes to absent peers, through a network that uses the hosts' cores. We did not trace it.
- From the last live node to the last ready one took 27 s, and over 33 s in the second run, with every connection open. We did not trace that either.

## Question for several hosts: the city with state

With the state store, six voters and the pipelined log, does `metro` run at all, and where does its time go? One host cannot hold its 2,893 processes or its 50 GiB of states,
and on `metro-small` all nodes share one disk. The smallest cluster that has run a city of that size has 40 hosts of 8 cores. The same hosts then run `stadium-x10`,
which differs only in having no state, to tell the cost of state from that of the burst.

**`metro` did not run.** The three attempts took 210 core-hours.

| Attempt | Until every node was ready | Outcome |
|---|---|---|
| `metro` on 2c287e9a, with production options for voters | Never; the driver gave up after 941 s | One slow host did not start its first 16 voters within 120 s, twice. With the compact profile there, all nodes came up, but one site stayed at `measuring_peers` |
| `metro` with the compact profile, that host replaced, and a timeout for converging | About 5.5 minutes | A preload task got `unknown` ten times. Nodes logged 377 handshake timeouts and 217 offers of a starved leadership in those minutes |
| `stadium-x10`, likewise | About 6 minutes | [It ran](where-the-time-goes.md#with-six-voters-and-the-pipelined-log-at-full-size-and-without-state), without a violation |

- **The start takes twice as long as with three voters** (162 s), and ends with 117,705 peer connections, as the nodes count them.
- **Dials to absent nodes are expensive here.** A node dials each absent node of its site at least every 100 ms. On the host whose nodes had exited, the network's tunnel alone used 1.7 cores,
  and hosts whose nodes were all waiting were 40 to 60% busy. A longer backoff for a peer that has never answered is the first thing to try.
- **A leader waited for the estimates of all 119 peers to converge at the same moment.** For the last site of the directory that had not happened after three minutes, although it reached every peer.
  Now a full window of samples is enough once the wait for silent peers is over. In the second attempt, one site of that size was again the last. We do not know what sets it apart.
- **We did not profile the preload.** It writes 50 GiB of states, and opens every connection between stores, at once. Each host had written 1.1 to 1.8 GiB when it failed.
  Before the next attempt, pace the preload, and find the processor time of an idle task with state on `metro-small`. That tells how many cores the city needs.
- The production profile makes each host compile 18 voters with C2 at its start. It needs more hosts, or fewer voters starting at once.

## How many cores `metro` needs

Five sites of `metro`, with 73 processes and 4,644 tasks, ran on 8 cores of one host: the density of the 40 hosts. The build was 4b100a6f, with the compact profile and its data on tmpfs.

| Cores used without any request | |
|---|---|
| 30 voters' event loops, log threads and collectors | 2.2 |
| All state stores | 1.35 |
| The other 43 event loops | 0.4 |
| **All, which is 0.9 ms a second for each task** | **4.2** |

- Most of the voters' share is for states of up to 4 KiB. Each is a write of its task's whole row, once a second, on six voters. Generating the simulated bytes is 4% of the stores' share.
- In a burst of 620 requests, which is less than `metro` has for 8 cores, the host was 83% busy. The origin's leader waited for a core for a third of the time, and the wait's p99 was 1,720 ms.
  **So 320 cores are saturated** before any network has taken its share.
- While the voters warmed up, the other nodes took 1.8 to 2.6 cores, mostly for dialing them. The backoff for a node of the site that has never been connected now grows to 1.6 s instead of 100 ms.
  That costs nothing when the node starts, since it dials too.

## Question for several hosts: `metro` on 640 cores

With a paced preload and twice the cores, does `metro` run, and where does its time go? The slice says that idle tasks take 137 cores, so 80 hosts of 8 are the fewest that leave room for the burst and the network.
Voters get the production profile, and the data is on tmpfs, so that 36 machines do not share one disk and only the declared disks cost time.

**It ran, and collapsed**: 66% placed, and 7,765 tasks stopped by their leases. [The table](where-the-time-goes.md#metro-at-full-size) has the figures. The voters had the compact profile after all.
In two trials of the production one on 37 processes and 8 cores, C2 took 2 to 4 cores throughout, and one preload task got `unknown` ten times, as at full size. We could not repeat or trace that.

| Seconds since the commands, without an AOT cache | |
|---|---|
| Every node live; ready | 94; 115 (about 360 on half the cores, with the old backoff) |
| Preloaded, with `--preload-s 30` and no retry | 176 |

No site stayed behind the others. The run cost 78 core-hours.

| Cause | Evidence | Change |
|---|---|---|
| **A new leader got about 600 TLS handshakes at once.** It addressed every voter of every site, and every follower of the city dialed it | One was 97% busy for 5 s at a tenth of its peak load. It was then replaced, and its successor too: that site had 15 leaders in 21 s, and its workers' leases expired | A new leader addresses the leaders that it has inherited. A silent site gets one further voter at a time, not all. The other connections open over 250 ms for each site of the city |
| **The first failovers came from the serial collector** | Pauses of 250 and 384 ms at two origins | None. An installed node has G1 |
| **One congestion window served all of an origin's small states**, and took busy leaders' late echoes for a full uplink | At origins that were far from saturated, tasks stopped after 60 ms and started after 2 to 11 s. The smallest window carries about 60 states a second | The moves to each site may always have one state in flight |
| An origin's leader is saturated from about 250 requests a second, with C1 and a quarter of its time spent waiting for a core | The busiest origin has 1,200 at its peak. Before the burst, the leader of 2,200 tasks is 20 to 30% busy | |

## Question for several hosts: `metro` with an installed voter's options

Do those changes end the collapse, and what does a request cost an origin's leader with G1 and C2? No smaller city has a failover with 119 peers, or a leader with that many winners.
On the same 80 hosts, a voter's event loop, API, log and collector threads get niceness -10 and its C2 threads 5, since on a machine of its own they would not wait behind 35 other machines.

**It was no better**: 47% placed, and 14,020 tasks stopped by their leases. [The table](where-the-time-goes.md#the-second-run-with-c2) has the figures. It cost 103 core-hours.

- **The handshakes were gone from the profiles, and the gap's p99 fell from 10.5 to 4.0 s.** Other changes were in this build too, so neither gain is measured by itself.
- **C2 compiled during the burst**, on up to two cores of a host. The busiest origin's leader needed 70% of a core for 156 requests a second. With C1 it had answered 966 a second, at a median of 301 ms.
  The cache's training run has no state, three sites and three voters, and the warm-up's four rounds did not trigger most of the compilations that it had recorded.
- **The client's new throttle refused 14,097 requests without sending them.** One late ping of any of a site's nodes armed it, and at waits of over 300 ms its limit shrank itself.
- **Nine sites still had 6 to 12 terms in about 10 s**, and one of them was only a winner. Each successor was cold, was saturated at once, and was replaced within about a second.
- The niceness changed nothing that we could see: origins' leaders waited for a core for 34% of the time. We did not check that the hosts had applied it.
- The start took 259 s. Of those, 65 went into building the cache on each host: a copy through plain `tar` drops the milliseconds of the jars' times, so the copied caches were not found, in either run.

## Question for several hosts: `metro` on hosts that are not saturated

In both runs the median host was 66 to 72% busy, and nearly all of the slowest answers had an origin's leader that waited for a core. What does the product itself achieve, when leaders do not wait?
144 hosts of 8 cores nearly halve each host's load. Voters get G1 with C1, which is an installed node without its cache.

**It did not collapse**: 97.1% placed, a wait p99 of 641 ms and a gap p99 of 251 ms. [The table](where-the-time-goes.md#the-third-run-eb81775c-on-144-hosts-with-g1-and-c1) has the rest. It cost 140 core-hours.
Every node was ready after 80 s. The hosts, the JVM and the code all differ from the second run's, so we cannot say which ended the collapse. No leader changed, so this run did not test the changes to failovers.
The gap's p99 for states of up to 4 KiB was 11,248, 2,886 and 207 ms in the three runs.

## What stands in the way, and the next steps

| Obstacle | Measurement | Next step |
|---|---|---|
| **An origin's one event loop** | One leader used 67% of a core at 270 requests a second, and 82% at 712, so most of its cost is for each pass and not for each request. After the burst it stayed at 41%, against 16% before, presumably for its remote tasks' statuses. Its profile is flat: negotiation 14%, the reconciler 13%, Raft 11%, socket writes 8% | Fewer and larger passes when it is busy, and periodic states that bypass the leader |
| **The path of an unloaded request** | A median of 119 ms or more at every origin | Winners nearer to the radius, and three commits instead of four |
| **Large states from a slow machine** | A state of 1.4 to 15 MB was not across within 9 s. Its task was stopped at that deadline, and waited for another 4 to 24 s | Keep such a task running while its copy makes progress. We suspect that the store's congestion window takes processor delay for a full link, as the leader's did; reproduce it with `slow_processor` on a source |
| **The placed share** | Only tasks with a limit of 20 ms were refused | Check whether the hosts' 2.5 ms put their room out of reach. The central reference does not count those |
| **C2 in a first burst** | The second run | Train the cache with state, six voters and many peers, and run `metro` with it |
| **Overload still kills tasks** | 7,765 and 14,020 lease expiries on 640 cores | Repeat that size, now that followers wait longer for a saturated leader |

`metro-faults` has not run. Nor has `metro` in the simulator, which keeps every byte of 50 GiB of states and their copies.
A run on 144 hosts takes about 7 minutes, of which the provisioning takes 2 and the idle time 1.5.

## Question for several hosts: faults, and a slice of `metro`

`metro-small-faults` saturates 16 cores of one host (96% busy, and leaders wait for a core for half of the time), so it placed 29% there, and says nothing about the protocol.
What do its faults cost on hosts that are not saturated? And does a slice of `metro` show the busiest origin's bottlenecks at a sixth of the cost?
`tools/measure/slice-scenario --hosts 28` keeps that origin's 6,718 requests and its 28 nearest hosts. With ten processes a site, 22 hosts of 8 cores are as loaded as the 144 were.

The three runs were of 08013522, and cost 38 core-hours. The median host was 18 to 24% busy.

| One run each | Placed | Wait p50; p99, ms | Gap p99 | Leader of the busiest origin |
|---|---|---|---|---|
| `metro-small-faults`, G1 and C1 | 100%, no violation | 113; 497 | 125 | 33% busy. The slowest 1% had all met a fault. Lost machines' tasks started again after 3.8 s at p99 |
| The slice, G1 and C1 | 86.4%, one `unknown` | 937; 1,664 | 2,604 | 85% busy, 49% of it in planning evictions |
| The slice, C2 with its cache | 96.8% | 487; 1,517 | 1,964 | 77% busy, 40% of it in planning evictions. Its compilers took 1.5 cores during the burst |

- **The slice found the bottleneck that the earlier profiles had missed.** The busiest origin sends only submissions, and is full, so it planned evictions for each task with a tight limit.
  The slice overstates it: its few hosts fill up, and it waits longer than that origin did in the whole city.
- **The hypervisor took 10 to 64% from seven hosts in one run, and from two in the next.** They were mostly other hosts, so a probe before a run cannot select good ones.
- The faults of links were applied 230 to 260 ms late, behind a handshake with each supervisor. The driver now calls them all just before the clock starts.

## Question for several hosts: `metro` with cheaper leaders, and `metro-faults`

The slice has one origin that only submits. Where does the time go with all twenty, now that selection, the state store and the leader's loop have changed? And does the city survive `metro-faults`, which has never run at full size?
The hosts are the third run's 144, so that only the code and the JVM differ. A further host runs the dashboard in a browser during `metro-faults`.

Both ran on 120 hosts instead, since idle tasks had become cheaper, with a merge of the changes that 09814f64 has. They cost 273 core-hours, and [the tables](where-the-time-goes.md#metro-on-hosts-that-their-hypervisor-starves) have the figures.
**The hypervisor took a median of 13%, and then 22%, of the hosts' time**, so both say more about slow machines than about the changes. A host's loss in one run hardly predicted that in the next (a correlation of 0.26).

| Finding | Evidence |
|---|---|
| Overload no longer collapses the city | Three tasks lost their lease in `metro`, on hosts far slower than those on which 7,765 and 14,020 had |
| The origins' loops have room | 33% busy, against 66% in the third run. They waited for a core for 25% of the time |
| **A slow leader hands over late, or never** | One on a host that lost 50% had a median wait of 389 ms from the first second, and kept its term. A successor on such a host handed over after 6 s, and the client refused 2,824 calls |
| **A slow machine sends its states at the smallest window** | 167 sources stopped after 9 to 43 s. One needed 30 s for 2.2 MB. A stolen processor also delays the kernel's timestamps |
| **With eager C2, a restarted voter is slow to serve** | It listened after 7 to 29 s, against 3 to 4 for a worker with C1. The six dead sites started their tasks 20 to 33 s after their restart |
| A successor is slow although its loop is not busy | After one origin lost its leader's rack, the median wait stayed over 450 ms with the loop at most 36% busy, and 688 requests were refused as `overloaded`. Its compilers took 0.8 cores at first |
| The laboratory stacked leaders | Up to six shared a host, and 46 hosts had none. Two of the three slowest origins shared one. Now 110 of 120 have their own |

With C2 the city needed 260 s until it was ready, against 112 with C1. Assembling and checking a record takes 65 to 85 s, which needs no hosts.
The report of `metro-faults`, with its 7,113 violations, opened in Chromium in 1.4 s. The hosts had no browser, so the dashboard did not run.

## Question for several hosts: the nearly final code

Do a host for each leader, and the fixes that those runs led to, bring `metro` and `metro-faults` nearer to their targets? The size is the same.
`metro-faults` runs with C1, to tell the cost of its restarts from that of C2, and with the dashboard open in a browser. `metro` runs with a tuned node's C2.

[The tables](where-the-time-goes.md#the-nearly-final-code-at-full-size) have the figures. **`metro` was worse than the third run**, on hosts that lost a median of 9% and up to 75%. We cannot tell the code's part in that from the hosts'.

- **`metro-faults` improved**, from 73.6 to 94.8% placed, with no `unknown` and no lost lease. The JVM, the layout, the code and the hosts all differ.
- **The six restarted sites started their tasks after 8.3 to 11 s**, and the checker allows 10. Their groups had formed after 5 to 7 s, and the first start followed about 3 s later.
- The slowest source was released after 16 and 19 s instead of 43, with the store's tolerance of stalls.
- **All 653 lost leases were on the one host that lost 75%.** Its machines still won tasks. One that moved there for its latency limit was stopped after 9 s, and started 32 s later.
- The dashboard followed `metro-faults` in Chromium, with no task of over 87 ms and at most 14 MB of heap. Its server used half a core and 230 MB. Its placements matched the report's, and it showed the six dead sites.
  While it read the preload's events, it showed up to 76 healthy sites as unreachable. We did not open its dialogs at that size.
- Faults were applied 300 to 820 ms late, although the connections were open. The driver's send lag was 40 ms at p99 in that run. We did not trace either.

## Question for several hosts: twice and four times the burst

What breaks first when the busiest origin's requests come two and four times as fast? Three slices of 24 hosts run side by side, with `--speed` 1, 2 and 4 and C1.
Beside them, `metro-small` and `metro-small-faults` show what the same build does with a sixth of the processes on each host.

| One run each | Placed | Wait p50; p99, ms | Gap p99 | Notes |
|---|---|---|---|---|
| The slice at four times the rate | 92.4% | 397; 1,093 | 1,768 | No violation, and no refusal for time. All 508 refusals were `no_site_within_limit`. 08013522 placed 86.4% at a quarter of this rate |
| `metro-small` | 100% | 118; 233 | 114 | 14 of the 20 slowest had an origin on a slow disk |
| `metro-small-faults` | 97.4% | 148; 561 | 432 | No violation. Ready again after 8.5 s at p99. 08013522 had 100% and 497 ms on other hosts; we did not trace the 53 refusals for room |

At 2,700 requests a second on average, nothing broke. The leader's loop is the limit there: it computed or sent for 65% of the time, and was busy during 60 of the 68 slowest answers.
We gave the hosts back before the other two slices had their reports, at the limit that we had set for their cost. The 1,200-site shape `wide` did not fit the simulator's heap of 14 GB even at its normal size, so its burst was not doubled.

## What stood in the way of 39786450

This replaced [the earlier list](#what-stands-in-the-way-and-the-next-steps), and [the release's](where-the-time-goes.md#what-stands-in-the-way) replaces it.

| Obstacle | Measurement | Next step |
|---|---|---|
| **Starved leaders keep leading** | Two of them had all 701 `unknown` answers. One waited for a core for 77% of its worst time | Hand over on the run queue's delay, also when busy, to the follower with the least of it |
| **The path itself** | In the burst's first second, no origin's median was under 110 ms, with 3 ms added to each round trip, within sites too | Fewer hops in sequence. A p99 of 150 leaves 40 ms for all queues |
| **Slow machines keep winning tasks** | 653 leases on one host | Stop bidding with a machine whose leases lapse or whose timers are late |
| **A failover in a burst** | The median wait was 1,145 ms in that second, and over 400 for the next four | Trace the successor's window, and the client's 508 refusals |
| **The hosts** | Half to three quarters of them lost 10% or more, at about a third of their cores in use | Hosts with dedicated cores, or old and new alternately on the same hosts |

`stadium` and `herding` did not run on separate hosts, and `metro` ran once on this code instead of three times.

## Did the code get slower?

The last full-size runs cannot tell, since their hosts lost more to their hypervisor. `metro-small`, with 128 processes and tmpfs on one host of 32 cores, shows no change in three alternated pairs.
Every run placed 100% without a violation, and origins' leaders waited for a core for 29 to 38% of the time. The slowest run lost 11% to its hypervisor, and the others at most 3%.

| ms | 08013522 | 45336bc8 |
|---|---|---|
| Wait p50 | 137; 123; 125 | 124; 159; 131 |
| Wait p99 | 285; 310; 265 | 296; 662; 257 |
| Gap p99 | 134; 133; 107 | 126; 328; 109 |

## Question for several hosts: what do the hosts do to a run?

Is the stolen time caused by our own load, by the rate of wake-ups or by a host's size? Where do the 3 ms of a round trip go? One host has neither the tunnel nor a sample of hypervisors.
Ten hosts of 8 cores and ten of 2 run synthetic loads in step: computing, short wake-ups, and small messages over the tunnel or loopback, each with and without a polling thread of idle priority on every core.

**The stolen time comes from our wake-ups.** A virtual core that has halted waits for the hypervisor's scheduler at each one. The figures are of the 8-core hosts, 10 or 20 periods of 8 s each, as the median; the 90th percentile.

| Load | Busy, % | Stolen, % | The same with polling | Round trip through the tunnel: p50, ms | p99 |
|---|---|---|---|---|---|
| None | 1 | 0.6; 5 | 1.1; 17 | 2.6; 4.5 | 7.7; 12 |
| 3 threads that compute | 38 | 2.0; 8 | | 3.5; 6.0 | 14; 19 |
| 8 threads that compute | 99 | 1.4; 13 | | 2.5; 3.0 | 8.9; 30 |
| 35,000 wake-ups a second | 29 | **19; 62** | 1.4; 20 | 3.8; 8.1 | 18; 32 |
| 4,400 round trips a second through the tunnel | 22 | 19; 66 | 6.1; 37 | 4.9; 15 | 21; 52 |

- Hosts of 2 cores lost more: 28% under the wake-ups. The earlier full-size records agree, since their hosts lost 1% while the JVMs' start kept them 98% busy, and 5% while the idle city kept them 16% busy.
- The tunnel's fastest round trips (p5) take 1.3 to 1.8 ms. The rest, and all of its tail, are wake-ups too. Its process took 19% of a core for 1,700 round trips a second.

## Question for several hosts: which layout is fair?

With a site's nodes on different hosts, every commit and every command to a worker crosses the tunnel, which a site's switch would not cost. With all on one host, they share its 8 cores and its stalls.
`--shape metro --sites 16 --origins 3 --requests 4500` runs on 16 hosts in three layouts, with and without polling.

One run each of 0ec5e61a with G1 and C1, on two sets of hosts (A and B), with 1.5 ms subtracted from the injected round trips. None had a violation. The two experiments cost 68 core-hours.

| On one host | Idle cores | First leader | Hosts | Stolen: median, % | Wait p50; p99, ms | Gap p50; p99 | The top origin's leader waits for a core, % |
|---|---|---|---|---|---|---|---|
| Nothing, as before | Halt | | A | 17 | 161; 406 | 68; 198 | 8, and 21 at all origins |
| A whole site | Halt | | A | 8.5 | 105; 230 | 38; 91 | 33 |
| A whole site | A thread polls | | B | 2 | 127; 378 | 47; 159 | 58 |
| A whole site | The kernel polls | Niceness -10 | B | 1 | 108; 366 | 38; 190 | 30 |
| Its voters | A thread polls | | B | 3 | 100; 207 | 38; 98 | 23 |
| **Its voters** | **The kernel polls** | Two cores of its own | A | 3.5 | **90; 171** | **32; 70** | 13 |

- **Over half of the earlier p99 was the layout and the hypervisor.** A site's other machines still cross the tunnel, so each command to a worker pays for it.
- A whole origin of 37 machines keeps its host 66 to 80% busy at 240 offloads a second. The smaller origins had a p99 of 149 and 163 ms in the fourth run, and their leaders hardly waited for a core.
- With a polling thread, leaders waited for a core on hosts that had idle ones. We suspect that the scheduler does not pull work to a core that runs it. The kernel's own polling (`guest_halt_poll_ns`, which these guests set to 0) has no such cost.
- Two cores are too few for a leader's own threads, so later runs give the voters a priority instead (`tools/measure/tune-virtual-host`).
- The cost of this layout is that a slow host slows all voters of its site, so a handover of the leadership cannot help.

## Question for several hosts: `metro` in that layout

What remains of `metro`'s wait and gap when each site's voters share a host and idle cores poll? The slice had no origin above 240 requests a second, 16 peers instead of 119, and too few hosts to meet a slow one.
Beside it, the slice of the busiest origin runs on 15 hosts with C1, and on 15 with C2 and its cache, to choose the JVM for the last runs.

One run each of d6d8dd00, which cost 164 core-hours, a quarter of it for provisioning. Every node was ready after 119 s. The median host lost 4%, and 4 hosts of 120 lost 10% or more, against 58 before.

| | Placed | Wait p50; p99, ms | Gap p50; p99; maximum | Violations |
|---|---|---|---|---|
| `metro`, C1 | 94.8% | 123; 1,981 | 36; 96; 896 | 858 `unknown` answers, all at the busiest origin |
| Its other 19 origins | 98.7% | 115; 257 | | None |
| The slice, C1 | 100% | 98; 246 | | None |
| The slice, C2 with its cache | 96.4% | 106; 585 | | None |

- **The busiest origin's host was saturated**, at 83% busy and 7% stolen: its leader took 1.4 cores, five followers that also run tasks 0.5 each, and 18 machines of other sites 1.5 in all. A profiler ran in two of them.
  From 7 s, the leader computed or sent for 30% of the time, waited for a core for 40%, and was in GC pauses for 20%. A snapshot fell into that second, but cost its loop only about 60 ms.
  It then placed almost nothing for 3 s, and lost its term. So a leader with a third of a core, at 1,200 requests a second, has no goodput. No follower was better off.
- So the origins' hosts now get no other machines, and their leader gets four cores of its own. The young generation is pre-touched with C1 too.
- With C2, the slice needed 375 s until it was ready, against 80, and its compilers took a quarter of a core during the burst. The last runs use C1, as an installed node now does.

## Question for several hosts: the release

Which targets does 2ce41485 meet at full size? `metro` runs three times, then `metro-faults` and `herding`, on 120 hosts. `stadium` runs on 40 of them, beside `stadium-x10` on the other 80. Every run that starts is reported.

In that `metro-faults`, the restarted sites' voters listened after 5 to 11 s, and their other machines after 3. Is that because six of them start on one host? It runs once more, with each site's voters on different hosts.

All eight runs finished, and cost 635 core-hours. [The tables](where-the-time-goes.md#the-release-at-full-size) and [the manual](../docs/performance.md#a-city-with-state-at-full-size) have their figures.
A run of `metro` takes 270 s, of which 105 pass until every node is ready. The next one can start while the driver checks the record.

- With a host to itself, the busiest origin did not collapse in any of the three runs. Its leader took up to 1.4 cores. [A site whose voters are all starved](slow-machines.md#results) still does.
- With spread voters, `metro-faults` had no violation, and a median wait of 143 ms against 112. So neither layout is fair to every target.
- Faults were applied 53 to 258 ms after they were due, against 300 to 820, with their code loaded beforehand and in the new layout. That time ends when a killed process has exited and its supervisor has answered.
- `stadium` and `herding` each ran 85 s longer, for a few moves that loaded a model at their winner.

## The simulator at full size

One run each, with three processes a site and `--ready-timeout-s 0`. None had a violation or an `unknown` answer. The 1,200-site cities ran at e71f38dc without idle time, so half of their placements were cold.
A doubled burst has 60,000 requests and `--demand 1.5`, so it exceeds the spare capacity.

| City | Placed share | Wait p50; p99, ms | Gap p99 | Messages a request | Moves to make room | Processor time, min |
|---|---|---|---|---|---|---|
| `metro` without states, 2ce41485, `--idle-s 100` | 100% | 78; 103 | 29 | 4.8 | 0 | |
| `wide` | 93.6% | 91; 271 | 62 | 3.8 | 264 | 23 |
| `wide`, doubled | 86.8% | 141; 670 | 144 | 6.5 | 4,069 | 31 |
| `dense`, doubled | 96.2% | 55; 123 | 30 | 2.8 | 1 | 30 |

- **The placed share gives way first.** In the doubled `wide`, 2,252 refusals were avoidable and 8 were for time. We did not trace why `wide` places less than the 94.9% of earlier releases, or double it again.
- Those cities fit a heap of 13 to 18 GB with three processes a site. The earlier attempt had one for each of their machines.
- **`metro` with its states did not finish.** We had blamed their bytes, but the simulator already keeps only 1/64 of those. With every machine as a process, 22 GB were live and still growing when we stopped it after 20 minutes, and half of that was byte arrays.
  We did not find whose they are. Its profile is flat, with 13% in the simulated disks.
