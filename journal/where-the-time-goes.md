# Where the time goes

One table for each big change, oldest first. `bench` writes each as `profile.md`; [the last section](#how-bench-measures) says how, and why that way.

## Release 0.5.0 at full size, without state

Commit c04883c0, measured by a model with a prototype of the profile, once for each scenario. Every machine had its own process, on 40 shared
virtual hosts of 8 cores and a driver, with default settings, TLS and 100 s of idle time. Their network adds about 3 ms to every round trip.
No run had a violation. The hosts are noisy, so only large differences count.

`stadium` offloads from 20 of 120 sites over 10 s. `herding` does so from 40 sites in 200 ms, around one large empty site.
`stadium-x10` has ten times the tasks and requests of `stadium`.

| | `stadium` | `herding` | `stadium-x10` |
|---|---|---|---|
| Processes | 2,892 | 3,034 | 2,893 |
| Running tasks; requests | 15,375; 3,000 | 15,525; 3,000 | 152,288; 30,000 |
| Placed share | 99.8% | 100% | **89.3%** |
| Wait p50; p99; maximum, ms | 116; **199**; 907 | 149; **222**; 261 | 163; **519**; 1,173 |
| Limit of the p99, ms | 97 | 81 | 87 |
| Radius, ms | 35 | 27 | 30 |
| Round trip to the winner p50; p99, ms | 40; 47 | 39; 69 | 40; 46 |
| Service gap p99, ms | 64 | 88 | 143 |

The radius is the round trip within which a maximum flow fits 99% of the requested slots. The limit adds up two round trips at that radius,
one between client and origin, two between leaders and workers, and three commits, each a local round trip and a sync of 1 ms.

| Phase, ms | `stadium` | `herding` | `stadium-x10` |
|---|---|---|---|
| Since its request, p50; p99: winner's hold | 29; 64 | 36; 96 | 38; 341 |
| Source stopped, which for a chat follows its preparation | 57; 927 | 68; 928 | 74; 644 |
| Winner's commit | 85; 154 | 107; 171 | 110; 440 |
| Started | 89; 914 | 116; 971 | 126; 663 |
| Since the first request, half of the origins; 90%; the last: answered | 9,588; 9,957; 10,014 | 333; 369; 406 | 9,998; 10,212; 10,375 |
| Started | 9,766; 10,916; 16,203 | 1,070; 3,203; 9,167 | 10,140; 10,311; 10,879 |

The next table covers the time until 90% of the requests were answered, in percent. The first three figures are the event loop's: on a core;
waiting for one; idle or paused. The fourth is the log thread's time in syncs. The prototype missed the socket writes in these runs, so
sending is part of the first figure. A profile on one host gave TLS and Netty 13% of an origin's leader, and 31% of a winner's.

| | `stadium` | `herding` | `stadium-x10` |
|---|---|---|---|
| Leader of the busiest origin | 23; 0; 77; 9 | 64; 2; 33; 16 | 53; 7; 40; 17 |
| Origins' leaders | 18; 0; 82; 4 | 43; 7; 50; 12 | 45; 5; 49; 13 |
| Winners' leaders | 9; 1; 91; 1 | 26; 4; 70; 9 | 17; 2; 82; 5 |
| Followers | 3; 0; 97; 2 | 7; 1; 92; 9 | 6; 1; 93; 6 |

- **Most of the time is waiting**, for four one-way trips between sites and four commits, one after another. So coordination has to change, more than the code's speed.
  The 602 ms that `herding` takes on one host of 32 cores measure that host.
- **The last were last because of one slow host.** Its hypervisor took half of its processor time, and its syncs took 12 to 17 ms. The site that it led won 11 of the
  30 slowest requests of `stadium`. In `stadium-x10`, its site was the origin of 111 of the 300 slowest. Each site had two healthy followers, yet kept its leader, and origins went on choosing it.
- **The client's throttle cost most of the placed share.** It refused 2,607 requests after 500 ms each without sending them, although the two origins that lost most were never over 70% busy
  for a second. Sites refused another 590 for capacity or latency; we suspect the added 3 ms, but did not test that.
- **Some of a leader's work is unexplained.** One was 44% busy in a second with 52 requests, where no idle leader exceeded 18%.
- In `herding` and `stadium-x10`, the median winner was about 10 ms beyond the radius.

## Without the client's throttle, at full size and without state

One run of `stadium-x10` by `bench --supervised`, on 40 hosts of 8 cores and a driver: 2,893 processes, TLS, 100 s of idle time. The build is
the one that answers a burst with one limiter and sends digests in heartbeats, with the JVM options of 0.5.0. It placed 98.7% and had no violation.
All 394 refusals were `no_capacity`. The network added 2.1 ms, and the median voter's sync took 1.0 ms.

| ms | Measured | Limit |
|---|---|---|
| Wait p99 | 365 | 82 |
| Service gap p99 | 121 | 25 |
| All answered | 10,236 | 10,002 |

The run itself printed 62 as the wait's limit. Its flow let any submission take the slots that offloads free, although a site does not bid while it sheds,
and so found a radius of 21 ms. The corrected flow finds 31 ms on a simulated record of the same scenario, and the limits above use that.

| Phase, ms | Since its request: p50 | p99 | Participants | Since the first request: half finished | 90% | Last |
|---|---|---|---|---|---|---|
| Winner's hold | 32 | 128 | 115 winners | 9,424 | 9,849 | 9,956 |
| Winner's commit | 97 | 277 | 115 winners | 9,469 | 9,900 | 10,204 |
| Answered | 138 | 365 | 20 origins | 9,937 | 9,983 | 10,236 |
| Source stopped | 64 | 588 | 475 machines | 9,148 | 9,730 | 10,349 |
| Ready | 108 | 613 | 611 machines | 5,656 | 9,511 | 10,380 |
| Source released | 155 | 723 | 18 origins | 9,978 | 10,321 | 10,496 |

| Until 9,983 ms, % of the time | Event loop: computing | Sending | Waiting for a core | GC pause | Idle | Disk busy | Mean sync, ms |
|---|---|---|---|---|---|---|---|
| Top origin's leader | 61 | 5.2 | 5.9 | 2.8 | 25 | 18 | 0.7 |
| 20 origins' leaders | 38 | 3.6 | 6.1 | 0.9 | 52 | 18 | 1.0 |
| Top winner's leader | 20 | 5.4 | 24 | 0.7 | 50 | 40 | 8.9 |
| 99 winners' leaders | 13 | 1.5 | 3.2 | 0.2 | 82 | 6.3 | 1.3 |
| 240 followers | 4.7 | 0.5 | 1.3 | 0.2 | 93 | 6.7 | 1.1 |
| 2,533 other machines | 0.6 | 0.0 | 0.3 | 0.0 | 99 | 0.0 | |

The median host was 31% busy, and the busiest 47%. Of the 300 slowest answers, 150 had a leader whose host lost a quarter of its time or more to its hypervisor,
80 an origin's leader that was over 70% busy, and 63 a further round. **One site won 176 of them, with 5% of all requests**: its leader's host lost 61%, and its syncs took 12 ms.
The last tasks to become ready were late requests (122) and chats that had to prefill (71).

## The baseline with state: `metro-small` on one host

14 sites, 128 processes and 5,276 tasks with state; 2,000 requests from three sites in 2 s. One otherwise idle virtual host of 32 cores (AMD EPYC) and one disk,
the compact JVM profile, `--processes-per-site all --idle-s 20`. The two builds ran alternately, three times each. One run of the first hit our limit of 140 s
while it built its AOT cache, and has no figures. No run had a violation.

- **0.5.0's protocol** is that release with the laboratory's new keys, and so with the client's throttle.
- **One limiter** is a662a4e8: no throttle, the reconciler, and states paced by the uplink, but still as whole blobs.

| | 0.5.0's protocol | One limiter |
|---|---|---|
| Placed share | 68.9%; 74.0% | 94.8% in each |
| Refused as `overloaded`; as `checkpoint_too_large` | 544, 434; 78, 86 | 0; 105 in each |
| Wait p50, ms | 221; 223 | 245; 205; 410 |
| Wait p99, ms | 611; 587, and 2,000 with penalties | 1,046; 758; 1,091 |
| Its limit, from each run's own syncs and placeable tasks | 53; 55 | 85; 89; 148 |
| Service gap p99, ms | 538; 396 | 1,044; 641; 1,918 |
| Its limit | 22; 24 | 34; 37; 76 |
| Source release p99, ms | 5,320; 3,238 | 5,518; 5,102; 7,470 |
| Bytes per byte of the 66 MiB moved: between sites | Not counted | 3.6; 3.2; 5.0 |
| Within sites | | 39; 38; 55 |
| Written | | 58; 56; 83 |

The next two tables are of the second run of each that has figures, which for the newer build is its best.

| Phase, ms | 0.5.0: p50; p99 | Half; 90%; last | One limiter: p50; p99 | Half; 90%; last |
|---|---|---|---|---|
| Winner's hold | 49; 478 | 1,841; 1,991; 1,991 | 47; 98 | 1,874; 1,994; 2,018 |
| Winner's commit | 143; 536 | 1,948; 2,050; 2,050 | 140; 390 | 1,965; 2,072; 2,190 |
| Answered | 223; 587 | 2,045; 2,075; 2,075 | 205; 758 | 2,240; 2,577; 2,577 |
| Source stopped | 75; 3,056 | 3,670; 5,304; 5,421 | 84; 4,907 | 5,634; 5,998; 6,066 |
| Ready | 178; 3,069 | 3,204; 4,745; 6,770 | 167; 4,925 | 5,322; 5,962; 6,129 |
| Source released | 264; 3,237 | 3,690; 5,617; 5,617 | 320; 5,102 | 5,703; 6,188; 6,188 |

| Until 90% were answered, % of the time | Computing | Sending | Waiting for a core | GC pause | Idle | Disk busy | Mean sync, ms |
|---|---|---|---|---|---|---|---|
| 0.5.0: origins' leaders | 34 | 6 | 8 | 2 | 50 | 72 | 7.7 |
| Winners' leaders | 19 | 5 | 8 | 1 | 68 | 48 | 7.4 |
| Followers | 10 | 2 | 6 | 1 | 82 | 49 | 7.8 |
| One limiter: origins' leaders | 42 | 9 | 14 | 2 | 33 | 91 | 11.2 |
| Winners' leaders | 20 | 5 | 12 | 1 | 62 | 63 | 11.5 |
| Followers | 11 | 2 | 9 | 1 | 78 | 65 | 11.5 |

- **The nodes waited for the disk.** The periodic checkpoints of tasks that stay make up most of the 3.7 to 5.4 GiB written in a few seconds. All 128 nodes share the host's disk,
  so a sync took 7 to 32 ms where the scenario declares at most 3.5. Of the 20 slowest answers, 16 and 20 had an origin that was busy on disk in two runs; in the third, all had one that waited for a core.
- The newer build waits longer, since it places the quarter of the burst that the throttle had refused.
- **The last were chats.** They shared the prefill of the sites' best-fitting machines for 5 to 7 s. See [timed bids](timed-bids.md).

## With the state store and six voters: `metro-small` on one host

The same command and kind of host as for the baseline, but 100 minutes later, so the two tables did not alternate. Here two locations for the nodes' data did: the host's one disk (6df90b41),
and tmpfs (680f8404, its parent), where only the declared disks cost time. Of three runs each, the first hit our limit of 150 s, which included building the AOT cache.
The hypervisor took up to 16% of the time in the first run that is shown of each, and up to 2% in the second. **Neither meets the targets of 120 and 100 ms.**

| | One shared disk | tmpfs |
|---|---|---|
| Violations: late answers; starts that were late without a fault | **468; 9, and 48; 61** | None |
| Placed share | 75.4%; 97.4% | 100% in both |
| Wait p50, ms | 1,172; 796 | 275; 180 |
| Wait p99, ms | 2,022; 1,982 | 640; 381 |
| Its limit | 320; 212 | 54 |
| Service gap p99, ms | 3,037; 3,137 | 322; 162 |
| Its limit | 191; 119 | 14 |
| Source release p99; maximum, s | 5.2; 13.2, and 4.8; 5.2 | 3.1; 4.7, and 2.6; 3.8 |
| State moved, MiB | 242; 317 | 316 |
| Bytes per byte: between sites | 3.0; 2.1 | 2.1; 2.0 |
| Within sites | 14.9; 7.2 | 6.8; 6.3 |
| Written | 26.6; 12.8 | 12.2; 11.4 |

The next two tables are of the second, better run of each.

| Phase, ms | Shared disk: p50; p99 | Half; 90%; last | tmpfs: p50; p99 | Half; 90%; last |
|---|---|---|---|---|
| Winner's hold | 164; 411 | 2,033; 2,349; 2,498 | 42; 128 | 1,839; 1,986; 1,996 |
| Winner's commit | 480; 1,081 | 2,242; 3,308; 3,480 | 118; 281 | 1,898; 2,152; 2,157 |
| Answered | 796; 1,982 | 2,408; 3,623; 3,623 | 180; 381 | 2,094; 2,205; 2,205 |
| Source stopped | 705; 4,666 | 5,077; 5,457; 6,456 | 181; 2,576 | 3,549; 4,608; 4,869 |
| Ready | 575; 4,644 | 5,292; 5,485; 6,546 | 182; 2,601 | 2,875; 4,339; 4,984 |
| Source released | 1,450; 4,769 | 5,547; 6,511; 6,511 | 353; 2,642 | 3,955; 4,939; 4,939 |

| Until 90% were answered, % of the time | Computing | Sending | Waiting for a core | GC pause | Idle | Disk busy | Mean sync, ms |
|---|---|---|---|---|---|---|---|
| Shared disk: origins' leaders | 11 | 15 | 48 | 2 | 24 | 93 | 46 |
| Winners' leaders | 5 | 9 | 32 | 1 | 53 | 69 | 58 |
| Followers | 3 | 2 | 12 | 1 | 81 | 72 | 55 |
| Other machines | 1 | 1 | 5 | 0 | 93 | 44 | 210 |
| tmpfs: origins' leaders | 22 | 23 | 36 | 3 | 15 | 37 | 2.8 |
| Winners' leaders | 6 | 14 | 29 | 1 | 51 | 8 | 1.2 |
| Followers | 6 | 2 | 15 | 1 | 75 | 14 | 2.0 |
| Other machines | 2 | 1 | 6 | 0 | 91 | 1 | 2.1 |

- **On one shared disk, this build is worse than the baseline.** It writes about as many bytes, but syncs take 35 to 210 ms, against 7 to 35. Every node now syncs a store, up to twice as many sync a log,
  and the 250 MiB of states above 1 MiB now move too. We did not separate these causes. The next step is to count the syncs by file.
- **With the declared disks, the host's cores are the limit.** Origins' leaders waited for a core for over a third of the time, and that was the cause of all 20 slowest answers in each run.
  They also spent as long in sending as in computing, where the baseline had a fifth. So the next step there is fewer writes to followers for each commit.
- The last tasks to become ready were chats that waited for their prefill.
- The simulator, which charges no processor time, gives this build a wait p99 of 138 ms and a gap p99 of 57. So more cores alone would not meet the target for the wait.

## With six voters and the pipelined log, at full size and without state

One run of `stadium-x10` on 40 hosts of 8 cores and a driver: 2,893 processes, TLS, 100 s of idle time, and the compact JVM profile without an AOT cache.
The code is 3dc78240 with b2c37a56's change of readiness. It placed 99.2%, and had no violation. The network added 2.7 ms, and the median voter's sync took 0.6 ms.
[`metro` did not get past its preload](full-size-runs.md#question-for-several-hosts-the-city-with-state) on the same hosts.

| ms | Measured | The earlier run above, on other hosts | Limit |
|---|---|---|---|
| Wait p99 | 392 | 365 | 85 |
| Service gap p99 | 146 | 121 | 26 |
| All answered | 10,093 | 10,236 | 10,005 |

The limit is counted as before, at a radius of 31 ms. The round trip to the actual winner was 41 ms at p50, and 48 at p99.

| Phase, ms | Since its request: p50 | p99 | Participants | Since the first request: half finished | 90% | Last |
|---|---|---|---|---|---|---|
| Winner's hold | 32 | 118 | 113 winners | 9,392 | 9,840 | 9,960 |
| Winner's commit | 95 | 268 | 113 winners | 9,434 | 9,893 | 10,044 |
| Answered | 140 | 392 | 20 origins | 9,926 | 9,965 | 10,093 |
| Source stopped | 69 | 611 | 475 machines | 9,138 | 9,730 | 10,299 |
| Ready | 107 | 636 | 692 machines | 6,483 | 9,566 | 10,330 |
| Source released | 164 | 759 | 18 origins | 10,009 | 10,309 | 10,400 |

| Until 9,965 ms, % of the time | Event loop: computing | Sending | Waiting for a core | GC pause | Idle | Disk busy | Mean sync, ms |
|---|---|---|---|---|---|---|---|
| Top origin's leader | 59 | 7.7 | 16 | 3.3 | 14 | 19 | 0.5 |
| 20 origins' leaders | 43 | 5.8 | 16 | 1.3 | 33 | 13 | 0.6 |
| 98 winners' leaders | 15 | 1.9 | 6.3 | 0.3 | 77 | 3.1 | 0.6 |
| 600 followers | 6.1 | 0.6 | 3.7 | 0.3 | 89 | 5.6 | 0.8 |
| 2,173 other machines | 0.8 | 0.0 | 0.5 | 0.0 | 99 | 0.0 | |

- **The burst is no faster, and the hosts are busier:** the median one 49%, against 31% with three voters, and the busiest 71%. There are 600 followers instead of 240.
- **The tail has moved from a slow winner to origins that wait for a core:** 275 of the 300 slowest answers. Three origins had 269 of them, and their leaders waited for 45 to 53% of the time.
  Two of those shared one host. All three were still on machine 0, so the handover of a starved leader did not help; we did not trace why.
- **The median alone, 140 ms, nearly uses up the target for the p99.** Of that, 20 ms are two round trips to a winner 10 ms beyond the radius, and 45 pass between the winner's commit and the answer.
  More cores would shorten only the tail.

## `metro` at full size

One run each, on 80 and then 144 virtual hosts of 8 cores (AMD EPYC) and a driver: 2,893 processes, TLS, data on tmpfs, `--preload-s 30 --idle-s 90`. The hosts' network adds about 3 ms, and takes up to one core of each host.
The limits are counted as before, at a radius of 31 ms. A profiler ran in the nodes of three to five sites. [The runs' journal](full-size-runs.md#question-for-several-hosts-metro-on-640-cores) has the causes and the changes.

### The first run: 2c175c33, with the compact profile

It placed 66.4%, and 8,638 requests ended as `unknown`. Its 11,436 violations were those, 1,261 tasks that were not running 10 s after the burst, 928 late starts, 607 late releases and 2 overdue holds.
No task ran twice, no capacity was overcommitted, and no state was wrong.

| ms | Measured | Limit |
|---|---|---|
| Wait p50; p99 | 502; 2,002 | 86 |
| Service gap p50; p99 | 116; 10,529 | 26 |
| All sources released | 22,561 | 9,952 |

| Phase, ms | Since its request: p50 | p99 | Participants | Since the first request: half finished | 90% | Last |
|---|---|---|---|---|---|---|
| Winner's hold | 60 | 460 | 116 winners | 9,384 | 10,097 | 10,570 |
| Winner's commit | 183 | 847 | 116 winners | 9,460 | 10,310 | 11,182 |
| Answered | 502 | 2,002 | 20 origins | 11,000 | 11,807 | 11,901 |
| Source stopped | 360 | 9,096 | 475 machines | 12,452 | 16,862 | 21,816 |
| Ready | 512 | 13,897 | 742 machines | 13,026 | 21,162 | 22,458 |

| Until 11,807 ms, % of the time | Event loop: computing | Sending | Waiting for a core | GC pause | Idle | Disk busy | Mean sync, ms |
|---|---|---|---|---|---|---|---|
| 18 origins' leaders | 42 | 6.8 | 24 | 5.0 | 22 | 14 | 1.3 |
| 98 winners' leaders | 20 | 3.4 | 16 | 2.3 | 58 | 9.2 | 2.1 |
| 603 followers | 7.7 | 1.4 | 14 | 1.9 | 75 | 10 | 1.9 |
| 2,173 other machines | 0.9 | 0.9 | 3.8 | 0.4 | 94 | 1.5 | 2.1 |

The median host was 66% busy, and 36% before the burst. **The last were five origins whose leaders were saturated, and then replaced again and again.** They had all but 11 of the `unknown` answers.

### The second run: with C2

16035bf2 with the changes that the first run led to, and the production profile. It placed 46.9%. The client never sent 14,097 requests, and 1,132 ended as `unknown`.
The other violations were 184 late releases, 71 late starts, 16 tasks that were not running 10 s after the burst, and 8 overdue holds.

| ms | Measured | Limit |
|---|---|---|
| Wait p50; p99 | 501; 1,982 | 90 |
| Service gap p50; p99 | 99; 3,983 | 28 |
| All sources released | 22,206 | 9,976 |

| Phase, ms | Since its request: p50 | p99 | Participants | Since the first request: half finished | 90% | Last |
|---|---|---|---|---|---|---|
| Winner's hold | 65 | 555 | 113 winners | 9,204 | 9,869 | 10,779 |
| Winner's commit | 196 | 1,034 | 113 winners | 9,366 | 10,049 | 11,109 |
| Answered | 501 | 1,982 | 20 origins | 10,370 | 11,609 | 11,831 |
| Source stopped | 406 | 9,148 | 472 machines | 10,610 | 15,802 | 21,630 |
| Ready | 457 | 12,647 | 669 machines | 10,778 | 17,741 | 26,717 |

| Until 11,609 ms, % of the time | Event loop: computing | Sending | Waiting for a core | GC pause | Idle | Disk busy | Mean sync, ms |
|---|---|---|---|---|---|---|---|
| 19 origins' leaders | 32 | 6.5 | 34 | 1.7 | 26 | 9.3 | 0.9 |
| 98 winners' leaders | 16 | 3.1 | 14 | 0.3 | 67 | 8.3 | 2.1 |
| 601 followers | 5.2 | 1.0 | 5.9 | 0.5 | 87 | 6.6 | 1.7 |
| 2,173 other machines | 0.6 | 1.0 | 5.9 | 0.5 | 92 | 1.3 | 2.3 |

The median host was 72% busy. Of the 300 slowest answers, 294 had an origin's leader that waited for a core, beside its own compiler threads.

### The third run: eb81775c on 144 hosts, with G1 and C1

It placed 97.1%, and answered every request in time. No leader changed during the burst, and no lease expired. Its 18 violations were tasks that still waited for their state 10 s after the burst; all of them started later.

| ms | Measured | Limit |
|---|---|---|
| Wait p50; p99 | 196; 641 | 82 |
| Service gap p50; p99 | 62; 251 | 24 |
| Gap p99 of states up to 4 KiB; 64 KiB; 1 MiB; 16 MiB | 207; 228; 293; 4,941 | |
| All answered | 10,781 | 10,002 |
| All sources released | 26,839 | 9,968 |

| Phase, ms | Since its request: p50 | p99 | Participants | Since the first request: half finished | 90% | Last |
|---|---|---|---|---|---|---|
| Winner's hold | 45 | 201 | 114 winners | 9,344 | 9,833 | 10,162 |
| Winner's commit | 133 | 486 | 114 winners | 9,420 | 9,902 | 10,233 |
| Answered | 196 | 641 | 20 origins | 9,940 | 10,005 | 10,781 |
| Source stopped | 215 | 5,236 | 475 machines | 9,759 | 12,707 | 26,180 |
| Ready | 228 | 3,839 | 748 machines | 9,376 | 13,958 | 39,670 |
| Source released | 373 | 5,332 | 18 origins | 17,027 | 20,377 | 26,839 |

| Until 10,005 ms, % of the time | Event loop: computing | Sending | Waiting for a core | GC pause | Idle | Disk busy | Mean sync, ms |
|---|---|---|---|---|---|---|---|
| Top origin's leader | 56 | 11 | 20 | 2.1 | 11 | 58 | 5.0 |
| 20 origins' leaders | 59 | 7.5 | 10 | 0.4 | 23 | 21 | 1.3 |
| 99 winners' leaders | 25 | 3.2 | 6.6 | 0.1 | 65 | 12 | 2.0 |
| 600 followers | 7.4 | 1.0 | 3.3 | 0.1 | 88 | 9.2 | 1.7 |
| 2,173 other machines | 1.2 | 0.8 | 1.3 | 0.4 | 96 | 1.2 | 1.9 |

- **The origins' leaders were busy**, on hosts that were not: the median host used 40% of its cores. Two origins had 298 of the 300 slowest answers. Their leaders were idle for 4 and 0.3% of that time, and one's host lost 21% to its hypervisor.
- **Even the burst's first second has a median wait of 119 to 185 ms**, by origin. So a p99 of 150 also needs a shorter path: the median winner was 40 ms away, against a radius of 31.
- **The last to be ready were large states.** Of 46 gaps over 2 s, 26 began on two hosts that lost 45 to 60% to their hypervisor, as did 16 of the 18 violations.
- All 879 refusals were `no_capacity`, for tasks with a latency limit of 20 ms.

## `metro` on hosts that their hypervisor starves

One run each, on 120 hosts of 8 cores, with the changes of 09814f64. The method is the same. [The runs' journal](full-size-runs.md#question-for-several-hosts-metro-with-cheaper-leaders-and-metro-faults) has the findings.

| | `metro`, G1 and C1 | Limit | `metro-faults`, C2 | Limit |
|---|---|---|---|---|
| Stolen in the burst: the median host; hosts at 10% or more | 13%; 71 | | 22%; 89 | |
| Placed | 92.2% | | 73.6% | |
| `unknown`; never sent | 113; 0 | | 448; 3,401 | |
| Wait p50; p99, ms | 227; 1,760 | 78 | 294; 1,981 | 78 |
| Service gap p50; p99 | 85; 1,235 | 23 | 105; 800 | 27 |
| All sources released | 47,181 | 9,964 | 50,742 | 9,987 |
| Ready again after a fault: p50; p99 | | | 4,174; 9,966 | |
| Violations other than `unknown` | 16 late starts, 1 task in a gap at the end | | 5,172 tasks not running, 1,295 of their reservations, 151 overdue holds, 47 late starts | |

| Phase of `metro`, ms | Since its request: p50 | p99 | Since the first request: half finished | 90% | Last |
|---|---|---|---|---|---|
| Winner's hold | 48 | 598 | 9,526 | 9,949 | 10,244 |
| Winner's commit | 149 | 992 | 9,610 | 10,202 | 10,936 |
| Answered | 227 | 1,760 | 10,023 | 10,468 | 10,989 |
| Source stopped | 347 | 8,915 | 10,367 | 15,280 | 46,974 |
| Ready | 265 | 7,551 | 10,093 | 16,967 | 47,095 |

| `metro` until 10,468 ms, % of the time | Event loop: computing | Sending | Waiting for a core | GC pause | Idle | Disk busy | Mean sync, ms |
|---|---|---|---|---|---|---|---|
| Top origin's leader | 39 | 8.5 | 13 | 1.1 | 38 | 82 | 4.2 |
| 20 origins' leaders | 26 | 7.3 | 25 | 0.4 | 41 | 20 | 1.5 |
| 98 winners' leaders | 9.3 | 3.3 | 11 | 0.1 | 76 | 11 | 2.1 |
| 600 followers | 4.1 | 0.9 | 6.0 | 0.1 | 89 | 8.9 | 1.9 |
| 2,173 other machines | 0.6 | 0.7 | 2.0 | 0.4 | 96 | 1.5 | 2.2 |

**The last were on slow machines.** Three origins had all of the 300 slowest answers, and their leaders waited for a core for 55 to 69% of that time. The last to be ready were large states from such hosts.

## The nearly final code at full size

One run each of 39786450 with the changes of 8a46422e, 3cca9450 and 4bf2ae54, on 120 fresh hosts with one first leader on nearly each. `metro` had 811 violations, 701 of them `unknown` answers. `metro-faults` had 537, nearly all of them late starts at restarted sites.

| | `metro`, C2 | Limit | `metro-faults`, C1 | Limit |
|---|---|---|---|---|
| Stolen in the burst: the median host; hosts at 10% or more | 9%; 58 | | 15%; 84 | |
| Placed | 93.8% | | 94.8% | |
| `unknown`; never sent | 701; 0 | | 0; 508 | |
| Wait p50; p99, ms | 226; 1,981 | 84 | 229; 1,416 | 88 |
| Service gap p50; p99 | 74; 1,316 | 25 | 77; 327 | 32 |
| All answered | 11,202 | 10,004 | 11,054 | 10,022 |
| All sources released | 22,847 | 9,970 | 21,146 | 9,997 |

| Phase, ms | Since its request: p50 | p99 | Since the first request: half finished | 90% | Last |
|---|---|---|---|---|---|
| `metro`: winner's hold | 47 | 587 | 9,439 | 9,895 | 10,246 |
| Winner's commit | 145 | 912 | 9,615 | 9,988 | 10,477 |
| Answered | 226 | 1,981 | 9,998 | 10,530 | 11,202 |
| Source stopped | 316 | 6,774 | 10,152 | 12,711 | 22,632 |
| Ready | 281 | 6,170 | 9,574 | 12,419 | 43,913 |
| `metro-faults`: winner's hold | 55 | 693 | 9,461 | 9,907 | 10,303 |
| Winner's commit | 148 | 1,093 | 9,676 | 10,283 | 33,050 |
| Answered | 229 | 1,416 | 10,090 | 10,494 | 11,054 |
| Source stopped | 296 | 7,192 | 10,690 | 13,411 | 20,968 |
| Ready | 260 | 5,731 | 9,325 | 12,467 | 21,063 |

| Until 90% were answered, % of the time | Event loop: computing | Sending | Waiting for a core | GC pause | Idle | Disk busy | Compiler |
|---|---|---|---|---|---|---|---|
| `metro`: top origin's leader | 28 | 8.6 | 33 | 1.8 | 29 | 68 | 37 |
| 19 origins' leaders | 27 | 6.1 | 21 | 0.4 | 45 | 19 | 16 |
| 94 winners' leaders | 8.6 | 2.5 | 8.7 | 0.1 | 80 | 11 | 3.9 |
| 606 followers | 3.4 | 0.8 | 4.6 | 0.1 | 91 | 8.7 | 2.8 |
| 2,173 other machines | 0.7 | 0.6 | 2.1 | 0.3 | 96 | 1.6 | 1.0 |
| `metro-faults`: top origin's leader | 42 | 6.5 | 16 | 0.0 | 35 | 73 | 1.3 |
| 20 origins' leaders | 32 | 5.9 | 17 | 0.2 | 45 | 36 | 3.2 |

**In `metro` the last were on slow machines.** Two origins had all of the 300 slowest answers. Their leaders waited for a core for 77 and 43% of that time, and compiled meanwhile.
In `metro-faults`, all of the 300 had met a fault. The waits of `metro` follow the hypervisor:

| Stolen from the origin's or the winner's first leader, whichever lost more | Placed requests | Wait p50, ms | p90 | p99 |
|---|---|---|---|---|
| Under 2% | 416 | 141 | 201 | 378 |
| 2 to 5% | 1,468 | 156 | 258 | 608 |
| 5 to 10% | 2,957 | 180 | 346 | 938 |
| 10 to 25% | 16,484 | 222 | 511 | 1,074 |
| More | 6,827 | 275 | 803 | 1,579 |

The first row also misses the target, although its followers and other bidders may have been on slow hosts. So better hosts alone may not reach it.

## The release at full size

2ce41485 ran `metro` three times in a row on the same 120 hosts of 8 cores, in [a layout](full-size-runs.md#question-for-several-hosts-which-layout-is-fair) that keeps the hosts' tunnel out of commits and lets idle cores poll.
The median host was 28% busy and lost 3% to its hypervisor; 10, 3 and 7 hosts lost 10% or more. No run had a violation, an `unknown` answer or a change of leader. Each cell has the three runs.

**Most of the gain over the last table is the layout's.** The code before these changes had a p99 of 406 ms in the old layout and 171 in this one, on a slice. We did not run it in this layout at full size.

| ms | Measured | Limit | Ratio |
|---|---|---|---|
| Wait p99 | 197, 190, 217 | 63 | 3.0 to 3.4 |
| Service gap p99 | 74, 67, 84 | 16 | 4.3 to 5.4 |
| All answered | 10,037, 10,060, 10,057 | 9,983 | 1.0 |
| All sources released | 13,992, 13,051, 12,717 | 9,949 | 1.3 to 1.4 |

The wait's limit is two round trips at the radius of 31 ms, the client's 1.2 ms, and three syncs of the median voter, which are free on tmpfs. The gap's is one way at that radius. Unlike the earlier limits, these count nothing for the hosts' network.
They also ignore that 55 sites have disks of 3.5 ms, which adds 10 ms to a wait between two of them, and the chats' prefill.

| Phase, ms | Since its request: p50 | p99 | Since the first request: half finished | 90% | Last |
|---|---|---|---|---|---|
| Winner's hold, 113 sites | 26, 26, 26 | 61, 59, 77 | 9,407, 9,442, 9,407 | 9,835, 9,843, 9,846 | 9,951, 9,951, 9,952 |
| Winner's commit | 75, 76, 75 | 143, 140, 157 | 9,460, 9,488, 9,450 | 9,877, 9,894, 9,896 | 10,003, 10,006, 10,018 |
| Answered, 20 origins | 105, 105, 105 | 197, 190, 217 | 9,907, 9,911, 9,916 | 9,982, 9,956, 9,968 | 10,037, 10,060, 10,057 |
| Source stopped, 475 machines | 105, 98, 108 | 2,063, 1,988, 2,310 | 9,408, 9,374, 9,387 | 10,245, 10,133, 10,186 | 13,900, 12,989, 12,630 |
| Ready, 660 to 706 machines | 99, 99, 101 | 1,866, 1,752, 1,994 | 7,740, 7,619, 8,138 | 10,105, 10,024, 10,188 | 13,926, 13,018, 12,663 |
| Source released, 18 origins | 170, 164, 170 | 2,143, 2,040, 2,363 | 10,907, 10,825, 11,150 | 12,005, 12,167, 12,397 | 13,992, 13,051, 12,717 |

| Until 90% were answered in the first run, % of the time | Event loop: computing | Sending | Waiting for a core | GC pause | Idle | Disk busy | Mean sync, ms |
|---|---|---|---|---|---|---|---|
| Top origin's leader | 31 | 6.3 | 8.7 | 0.6 | 53 | 85 | 4.2 |
| 20 origins' leaders | 30 | 4.1 | 1.3 | 0.1 | 65 | 23 | 1.5 |
| 96 winners' leaders | 16 | 2.2 | 2.0 | 0.0 | 80 | 11 | 1.9 |
| 600 followers | 4.5 | 0.5 | 1.2 | 0.1 | 94 | 9.5 | 1.8 |
| 2,173 other machines | 1 | 0 | 0 | 0 | 98 | 1 | 1.9 |

The other two runs are within 5 points of each figure. **The nodes mostly wait**, for two round trips and four commits in sequence.

- **The last answers had an origin on a slow disk**: 217, 232 and 167 of the 300 slowest. Next came an origin's leader that waited for a core (42, 45, 20), and hosts that their hypervisor slowed (4, 3, 69).
- **The last to be ready had more work**: chats' prefill (66, 72, 40) and large states (21, 25, 32). Their tasks ran at the source meanwhile.

| The first run's placements, ms | Count | Over 150 | Wait p50; p99 | Of that, beyond two round trips |
|---|---|---|---|---|
| One round, fast disks | 7,898 | 127 | 97; 159 | 27; 93 |
| A slow disk at the winner | 5,859 | 137 | 103; 162 | 38; 101 |
| At the origin | 7,989 | 596 | 107; 204 | 44; 147 |
| At both | 7,391 | 627 | 113; 200 | 53; 131 |
| Further rounds | 629 | 304 | 148; 339 | 102; 277 |
| All of the first 2 s, before the peak | 2,452 | 17 | 99; 145 | 32; 83 |

### What stands in the way

| Target | Measured | Obstacle, and the measurement that shows it |
|---|---|---|
| `metro`: wait p99 of 150 ms, and 250 at each origin | **197, 190, 217**; **297**, 225, 243 | **Commits in sequence on disks that states keep busy.** The same requests without state and slow disks (`stadium-x10`) take 121. Without state but with those disks, the simulator gives 103, so selection and round trips leave 47 ms. The top origin's disk is busy for 85% of the time, and slow origins have 68% of the waits over 150. We did not separate the cost of states from that of the disks on real nodes. Next: three commits instead of four, and small periodic states outside the log |
| | | **Further rounds** are 2.1% of the placements, and half of them take over 150 ms. That alone uses up the 1% |
| `metro`: placed share, gap, source release | Met in each run | The 234, 0 and 325 refusals were `no_capacity`. All of the first run's were offloads with a limit of 20 ms, 230 of them at one origin. We did not trace why the runs differ |
| `metro-faults`: wait p99 of 500 ms, no `unknown` | 349 with grouped voters; **518** with spread ones | Met in the first. Of the 300 slowest answers, 268 and 216 had met a fault. The origin that lost its leader had a p99 of 593 ms in both |
| No violation | **5,181**; none | **Six voters that restart on one host** listened after 5 to 11 s, against under 5 on different hosts. Their sites' tasks then started after 10.2 to 15.7 s, against 5.3 to 8.1, and the checker allows 10 |
| Ready again within 6 s and a prefill, at p99 | Met for lost machines. For lost sites, **23 s** for chats; **26 s** for cameras and **29** for chats | 13 and 75 tasks started only after their dead host had restarted. Of those, 9 and 34 had a stored state and had come to that host just before; those that we read then **continued elsewhere from its copy of about 1 s of work**. The others have a limit of 20 ms and went back to it; we did not check whether another site had room |
| `herding`: 150 ms | Met once: 145 | |
| `stadium`: 130 ms | **174** | It had 40 hosts, with three sites' voters on each. Of its 30 slowest answers, 23 were at the busiest origin, whose host lost 23% meanwhile. It is slower than `stadium-x10` on 80 hosts, so the load is not the cause. We did not repeat it on more hosts |
| `metro-small` on one host: 120; 100 ms | **335, 265; 109, 102** at eba78d98 | [Its peak needs all 32 cores](first-use.md#what-stands-in-the-way) |

## How `bench` measures

| Option | Outcome |
|---|---|
| A sampler process on each host, and a preloaded C library that times syncs and socket writes | The prototype. It needs a compiler and a second command on each host, guesses the leader from its load, and cannot see the delay of an emulated disk |
| Only the kernel's counters | Not built: they tell neither sending from computing, nor bytes for other sites from bytes for followers |
| Sampling for as long as a node runs | Not built: at 50 ms, 2,900 nodes would write 3.5 million lines for each idle minute |
| **A thread in each node, started by the driver** | Chosen. The samples are part of the run record, so they are fetched and corrected for each host's clock like the rest |

A node takes about 40 samples while the events last, at least 50 ms apart, and one a second afterwards. Intervals are interpolated,
so a cause that is given for one request is that of the 50 to 1,000 ms around it. A node that a fault restarts is not sampled again.

The event loop's times are the scheduler's own (`schedstat`). Sends, writes and syncs are timed where they happen, with two clock readings each.
The first plan that a node gets loads the sampler's code, so the driver sends the plan twice, and starts the clock after the second.

We expected sampling to be free, and it was not. These are idle nodes of one site, at 250 ms, over two periods of 10 s:

| | The sampler's thread, % of a core |
|---|---|
| Opening each file for each sample, and parsing it with streams | 0.21 to 0.38 on every node, which is 2 to 3% of a host with 72 nodes |
| **Files that stay open, and a quarter of the rate on machines that do not vote** | 0.14 to 0.19 on a voter, and at most 0.12 on the others |
