# An origin's event loop

## Problem

At [full size](full-size-runs.md) the busiest origins' leaders were saturated, and C2 lost to C1. The busiest origin of `metro` is full, and gets 6,718 submissions
in 10 s, 1,200 a second at the peak. A tenth of them have a limit that no other site meets.

## Method

`tools/measure/measure-origin` replays that origin alone. Its leader is a process on 3 or 4 cores of its own. Its 9 other machines share one JVM, and its 119 peers, each as one machine, another.
The machine was a shared virtual one (AMD EPYC), the data on tmpfs, and a profiler sampled the leader. **Each row is one run.** The first two had 5 cores for the other nodes, which were saturated,
and the others had 8 or 9, so the rows overstate the gain by an unknown amount.

| Build | Placed | Wait p50; p99, ms | Event loop, µs a request | C2 in the burst, cores |
|---|---|---|---|---|
| 08013522, C1 | 73% | 217; 2,012 | 1,145 | |
| 08013522, C2 | 96% | 258; 1,429 | 1,288 | 0.3 |
| A network thread, the first planner, eager C2, on 3 cores | 84% | 488; 1,660 | 834, and 521 waiting for a core | 1.7 |
| A network thread, the second planner, cheaper selection; C1 | 100% | 133; 262 | 1,139 | |
| **The same with eager C2, warmed up with bursts** | 100% | **111; 350** | 940 | 0.2 |

In the last row, eight of the ten seconds had a p99 of 129 to 157 ms. At the peak, answers stalled for 60 to 100 ms at a time, while the leader's loop was 66 to 70% busy and the other nodes' cores 92%.
We suspect the followers' shared JVM, and did not trace it. That row had one C2 thread, and two options that were [since removed](#a-restart).

The loop's time for a request hardly fell, because a loop with time to spare makes smaller passes. At the peak it was 540 µs, statuses of running tasks included.

## The limit

A remote submission needs about 8 frames out and 8 in, with its two commits, and 2 log writes. At 5 µs for a system call and 20 for the rows, that is about 110 µs, of which 20 must be serial.
These costs are estimates. **The aim of 250 µs is missed.** The profile is flat, and every part is about ten times slower than a warm loop would be: the API's thread needs 400 µs for one HTTP/2 request.
We take cold caches and address translation after each wake-up for the cause, but this machine has no counters to show it. What would help is fewer, larger passes, which cost latency. We did not shard the loop, since it is no longer saturated.

## Each change

Shares are of the event loop's samples. The changes were not timed apart.

| Work | Share before | Change | After |
|---|---|---|---|
| Making room | 32%; 40 to 49% on a cluster | First: review the waiting tasks only when the site's room changes or 5 ms have passed, and plan on the two most promising machines | 26% |
| | | **Instead of that second part: plan among the 16 least urgent tasks, from an index that is rebuilt once a tick.** Only if that fails, among all | Under 1.2% in the first 4 s; not profiled at the peak |
| Sockets, TLS, parsing, validation | About 30% at 300 requests a second, 45% after the burst | A thread of their own, on a node with over two processors | Its wake-ups, 3 to 5%. That thread takes half a core |
| Selection for a task that no site can take | Most of 13% | No estimates for sites that cannot be asked | 11%, in other proportions: no clear gain |
| Calls into the JVM at every fourth call of a C1 method | About 10% with C2 | Every 256th | Gone |

Making room fed itself: a slow loop had more waiting tasks, and reviewed all of them in each pass. The first profile at full size had not shown it.

The sorted copy of the candidates missed replacements, so a site beyond the first 128 was never asked. A simulated test found that after it had landed.

## C2 before the first burst

| Step | Outcome |
|---|---|
| `AOTCompileEagerly`, the training run's initialized classes, and a training run with state, a full origin and paced requests | 540 C2 compilations in the burst, 17 s of processor time. By the JVM's source, a method waits for every class of its trained code, and a lambda's class is initialized only by running it |
| Six voters in the training run | The trained node never won an election, presumably as a deferred follower. It keeps three |
| **Also six bursts in memory at the start, and a C2 thread for each core in the training run** | 288 compilations, 2 s, and 7 deoptimizations |

A start now compiles about 6,500 methods with C2, in 80 to 110 s. A new leader's first seconds are still untrained: at full size its compilers took 0.8 to 2.9 cores.

### A restart

At full size, a restarted voter then listened only after 7 to 29 s. These restarts ran on saturated cores, one or two of each, and vary by half.

| | Until it answers, s | Main thread, s |
|---|---|---|
| C1 with the cache | 6.3 | 2.0 |
| The C2 options of 08013522, without initializing any classes first | 30.1 | 5.4 |
| Eager compilation | 26.3 | 6.0 |
| Also classes initialized after it serves, and no `SkipTier2IfPossible` | 18.7 to 27.3 | 5.0 to 5.8 |
| **Also no compilation at a method's fourth call** | 14.8 | 4.9 |
| Also without a pre-touched heap; also without eager compilation (not adopted) | 11.9; 9.6 | 3.9; 2.8 |

So eager compilation was not the main cause, as we had guessed: the older options compiled whatever a start called four times. **A restart still takes over twice as long as with C1.**
The first burst was not measured again with these options.

## Epoll and the end of a stream

The gateway's tunnels lost a stream's end with epoll when a channel's output was shut down with writes pending. By reading, a node cannot do that: its one `shutdownOutput` follows the completed write
of a whole response, and peer connections never half-close. We did not reproduce the gateway's failure.

## `herding` on one host

Not fixed. We suspected the deleted commit pacer, which had [gained a tenth](leader-cpu.md) on saturated cores. **Pacing does not explain it.** These ran alternately on 32 cores, with three processes a site and the compact profile.
Five further runs hit our timeouts while the hypervisor withheld cores, two of them 0.5.0's.

| Build | Wait p50; p99, ms | Of 3,000: placed; refused by the client |
|---|---|---|
| 0.5.0 | 402; 624 | 3,000 |
| feec71c9 | 561; 778 and 564; 834 | 2,975; 25 and 2,996; 4 |
| With 0.5.0's pacer | 808; 1,031 and 585; 865 | 2,972; 0 and 2,970; 7 |
| With a pacer that ignores the time of the leader's own sync | 503; 746 and 513; 838 | 2,998; 0 and 3,000; 0 |

The last may gain a tenth of the median, but not the p99, and is not adopted. A request now takes 2.0 to 2.1 messages against 1.8, which is the next thing to trace.
