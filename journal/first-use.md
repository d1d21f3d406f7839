# A burst's first use of its code

## Problem

`metro-small` is 2,000 requests in 2 s, on 128 processes and 32 cores. Its target is a p99 wait of 120 ms and a gap of 100. Origins' leaders waited for a core for a third of the time, and nothing said what used the cores.

## Where the processor time went

`perf` sampled all 16 cores of a half-size slice (`slice-scenario --origins 2 --hosts 5`), with frame pointers and each JVM's symbol map. The second column is a quarter-size slice on 12 cores after the first change below.
Each is one run on a busy virtual machine (AMD EPYC), with tmpfs, and covers 2.2 s.

| % of the busy time | 0ec5e61a | With the warm-up |
|---|---|---|
| The compiler | 18.6 | 9.7 |
| The interpreter, and linking calls, fields and lambdas | 9.6 | 2.8 |
| The laboratory's sampler, and looking up the thread bean for each frame | 4.8 | 0.9 |
| BoringSSL, with the handshakes of state connections | 4.8 | 5.2 |
| The kernel: TCP; files; wake-ups and the rest | 3.2; 1.6; 4.3 | 4.8; 2.9; 6.2 |
| The collector; the driver | 1.8; 2.7 | 1.2; 2.3 |
| Interface dispatch; allocating lambdas, which C1 does through the JVM | 5.0; 1.6 | 6.8; 2.1 |
| Protobuf | 4.8 | 7.1 |
| Other compiled code, whose largest method has 1% | 35.1 | 46.6 |

**A third was first use.** The warm-up's nodes had no state store, no handshake was repeated, and the laboratory's machines that do not vote ran one round of 48.
Hashing, copying and generating states were small: the simulated executor's bytes took 1.3%.

## Changes

| Change | Gain |
|---|---|
| The warm-up moves inline and stored states and repeats a handshake; every node runs all of it; the sampler reads other nodes than leaders less often; the thread bean is looked up once | The quarter slice, one run each: wait p99 723 to 362 ms, gap 317 to 126. The compiler's time halved, and the sampler's fell from 633 to 175 ms. These were not timed apart |
| The warm-up parses and verifies a certificate; the clock starts 0.5 s after the samplers | Not timed by itself |

They cost start-up time: 128 nodes are ready after 62 s instead of 40.

| Not adopted | Why |
|---|---|
| Compiling every trained method from the AOT cache | [It took minutes](default-compiler.md#c1-from-a-cache-which-failed) |
| Larger frames between sites | We suspected that small acknowledgements keep the frames small. But half of them already had 32 KiB or more |
| Huge pages | The heap and the code cache have them already |

## The whole scenario

0ec5e61a and eba78d98 ran alternately on an otherwise idle host of 32 cores, with `--processes-per-site all --idle-s 20 --ready-timeout-s 5`. The second also has other changes, such as fewer hand-offs between threads.
Every run placed 100% without a violation, and lost at most 1% to the hypervisor.

| | 0ec5e61a | eba78d98 |
|---|---|---|
| tmpfs: wait p50, ms | 169, 132 | 107, 113 |
| Wait p99 | 429, 280 | **335, 265** |
| Gap p99 | 203, 116 | **109, 102** |
| Processor time in 2.2 s, s | 57.8, 52.8 | 38.6, 37.9 |
| Of that: event loops; state stores; compilers | 22.2; 16.8; 8.7 | 17.7; 10.6; 2.8 |
| By role: origins' leaders; other leaders; followers; other machines; the driver | 4.8; 6.0; 29.7; 13.9; 1.0 | 4.4; 5.5; 20.0; 7.3; 1.0 |
| The same time when idle, s | 8.4, 7.2 | 6.2, 6.1 |
| Origins' leaders wait for a core | 35%, 32% | 22%, 24% |
| One disk, one run each: wait p50; p99; gap p99 | 159; 506; 237 | **248; 736; 321** |
| Its mean sync at followers, ms; MiB written in 2.2 s | 4.7; 1,128 | 15.6; 597 |

## What stands in the way

- **The peak still needs all cores.** A request costs 16 ms beyond the idle time, and the peak has 1,900 a second: 30 cores, beside 3 idle ones. The target needs about half of that.
- **The rest is flat, and paid for each wake-up.** A thread runs for about 0.5 ms each time that it is scheduled, also for a heartbeat, and an offload schedules threads about 55 times.
  We take cold caches and address translation for the cause, but these machines have no counters. Followers have half of the time, as replicas of the log and of states and as workers.
- **One disk stands in for 128.** It gets 150 MiB and 600 flushes a second before the burst, and 17,000 to 26,000 writes a second in it. The quarter slice on a disk was as fast as on tmpfs (375 against 362 ms).
  The later build's run was the slower one. Its disk did half the work with syncs three times as long, and one run each cannot tell the disk's part from the build's.

## `herding`

**It is still slower than release 0.5.0.** These ran alternately on 32 cores, with `--processes-per-site 3 --aot-cache off --idle-s 8 --ready-timeout-s 0` and tmpfs.

| One run each | Wait p50; p99, ms | Placed | Messages a request | The driver's send lag at p50, ms |
|---|---|---|---|---|
| 0.5.0 | 264; 397 | 3,000 | 1.89 | 2.5 |
| 2ce41485 | 430; 596 | 3,000 | 2.06 | 12.7 |

A second pair lost 18 and 19% to the hypervisor. There 0.5.0 had 414 `unknown` answers, and the later build hit our timeout before its report.

- The client refused nothing in that run, against 4 and 25 calls [before its throttle changed](origin-loop.md#herding-on-one-host).
- **The extra messages are probably an effect of the load, and not of the protocol.** In the simulator, a city of 14 sites takes 3.49 for a request, against 3.76 in 0.5.0.
- That city did not show the regression: on 4 saturated cores each, its p99 was 664 ms against 749. Its profile had 13% in the compiler and 5% in the sampler, before the second change above. The idle nodes alone took a third of the cores.
- We have no profile of 0.5.0 to compare with, so the cause is not traced. The driver was already late, so the next step is to compare both builds' idle time just before the burst, at full size.

`stadium` did not run on one host.

## Tenfold overload

The scenario of [the limiter's entry](one-limiter.md#a-limit-in-the-client-on-evidence-of-a-stall) ran once at f4088e8c, with 24 processes on 2 cores. **Goodput is as before, and the onset is worse.** It placed 2,000 against 2,095, and 2,702 requests ended as `unknown` against 1,609.
Of those, 2,104 were due in the first second. Nothing was placed from 0.5 to 3.5 s, and then about 290 a second. 441 tasks stopped without a fault, and 69 started late. We did not trace either.
