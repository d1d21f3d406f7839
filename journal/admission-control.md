# Admission control and overload

## Problem

`--shape sustained` (7,500 submissions a second over 120 sites, on one host of 32 cores) placed 1,740 a second and answered
62,768 of 75,000 requests late or with `unknown`. The rule "over 400 open and the oldest over 200 ms" never applied, since each
origin gets only 62 requests a second.

## Method

Unless stated otherwise, a run is a quarter of that: 30 sites, 90 processes and the driver on one virtual machine of 8 cores,
with 1,875 submissions a second for 10 s. "Double" is 3,750 a second of tasks half as long. **Each figure is one run, and the
machines differed**: on six of them the original build placed 39, 54, 59, 62, 82 and 99.8% and started them in time, with 0 to
11,549 late answers. Only large differences mean anything.

Eight cores allow 4.3 ms a request. Idle nodes took 1.9 cores and the driver 0.4, which leaves 3 ms.

## Where the time went

A collapsed run gave 44 of its 80 processor-seconds to event loops, 18 to the nodes' compilers and 11 to the driver. A healthy one
gave them 60, 6 and 4. The collapse sustained itself through five loops:

1. **Nothing was refused.** Negotiations ran until their deadline and were then thrown away.
2. **Elections.** With about 200 runnable threads, a leader gets 4% of a core and misses its heartbeats. Sites changed leaders up to 44
   times a run. Each new leader ran code that its JVM had not compiled, and leases lapsed.
3. **The client** repeated every open request at two more nodes after 300 ms of silence, and closed each connection at the deadline.
4. **Handshakes.** The client opened a connection for each request that found none idle. Over TLS that occupied the leader.
5. **One accept per iteration.** Netty's epoll listener does that by default. A busy loop iterates a few times a second, so requests
   on new connections waited in the backlog, where no deadline counts. They were then placed, after the client had given up.

## The limit

`ConcurrencyLimiter` allows as many open requests as were placed in the last 300 ms plus two round trips. Rejected without
building them:

- CoDel's minimum delay: most submissions run at their origin, so the minimum says nothing about negotiations.
- The age of the oldest request: one slow winner sets it.
- A 503 from the gateway, which saves a commit: a delayed copy could still be placed. A refusal is stored under its key.

`herding` exceeds any such limit, but stops arriving after 200 ms, so the limit applies only after 500 ms. Two runs of a quarter
`herding` had no `overloaded` refusal. For one origin at 3,000 a second, 500 ms admitted 1,500 requests and the wait passed
700 ms in the first second, so the allowance is 200 ms once 400 are open.

## Each change

| Change | Load | Without | With | Kept |
|---|---|---|---|---|
| The limit, with a 400 ms target | Normal | 45% placed, 11,741 late | 90%, 48 late | Yes, with 300 ms |
| A budget of duplicates, and late connections stay open; no limit | Normal | 45%, 11,741 late | 47%, 10,634 late | Yes, for the next row |
| The same with the limit, the 200 ms allowance and the next two kept rows | One origin | 25,668 late | 0, 0 and 4,040 late | Yes |
| Commits 50 ms apart, not 12 | Normal | 90%, median 311 ms | 98%, 116 ms | No: it slows an idle host |
| Pacing that grows with the lateness of timers | Normal | 96%, 167 ms, 1.07 messages | 96%, 113 ms, 0.73 | Yes |
| Preferring the origin's current hosts; announcements 100 ms apart | Normal | 98%, p99 977 ms | 99%, 574 ms | The preference, while timers are late |
| Raft timeouts that grow with the lateness of timers | Double | 92 leader changes, 473 placed a second, 21,354 late | 3; 2,297; 1,483 | Yes |
| Negotiations end earlier on a saturated host (450 ms; now 300) | Normal | 0 and 14 not started | 0 and 0 | Yes, on weak evidence |
| At most 16 connections opening per node | One origin, separate hosts, TLS | 157 a second, 28,906 late | 1,363, none late | Yes |
| The limit decays instead of dropping after a stall | One origin | 2,116 a second | 2,155: no measured gain | Yes, see below |
| Accepting 256 connections per iteration | One origin | 1,363 and 2,326 late | None in three runs | Yes |
| The warm-up that waits for the compiler ([node-cpu.md](node-cpu.md)), with the pacing changes that landed with it | Normal | 86 to 99%; compilers 5 to 12 s | 99 to 100%, 2 s; the slowest machine 79%, 5 s | Yes |

The two runs on separate hosts also differ in that warm-up and in the number of hosts, 9 and 10. The decay let more requests be
open, which exposed the accept backlog: late answers rose from 168. It stays because without it a pause of 400 ms resets the
limit to 12. Always preferring current hosts cut `stadium`'s background traffic by 36% in the simulator, but caused more declines
(4.0 messages a request against 3.9) and puts more of an origin's tasks on one site.

## What failed

| Attempt | Result |
|---|---|
| C2 in the nodes | Start-up took 198 s against 82, and C2 then took 36 of 80 processor-seconds |
| The default compile thresholds | 82% placed against 96 to 98% |
| `-XX:CompilerThreadPriority=10` | Start-up took 137 to 205 s, and more was left to compile under load. Five of five double runs had thousands of late answers |
| Lowering the compiler's priority after start-up | One excellent double run (3,393 a second), and three as bad as any |
| A higher priority for the driver | Its own lag fell from about 300 ms to 60, and the nodes starved instead |
| More client threads | No clear gain; 30 threads used up the file descriptors at triple load |
| A minimum limit of 4, or pacing up to eightfold | No better at double load |

In one collapsed run with the compiler priority flag, a host site was silent for over 3 s and a completed task ran again. That is the
known limit for a host that is cut off. Triple load collapsed in all six runs that finished, which predate the Raft change; it was not repeated.

## Result

[Performance](earlier-figures.md#sustained-load) has the figures. On ten hosts the full 7,500 a second is placed with a median
of 55 ms, so on one host the limit is its processors. An earlier run on nine hosts placed 89% with 293 late answers: round robin
over a multiple of three hosts puts every site's first node, which leads at first, on the same three.

Still open: a refusal costs an HTTP exchange and a ledger record, and the time before a node reads a request is not counted. On the
slowest machine, and in two of three double runs, up to 0.1% of answers are late and as many are not started.

**The full size on one host is not confirmed.** The only host of 32 cores available also ran builds and tests:

| Client threads | Other jobs | Placed per second | Late | Leader changes | Executions stopped by a lapsed lease |
|---|---|---|---|---|---|
| 4 | Not measured | 5,103 | 27,230 | 1 | 16 |
| 16 | 11 cores | The driver ran out of file descriptors | | | |
| 16 | 10 cores | 2,645 | 50,935 | 88 | 9,524 |

In the first run the nodes refused only 2%, which suggests that the queue was in the driver. Sixteen threads are the ratio of the
quarter runs, but have shown no gain here. The last run collapsed like the original: 979 holds were overdue and a completed task ran
again. The limit bounds admitted work, but not the cost of refusing, and nothing gives lease renewals priority over that.

## One origin

3,000 a second is not reached. One thread does all of a leader's work. At 1,600 to 2,100 placements a second, with the rest refused,
it used 5.6 s of 10 and its collector 2.2 s, or about 0.4 ms a placement; the target allows 0.33. The profile is flat: collection 22%,
HTTP and JSON 21%, envelopes 8%, choosing bidders 4% among 29 candidates, applying entries 4% and snapshots 2%. `-Xms256m` halved the
collector's time, and placed 1,955 a second against 1,380 and 1,462 in one comparison, and 1,778 against 1,694 and 2,155 in another.
It conflicts with the idle memory target and is not the default. Not tried: HTTP on a second thread, and C2 on a node that has
a machine to itself.

## The full size on a quieter host

**The threshold of 400 was too low.** One of `herding`'s origins gets 510 requests, and on real processes they reach its leader over more
than 200 ms. Three full-size runs refused 94 to 104. With 1,000, about 400 ms of a leader's work, three of four refused none, and one on a
starved host refused 64.

**Much of the collapse was in the driver.** Its one replay thread encoded every request and timed every reply. A task placed at its own origin
was answered up to 1.9 s after its commit, at the median of one second. Both jobs now run on the client's threads.

| 7,500 a second | Other jobs | Send lag p99, ms | Placed per second | Violations |
|---|---|---|---|---|
| On the replay thread | Tests | 871 | 4,536 | 40,795 |
| On the client's threads | Tests | 119 | 7,304 | 21 |
| On the client's threads | One build | 37 | 7,489 | 0 |
| On the client's threads | A soak of 36 processes | 165 | 5,243 | 23,523 |

The other jobs were not controlled, so the first two rows do not isolate the gain. The last row was our mistake in scheduling. `cluster up` gives each
node a session, and Linux's autogroups probably gave each of those the weight of the whole benchmark. A `planetlab` run during that city's start lost
1,419 leases within 5 s and had 10 unstarted placements. Both runs show that lease renewals still have no priority under starvation.

## The collapse past saturation

### Method

12 sites and 36 processes on 3 cores, with the driver on 4 others, of a shared 32-core virtual machine. They saturate at about 1,500
submissions a second. To save start-ups, one city ran several phases of 4 to 6 s, each a step from idle, in a temporary build that had
counters and read its settings from a file. **Each figure is one phase.** The first overload of a city also compiles code, and the last
ones meet snapshots, so equal settings gave 0 to thousands of violations. Only large or repeated differences mean anything.

The unchanged build placed 1,458 of 1,500 a second, 326 of 3,000 and 139 of 6,000, with 752 and 1,328 executions stopped by lapsed leases.

### Causes

1. **Declines.** Slow handovers keep holds for longer, so the sites fill with holds. Each round of declines then doubled the next.
   One second had 11,795 announcements for 1,371 new negotiations, and 9,891 declines as `held`.
2. **The burst allowance.** 500 ms at four times saturation is 2 s of work. A stall or a batch of answers also renewed the allowance,
   about twice a second over the 12 origins, in the middle of an overload.
3. **Pauses.** A busy thread gets about a tenth of a core, so a snapshot or a full collection stopped its node for 0.5 to 2 s, and the
   longest stall took 3.3 s. Elections followed, and the new leaders' compilers took a tenth of all processor time.
4. **Busy followers.** A follower that mostly sleeps is scheduled within about 10 ms. Once the client spread its requests over the
   followers, the slowest commit of a typical half second rose from 60 ms to 350.
5. **The driver**, at full size. In the run with 23,523 violations, `unknown` came up to 6.3 s after a request was due, although the
   client's timer is 1.98 s. Its threads were therefore up to 4.3 s behind. Here it took 0.1 to 0.25 ms a request.

The wrong guess was that lease renewals need priority. They share the commits of everything else, and leases lapsed in phases with stalls
of about a second or more. A stopped thread has no order to change, so neither priorities nor bounded reads were built.

### Each change by itself

Placed per second, then violations. Rows with different "without" figures are from different builds.

| Change | Load | Without | With | Kept |
|---|---|---|---|---|
| At most two rounds while the origin refuses requests | 2x | 1,303; 143 | 1,504; 1 | Yes |
| One bidder per round on a saturated host | 2x | 1,303; 143 | 1,335; 177, with half the announcements | Only while it refuses, so that `herding` is unchanged |
| An allowance of 200 ms | 2x | 1,303; 143 | 1,396; 13 | As 300 ms and deferral: `herding` takes over 200 ms to arrive |
| Those three, a rarer renewal of the allowance, no early `started: false`, and longer Raft timeouts | 2x | 1,303; 143 | 1,676; 0 | All but the last; the last three were not measured alone |
| Deferral for 700 ms, on top of that row | 2x | 1,676; 0 | 1,514; 0, as a first overload. At 4x: 583; 9,392 | For 200 ms only |
| Spreading over followers only above 1,000 requests a second | 2x | 445; 4,636 | 1,525; 0 | Yes |
| Postponing snapshots | 1x and 24 busy loops | 834; 945 | 1,255; 5 | Yes |
| Postponing full collections | 4x | Both phases that had one had violations, 197 and 1,038; the other four had none | Not measured alone | Yes |
| No duplicates from the client | 4x | 870; 2,290 | 1,599; 0. With snapshots: 1,272; 687 | No: a failover needs them |
| Duplicates 500 ms later after an `overloaded` refusal | 4x | 0, 0 and 197 violations | 150, 0 and 1,038 | No: "Remove the client's longer timeouts in an overload" |
| A target delay of 200 ms | 4x | 870; 2,290 and 1,383; 150 | 1,357; 104 and 1,635; 0 | No: it would probably refuse more just below saturation. Worth a full-size run |
| One bidder per round from the first deferral | 4x | 1,739; 0 | 1,811; 0 | No |
| No resends from the gateway | 4x | 1,383; 150 | 1,228; 428 | No |

**Bursts.** A stall of the client or the leader stretches a 200 ms burst past any allowance in real time, which probably refused `herding`'s
64 requests. A gap now adds at most 50 ms to a burst, and requests past the allowance wait for room instead of being refused.

**The minimum limit** is 64 on an idle processor. At 12, an idle origin with two silent peers refused 156 requests at 40 a second.
It has a price: the first second at 4x admits about 3,500 requests instead of 3,000. And if the origin is idle while its hosts
together place only 30 a second, the unit test's queue model waits 2.7 s instead of under 1.5 s; there only the decision deadline bounds the wait.

### Result

Each row is one 10 s run of a fresh city from `scenario generate --shape sustained --sites 12 --requests N --duration-s S`, with
N × S = 7,500. The busy loops had sessions of their own, and left the nodes about 1.1 cores. "Before" includes the spreading over followers.

| Offered per second | Placed per second: before | After | Violations: before | After | Stopped by a lapsed lease: before | After |
|---|---|---|---|---|---|---|
| 1,500 | | 1,429 | | 0 | | 0 |
| 3,000 | 857 | 1,889 | 4,326 | 0 | 297 | 0 |
| 6,000 | 106 | 497; 240 | 56,298 | 15,615; 33,345 | 1,776 | 900; 1,202 |
| 1,500, beside two busy loops | 53 | 78 | 14,548 | 13,379 | 1,462 | 1,545 |
| `herding`, 700 requests at 3 origins, beside two busy loops | 453 in all | 430 | 253 | 260 | 0 | 0 |

**Twice saturation held in this one run, but [not when repeated](final-measurements.md). A step from idle to four times did not, nor did losing two thirds of the processors.** In those runs the compilers
took 12 to 20% of the nodes' time, and the followers about as much as the leaders. Cities that had already served some load held 4x without a violation
in four of six phases, so the phases flattered the result. Neither burst was refused as `overloaded`, so that defect was reproduced only in a unit test.

**Next: elections.** With Raft's timeouts growing up to tenfold, and timer samples of up to 50 ms, one run at 6,000 a second placed 1,585 a second
with 4,909 violations. That build also had the client's longer timeouts, so either may be the cause. It is not adopted: one pause would then slow a
real failover, and the fault scenarios have not been run with it.
